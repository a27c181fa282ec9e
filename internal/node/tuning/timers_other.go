//go:build !linux

package tuning

import "time"

func loosenTimers() {}

// looks goes by the clock here, and seldom, since each tick wakes the process.
func looks() <-chan time.Time { return time.Tick(5 * lookGap) }
