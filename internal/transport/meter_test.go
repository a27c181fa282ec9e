package transport

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestLinkOwesWhatItHasNotEarned(t *testing.T) {
	var l Link
	now, burst, rate := time.Unix(1e9, 0), int(limit.FreeBytes.Burst), int(limit.FreeBytes.PerSecond)
	owes := func(read, want int) {
		t.Helper()
		if owed := l.meter.pay(now, read); owed != want {
			t.Errorf("owes %d of %d bytes, not %d", owed, read, want)
		}
	}
	owes(burst+10, 10)
	now = now.Add(time.Second)
	l.Earn(100)
	owes(rate+150, 50)
	l.Earn(limit.EarnedBytes)
	l.Earn(limit.EarnedBytes)
	now = now.Add(time.Hour)
	owes(burst+limit.EarnedBytes+1, 1)
}
