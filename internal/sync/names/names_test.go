package names_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func nameOf(d *names.Directory, h dag.Reader, v op.Verified) wire.Name {
	e := h.Entry(h.Find(v.Op().ID))
	return d.Name(&e)
}

func TestEveryNameMeansOneOperation(t *testing.T) {
	ops := syncnet.Weave(syncnet.Authors("twin", 20_000), 20_000)
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	d := names.NewDirectory(h)
	h.Add(ops...)
	d.Update()
	longer := 0
	for i, v := range ops {
		name := nameOf(d, h, v)
		if got := d.Within(wire.Everything).Find(name); got != dag.Index(i+2) || name.ID != nil {
			t.Fatalf("%+v means %d, and not %d", name, got, i+2)
		}
		_, needed := d.Unambiguous(h.Entry(dag.Index(i + 2)).Author)
		if name.Length != max(needed, wire.MinPrefix+1) {
			t.Fatalf("%+v needs %d bytes", name, needed)
		}
		if needed > wire.MinPrefix {
			longer++
		}
	}
	if longer == 0 || longer > len(ops)/200 {
		t.Errorf("%d names need more than the least", longer)
	}
}

// After a partition each side knows thousands of chains that the other does not.
func TestNamesSeldomMeanAChainThatOnlyTheReaderKnows(t *testing.T) {
	side := func(name string) (*syncnet.History, *names.Directory, []op.Verified) {
		ops := syncnet.Weave(syncnet.Authors(name, 20_000), 20_000)
		h := syncnet.NewHistory(syncnet.DB, append([]op.Verified{syncnet.Genesis}, ops...)...)
		return h, names.NewDirectory(h), ops
	}
	h, sender, ops := side("north")
	_, reader, _ := side("south")
	mistaken := 0
	for _, v := range ops {
		if reader.Within(wire.Everything).Find(nameOf(sender, h, v)) != 0 {
			mistaken++
		}
	}
	if mistaken > 1 {
		t.Errorf("%d names mean another operation to the reader", mistaken)
	}
}

func TestAForkedChainIsNamedByIDs(t *testing.T) {
	forker := syncnet.NewAuthor("forker")
	left, right := forker.Fork().Next(), forker.Next()
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis, left)
	d := names.NewDirectory(h)
	all := d.Within(wire.Everything)
	name := nameOf(d, h, left)
	name.ID = &right.Op().ID
	if all.Find(name) != 0 {
		t.Fatal("one branch passed for another")
	}
	h.Add(right)
	if name := nameOf(d, h, right); name.ID == nil || all.Find(name) != 3 {
		t.Errorf("%+v means %d", name, all.Find(name))
	}
}

func TestAViewFindsNothingOutsideItsScope(t *testing.T) {
	author := syncnet.NewAuthor("lead")
	north, south := author.In("north").Next(), author.In("south").Next()
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis, north, south)
	d := names.NewDirectory(h)
	view := d.Within(wire.Scope{Groups: []string{"north"}})
	for v, want := range map[op.Verified]dag.Index{syncnet.Genesis: 1, north: 2, south: 0} {
		if got := view.Find(nameOf(d, h, v)); got != want {
			t.Errorf("in %q it finds %d, want %d", v.Op().Partition, got, want)
		}
	}
}

func TestACacheNeverConfusesNames(t *testing.T) {
	cache := names.NewCache(64)
	hits := 0
	for seq := uint32(1); seq < 1000; seq++ {
		cache.Put(&wire.Name{Length: 3, Seq: seq}, dag.Index(seq), &op.ID{})
		if i, _ := cache.Get(&wire.Name{Length: 3, Seq: seq - 5}); i == dag.Index(seq-5) {
			hits++
		} else if i != 0 {
			t.Fatalf("%d means %d", seq-5, i)
		}
		if i, _ := cache.Get(&wire.Name{Length: 3, Seq: seq, ID: &op.ID{1}}); i != 0 {
			t.Fatal("a name with an id was answered without it")
		}
	}
	if hits < 800 {
		t.Errorf("only %d recent names were found", hits)
	}
}

func TestACacheStretchesOnlyWhileListsRunApart(t *testing.T) {
	const usual, apart = 64, 500
	cache, seq := names.NewCache(usual), uint32(3*apart)
	isCached := func(seq uint32) bool {
		i, _ := cache.Get(&wire.Name{Length: 3, Seq: seq})
		return i == dag.Index(seq)
	}
	admit := func(count int, lateLists uint32) (misses int) {
		for range count {
			seq++
			cache.Put(&wire.Name{Length: 3, Seq: seq}, dag.Index(seq), &op.ID{})
			for list := range lateLists {
				if late := seq - (list+1)*apart; !isCached(late) {
					cache.Refill(&wire.Name{Length: 3, Seq: late}, dag.Index(late), &op.ID{})
					misses++
				}
			}
		}
		return misses
	}
	admit(10_000, 3)
	if misses := admit(100_000, 3); misses > 100_000 {
		t.Errorf("%d of 300,000 late entries missed", misses)
	}
	if admit(100_000, 0); isCached(seq - usual) {
		t.Error("the cache has not shrunk again")
	}
}
