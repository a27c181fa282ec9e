package node

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

func TestABacklogCountsAsArrivingUntilItIsSaved(t *testing.T) {
	var u unsavedBacklogs
	u.review([]op.Key{{1}}, 5, 5)
	if u.review(nil, 9, 5); len(u.members()) != 1 {
		t.Error("the member is forgotten before its last operations are saved")
	}
	if u.review(nil, 20, 9); len(u.members()) != 0 {
		t.Error("later operations keep the member excused")
	}
}

// playedLists has what some links owe, all in one partition. An operation has come once it is in held.
type playedLists struct {
	partition string
	owed      map[engine.LinkID][]op.ID
	ended     []engine.Heard
	held      []op.ID
}

func (l *playedLists) Owed(link engine.LinkID) []coverage.Part {
	missing := slices.DeleteFunc(slices.Clone(l.owed[link]), func(id op.ID) bool { return l.Find(id) != 0 })
	if len(missing) == 0 {
		return nil
	}
	return []coverage.Part{{Partition: l.partition, Heads: missing}}
}

func (l *playedLists) TakeOwed() (ended []engine.Heard) {
	ended, l.ended = l.ended, nil
	return ended
}

func (l *playedLists) Find(id op.ID) history.Index {
	return history.Index(1 + slices.Index(l.held, id))
}

func (l *playedLists) end(p engine.PeerStatus) {
	l.ended = append(l.ended, engine.Heard{Source: p.Key, Parts: l.Owed(p.Link)})
}

func headsIn(heard []engine.Heard) (heads []op.ID) {
	for _, h := range heard {
		for _, p := range h.Parts {
			heads = append(heads, p.Heads...)
		}
	}
	return heads
}

// A member lists one more operation in each second, until its link ends. None of them comes.
func TestTheFloorHearsAllThatAListHasOwedWheneverItsLinkEnds(t *testing.T) {
	for end := 1; end < 8; end++ {
		peer, lists := engine.PeerStatus{Link: 1, Member: true, CaughtUp: true}, &playedLists{owed: map[engine.LinkID][]op.ID{}}
		a, heard := arrears{lists: lists}, []op.ID{}
		for second := range end {
			lists.owed[1] = append(lists.owed[1], op.ID{byte(1 + second)})
			heard = append(heard, headsIn(a.review(after(second), []engine.PeerStatus{peer}))...)
			if (len(heard) > 0) != (second >= 2) {
				t.Fatalf("after %d s the floor has heard of %d operations", second, len(heard))
			}
		}
		if !slices.Equal(headsIn(a.all([]engine.PeerStatus{peer})), lists.owed[1]) {
			t.Errorf("a stop after %d s forgets something", end)
		}
		lists.end(peer)
		if !slices.Equal(headsIn(a.review(after(end-1), nil)), lists.owed[1]) {
			t.Errorf("the end of the link after %d s forgets something", end)
		}
		if len(a.delivering) != 1 {
			t.Error("other links get no time to bring the debt before an alert")
		}
		for now := a.due(); !now.IsZero(); now = a.due() {
			a.review(now, nil)
		}
		if len(a.delivering) != 0 {
			t.Error("a member that has left goes on counting as delivering")
		}
	}
}

// The list is never read to its end, as when it is choked, but other links bring all that it tells of within a second.
func TestTheFloorHearsNothingOfWhatComesInTime(t *testing.T) {
	peer, lists := engine.PeerStatus{Link: 1, Member: true, CaughtUp: true, Behind: 1e6}, &playedLists{owed: map[engine.LinkID][]op.ID{}}
	a := arrears{lists: lists}
	for tenth := range 200 {
		lists.held = lists.owed[1][:max(tenth-9, 0)]
		lists.owed[1] = append(lists.owed[1], op.ID{1, byte(tenth)})
		if heard := a.review(after(0).Add(time.Duration(tenth)*time.Second/10), []engine.PeerStatus{peer}); len(heard) > 0 {
			t.Fatalf("after %d tenths of a second the floor hears %v", tenth, heard)
		}
	}
}

// Each operation takes five seconds to come, and the entry of the next has queued behind it.
func TestAListThatIsOverdueGetsNoTimeForItsNextOperation(t *testing.T) {
	peers, lists := []engine.PeerStatus{{Link: 1, Member: true, CaughtUp: true}}, &playedLists{owed: map[engine.LinkID][]op.ID{}}
	a := arrears{lists: lists}
	for n := range 3 {
		listedAt := after(5 * n).Add(time.Millisecond)
		lists.owed[1] = append(lists.owed[1], op.ID{byte(1 + n)})
		if heard := a.review(listedAt, peers); (len(heard) > 0) != (n > 0) {
			t.Fatalf("when operation %d is listed, the floor hears %v", n, heard)
		}
		for second := 1; second < 5; second++ {
			a.review(listedAt.Add(time.Duration(second)*time.Second), peers)
		}
		lists.held = lists.owed[1]
		a.review(after(5*n+5), peers)
	}
	for now := a.due(); !now.IsZero(); now = a.due() {
		a.review(now, peers)
	}
	if a.links[1].isOverdue {
		t.Error("a list that owes nothing stays overdue")
	}
}

// The first operation takes just under two seconds. The second is named meanwhile, and never comes.
func TestPayingOneDebtGivesTheNextNoMoreTime(t *testing.T) {
	peers, lists := []engine.PeerStatus{{Link: 1, Member: true, CaughtUp: true}}, &playedLists{owed: map[engine.LinkID][]op.ID{1: {{1}}}}
	a := arrears{lists: lists}
	a.review(after(0), peers)
	lists.owed[1] = append(lists.owed[1], op.ID{2})
	a.review(after(1), peers)
	lists.held = []op.ID{{1}}
	if heard := a.review(after(2), peers); len(heard) > 0 || a.reckoning.Settled != 1 {
		t.Fatalf("after two seconds the floor hears %v, and the reckoning is %+v", heard, a.reckoning)
	}
	if heard := headsIn(a.review(after(3), peers)); !slices.Equal(heard, []op.ID{{2}}) || a.reckoning.Settled != 4 {
		t.Errorf("after three seconds the floor hears %v, and the reckoning is %+v", heard, a.reckoning)
	}
}
