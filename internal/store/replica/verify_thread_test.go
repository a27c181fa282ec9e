package replica

import (
	"runtime"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// A call from Java or Swift runs on a locked thread, and a coroutine made there may be resumed on no other.
func TestVerifyOnALockedThread(t *testing.T) {
	a, _ := pair(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if report := must(a.latest.Verify(t.Context(), disktest.New(), NewMeter(time.Now, nil))); !report.OK {
		t.Errorf("the report is %+v", report)
	}
}
