package tuning

import (
	"runtime"
	"runtime/metrics"
	"sync"
)

// The runtime never ends a thread that has nothing to do, so one burst on every core leaves dozens for good. The system
// wakes them all each time that it stops or resumes the process, which took a fifth of a throttled replica's time.
const (
	// keptThreads is the runtime's own five, and two for goroutines and their system calls.
	keptThreads = 7
	// mostThreads leaves room for a few fsyncs at once, so that their threads are not ended and made again.
	mostThreads = 10
)

// retireSpareThreads is for a process that runs on one or two threads.
func retireSpareThreads() {
	if count := threadCount(); count > mostThreads {
		retireThreads(count - keptThreads)
	}
}

func threadCount() int {
	samples := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// retireThreads has so many goroutines each take a thread, idle ones first. A thread ends with the goroutine that is locked to it.
// One that has started a process stays, or the app's child might be killed.
func retireThreads(count int) {
	var locked sync.WaitGroup
	locked.Add(count)
	for range count {
		go func() {
			runtime.LockOSThread()
			locked.Done()
			locked.Wait()
			if mayHaveChildren() {
				runtime.UnlockOSThread()
			}
		}()
	}
	locked.Wait()
}
