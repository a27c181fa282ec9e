//go:build linux

package tuning

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestTheThreadsOfABurstAreRetired(t *testing.T) {
	const burst = 60
	var locked, ended sync.WaitGroup
	locked.Add(burst)
	for range burst {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	ended.Wait()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if count := threadCount(); count < burst {
		t.Fatalf("the burst has left only %d threads", count)
	}
	retireSpareThreads()
	for deadline := time.Now().Add(time.Minute); threadCount() > burst/3; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d threads are left", threadCount())
		}
	}
}

func TestRetiringThreadsKillsNoChild(t *testing.T) {
	const children = 8
	var locked, started sync.WaitGroup
	locked.Add(children)
	commands := make([]*exec.Cmd, children)
	for i := range commands {
		commands[i] = exec.Command("sleep", "60")
		commands[i].SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		started.Go(func() { // Each has a thread of its own.
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if err := commands[i].Start(); err != nil {
				t.Error(err)
			}
			locked.Done()
			locked.Wait()
		})
	}
	if started.Wait(); t.Failed() {
		return
	}
	retireThreads(threadCount())
	time.Sleep(100 * time.Millisecond) // for the threads to end
	for _, command := range commands {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
		if signal := command.ProcessState.Sys().(syscall.WaitStatus).Signal(); signal != syscall.SIGTERM {
			t.Errorf("a child was ended by the signal %q", signal)
		}
	}
}
