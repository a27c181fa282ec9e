package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugACorrectedCopyIsListedWhenTheCutWidensThoughItWasOnceDismissed(t *testing.T) {
	knownbug.Expect(t, "dismissed-copy-misses-wider-cut")
	r := replaceTotal(t, byReplacement)
	r.recutAndSettle(1, tidewatch.Dismiss)
	r.recutAndSettle(0, tidewatch.Apply)
	r.recutAndSettle(2, tidewatch.Apply)
	Play(t, r.Hub, "SELECT hours FROM totals => [[1104]]")
}
