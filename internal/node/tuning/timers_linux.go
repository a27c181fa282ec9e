package tuning

import (
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// loosenTimers sets the usual slack. It does nothing in a program that is linked with C, where Go cannot reach every thread.
// It stops the process until each thread has answered, which one that waits for the disk cannot. So it is called only at the start.
func loosenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(usualSlack), 0)
}

// setTimerSlack changes the slack without waiting for any thread. Linux lets only a process with CAP_SYS_NICE do so, and any other keeps the usual slack.
func setTimerSlack(slack time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	if !mayChangeSlack(threads) {
		return
	}
	for _, thread := range threads {
		_ = os.WriteFile(slackPath(thread), fmt.Append(nil, slack.Nanoseconds()), 0) // The thread may have ended.
	}
}

// mayChangeSlack tries two threads, since any thread may reach its own. Linux asks the same privilege for reading as for writing.
func mayChangeSlack(threads []os.DirEntry) bool {
	return !slices.ContainsFunc(threads[:min(len(threads), 2)], func(thread os.DirEntry) bool {
		_, err := os.ReadFile(slackPath(thread))
		return err != nil
	})
}

func slackPath(thread os.DirEntry) string { return "/proc/" + thread.Name() + "/timerslack_ns" }

// looks ticks each time that the process has used lookGap of processor time. So it never wakes a
// process that is asleep, and it ticks soon in a burst.
func looks() <-chan os.Signal {
	ticks := make(chan os.Signal, 1)
	signal.Notify(ticks, unix.SIGVTALRM)
	_, _ = unix.Setitimer(unix.ItimerVirtual, unix.MakeItimerval(lookGap, lookGap)) // It fails only for bad arguments.
	return ticks
}
