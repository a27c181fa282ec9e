//go:build !linux

package tuning

import (
	"errors"
	"time"
)

func loosenTimers() {}

func setTimerSlack(time.Duration) {}

func newKernelAlarm() (Alarm, error) { return nil, errors.ErrUnsupported }

// looks goes by the clock here, and seldom, since each tick wakes the process.
func looks() <-chan time.Time { return time.Tick(5 * lookGap) }
