package feed_test

import (
	"bytes"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/feed"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAnAnswerHasTheLaterGoalsAndStopsAtWhatIsHeld(t *testing.T) {
	chain := syncnet.Weave(syncnet.Authors("thief", 1), 3000)
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	h.Add(chain...)
	view, goals := names.NewDirectory(h).Within(wire.Everything), []op.ID{chain[2900].Op().ID, chain[2999].Op().ID}
	for _, held := range [][]op.ID{nil, {chain[2899].Op().ID}} {
		f := feed.New(&feed.Source{History: h}, 0, wire.Salt{})
		f.OnWantAncestors(&wire.WantAncestors{IDs: goals, Held: held}, view, h.Len())
		var ops [][]byte
		for f.OwesAncestors() {
			part, _ := f.Ancestors(view, h.Len())
			ops = append(ops, part.Ops...)
		}
		if !bytes.Equal(ops[0], chain[2999].Op().Encode()) || len(slices.Concat(ops...)) > wire.AncestorsBytes {
			t.Errorf("the answer lacks the later goal, or its %d operations are too many", len(ops))
		}
		if held != nil && len(ops) != 100 {
			t.Errorf("the answer has %d operations, where 100 are missing", len(ops))
		}
	}
}
