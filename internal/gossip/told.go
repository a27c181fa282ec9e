package gossip

import (
	"sort"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// Both ends of a feed remember limit.ReferenceDepth entries behind its head, on
// every link. So they keep them in few bytes, and with no pointers to follow.

type told struct {
	pos   pos
	exact bool // it was announced with its id
}

// A toldList holds our feed's entries numbered from first up to end. Their positions
// ascend, and have no gaps except in the backlog, so a live feed is one stretch.
type toldList struct {
	stretches  []stretch
	first, end uint64
}

// A stretch is consecutive entries at consecutive positions, up to the next stretch.
type stretch struct {
	from uint64
	told // of that entry
}

func (s stretch) at(n uint64) told { return told{s.pos + pos(n-s.from), s.exact} }

func (t *toldList) holds(n uint64) bool { return t.first <= n && n < t.end }

func (t *toldList) at(n uint64) told { return t.around(n).at(n) }

func (t *toldList) around(n uint64) stretch {
	return t.stretches[sort.Search(len(t.stretches), func(i int) bool { return t.stretches[i].from > n })-1]
}

func (t *toldList) push(v told) {
	if last := len(t.stretches) - 1; last < 0 || t.stretches[last].at(t.end) != v {
		t.stretches = append(t.stretches, stretch{t.end, v})
	}
	t.end++
}

// forget drops the entries below n.
func (t *toldList) forget(n uint64) {
	if t.first = max(t.first, min(n, t.end)); t.first == t.end {
		t.stretches = nil
	}
	if len(t.stretches) < 2 {
		return
	}
	for len(t.stretches) > 1 && t.stretches[1].from <= t.first {
		t.stretches = t.stretches[1:]
	}
	if len(t.stretches) == 1 {
		t.stretches = []stretch{t.stretches[0]} // lets go of the backlog's array
	}
}

// reach is the first entry that entry n may name by distance.
func (t *toldList) reach(n uint64) uint64 { return max(t.first, minus(n, limit.ReferenceDepth)) }

// find returns the entry that announced p, if entry n may name it by distance.
func (t *toldList) find(p pos, n uint64) (uint64, bool) {
	next := sort.Search(len(t.stretches), func(i int) bool { return t.stretches[i].pos > p })
	if next == 0 {
		return 0, false
	}
	s := t.stretches[next-1]
	at := s.from + uint64(p-s.pos)
	return at, t.reach(n) <= at && at < n && (next == len(t.stretches) || at < t.stretches[next].from)
}

// A trail holds the last limit.ReferenceDepth entries that the head of a peer's feed has passed.
type trail struct {
	positions ring[pos]     // zero for one that was passed over,
	passed    []passedEntry // which is here
}

func (t *trail) push(e entry) {
	if e.claim != nil {
		t.passed = append(t.passed, passedEntry{t.positions.end, e.claim.want})
	}
	t.forget(minus(t.positions.end+1, limit.ReferenceDepth))
	t.positions.push(e.pos)
}

// forget drops the entries below n.
func (t *trail) forget(n uint64) {
	for t.positions.forget(n); len(t.passed) > 0 && t.passed[0].entry < n; t.passed = t.passed[1:] {
		t.passed[0].want = nil
	}
}

// restart forgets all, and goes on from entry n.
func (t *trail) restart(n uint64) { *t = trail{positions: ring[pos]{first: n, end: n}} }

func (t *trail) passedOver(n uint64) *want {
	return t.passed[sort.Search(len(t.passed), func(i int) bool { return t.passed[i].entry >= n })].want
}
