package history

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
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

// groupWriters enrols a writer in each of some groups.
func (f *fixture) groupWriters(groups ...string) (authors []*ledgertest.Author) {
	for i, group := range groups {
		author, grant := f.founder.Enrol(ledgertest.Signer(group, i), "volunteer", group)
		f.replica.Add(grant)
		author.Partition, authors = group, append(authors, author)
	}
	f.Settle()
	return authors
}

func TestOfAGroupsOrdinaryParentsOnlyTheDeepestAreLookedAt(t *testing.T) {
	f := newFixtureOf(t, examples.FloodGroups)
	authors := f.groupWriters("g", "g", "g", "g", "g", "h")
	chain := func(author *ledgertest.Author, length int, parents ...op.Verified) (last op.Verified) {
		for range length {
			last = author.Next(op.Merge{}, parents...)
			f.mustAdmit(last)
		}
		return last
	}
	inRoot := chain(f.others[0], 20)
	deep, late, plain, foreign := chain(authors[0], 40), chain(authors[1], 1, inRoot), chain(authors[2], 1), chain(authors[5], 1)
	indexes := func(ops ...op.Verified) (all []Index) {
		for _, v := range ops {
			all = append(all, f.Find(v.Op().ID))
		}
		return all
	}
	if got, want := f.latest.grouped.thin(indexes(deep, late, plain, foreign), "g"), indexes(foreign, deep, late); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	child := f.admit(authors[3].Next(op.Merge{}, deep, late, plain))
	if got := f.window.at(child).valid.RootDepth(); got != inRoot.Op().Depth {
		t.Errorf("the child's depth in the root is %d, want %d", got, inRoot.Op().Depth)
	}
	if err := f.admitAny(authors[4].Next(op.Merge{}, deep, foreign)); !errors.Is(err, ledger.ErrCrossPartition) {
		t.Errorf("a parent in another group gave %v", err)
	}
}
