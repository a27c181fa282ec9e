package transport

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// ledLinks links a phone to three hubs, and has it lead the beat. No hub can be heard while its valve is shut.
func ledLinks(t *testing.T) (phone *replica, near, far []*Link, valves []*valve) {
	var hubs []*replica
	var addrs []string
	for range 3 {
		hub := start(t, Config{})
		v := newValve(t, hub.Addrs()[0])
		hubs, valves, addrs = append(hubs, hub), append(valves, v), append(addrs, v.addr)
	}
	phone = start(t, Config{Peers: addrs})
	for _, hub := range hubs {
		near, far = append(near, phone.await(hub.key)), append(far, hub.await(phone.key))
	}
	for _, l := range near {
		l.lead()
	}
	awaitAnswers(t, near)
	return phone, near, far, valves
}

func awaitAnswers(t *testing.T, links []*Link) {
	eventually(t, "the answers to all hails", func() bool {
		return !slices.ContainsFunc(links, func(l *Link) bool { return l.unansweredFor.Load() > 0 })
	})
}

func TestAnIdlePhoneHailsOneHubAtATime(t *testing.T) {
	const ticks = 6 * ledTicks
	phone, near, far, _ := ledLinks(t)
	bytes := func() (total uint64) {
		for _, l := range near {
			total += l.in.Load()
		}
		return total
	}
	before := bytes()
	for range ticks {
		phone.tickLinks()
		awaitAnswers(t, near)
		for _, l := range far {
			l.tick()
		}
		if !slices.ContainsFunc(near, func(l *Link) bool { return l.unheard.Load() < beatTicks || l.unansweredFor.Load() > 0 }) {
			t.Fatal("the phone has gone too long without word of any hub")
		}
	}
	const beatBytes = 2
	if beats := int(bytes()-before) / beatBytes; beats > ticks/beatTicks+2*len(near) {
		t.Errorf("the hubs sent %d beats in %d ticks", beats, ticks)
	}
	for _, l := range slices.Concat(near, far) {
		if l.Err() != nil {
			t.Errorf("a link ended with %v", l.Err())
		}
	}
}

func TestAPhoneFindsADeadHubBesideOneThatKeepsTalking(t *testing.T) {
	phone, near, far, valves := ledLinks(t)
	valves[0].isShut.Store(true)
	for range ledTicks + answerTicks + 1 {
		far[1].sendNote(nil)
		phone.tickLinks()
		awaitAnswers(t, near[1:])
	}
	if !errors.Is(near[0].Err(), errSilent) || near[1].Err() != nil || near[2].Err() != nil {
		t.Errorf("the links ended with %v, %v and %v", near[0].Err(), near[1].Err(), near[2].Err())
	}
}

func TestAPhoneThatLosesOneHubHailsTheOthers(t *testing.T) {
	_, near, _, valves := ledLinks(t)
	valves[1].isShut.Store(true)
	near[0].abortOn(errSilent)
	eventually(t, "a hail of the second hub", func() bool { return near[1].unansweredFor.Load() > 0 })
}

func TestAHubEndsTheLinkOfAPhoneThatHasStoppedHailing(t *testing.T) {
	_, _, far, _ := ledLinks(t)
	for range ledTicks + silentTicks + 1 {
		far[0].tick()
	}
	if !errors.Is(far[0].Err(), errSilent) {
		t.Errorf("the link ended with %v", far[0].Err())
	}
}

// What a woken process reads from its sockets may have come just after it fell asleep.
func TestBytesThatAreReadAfterASleepAreDatedBeforeIt(t *testing.T) {
	now := time.Now()
	l := &Link{opened: now}
	tickAndHear := func(pause time.Duration) bool {
		now = now.Add(pause)
		l.moveDate(now)
		l.noteHeard()
		return l.IsHeard(now)
	}
	for i, step := range []struct {
		pause   time.Duration
		isHeard bool
	}{{tickTime, true}, {tickTime, true}, {time.Hour, false}, {tickTime, true}} {
		if tickAndHear(step.pause) != step.isHeard {
			t.Errorf("after tick %d, the peer counts as heard: %t", i, !step.isHeard)
		}
	}
}
