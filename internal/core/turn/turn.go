//go:build !js

// Package turn shares the one thread of a browser's Worker. Go preempts no goroutine
// there, and the Worker hears of no call or frame until every goroutine is blocked.
package turn

// Slowness divides the bounds on work that holds up a call or a restart. It is greater in a browser.
const Slowness = 1

// Yield belongs in every loop that may run for long. Outside a browser it does nothing, and costs nothing.
func Yield() {}

// YieldIfOverdue is Yield for a caller that a call may be waiting for.
func YieldIfOverdue() {}
