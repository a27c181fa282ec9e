package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugRetiredFoundersCannotGrant(t *testing.T) {
	knownbug.Expect(t, "retired-founders-still-act")
	g := newGroup()
	puppet := g.enrol(g.retireFounder(), "puppet", "steward", "*")
	if g.replica(t).Access(puppet.Key()).Member {
		t.Error("a retired founder has enrolled a steward")
	}
}
