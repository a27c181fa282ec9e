package merge

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// This file has the rules of foreign keys, which docs/protocol.md specifies. A child names the
// inserts of its parent that its writer held, and its reference holds while one of those stands.
// So it is ended by whatever it has not seen, however many writes and thieves came before.

// Kinds has a truth for each kind of foreign key.
type Kinds struct {
	// Cascading is for ON DELETE CASCADE and SET NULL, which a REPLACE sets off.
	Cascading bool
	// Plain is for every other foreign key, whose children outlast a REPLACE.
	Plain bool
}

// For chooses between the two.
func (k Kinds) For(plain bool) bool {
	if plain {
		return k.Plain
	}
	return k.Cascading
}

// A Shift says how the references that a row admits may have changed, apart from whether it exists.
type Shift struct {
	Gained bool
	Lost   Kinds
}

// Shift covers all that has been done to a resolved row since it was decoded.
func (r *Row) Shift() Shift { return r.shift }

// A Life says which references of one kind a row admits. The zero Life admits none.
type Life struct {
	isFirst bool // nothing has ended the row, so it admits all
	// These have dots for each insert that stands: under its author and under anyone, and under its id.
	byAuthor, byID op.Seen
}

// Admits reports whether a reference that names those inserts holds, if the row shows.
func (l Life) Admits(named op.Seen) bool {
	for i := range named.Len() {
		dot, standing := named.At(i), l.byAuthor
		if dot.Depth == 0 {
			standing = l.byID
		}
		if first, found := standing.Seek(dot.Tag, 0); found && first.Depth <= dot.Depth {
			return true
		}
	}
	return l.isFirst
}

// Floor is the least Reach of a reference that the life admits.
func (l Life) Floor() uint32 {
	first, _ := l.byAuthor.Seek(op.Anyone, 0)
	return first.Depth
}

// SurelyAdmits is a quick test, which reads no history, of what the row's Life admits.
func (r *Row) SurelyAdmits(named op.Seen, plain bool, log Log) bool {
	return r.Exists() && (r.isSurelyFirst(plain) || Covers(named, r.Winner(Existence), log))
}

func (r *Row) isSurelyFirst(plain bool) bool { return !r.reused && (plain || !r.replaced) }

// Life finds the inserts that stand: the last one, and each other that follows the last delete and is not ended.
func (r *Row) Life(plain bool, a Archive, log Log) (Life, error) {
	if !r.Exists() || r.isSurelyFirst(plain) {
		return Life{isFirst: r.Exists()}, nil
	}
	ended, err := r.Ended(a, log)
	if err != nil {
		return Life{}, err
	}
	deleted, ends := r.Winner(deletes), ended.AppendDots(nil)
	isFirst := deleted.Pos == 0
	var since []Stamp
	err = r.walkInserts(a, log, &deleted, func(insert Insert) {
		if !log.Live(insert.Pos) || !insert.After(deleted, log) {
			return
		}
		since = append(since, insert.Stamp)
		replaces := insert.Entry == op.Replace && !plain
		if replaces {
			ends = insert.Ends.AppendDots(ends)
		}
		isFirst = isFirst && !replaces && insert.Entry != op.Again
	})
	if isFirst {
		return Life{isFirst: true}, err
	}
	ended = op.MakeSeen(ends...)
	var byAuthor, byID []op.Dot
	for _, write := range since {
		if o := log.Origin(write.Pos); write.isSame(r.Winner(Existence)) || !ended.Covers(o) {
			byAuthor = append(byAuthor, op.Dot{Tag: o.Author, Depth: o.Depth}, op.Dot{Tag: op.Anyone, Depth: o.Depth})
			byID = append(byID, op.Dot{Tag: o.Op})
		}
	}
	return Life{byAuthor: op.MakeSeen(byAuthor...), byID: op.MakeSeen(byID...)}, err
}

// NamesAny reports whether admits is true of something that the row names for the foreign key in a
// slot. That is what the last live write to set it names or, inside the primary key, any live insert.
func (r *Row) NamesAny(slot int, admits func(op.Seen) bool, a Archive, log Log) (found bool, err error) {
	if admits(op.Seen(r.Value(slot, op.Value{}).Text())) {
		return true, nil
	}
	// The newest inserts nearly always settle it. The test may read the archive, so it comes after each walk.
	for _, floor := range []Stamp{r.Winner(Existence), {}} {
		var named []op.Seen
		err = r.walk(a, log, laneOf(slot, Note), &floor, func(write Stamp, it Item) {
			if log.Live(write.Pos) {
				named = append(named, op.Seen(it.Note))
			}
		})
		if err != nil || slices.ContainsFunc(named, admits) {
			return err == nil, err
		}
	}
	return false, nil
}

// Nulled reports whether the foreign key in that slot reads NULL, because it is
// ON DELETE SET NULL and does not hold.
func (r *Row) Nulled(slot int) bool { return slot < len(r.slots) && r.slots[slot].nulled }

// SetNulled changes what Nulled reports.
func (r *Row) SetNulled(slot int, nulled bool) {
	if nulled != r.Nulled(slot) {
		r.slot(slot).nulled = nulled
	}
}

// A Conflict is a row that exists, and does not show as it was written.
type Conflict struct {
	Key    []op.Value
	Values []op.Value // by column, as they were written
	// Hidden says that the row does not show at all. Otherwise a foreign key reads NULL.
	Hidden bool
	Broken [][16]byte // the ids of the foreign keys that do not hold
	Lost   [][16]byte // the ids of the UNIQUE constraints whose value is not the row's
}
