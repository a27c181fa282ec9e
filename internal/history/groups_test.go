package history

import (
	"bytes"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestEachGroupHasAFrontierOfItsOwn(t *testing.T) {
	t.Parallel()
	const rounds = 6
	f := newFixtureOf(t, examples.FloodGroups)
	sizes, authors := map[string]int{"g": 3000, "h": 1500, "small": limit.BehindGroupHeads / 2}, map[string][]*ledgertest.Author{}
	for group, size := range sizes {
		for i := range size {
			author, grant := f.founder.Enrol(ledgertest.Signer(group, i), "volunteer", group)
			f.replica.Add(grant)
			author.Partition, authors[group] = group, append(authors[group], author)
		}
	}
	f.Settle()
	writes := map[Index]op.Verified{}
	for range rounds {
		for _, group := range []string{"g", "h", "small"} {
			for _, author := range authors[group] {
				v := author.Next(op.Merge{})
				i, err := f.offer(v, Arrival{Lag: time.Minute})
				if err != nil {
					t.Fatal(err)
				}
				writes[i] = v
			}
		}
		f.wantSaved(limit.LongestRest, true)
	}
	f.wantSaved(0, true, f.Len())
	for _, group := range []string{"g", "h"} {
		if heads := len(f.replica.HeadsIn(group)); heads > limit.WidestHeads {
			t.Errorf("it shows %d heads in the group %s", heads, group)
		}
	}
	if f.window.paged.count == 0 {
		t.Fatal("nothing is paged out")
	}
	for i, v := range writes {
		if o, err := f.Op(i); err != nil || !bytes.Equal(o.Encode(), v.Op().Encode()) {
			t.Fatalf("operation %d differs: %v", i, err)
		}
	}
	f.wantSaved(limit.QuietPace, true)
	if ops, _ := f.Waiting(); ops != 0 || len(f.replica.HeadsIn("g")) != sizes["g"] {
		t.Errorf("%d operations are left, and the largest group has %d heads", ops, len(f.replica.HeadsIn("g")))
	}
}
