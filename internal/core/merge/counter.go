package merge

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A counter is the sum of the additions that follow its last recount. An insert always adds,
// since its writer cannot know whether what removed the row will stay live. It is the fold
// that lets a counter start afresh, as docs/protocol/tables.md specifies:
//
//   - An addition or a recount that a later insert has ended does not count. See ending.go.
//   - Once a row's key has been used again, the counters start from 0 at its first live insert that is
//     not ended, and at the first after each delete, unless that is a REPLACE. The last of those is its birth.
//   - From the birth on, an insert adds nothing if an earlier one that is not ended has made the same move. See source.go.
//
// So cancelling a delete brings back what was counted before it, and concurrent inserts
// that follow one delete or cascade add up.

// StartedAfresh reports whether the row's birth follows every recount of a counter, or its last
// insert follows every write to another column.
func (r *Row) StartedAfresh(slot int) bool { return slot < len(r.slots) && r.slots[slot].fresh }

// Birth is zero if the row's counters go back to its first write.
func (r *Row) Birth() Stamp { return r.birth }

// Counts reports whether a live addition that is not ended is part of what a counter shows.
func (r *Row) Counts(slot int, write Stamp, log Log) bool {
	if r.StartedAfresh(slot) {
		return !r.birth.After(write, log)
	}
	return write.After(r.Winner(slot), log)
}

// count applies or cancels an addition or a recount.
func (r *Row) count(write Stamp, it Item, isCancelled bool, log Log) {
	s, amount := r.slot(it.Slot), it.Value.Int()
	if !s.counted {
		s.counted, s.moved = true, true
		r.birthMoved = r.birthMoved || r.reused
	}
	if it.Effect == Add && isCancelled {
		amount = -amount
	}
	if it.Effect == Add {
		s.sum += amount
	}
	switch {
	case write.Depth <= r.endedReach && r.endedReach != 0:
		s.lost, s.moved = true, true // Only the history says whether it is ended.
	case it.Effect == Add:
		if r.Counts(it.Slot, write, log) {
			s.after += amount
		}
	case isCancelled:
		s.lost, s.moved = s.lost || write == s.winner, true
	case write.After(s.winner, log):
		s.winner, s.value, s.moved = write, it.Value, true
	}
}

// resolveCounters finds the row's birth, and totals the counters for which that or a recount has changed.
func (r *Row) resolveCounters(a Archive, log Log) (err error) {
	var counters []int
	isStale := r.endedMoved
	for i := range r.slots {
		if s := &r.slots[i]; s.counted && (s.moved || r.birthMoved) {
			counters, isStale = append(counters, i), isStale || r.endedReach != 0
		}
	}
	var ended op.Seen
	if isStale {
		if ended, err = r.Ended(a, log); err != nil {
			return err
		}
	}
	endsDiffer := r.endedMoved && (r.endedReach != 0 || ended != "")
	if r.endedMoved { // Only then are all the counters looked at.
		r.endedReach = ended.Reach()
	}
	former := r.birth
	if r.birthMoved && len(counters) > 0 {
		r.birth, err = r.findBirth(ended, a, log)
	}
	var repeats map[Stamp]bool
	counts := func(write Stamp, it Item) bool {
		return !Covers(ended, write, log) && (it.Effect == Recount || !repeats[write])
	}
	for _, i := range counters {
		s := &r.slots[i]
		if err == nil && (s.lost || endsDiffer) {
			err = r.electRecount(i, Stamp{}, counts, a, log)
		}
		needsTotal := s.moved || endsDiffer || r.birth != former
		if err == nil && needsTotal && repeats == nil {
			repeats, err = r.repeats(r.birth, ended, a, log)
		}
		takesAll := s.winner.Pos == 0 && r.birth.Pos == 0 && ended == "" && len(repeats) == 0
		switch {
		case err != nil || !needsTotal:
		case takesAll:
			s.fresh, s.after = false, s.sum
		default:
			err = r.total(i, counts, a, log)
		}
	}
	return err
}

// findBirth gives zero for a row that does not exist, or whose counters go back to the beginning.
func (r *Row) findBirth(ended op.Seen, a Archive, log Log) (Stamp, error) {
	if !r.reused || !r.Exists() {
		return Stamp{}, nil
	}
	deleted := r.Winner(deletes)
	birth, isReused, err := r.birthAfter(deleted, ended, a, log)
	if err == nil && birth.Pos == 0 && deleted.Pos != 0 {
		birth, isReused, err = r.birthAfter(Stamp{}, ended, a, log)
	}
	if !isReused && deleted.Pos == 0 {
		return Stamp{}, err
	}
	return birth, err
}

// birthAfter finds the birth among the writes that follow a delete, or among all. It also
// reports whether one of those is a live insert of a key that had been used.
func (r *Row) birthAfter(from Stamp, ended op.Seen, a Archive, log Log) (birth Stamp, isReused bool, err error) {
	type event struct {
		Stamp
		isDelete, isReplace bool
	}
	var events []event
	err = r.walkInserts(a, log, &from, func(insert Insert) {
		if !insert.After(from, log) || !log.Live(insert.Pos) {
			return
		}
		isReused = isReused || insert.Entry == op.Again
		if !Covers(ended, insert.Stamp, log) {
			events = append(events, event{Stamp: insert.Stamp, isReplace: insert.Entry == op.Replace})
		}
	})
	if err != nil {
		return Stamp{}, false, err
	}
	err = r.walk(a, log, laneOf(deletes, Set), &from, func(write Stamp, _ Item) {
		if write.After(from, log) && log.Live(write.Pos) {
			events = append(events, event{Stamp: write, isDelete: true})
		}
	})
	slices.SortFunc(events, func(a, b event) int { return a.Compare(b.Stamp, log) })
	for i, e := range events {
		if !e.isDelete && !e.isReplace && (i == 0 || events[i-1].isDelete) {
			birth = e.Stamp
		}
	}
	return birth, isReused, err
}

func (r *Row) electRecount(slot int, floor Stamp, counts func(Stamp, Item) bool, a Archive, log Log) error {
	s := &r.slots[slot]
	s.winner, s.value = Stamp{}, op.Value{}
	return r.walk(a, log, laneOf(slot, Recount), &floor, func(write Stamp, it Item) {
		if log.Counts(write.Pos, slot) && write.After(s.winner, log) && counts(write, it) {
			s.winner, s.value, floor = write, it.Value, write
		}
	})
}

// total works out what a counter has gained since its last recount or the row's birth.
func (r *Row) total(slot int, counts func(Stamp, Item) bool, a Archive, log Log) error {
	s := &r.slots[slot]
	s.fresh = r.birth.After(s.winner, log)
	from := s.winner
	if s.fresh {
		from = r.birth
	}
	s.after = 0
	return r.walk(a, log, laneOf(slot, Add), &from, func(write Stamp, it Item) {
		if r.Counts(slot, write, log) && log.Counts(write.Pos, slot) && counts(write, it) {
			s.after += it.Value.Int()
		}
	})
}

// noteSource is told of each insert with a source that is applied or cancelled, which may change the repeats.
func (r *Row) noteSource() {
	for i := FirstSlot; i < len(r.slots); i++ {
		r.slots[i].moved = true
	}
}

// repeats has the inserts from a birth on that add nothing, since another device had already made the same change of key.
func (r *Row) repeats(birth Stamp, ended op.Seen, a Archive, log Log) (repeats map[Stamp]bool, err error) {
	if !r.movedIn {
		return nil, nil
	}
	repeats = map[Stamp]bool{}
	compete := func(first map[uint64]Stamp, name uint64, write Stamp) {
		switch other, found := first[name]; {
		case !found:
			first[name] = write
		case write.After(other, log):
			repeats[write] = true
		default:
			first[name], repeats[other] = write, true
		}
	}
	byLineage, byDeparture := map[uint64]Stamp{}, map[uint64]Stamp{}
	err = r.walk(a, log, laneOf(sources, Note), &birth, func(write Stamp, it Item) {
		if log.Live(write.Pos) && !birth.After(write, log) && !Covers(ended, write, log) {
			compete(byLineage, lineage(it.source()), write)
			compete(byDeparture, departure(it.source()), write)
		}
	})
	return repeats, err
}
