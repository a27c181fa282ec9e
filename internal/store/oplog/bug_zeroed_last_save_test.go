package oplog

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAZeroedSectorInALastSaveIsTakenForATornWrite(t *testing.T) {
	knownbug.Expect(t, "zeroed-last-save-taken-for-torn")
	if mustOpen(t, newYoungLog(t).zeroedAfterAPowerCut(t), tiny).Damage() == nil {
		t.Fatal("two saved writes were dropped, and no damage is reported")
	}
}
