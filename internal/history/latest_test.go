package history

import (
	"errors"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// admitAny is admit for an operation that may have to go straight to the log.
func (f *fixture) admitAny(v op.Verified) (err error) {
	f.Appending(func() { _, err = f.offer(v, Arrival{}) })
	return err
}

func (f *fixture) mustAdmit(ops ...op.Verified) {
	f.t.Helper()
	for _, v := range ops {
		if err := f.admitAny(v); err != nil {
			f.t.Fatal(err)
		}
	}
}

// deepWrite has an author make a chain of writes, and returns the last.
func (f *fixture) deepWrite(author *ledgertest.Author, parents ...op.Verified) (last op.Verified) {
	for range 20 {
		last = author.Next(report(), parents...)
		f.mustAdmit(last)
	}
	return last
}

func TestOnlyTheDeepestOfTheOrdinaryParentsIsLookedAt(t *testing.T) {
	f := newFixture(t)
	deep := f.deepWrite(f.others[0])
	shallow := f.others[1].Next(report())
	f.mustAdmit(shallow)
	grant := f.Find(f.base[1].Op().ID)
	got := f.latest.telling(nil, f.sorter.Sort([]Index{f.Find(shallow.Op().ID), grant, f.Find(deep.Op().ID)}, f.Len()+1))
	if want := []Index{grant, f.Find(deep.Op().ID)}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	f.mustAdmit(f.others[1].Next(report(), deep))
}

// A write's catalog must be that of all its parents, and not that of the deepest.
func TestAShallowParentMayBringAVersion(t *testing.T) {
	f := newFixture(t)
	before := f.deepWrite(f.others[0])
	change := f.founder.Next(op.Schema{Text: "ALTER TABLE shelters ADD COLUMN colour TEXT;"})
	shallow := f.others[1].Next(report(), change)
	f.mustAdmit(change, shallow)
	unaware := f.deepWrite(f.others[0])
	f.mustAdmit(f.others[2].Next(report(), before, shallow), f.others[3].Next(report(), unaware, shallow))
}

// A parent that was ordinary when it came breaks the parent rule once its author has forked.
func TestAShallowParentMayBreakTheParentRule(t *testing.T) {
	for _, saved := range []bool{false, true} {
		f := newFixture(t)
		var branches []op.Verified
		for n := range limit.KeyBranches + 1 {
			fork := *f.others[0]
			fork.Time += int64(1000 * n)
			branches = append(branches, fork.Next(report()))
		}
		f.mustAdmit(branches...)
		carrier := f.others[1].Next(report(), branches[1:]...)
		f.mustAdmit(carrier)
		deep := f.deepWrite(f.others[2])
		// The other four branches come by a parent that is ordinary, and not the deepest.
		between := f.others[1].Next(report())
		f.mustAdmit(between)
		if saved {
			f.wantSaved(limit.LongestRest, true, f.Len())
		}
		err := f.admitAny(f.others[3].Next(report(), branches[0], between, deep))
		if !errors.Is(err, ledger.ErrInvalid) {
			t.Errorf("with the parents saved: %v, the verdict is %v", saved, err)
		}
	}
}

func TestLatestForgetsTheOldest(t *testing.T) {
	const first = 100
	l := newLatest(first - 1)
	idOf := func(i Index) op.ID { return op.ID{byte(i), byte(i >> 8)} }
	for i := Index(first); i <= first+latestOps; i++ {
		l.add(idOf(i), uint32(i))
	}
	all := []Index{first - 1, first, first + 64, first + latestOps}
	ids := make([]op.ID, 2)
	if l.copyIDs(ids, all[:1])+l.copyIDs(ids, all[1:2]) != 0 || l.copyIDs(ids, all[2:]) != 2 || !slices.Equal(ids, []op.ID{idOf(all[2]), idOf(all[3])}) {
		t.Errorf("it has %v, or one that is too old", ids)
	}
	if got := l.telling(nil, new(bitmap.Sorter[Index]).Sort(all, l.end+1)); !slices.Equal(slices.Sorted(slices.Values(got)), []Index{all[0], all[1], all[3]}) {
		t.Errorf("the telling parents are %v", got)
	}
}
