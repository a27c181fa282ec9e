//go:build race

package values

import "runtime"

// Go 1.26's race detector can crash in the runtime when two threads fire timers of one synctest bubble at once.
// It finds races by the order of events, so it loses little on one thread. See journal/bugs/fixed/race-detector-crashes-in-bubble.md.
func init() { runtime.GOMAXPROCS(1) }
