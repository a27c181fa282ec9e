package tuning

import (
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A thread that takes no signals stands for one that waits for the disk. A change that stopped the process for it would hang this test.
func TestAChangeOfSlackWaitsForNoThread(t *testing.T) {
	slacks, changed := make(chan time.Duration), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var all, before unix.Sigset_t
		for i := range all.Val {
			all.Val[i]--
		}
		_ = unix.PthreadSigmask(unix.SIG_BLOCK, &all, &before)
		slacks <- ownSlack()
		<-changed
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil)
		slacks <- ownSlack()
	}()
	want := <-slacks
	defer setTimerSlack(want)
	if threads, _ := os.ReadDir("/proc/self/task"); len(threads) > 0 && mayChangeSlack(threads) {
		want = crowdedSlack
	}
	setTimerSlack(crowdedSlack)
	close(changed)
	if got := <-slacks; got != want {
		t.Errorf("the thread's slack is %v, want %v", got, want)
	}
}

func ownSlack() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(slack)
}
