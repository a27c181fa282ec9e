package model

import (
	"cmp"
	"math"
	"slices"

	"tidewatch.example/tidewatch/check/wire"
)

// A write is one change of an operation.
type write struct {
	*entry
	*wire.Change
	place    int
	row      *row
	lives    []wire.Life // those that it names, or the one that it begins
	begins   bool
	count    *wire.Set // its addition or recount, if it has one
	extent   extent
	isInVain bool   // It is a purge's change, and no write.
	sortTime uint64 // scratch, for row.liveWrites
}

func (m *Model) newWrite(e *entry, place int) *write {
	c := &e.Changes[place]
	w := &write{entry: e, Change: c, place: place, row: m.row(c), lives: c.Lives}
	if c.Place != nil {
		w.lives = append(slices.Clone(c.Lives), wire.ChangeName(e.ID, int(*c.Place)))
	}
	w.isInVain = len(m.vain) > 0 && m.vain[wire.ChangeName(e.ID, place)]
	w.begins = c.Verb == wire.Insert && len(w.lives) == 0
	if e.rulesNumber == 1 {
		w.lives = []wire.Life{{}}
	} else if w.begins {
		w.lives = []wire.Life{wire.ChangeName(e.ID, place)}
	}
	counter := w.row.table.Counter
	if i := slices.IndexFunc(c.Sets, func(set wire.Set) bool { return int(set.Column) == counter }); i >= 0 && counter != 0 {
		w.count = &c.Sets[i]
	}
	return w
}

func (w *write) signedTime() uint64 { return w.Time + w.Lift }

// latestTime is a time that the write passes under no verdicts.
func (w *write) latestTime() uint64 {
	time := w.signedTime()
	for _, a := range w.Anchors {
		time = max(time, a.Time+max(a.Excess, 1))
	}
	return time
}

// compare is the order of writes, if no anchor holds.
func compare(a, b *write) int {
	return cmp.Or(cmp.Compare(a.signedTime(), b.signedTime()), breakTie(a, b))
}

func breakTie(a, b *write) int {
	return cmp.Or(byDepthAndID(a.entry, b.entry), cmp.Compare(a.place, b.place))
}

// comparer gives the order of a row's writes under some verdicts.
func (r *row) comparer(isLive func(*entry) bool) func(a, b *write) int {
	return func(a, b *write) int {
		return cmp.Or(cmp.Compare(r.time(a, isLive), r.time(b, isLive)), breakTie(a, b))
	}
}

// time is the first thing by which writes are ordered.
func (r *row) time(w *write, isLive func(*entry) bool) uint64 {
	time := r.baseTime(w, isLive)
	for _, anchor := range w.Anchors {
		if !anchor.IsOnAuthor() {
			continue
		}
		for _, other := range r.byAuthor[anchor.Author] {
			if time > anchor.Time {
				break // The anchor can give no more.
			}
			if other.Depth < w.Depth && isLive(other.entry) && !other.isInVain {
				time = max(time, 1+min(r.baseTime(other, isLive), anchor.Time, math.MaxInt64-1))
			}
		}
	}
	return time
}

func (r *row) baseTime(w *write, isLive func(*entry) bool) uint64 {
	time := w.signedTime()
	for _, anchor := range w.Anchors {
		if anchor.IsOnAuthor() {
			continue
		}
		i, _ := slices.BinarySearchFunc(r.writes, anchor.Time, func(w *write, time uint64) int { return cmp.Compare(w.signedTime(), time) })
		for ; i < len(r.writes) && r.writes[i].signedTime() == anchor.Time; i++ {
			if named := r.writes[i]; named.ID == anchor.Op && isLive(named.entry) {
				time = max(time, anchor.Time+anchor.Excess)
			}
		}
	}
	return time
}

// Beaten lists the other operations whose writes come after one of id's, in the same row, or would under other verdicts.
// An anchor moves a write only while it holds. So the worst cases have nothing live but the other write and one of its
// anchors, each with its author's earlier writes, which a revival brings back too.
func (m *Model) Beaten(id wire.ID) (by []wire.ID) {
	e := m.ops[id]
	for _, own := range e.writes {
		r := own.row
		for _, w := range slices.Concat(r.writes[r.find(own):], r.anchored) {
			if w.entry != e && w.latestTime() >= own.signedTime() && m.canBeat(r, w, own) {
				by = append(by, w.ID)
			}
		}
	}
	return by
}

func (m *Model) canBeat(r *row, w, own *write) bool {
	beatsWith := func(anchored *entry) bool {
		isLive := func(other *entry) bool { return other.leadsTo(w.entry) || other.leadsTo(anchored) }
		return r.comparer(isLive)(w, own) > 0
	}
	return beatsWith(w.entry) || slices.ContainsFunc(w.Anchors, func(a wire.Anchor) bool {
		if a.Time+max(a.Excess, 1) < own.signedTime() {
			return false // The anchor cannot reach that far.
		}
		if a.IsOnAuthor() {
			return slices.ContainsFunc(r.byAuthor[a.Author], func(other *write) bool {
				mayReach := len(other.Anchors) > 0 || other.signedTime()+1 >= own.signedTime()
				return mayReach && beatsWith(other.entry)
			})
		}
		return m.Has(a.Op) && beatsWith(m.ops[a.Op])
	})
}

// leadsTo reports whether e is by the author of another operation, and no later in its chain.
func (e *entry) leadsTo(other *entry) bool { return e.Author == other.Author && e.Seq <= other.Seq }

func byDepthAndID(a, b *entry) int {
	return cmp.Or(cmp.Compare(a.Depth, b.Depth), wire.Compare(a.ID, b.ID))
}
