package feed_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/feed"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/push"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

var now = time.Unix(1e9, 0)

type fixture struct {
	*feed.Feed
	history *syncnet.History
	source  *feed.Source
	view    *names.View
}

// start begins a list at from, in a history of the genesis and some operations.
func start(from dag.Index, ops ...op.Verified) fixture {
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	h.Add(ops...)
	f := fixture{history: h, source: &feed.Source{History: h, Young: new(push.Tracker)}, view: names.NewDirectory(h).Within(wire.Everything)}
	f.Feed = feed.New(f.source, 0, wire.Salt{1, 2, 3, 4})
	f.Start(feed.Terms{View: f.view, From: from})
	return f
}

// list returns the operations that the feed announces now, with a zero for Level.
func (f fixture) list(manner feed.Manner) (listed []dag.Index) {
	f.view.Update()
	f.source.Observe(f.history.Len())
	for f.Scan(now, 1<<20, 1<<20, manner); f.Waiting(); f.Scan(now, 1<<20, 1<<20, manner) {
		for m := range new(wire.Decoder).Messages(f.AppendBatch(nil)) {
			switch m := m.(type) {
			case *wire.Level:
				listed = append(listed, 0)
			case *wire.Entries:
				for _, entry := range m.Entries {
					listed = append(listed, f.view.Find(entry.Name))
				}
			}
		}
	}
	return listed
}

func TestAListRunsOnlyAsFarAsItsCredit(t *testing.T) {
	f := start(1, syncnet.Weave(syncnet.Authors("a", 1), 6000)...)
	if got := len(f.list(feed.Manner{})); got != wire.FirstWindow || f.CanScan() || f.Backlog() != 6001-wire.FirstWindow {
		t.Fatalf("it listed %d, and claims %d more", got, f.Backlog())
	}
	f.OnCredit(&wire.Credit{Done: 1000, Window: 4000})
	if got := len(f.list(feed.Manner{})); got != 5000-wire.FirstWindow {
		t.Errorf("it listed %d more", got)
	}
}

func TestNothingIsAcknowledgedBeforeTheHeadsThatWereSkipped(t *testing.T) {
	a := syncnet.NewAuthor("a")
	f := start(4, syncnet.NewAuthor("straggler").Next(), a.Next(), a.Next())
	if got := f.list(feed.Manner{}); !slices.Equal(got, []dag.Index{4, 2, 0}) {
		t.Fatalf("it listed %v", got)
	}
	for saved, want := range []dag.Index{0, 0, 4} {
		f.OnCredit(&wire.Credit{Done: 2, Saved: uint64(saved)})
		if _, upTo := f.Acked(); upTo != want {
			t.Errorf("with %d entries saved, all up to %d is acknowledged", saved, upTo)
		}
	}
}

func TestARecordGivesListedParentsAsDistancesAndTheRestByName(t *testing.T) {
	a := syncnet.NewAuthor("a")
	prev, near := a.Next(), syncnet.NewAuthor("b").Next()
	f := start(3, prev, near, a.Next(near))
	f.list(feed.Manner{})
	f.OnPull(wire.Run{First: 0, Count: 2}, false)
	f.OnCredit(&wire.Credit{Done: 1})
	frame, _ := f.AppendAnswer(f.AppendSkips(nil))
	var record wire.Record
	skipped := false
	for m := range new(wire.Decoder).Messages(frame) {
		switch m := m.(type) {
		case *wire.Skip:
			skipped = m.Count == 1
		case *wire.Answer:
			record.Decode(m.Record, 2)
		}
	}
	if !skipped || !slices.Equal(record.Near, wire.DistancesOf(1)) || len(record.Far) != 1 || record.PrevDistance != 0 || record.PrevID != nil {
		t.Errorf("skipped: %t; the record is %+v", skipped, record)
	}
}

func TestRecordsNameTheRightParentsOnAListWithGaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	f := start(1)
	listed := f.list(feed.Manner{})[:1]
	authors := syncnet.Authors("a", 20)
	var ops []op.Verified
	for range 600 {
		parents := slices.DeleteFunc(slices.Clone(ops), func(op.Verified) bool { return random.IntN(4) > 0 })
		ops = append(ops, authors[random.IntN(len(authors))].Next(parents...))
		f.history.Add(ops[len(ops)-1])
		f.source.Young.Add(now, f.history.Len(), push.Pulled, missing.Links{})
		if random.IntN(40) == 0 {
			f.source.Young.Confirm(f.history.Len(), 0)
		}
	}
	listed = append(listed, f.list(feed.Manner{Leaf: true, UpTo: f.history.Len()})...)
	if len(listed) > len(ops) {
		t.Fatal("the list has no gap")
	}
	for entry, i := range listed {
		f.OnPull(wire.Run{First: uint64(entry), Count: 1}, false)
		frame, _ := f.AppendAnswer(nil)
		stored, _ := f.history.Record(i)
		var record wire.Record
		for m := range new(wire.Decoder).Messages(frame) {
			if answer, is := m.(*wire.Answer); is {
				record.Decode(answer.Record, stored.Seq)
			}
		}
		var parents []dag.Index
		if record.PrevDistance != 0 {
			parents = append(parents, listed[entry-int(record.PrevDistance)])
		} else if stored.Seq > 1 {
			parents = append(parents, stored.Prev)
		}
		for _, distance := range record.Near.AppendTo(nil) {
			parents = append(parents, listed[entry-int(distance)])
		}
		for _, name := range record.Far {
			parents = append(parents, f.view.Find(name))
		}
		if slices.Sort(parents); !slices.Equal(parents, stored.Parents.AppendTo(nil)) {
			t.Fatalf("the record of %d names %v, and not %v", i, parents, stored.Parents.AppendTo(nil))
		}
	}
}

func TestALeafLeavesOutWhatItsReaderHasListed(t *testing.T) {
	f := start(1)
	f.list(feed.Manner{})
	f.history.Add(syncnet.Weave(syncnet.Authors("a", 1), 4)...)
	for i := dag.Index(2); i <= 5; i++ {
		f.source.Young.Add(now, i, push.Pulled, missing.Links{})
		f.source.Young.Listed(i, 0)
		if i != 3 { // its name may have meant another operation
			f.source.Young.Confirm(i, 0)
		}
	}
	if got := f.list(feed.Manner{Leaf: true, UpTo: 5}); !slices.Equal(got, []dag.Index{3, 5}) {
		t.Errorf("it listed %v", got)
	}
}

func TestARecordIsTheSameWhicheverListsHaveSentItBefore(t *testing.T) {
	f := start(1, syncnet.Weave(syncnet.Authors("a", 4), 40)...)
	answers := func(from dag.Index) (frame []byte) {
		list := feed.New(f.source, 0, wire.Salt{})
		list.Start(feed.Terms{View: f.view, From: from})
		list.Scan(now, 1<<20, 1<<20, feed.Manner{})
		count := uint64(list.Gathered())
		list.AppendBatch(nil)
		list.OnPull(wire.Run{Count: count}, false)
		for range count {
			frame, _ = list.AppendAnswer(frame)
		}
		return frame
	}
	starts := []dag.Index{1, 2, 10, 11, 30}
	for _, from := range starts {
		f.source.Observe(f.history.Len())
		alone := answers(from)
		for _, other := range starts {
			f.source.Observe(f.history.Len())
			answers(other)
			if !slices.Equal(answers(from), alone) {
				t.Errorf("the list from %d has other records after the list from %d", from, other)
			}
		}
	}
}

// countingHistory counts the records and the entries that are read.
type countingHistory struct {
	*syncnet.History
	records, entries int
}

func (h *countingHistory) Entry(i dag.Index) dag.Entry {
	h.entries++
	return h.History.Entry(i)
}

func (h *countingHistory) Record(i dag.Index) (dag.Record, error) {
	h.records++
	return h.History.Record(i)
}

func TestTheListsOfOneGroupShareTheirRecords(t *testing.T) {
	h := &countingHistory{History: syncnet.NewHistory(syncnet.DB, syncnet.Genesis)}
	source, directory := &feed.Source{History: h, Young: new(push.Tracker)}, names.NewDirectory(h)
	var latest [3]op.Verified
	authors := []*syncnet.Author{syncnet.NewAuthor("a").In("north"), syncnet.NewAuthor("b").In("north"), syncnet.NewAuthor("c").In("south")}
	write := func(rounds int) {
		for n := range rounds * len(authors) {
			who := n % len(authors)
			latest[who] = authors[who].Next(latest[:who%2]...)
			h.Add(latest[who])
		}
		directory.Update()
		source.Observe(h.Len())
	}
	// answers lists what is new, and answers a pull of it.
	answers := func(list *feed.Feed, first uint64) (frame []byte) {
		list.Scan(now, 1<<20, 1<<20, feed.Manner{})
		count := uint64(list.Gathered())
		list.AppendBatch(nil)
		list.OnPull(wire.Run{First: first, Count: count}, false)
		for range count {
			frame, _ = list.AppendAnswer(frame)
		}
		return frame
	}
	// Each pair is a list on the lane, and one that is not. The last pair begins later.
	var pairs [][2]*feed.Feed
	var listed []uint64
	for _, rounds := range []int{0, 0, 0, 10} {
		write(rounds)
		for i, pair := range pairs {
			answers(pair[0], listed[i])
			answers(pair[1], listed[i])
			listed[i] += uint64(2 * rounds)
		}
		var pair [2]*feed.Feed
		for i := range pair {
			pair[i] = feed.New(source, 0, wire.Salt{})
			pair[i].Start(feed.Terms{View: directory.Within(wire.Scope{Groups: []string{"north"}}), From: h.Len() + 1, IsSparse: i == 0})
		}
		pair[1].Scan(now, 1<<20, 1<<20, feed.Manner{})
		heads := uint64(pair[1].Gathered())
		answers(pair[0], 0)
		answers(pair[1], 0)
		pairs, listed = append(pairs, pair), append(listed, heads)
	}
	write(20)
	for i, pair := range pairs {
		before := h.records
		onLane := answers(pair[0], listed[i])
		if read := h.records - before; (i == 1 || i == 2) && read > 0 {
			t.Errorf("list %d made %d records of its own", i, read)
		}
		if alone := answers(pair[1], listed[i]); len(alone) == 0 || !slices.Equal(onLane, alone) {
			t.Errorf("list %d has other records on a lane", i)
		}
	}
}

func TestListsThatAreLateAndOfAnyAgeShareTheirWork(t *testing.T) {
	const lists, count = 12, 2 * limit.LiveEntries
	h := &countingHistory{History: syncnet.NewHistory(syncnet.DB, syncnet.Genesis)}
	source, directory := &feed.Source{History: h, Young: new(push.Tracker)}, names.NewDirectory(h)
	authors := syncnet.Authors("a", count)
	var feeds []*feed.Feed
	told := map[*feed.Feed]uint64{}
	var latest []op.Verified
	// write has some authors write in turn. Each list then sends all that is new.
	write := func(authors []*syncnet.Author) {
		for _, author := range authors {
			author.Partition = "north"
			latest = []op.Verified{author.Next(latest...)}
			h.Add(latest...)
		}
		directory.Update()
		source.Observe(h.Len())
		h.records, h.entries = 0, 0
		for _, list := range feeds {
			first := told[list]
			for ; list.CanScan(); list.AppendBatch(nil) {
				list.Scan(now, 1<<20, 1<<20, feed.Manner{})
				told[list] += uint64(list.Gathered())
			}
			list.OnPull(wire.Run{First: first, Count: told[list] - first}, false)
			for list.Owes() {
				list.AppendAnswer(nil)
			}
			list.OnCredit(&wire.Credit{Done: told[list], Window: wire.FirstWindow})
		}
	}
	begin := func() []*feed.Feed {
		begun := make([]*feed.Feed, lists/2)
		for i := range begun {
			begun[i] = feed.New(source, 0, wire.Salt{})
			begun[i].Start(feed.Terms{View: directory.Within(wire.Scope{Groups: []string{"north"}}), From: h.Len() + 1, IsSparse: true})
		}
		return begun
	}
	feeds = begin()
	write(nil)
	write(authors)
	for i, young := range begin() {
		feeds = slices.Insert(feeds, 2*i+1, young)
	}
	write(nil)
	write(authors)
	if h.records > 3*count {
		t.Errorf("%d records were made for %d operations", h.records, count)
	}
	if h.entries > 5*count {
		t.Errorf("%d entries were read for %d operations", h.entries, count)
	}
}

func TestAParentIsGivenAsADistanceAsFarBackAsTheReaderRemembers(t *testing.T) {
	old := syncnet.NewAuthor("old").Next()
	ops := slices.Concat([]op.Verified{old}, syncnet.Weave(syncnet.Authors("a", 1), wire.UsualDistance+100), []op.Verified{syncnet.NewAuthor("late").Next(old)})
	for further, wantNear := range []bool{false, true} {
		f := start(1, ops...)
		f.history.Reaches = wire.MaxDistance
		for done := uint64(0); done < uint64(len(ops)); done += uint64(len(f.list(feed.Manner{}))) {
			f.OnCredit(&wire.Credit{Done: done, Window: wire.MaxWindow, Further: uint64(further)})
		}
		f.OnCredit(&wire.Credit{Done: uint64(len(ops)), Further: uint64(further)})
		f.OnPull(wire.Run{First: uint64(len(ops)), Count: 1}, false)
		frame, _ := f.AppendAnswer(nil)
		var record wire.Record
		for m := range new(wire.Decoder).Messages(frame) {
			if m, isAnswer := m.(*wire.Answer); isAnswer {
				record.Decode(m.Record, 1)
			}
		}
		if isNear := record.Near.Has(uint64(len(ops) - 1)); isNear != wantNear || record.Near.Count()+len(record.Far) == 0 {
			t.Errorf("with %d further, the record has %v and %d names", further, record.Near, len(record.Far))
		}
	}
}
