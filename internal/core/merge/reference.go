package merge

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// This file has the rules of foreign keys, which docs/protocol/tables.md specifies. A child names the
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

// A Standing says which references of one kind a row admits. The zero Standing admits none.
type Standing struct {
	admitsAll bool      // every life of the key is a member, and nothing has ended any
	standing  insertSet // the inserts that stand, in the lives that were asked about
	hasFirst  bool      // nothing has ended one of those lives
	live      insertSet // all the key's live inserts, if hasFirst is set
}

// An insertSet has dots for some inserts: under the author of each and under anyone, and under its id.
type insertSet struct{ byAuthor, byID op.Seen }

func makeInsertSet(inserts []*Insert, log Log) insertSet {
	var byAuthor, byID []op.Dot
	for _, insert := range inserts {
		o := log.Origin(insert.Pos)
		byAuthor = append(byAuthor, op.Dot{Tag: o.Author, Depth: o.Depth}, op.Dot{Tag: op.Anyone, Depth: o.Depth})
		byID = append(byID, op.Dot{Tag: o.Op})
	}
	return insertSet{op.MakeSeen(byAuthor...), op.MakeSeen(byID...)}
}

func (s insertSet) hasAnyOf(named op.Seen) bool {
	for i := range named.Len() {
		dot, dots := named.At(i), s.byAuthor
		if dot.Depth == 0 {
			dots = s.byID
		}
		if first, found := dots.Seek(dot.Tag, 0); found && first.Depth <= dot.Depth {
			return true
		}
	}
	return false
}

// Admits reports whether a reference holds that names those inserts among others, if the row shows.
func (s Standing) Admits(named op.Seen) bool { return s.admitsAll || s.standing.hasAnyOf(named) }

// AdmitsStrays reports whether a reference holds that names no live insert at all, if the row shows.
func (s Standing) AdmitsStrays() bool { return s.admitsAll || s.hasFirst }

// NamesLive reports whether a reference that names those inserts is no stray. Unless the Standing AdmitsStrays, call FindLive first.
func (s Standing) NamesLive(named op.Seen) bool { return s.live.hasAnyOf(named) }

// FindLive reads all the live inserts of the Standing's row.
func (s *Standing) FindLive(r *Row, a Archive, log Log) error {
	c, err := r.censusSince(Stamp{}, a, log)
	if err == nil {
		s.live = makeInsertSet(c.inserts, log)
	}
	return err
}

// Floor is the least Reach of a reference that is admitted.
func (s Standing) Floor() uint32 {
	if s.hasFirst {
		return 0
	}
	first, _ := s.standing.byAuthor.Seek(op.Anyone, 0)
	return first.Depth
}

// SurelyAdmits is a quick test, which reads no history, of what the row's Standing admits.
func (r *Row) SurelyAdmits(named op.Seen, plain bool, log Log) bool {
	return r.Exists() && !r.unjoined && (r.isSurelyFirst(plain) || Covers(named, r.LastInsert(), log))
}

func (r *Row) isSurelyFirst(plain bool) bool {
	return r.takesAll() && !r.reused && (plain || !r.replaced)
}

// Standing finds the inserts that stand in the row's members or, with ofAllLives, in all its present lives.
func (r *Row) Standing(plain, ofAllLives bool, a Archive, log Log) (Standing, error) {
	if !r.Exists() || r.isSurelyFirst(plain) {
		return Standing{admitsAll: r.Exists()}, nil
	}
	c, err := r.censusSince(r.Winner(deletes), a, log)
	if err != nil {
		return Standing{}, err
	}
	var s Standing
	var standing []*Insert
	for _, life := range c.Present {
		if ofAllLives || r.IsMember(life.Name) {
			var isFirst bool
			standing, isFirst = c.appendStanding(standing, life, plain)
			s.hasFirst = s.hasFirst || isFirst
		}
	}
	switch {
	case s.hasFirst && !r.divided:
		return Standing{admitsAll: true}, nil
	case s.hasFirst:
		s.live = makeInsertSet(c.inserts, log)
	}
	s.standing = makeInsertSet(standing, log)
	return s, nil
}

// appendStanding appends the present inserts of a life that stand: the last, and each other that is not ended.
// It reports whether nothing has ended the life for references of that kind.
func (c *Census) appendStanding(standing []*Insert, life *Life, plain bool) (_ []*Insert, isFirst bool) {
	isFirst = !life.reused
	var ends []op.Dot
	for _, insert := range life.present {
		if insert.Entry == op.Replace && !plain {
			isFirst = false
			if len(life.present) > 1 {
				ends = insert.Ends.AppendDots(ends)
			}
		}
	}
	replaced := op.MakeSeen(ends...)
	for i, insert := range life.present {
		isLast := i == len(life.present)-1
		if isLast || !c.isEnded(life, insert.Stamp) && !Covers(replaced, insert.Stamp, c.log) {
			standing = append(standing, insert)
		}
	}
	return standing, isFirst
}

// NamesAny reports whether admits is true of something that the row names for the foreign key in a
// slot. That is what the last live write to set it names or, inside the primary key, any live insert.
// The row must be one life.
func (r *Row) NamesAny(slot int, admits func(op.Seen) bool, a Archive, log Log) (found bool, err error) {
	if admits(op.Seen(r.Value(slot, op.Value{}).Text())) {
		return true, nil
	}
	// The newest inserts nearly always settle it. The test may read the archive, so it comes after each walk.
	for _, floor := range []Stamp{r.Winner(Existence), {}} {
		var named []op.Seen
		err = r.walk(a, log, laneOf(slot, Note), &floor, func(write Stamp, it Item) {
			if log.Live(write.Pos) && (!r.divided || r.livesOf(it).Has(r.members[0].name)) {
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

// A Conflict is a row that exists, and does not show as it was written, or a hidden life of a key that has had several.
type Conflict struct {
	// Life has the name of the hidden life, and is empty if the conflict is the whole row's.
	Life op.Lives

	Key    []op.Value
	Values []op.Value // by column, as they were written
	// Hidden says that the row does not show at all. Otherwise a foreign key reads NULL.
	Hidden bool
	Broken [][16]byte // the ids of the foreign keys that do not hold
	Lost   [][16]byte // the ids of the UNIQUE constraints whose value is not the row's
}
