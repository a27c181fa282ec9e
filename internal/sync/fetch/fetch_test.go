package fetch_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/fetch"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

type fixture struct {
	fetch.Reader
	now   time.Time
	salt  wire.Salt
	lists []*fetch.List
}

func newFixture(links int) *fixture {
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	ignore := func([]dag.Index, missing.Link) {}
	f := &fixture{now: time.Unix(1e9, 0), salt: wire.Salt{1, 2, 3, 4}}
	f.Reader = fetch.Reader{History: h, Table: missing.NewTable(), OnListed: ignore, OnChecked: ignore}
	for link := range missing.Link(links) {
		l := f.Add(link, &f.salt)
		l.Start(0, names.NewDirectory(h).Within(wire.Everything), false)
		f.lists = append(f.lists, l)
	}
	return f
}

// announce has some lists announce that many operations of one chain, whose ids are all zero.
func (f *fixture) announce(count int, backlog uint64, lists ...*fetch.List) {
	m := wire.Entries{Backlog: backlog, Sum: uint64(count) * f.salt.Hash(&op.ID{})}
	for seq := range uint32(count) {
		m.Entries = append(m.Entries, wire.Entry{Name: wire.Name{Length: 3, Seq: seq + 1}})
	}
	for _, l := range lists {
		l.OnEntries(f.now, &m)
	}
}

// pull lets time pass, and returns how many entries each list is then asked for.
func (f *fixture) pull(after time.Duration) (counts [4]int) {
	f.now = f.now.Add(after)
	f.Pull(f.now)
	for i, l := range f.lists {
		for m := range new(wire.Decoder).Messages(l.AppendPulls(nil)) {
			for _, run := range m.(*wire.Pull).Runs {
				counts[i] += int(run.Count)
			}
		}
	}
	return counts
}

func TestAnotherLinkIsAskedOnlyOnceTheFirstIsLate(t *testing.T) {
	f := newFixture(2)
	f.announce(5, 0, f.lists...)
	for i, want := range [][4]int{{5, 0}, {}, {0, 5}, {}} {
		if got := f.pull(300 * time.Millisecond); got != want {
			t.Fatalf("in step %d the links are asked for %v, want %v", i, got, want)
		}
	}
}

func TestInABacklogAnotherLinkIsAskedLater(t *testing.T) {
	for line, patience := range map[fetch.Line]time.Duration{{}: limit.BacklogPatience, {Narrow: true}: limit.TrialTime} {
		f := newFixture(2)
		f.Choke(f.now, line)
		f.announce(5, 2*limit.LiveEntries, f.lists...)
		f.pull(0)
		if early, due := f.pull(patience+300*time.Millisecond), f.pull(200*time.Millisecond); early[1] != 0 || due[1] != 5 {
			t.Errorf("on %+v the other link is asked for %d, and then for %d", line, early[1], due[1])
		}
	}
}

func TestASlowLinksBacklogIsStolenFromItsEnd(t *testing.T) {
	f := newFixture(2)
	f.announce(10, 2*limit.LiveEntries, f.lists...)
	f.pull(0)
	f.now = f.now.Add(time.Second)
	first, _ := f.lists[0].OnAnswer(f.now, false)
	first.Op.Queued++
	f.Pull(f.now)
	var runs []wire.Run
	for m := range new(wire.Decoder).Messages(f.lists[1].AppendPulls(nil)) {
		runs = append(runs, m.(*wire.Pull).Runs...)
	}
	if len(runs) == 0 || runs[0].First != 9 {
		t.Errorf("the other link is asked for %v", runs)
	}
}

func TestWhatAClosedLinkOwedIsAskedOfAnother(t *testing.T) {
	f := newFixture(2)
	f.announce(5, 0, f.lists...)
	f.pull(0)
	f.Remove(f.lists[0])
	if got := f.pull(100 * time.Millisecond); got[1] != 5 {
		t.Errorf("the links are asked for %v", got)
	}
}

func TestALinkMayOweMoreOnlyAsItDelivers(t *testing.T) {
	f := newFixture(1)
	f.announce(1000, 0, f.lists...)
	first := f.pull(0)[0]
	if first < 16 || first > 32 || f.pull(50 * time.Millisecond)[0] != 0 {
		t.Fatalf("it is first asked for %d", first)
	}
	for range first {
		f.lists[0].OnAnswer(f.now, false)
	}
	if next := f.pull(0)[0]; next < limit.OwedFactor*first {
		t.Errorf("having delivered %d, it is asked for %d", first, next)
	}
}

func TestAnEntryThatWasPassedOverIsNotAcknowledged(t *testing.T) {
	f := newFixture(1)
	l := f.lists[0]
	f.announce(3, 0, l)
	var ops []*missing.Op
	for entry := range uint64(3) {
		_, o := l.Lookup(entry, 1)
		ops = append(ops, o)
		f.Table.SetAside(o)
	}
	saved := func() (mark uint64) {
		f.pull(time.Second)
		l.Advance(f.now)
		for m := range new(wire.Decoder).Messages(l.AppendCredit(nil, f.now, true)) {
			mark = m.(*wire.Credit).Saved
		}
		return mark
	}
	f.Table.Hold(ops[0], 1)
	f.Table.Hold(ops[2], 1)
	if mark := saved(); mark != 1 {
		t.Fatalf("the mark is at %d", mark)
	}
	f.Table.Hold(ops[1], 1)
	if mark := saved(); mark != 3 {
		t.Errorf("once it is admitted, the mark is at %d", mark)
	}
}

func TestOnlyTheLongListsThatBringMostGetCredit(t *testing.T) {
	f := newFixture(20)
	f.announce(1, 10*limit.LongBacklog, f.lists[1:]...)
	best, tried := f.lists[19], map[*fetch.List]bool{}
	for range 8 {
		f.now = f.now.Add(limit.TrialTime)
		f.Choke(f.now, fetch.Line{})
		unchoked := 0
		for _, l := range f.lists[1:] {
			if !l.Choked() {
				unchoked++
				tried[l] = true
				l.Admitted(1)
			}
		}
		if unchoked > 12 || f.lists[0].Choked() || tried[best] && best.Choked() {
			t.Fatalf("%d are unchoked; the short list is choked: %t; the best: %t", unchoked, f.lists[0].Choked(), best.Choked())
		}
		if !best.Choked() {
			best.Admitted(1000)
		}
	}
	if len(tried) != 19 {
		t.Errorf("%d lists were tried", len(tried))
	}
}

// A Credit that crosses a Start counts for the new list, if the old one was drained.
func TestACreditThatCrossesAStartStillCounts(t *testing.T) {
	f := newFixture(1)
	l := f.lists[0]
	for range 1000 {
		l.Admitted(100)
	}
	f.pull(0)
	for range 1000 {
		l.Admitted(100)
	}
	f.pull(time.Millisecond)
	var window uint64
	for m := range new(wire.Decoder).Messages(l.AppendCredit(nil, f.now, true)) {
		window = m.(*wire.Credit).Window
	}
	l.Start(0, names.NewDirectory(f.History).Within(wire.Everything), false)
	for seq := range uint32(window) {
		m := wire.Entries{Entries: []wire.Entry{{Name: wire.Name{Length: 3, Seq: seq + 1}}}}
		if err := l.OnEntries(f.now, &m); err != nil {
			t.Fatalf("entry %d of a window of %d: %v", seq, window, err)
		}
	}
}

// The liars outrun the honest list whenever that is tried, and otherwise only trickle.
func TestLiarsThatAreQuickOnlyDuringTrialsLoseTheirPlaces(t *testing.T) {
	const periods = 40
	f := newFixture(1 + limit.LeastSenders)
	f.announce(1, 10*limit.LongBacklog, f.lists...)
	honest, liars := f.lists[0], f.lists[1:]
	quickPeriods := 0
	for range periods {
		f.now = f.now.Add(limit.TrialTime)
		f.Choke(f.now, fetch.Line{})
		pace := 1
		if !honest.Choked() {
			pace = 1000
			quickPeriods++
			honest.Admitted(100)
		}
		for _, liar := range liars {
			liar.Admitted(pace)
		}
	}
	if quickPeriods < periods*2/5 {
		t.Errorf("the backlog moved in only %d periods of %d", quickPeriods, periods)
	}
}

// All that fills a link's memory may be waiting for its first missing entries.
func TestTheFirstMissingEntriesArePulledThoughMemoryIsFull(t *testing.T) {
	f := newFixture(1)
	f.lists[0].Hold(2 * limit.LinkBytes)
	f.announce(10, 0, f.lists...)
	if got := f.pull(0); got[0] != 10 {
		t.Errorf("the link is asked for %d", got[0])
	}
}
