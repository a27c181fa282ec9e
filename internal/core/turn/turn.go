//go:build !js

// Package turn shares the one thread of a browser's Worker. Go preempts no goroutine
// there, and the Worker hears of no call or frame until every goroutine is blocked.
//
// Work that has begun takes short turns, since a call may be waiting for its lock or its result.
// No further batch of a catch-up begins while a call is in progress. Outside a browser nothing here costs anything.
package turn

// Slowness divides the bounds on work that holds up a call or a restart, and on memory that only a fast device can use. It is greater in a browser.
const Slowness = 1

// Yield belongs in every loop that may run for long.
func Yield() {}

// GiveWay comes before a batch of work that can wait. Its caller must hold no lock.
func GiveWay() {}
