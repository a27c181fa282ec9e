package merge

import (
	"cmp"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file chooses the lift and the anchors of an honest change under rules 1. It must follow every write to
// its row that the writer holds, whichever of those end up live, and yet keep nothing of the time of
// one that ends up cancelled. No mistake here can split replicas: they only evaluate the anchors.

const (
	// skewMs is how far ahead a live write may be for a change to take on its time unconditionally.
	// Honest clocks differ by as much, and it is all that a thief's can leave behind.
	skewMs = 1000
	// mostDormant is how many anchors a change has on writes that are not live. Every later
	// change to the row pays for them, so they are few.
	mostDormant = 16
)

// An AuthorLog is a Log that also says which operations have one author.
type AuthorLog interface {
	Log
	// Author is 0 only for an operation that can never be live.
	Author(bitmap.Pos) uint32
	// IsLeftover reports whether an operation is outside the past of the writer's next.
	IsLeftover(bitmap.Pos) bool
	HasLeftovers() bool
}

// A Timing is a change's signed time and its anchors.
type Timing struct {
	Time    int64
	Anchors []op.Anchor
	// MayLast says that the change has taken on a time that could outlast the write which it came from.
	MayLast bool
}

// NotBefore is the timing with at least that signed time, and without the anchors that then do nothing.
func (t Timing) NotBefore(time int64) Timing {
	time = max(time, t.Time)
	return Timing{time, slices.DeleteFunc(slices.Clone(t.Anchors), func(a op.Anchor) bool { return a.To <= time }), t.MayLast}
}

// A lead is a write that is ahead of the writer's clock, and the anchor that follows it.
type lead struct {
	op.Anchor
	own        int64 // the time for which the write's own author answers. To is at least this
	depth      uint32
	author     uint32 // 0 if the write is not held
	live       bool
	isDoubtful bool // the write is not ahead by its own time, and only another's anchor says that To is due
	inPast     bool // of the change, so that whoever holds the change holds this write
}

// Follow is the timing of a change that follows all the row's writes, and is made when the
// writer's clock says now. It has at most that many anchors.
func (r *Row) Follow(now int64, most int, a Archive, log AuthorLog) (Timing, error) {
	t := Timing{Time: now}
	if r.ceiling <= now {
		return t, nil
	}
	leads, err := r.leads(now, a, log)
	var live, dormant []lead
	for _, l := range leads {
		switch {
		case !l.live:
			dormant = append(dormant, l)
		case l.To-now <= skewMs:
			t.Time = max(t.Time, l.To)
		default:
			live, t.MayLast = append(live, l), t.MayLast || l.isDoubtful
		}
	}
	live = shorten(live, now, most)
	slices.SortStableFunc(live, latestFirst)
	if len(live) > most {
		t.Time, live, t.MayLast = live[most].To, live[:most], true // The rest can only be followed for good.
	}
	room := min(mostDormant, most-len(live))
	for _, l := range append(live, chooseDormant(shorten(dormant, now, room), room)...) {
		t.Anchors = append(t.Anchors, l.Anchor)
	}
	return t.NotBefore(now), err
}

func latestFirst(a, b lead) int { return cmp.Compare(b.To, a.To) }

// leads lists the writes that can make the row's time later than now, each author's in order.
func (r *Row) leads(now int64, a Archive, log AuthorLog) ([]lead, error) {
	var ahead []entry
	err := r.walkFrom(a, now+1, func(e *entry) {
		if e.ceiling() > now && log.Author(e.Pos) != 0 {
			ahead = append(ahead, entry{e.Stamp, slices.Clone(e.anchors)})
		}
	})
	slices.SortStableFunc(ahead, func(a, b entry) int { return cmp.Compare(a.Depth, b.Depth) })
	list := leadList{now: now, log: log, places: map[writeName]int{}, reach: map[uint32]int64{}}
	for _, e := range ahead {
		list.blame(e.Stamp, e.Time)
		for _, anchor := range e.anchors {
			if anchor.To > now && err == nil {
				var named Stamp
				named, err = r.findNamed(anchor, a, log)
				list.inherit(e.Stamp, anchor, named)
			}
		}
	}
	slices.SortStableFunc(list.leads, func(a, b lead) int { return cmp.Compare(a.depth, b.depth) })
	return slices.DeleteFunc(list.leads, func(l lead) bool { return l.To <= now }), err
}

// A leadList gathers leads from a row's writes, which it is given in causal order.
type leadList struct {
	now    int64
	log    AuthorLog
	leads  []lead
	places map[writeName]int // in leads
	unheld int               // how many of the leads are of writes that are not held
	reach  map[uint32]int64  // the latest time for which each author answers
}

// lead finds or adds the lead of a write, which is not held if it has no position.
func (list *leadList) lead(name writeName, write Stamp) *lead {
	if place, found := list.places[name]; found {
		return &list.leads[place]
	}
	l := lead{Anchor: op.Anchor{Time: name.time, Op: name.id, To: name.time}, own: name.time, depth: write.Depth}
	if p := write.Pos; p != 0 {
		l.author, l.live, l.inPast = list.log.Author(p), list.log.Live(p), !list.log.IsLeftover(p)
	}
	if !l.inPast && l.To > list.now {
		l.To = successor(l.To) // The write may be deeper than the change.
	}
	list.places[name], list.leads = len(list.leads), append(list.leads, l)
	return &list.leads[len(list.leads)-1]
}

func successor(time int64) int64 { return min(time, math.MaxInt64-1) + 1 }

// blame notes that the row may have a time for as long as a write is live, by its author's doing.
func (list *leadList) blame(write Stamp, time int64) {
	if time > list.now {
		l := list.lead(writeName{write.Time, list.log.ID(write.Pos)}, write)
		l.own, l.To = max(l.own, time), max(l.To, time)
		list.reach[l.author] = max(list.reach[l.author], time)
	}
}

// inherit takes over a write's anchor if an honest writer could have made it. Otherwise that write
// answers for the time, or a thief could hang its clock on an honest write.
func (list *leadList) inherit(write Stamp, anchor op.Anchor, named Stamp) {
	if named.Pos == 0 {
		list.inheritUnheld(write, anchor)
		return
	}
	l := list.lead(writeName{anchor.Time, anchor.Op}, named)
	isCovered := anchor.To <= max(l.To, successor(anchor.Time))
	isAnothers := l.author != list.log.Author(write.Pos)
	isCombined := isAnothers && anchor.To <= successor(list.reach[l.author])
	if isCovered || isCombined {
		l.To, l.isDoubtful = max(l.To, anchor.To), l.isDoubtful || !isCovered && anchor.Time-list.now <= skewMs
	} else {
		list.blame(write, anchor.To)
	}
}

// inheritUnheld is inherit for an anchor on a write that is not held. That may be another
// device's leftover, but a liar can make up any number, so only a few count.
func (list *leadList) inheritUnheld(write Stamp, anchor op.Anchor) {
	if anchor.To > successor(anchor.Time) {
		list.blame(write, anchor.To)
		return
	}
	if list.unheld < mostDormant && list.log.Live(write.Pos) {
		before := len(list.leads)
		list.lead(writeName{anchor.Time, anchor.Op}, Stamp{})
		list.unheld += len(list.leads) - before
	}
}

// shorten combines leads, ever more coarsely, until there are at most that many or it can do no more.
func shorten(leads []lead, now int64, most int) []lead {
	for bits := 1; len(leads) > most && bits <= 64; bits *= 2 {
		leads = combine(leads, now, bits)
	}
	return leads
}

// combine has one anchor stand for those later writes of the same author that are at most 2^bits
// times as far ahead. A revocation that keeps one of those keeps the anchor's write too.
func combine(leads []lead, now int64, bits int) (combined []lead) {
	last := map[uint32]int{}
	for _, l := range leads {
		place, found := last[l.author]
		if found && (l.To-now)>>bits <= max(0, combined[place].own-now) {
			combined[place].To = max(combined[place].To, l.To)
			continue
		}
		if l.inPast {
			last[l.author] = len(combined)
		}
		combined = append(combined, l)
	}
	return combined
}

// chooseDormant takes each author's latest lead before anyone's second, so that one thief crowds out nobody.
func chooseDormant(leads []lead, most int) (chosen []lead) {
	slices.SortStableFunc(leads, latestFirst)
	for len(chosen) < most && len(leads) > 0 {
		served := map[uint32]bool{}
		var left []lead
		for _, l := range leads {
			if served[l.author] || len(chosen) == most {
				left = append(left, l)
				continue
			}
			served[l.author], chosen = true, append(chosen, l)
		}
		leads = left
	}
	return chosen
}
