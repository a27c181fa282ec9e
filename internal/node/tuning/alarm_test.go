package tuning

import (
	"testing"
	"time"
)

func TestAnAlarmRingsOnlyAtItsLastSetting(t *testing.T) {
	alarms := map[string]Alarm{"runtime": NewAlarm()}
	if alarm, err := newKernelAlarm(); err == nil {
		alarms["kernel"] = alarm
	}
	const delay = 20 * time.Millisecond
	for name, alarm := range alarms {
		alarm.Set(time.Hour)
		alarm.Set(0)
		if !alarm.Wait() {
			t.Errorf("the %s alarm did not ring at once", name)
		}

		alarm.Set(time.Nanosecond)
		time.Sleep(time.Millisecond)
		start := time.Now()
		alarm.Set(delay)
		if !alarm.Wait() || time.Since(start) < delay {
			t.Errorf("the %s alarm rang after %v, want %v", name, time.Since(start), delay)
		}

		alarm.Set(time.Nanosecond)
		alarm.Stop()
		time.AfterFunc(delay, alarm.Close)
		if alarm.Wait() {
			t.Errorf("the %s alarm rang though it was stopped", name)
		}
	}
}
