// Package fakeclock runs a test of whole replicas under testing/synctest, with their links in memory.
//
// The clock then moves only while every goroutine waits. A timeout costs no real time, and a busy machine cannot make
// a test miss a deadline. Folders are real. Discovery, tickets, sockets and other processes cannot be used, and nor can
// t.Run and t.Parallel: see Run and Parallel.
//
// Under the race detector the same tests run on the real clock and real sockets, so .ci/run tries each in both ways.
package fakeclock

import (
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

// patience is the real time after which a test counts as stuck. Waiting for a sync.Mutex does not let the
// fake clock move, so a test is stuck for good if the mutex's holder waits for a timer.
const patience = 10 * time.Minute

// Test runs a test's body on a fake clock, in parallel with other tests.
// Under the race detector the body runs as it is, and in parallel only if it calls Parallel, as the usual harnesses do.
func Test(t *testing.T, body func(*testing.T)) {
	if isRaceBuild {
		body(t)
		return
	}
	t.Parallel()
	watchdog := time.AfterFunc(patience, func() {
		debug.SetTraceback("all")
		panic(t.Name() + " is stuck on its fake clock: look for a goroutine that holds a mutex while it waits for a timer")
	})
	defer watchdog.Stop()
	present := time.Now()
	synctest.Test(t, func(t *testing.T) {
		// The fake clock begins in 2000, and files bear the real time.
		time.Sleep(time.Until(present))
		// The clock stops with the test, so goroutines that are sleeping get the time to end.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		body(t)
	})
}

// Run is t.Run for a subtest with a fake clock of its own.
func Run(t *testing.T, name string, body func(*testing.T)) {
	t.Run(name, func(t *testing.T) { Test(t, body) })
}

// Parallel is t.Parallel for a test that may be on a fake clock, where Test has called that already.
func Parallel(t *testing.T) {
	if !IsOn() {
		t.Parallel()
	}
}

// IsOn reports whether the calling goroutine is on a fake clock. Only the real clock gives a monotonic reading, which Round removes.
func IsOn() bool {
	now := time.Now()
	return now == now.Round(0)
}
