package liar

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The revocations that mark the branches are cancelled, so the reader holds none of them. It meets
// them last, since it takes an operation's parents by descending id.
func TestBugBranchesThatCancelledRevocationsMarkComeSlowly(t *testing.T) {
	knownbug.Expect(t, "late-marks")
	w, carrier, marker, branches, revocations := markedWorld(t)
	w.base = append(w.base, w.founder.Revoke(marker))
	tip := forkOf(marker).Next(op.Merge{})
	for tip.Op().ID[0] != 0 {
		tip = forkOf(marker).Next(op.Merge{})
	}
	parents := append(branches, tip)
	w.wantToCross(slices.Concat(revocations, parents, []op.Verified{carrier.Next(op.Merge{}, parents...)}))
}
