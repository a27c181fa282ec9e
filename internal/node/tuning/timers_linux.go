package tuning

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setTimerSlack does nothing in a program that is linked with C, where Go cannot
// reach every thread. It waits for each of them, so it is called seldom.
func setTimerSlack(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

// looks ticks each time that the process has used lookGap of processor time. So it never wakes a
// process that is asleep, and it ticks soon in a burst.
func looks() <-chan os.Signal {
	ticks := make(chan os.Signal, 1)
	signal.Notify(ticks, unix.SIGVTALRM)
	_, _ = unix.Setitimer(unix.ItimerVirtual, unix.MakeItimerval(lookGap, lookGap)) // It fails only for bad arguments.
	return ticks
}
