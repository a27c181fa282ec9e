package tuning

import (
	"runtime"
	"testing"
	"time"
)

var sink []byte

func TestThreadsFollowTheLoad(t *testing.T) {
	all := runtime.GOMAXPROCS(0)
	g := Start()
	if !g.threads {
		t.Skip("too few cores, or GOMAXPROCS is set")
	}
	await := func(threads int, meanwhile func()) {
		t.Helper()
		for deadline := time.Now().Add(20 * time.Second); runtime.GOMAXPROCS(0) != threads; meanwhile() {
			if time.Now().After(deadline) {
				t.Fatalf("%d threads, want %d", runtime.GOMAXPROCS(0), threads)
			}
		}
	}
	idle := func() { time.Sleep(10 * time.Millisecond) }
	await(restThreads, idle)
	await(all, func() { sink = make([]byte, 1<<20) })
	await(restThreads, idle)
	await(all, g.Hurry)
	await(restThreads, idle)
	defer Watch()()
	await(all, idle)
}
