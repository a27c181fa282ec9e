package merge

// A counter is the sum of the additions that follow its last recount. An insert always adds,
// since its writer cannot know whether what removed the row will stay live. It is the fold
// that lets a counter start afresh, as docs/protocol.md specifies:
//
//   - An ending is a write that counts for the row's plain generation: a delete, or an
//     insert whose cause holds.
//   - Inserts that are endings one after another, with one generation, are concurrent and
//     stand for the same cascade. Only the first of them bears on counters.
//   - An opening is the addition of an insert that is no REPLACE.
//   - The first opening at or after an ending is a recount. The last of those is the counter's birth.
//
// So cancelling a delete brings back what was counted before it, and concurrent inserts
// that follow one delete or cascade add up.

// StartedAfresh reports whether a counter's birth follows every write that sets it.
func (r *Row) StartedAfresh(slot int) bool { return slot < len(r.slots) && r.slots[slot].fresh }

// Counts reports whether a live write's addition is part of what a counter shows.
func (r *Row) Counts(slot int, write Stamp, log Log) bool {
	return slot >= len(r.slots) || r.slots[slot].counts(write, log)
}

func (s *slot) counts(write Stamp, log Log) bool {
	if s.fresh {
		return !s.birth.After(write, log)
	}
	return write.After(s.winner, log)
}

func (s *slot) add(write Stamp, amount int64, log Log) {
	s.counted = true
	s.sum += amount
	if s.counts(write, log) {
		s.after += amount
	}
}

// noteOpening is told of each opening that is applied or cancelled.
func (s *slot) noteOpening(write Stamp, log Log) {
	s.opened = true
	s.birthLost = s.birthLost || !write.After(s.birth, log)
}

// findBirth finds the last ending that has an opening at or after it, and the first such opening.
func (r *Row) findBirth(slot int, a Archive, log Log) error {
	if PlainGeneration >= len(r.slots) || !r.slots[PlainGeneration].raised {
		return nil // nothing has ever ended the row
	}
	var last, ending, birth Stamp
	err := r.walk(a, log, laneOf(slot, Open), &last, func(write Stamp, _ Item) {
		if log.Live(write.Pos) && write.After(last, log) {
			last = write
		}
	})
	if err == nil && last.Pos != 0 {
		ending, err = r.endingUpTo(last, a, log)
	}
	s := &r.slots[slot]
	if err != nil || ending == s.ending && !s.birthLost {
		return err
	}
	if ending.Pos != 0 {
		birth = last
		err = r.walk(a, log, laneOf(slot, Open), &ending, func(write Stamp, _ Item) {
			if log.Live(write.Pos) && !ending.After(write, log) && birth.After(write, log) {
				birth = write
			}
		})
	}
	s.moved = s.moved || birth != s.birth
	s.ending, s.birth = ending, birth
	return err
}

// endingUpTo is the last ending that bears on counters and does not follow a write, or zero.
func (r *Row) endingUpTo(limit Stamp, a Archive, log Log) (Stamp, error) {
	walkEndings := func(floor *Stamp, visit func(Entry)) error {
		return r.walk(a, log, laneOf(PlainGeneration, Raise), floor, func(write Stamp, it Item) {
			isBetween := write.After(*floor, log) && !write.After(limit, log)
			if isBetween && log.Live(write.Pos) && it.Cause.Holds(log) {
				visit(Entry{write, it})
			}
		})
	}
	var last Entry
	err := walkEndings(&last.Stamp, func(e Entry) { last = e })
	if err != nil || last.Cause == "" {
		return last.Stamp, err
	}
	// It is an insert. Find the last ending that is not like it, and then the first after that.
	var unlike Stamp
	var alike []Stamp
	err = walkEndings(&unlike, func(e Entry) {
		if e.Cause == "" || e.Value != last.Value {
			unlike = e.Stamp
		} else {
			alike = append(alike, e.Stamp)
		}
	})
	first := last.Stamp
	for _, write := range alike {
		if write.After(unlike, log) && first.After(write, log) {
			first = write
		}
	}
	return first, err
}

// total works out what a counter has gained since its last recount or its birth.
func (r *Row) total(slot int, a Archive, log Log) error {
	s := &r.slots[slot]
	s.fresh = s.birth.After(s.winner, log)
	from := s.winner
	if s.fresh {
		from = s.birth
	}
	if from.Pos == 0 {
		s.after = s.sum
		return nil
	}
	s.after = 0
	return r.walk(a, log, laneOf(slot, Add), &from, func(write Stamp, it Item) {
		if s.counts(write, log) && log.Live(write.Pos) {
			s.after += it.Value.Int()
		}
	})
}
