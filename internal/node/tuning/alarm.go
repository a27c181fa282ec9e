package tuning

import (
	"sync/atomic"
	"time"
)

// An Alarm wakes one goroutine at a set time. Its methods are safe on any goroutine.
type Alarm interface {
	// Set has the alarm ring after a delay, in place of any earlier setting.
	Set(delay time.Duration)
	// Stop cancels the setting. One with no delay may ring all the same.
	Stop()
	// Wait returns true when the alarm rings, or false once it is closed.
	Wait() bool
	// Close may be called once.
	Close()
}

// isApplied is set by Apply.
var isApplied atomic.Bool

// NewAlarm makes an alarm that is not set. After Apply it is the kernel's, where there is such a thing.
func NewAlarm() Alarm {
	if isApplied.Load() {
		if alarm, err := newKernelAlarm(); err == nil {
			return alarm
		}
	}
	alarm := runtimeAlarm{time.NewTimer(0), make(chan struct{})}
	alarm.Stop()
	return alarm
}

type runtimeAlarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func (a runtimeAlarm) Set(delay time.Duration) { a.timer.Reset(delay) }
func (a runtimeAlarm) Stop()                   { a.timer.Stop() }
func (a runtimeAlarm) Close()                  { close(a.closed) }

func (a runtimeAlarm) Wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}
