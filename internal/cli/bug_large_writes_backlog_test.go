package cli

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Each note takes over twelve seconds to arrive. A busy machine only makes that longer.
func TestBugABacklogOfLargeWritesIsCalledSynced(t *testing.T) {
	knownbug.Expect(t, "large-writes-backlog-says-synced")
	const notes, size = 6, 500_000
	const grace = 8 * time.Second // The first two or three seconds of any backlog say synced.
	f := newField(t)
	f.check(f.sync(time.Minute, f.slowLine(f.office, 40_000)))
	f.write(f.office, notes, size)
	lastLevel := time.Now()
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(pollGap) {
		status, err := f.phone.Status()
		f.check(err)
		if status.Behind == 0 {
			lastLevel = time.Now()
		}
		behindFor := time.Since(lastLevel)
		rows, err := f.phone.Query(t.Context(), `SELECT id FROM notes`)
		f.check(err)
		if len(rows.Rows) == notes {
			return
		}
		if rows.Synced && behindFor > grace {
			t.Fatalf("it says that it is synced with %d of %d notes, though it has been behind for %v", len(rows.Rows), notes, behindFor.Round(time.Second))
		}
	}
	t.Error("the backlog has not arrived")
}
