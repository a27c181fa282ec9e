package tuning

import (
	"sync"
	"time"
)

// Whenever a process that was idle makes a system call, the runtime's monitor thread polls every 20 microseconds until
// the process is idle again. That is up to a fifth of all the CPU of a replica that works in short steps. The runtime has
// no setting for it, but Linux can lengthen those naps: a thread's timer slack is how late the kernel may wake it.
//
// The monitor also polls while the process waits for a core, so it costs most just when time is scarcest. A phone
// on a crowded machine therefore takes a longer slack, if it has the privilege. That helps only where many processes share one Linux machine, and
// does nothing for a handset. The steps' alarm has no slack. See journal/crowded-phones.md.
const (
	usualSlack = 2 * time.Millisecond
	// crowdedSlack is about as long as a thread waits for a core on such a machine anyway.
	crowdedSlack = 25 * time.Millisecond

	// A machine is crowded from one load until it falls to the other.
	crowdedAbove, crowdedBelow = 0.6, 0.3
)

// A slackChooser decides the process's timer slack.
type slackChooser struct {
	// isLastHop is set while no peer waits for what the replica admits.
	isLastHop bool
	// isQuiet is set while one thread is enough. The goroutines of a busier process need the monitor to get their turns.
	isQuiet   bool
	isCrowded bool
}

// choose takes in the machine's load.
func (c *slackChooser) choose(load float64) time.Duration {
	c.isCrowded = load > crowdedAbove || c.isCrowded && load > crowdedBelow
	if c.isLastHop && c.isQuiet && c.isCrowded {
		return crowdedSlack
	}
	return usualSlack
}

var timers = struct {
	sync.Mutex
	chooser slackChooser
	slack   time.Duration // as it was last set
}{slack: usualSlack}

// SetLastHop says whether the replica has only hubs for peers, and so relays nothing. It does nothing unless the settings have been applied.
func SetLastHop(isLastHop bool) {
	if isApplied.Load() {
		reviewSlack(func(c *slackChooser) { c.isLastHop = isLastHop })
	}
}

// reviewSlack sets the slack that suits the process after a change. It reports whether the replica is a last hop on a crowded machine.
func reviewSlack(change func(*slackChooser)) (isCrowdedPhone bool) {
	timers.Lock()
	defer timers.Unlock()
	change(&timers.chooser)
	if slack := timers.chooser.choose(MachineLoad()); slack != timers.slack {
		timers.slack = slack
		setTimerSlack(slack)
	}
	return timers.chooser.isLastHop && timers.chooser.isCrowded
}
