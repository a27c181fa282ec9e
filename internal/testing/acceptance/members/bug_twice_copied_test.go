package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugACorrectedCopyOfACopyIsNotListedWhenTheCutWidens(t *testing.T) {
	knownbug.Expect(t, "twice-copied-row-misses-wider-cut")
	r := replaceTotal(t, byReplacement)
	replaceKeepingAll(r.County, r.phone.Key())
	r.recutAndSettle(0, tidewatch.Apply)
	Play(t, r.Hub, "SELECT hours FROM totals => [[4]]")
	r.recutAndSettle(2, tidewatch.Apply)
	Play(t, r.Hub, "SELECT hours FROM totals => [[1104]]")
}
