//go:build linux

package tuning

import (
	"runtime"
	"sync"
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
