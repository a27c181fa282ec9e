package tuning

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may wake a sleeping thread.
//
// Whenever a process that was idle makes a system call, the runtime's monitor
// thread polls every 20 microseconds until it is idle again. That is up to a fifth of
// all the CPU of a replica that works in short steps. The runtime has no setting
// for it, but the kernel can lengthen those naps, and none of our timers needs
// to be finer than this.
const timerSlack = 2 * time.Millisecond

// loosenTimers does nothing in a program that is linked with C, where Go cannot
// reach every thread. It waits for each of them, so it is called only at the start.
func loosenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// looks ticks each time that the process has used lookGap of processor time. So it never wakes a
// process that is asleep, and it ticks soon in a burst.
func looks() <-chan os.Signal {
	ticks := make(chan os.Signal, 1)
	signal.Notify(ticks, unix.SIGVTALRM)
	_, _ = unix.Setitimer(unix.ItimerVirtual, unix.MakeItimerval(lookGap, lookGap)) // It fails only for bad arguments.
	return ticks
}
