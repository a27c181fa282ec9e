package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAPolicyBarsAWriteThatALeadsPromotionAllows(t *testing.T) {
	knownbug.Expect(t, "promoted-writer-barred")
	g := newGroup()
	promotedWritesOffline(t, g, g.lead)
}
