package merge

import (
	"cmp"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Each insert begins a life of its key, and each update names the lives that it writes. Constraints judge each
// life as if it were a row, and the lives that show are one row. docs/protocol/tables.md has the rules.
//
// Nearly every key has had one life. All its writes then belong to that life, whatever they name, and nothing here runs.
// A key that has had several is divided. Its slots take only the writes of its members: the lives that show or,
// while none does, the latest. The caller judges the lives of a Census, and passes the members to Join.
//
// A divided row is united if it has several lives, all are members, and none is reused. Every write then counts
// in some member, whatever it names. So the row lists no members, and takes a further insert as an undivided row would.

// A member is a life whose writes a divided row takes.
type member struct {
	name  op.Life
	birth Stamp // no earlier write adds to the life's counters
}

func (m member) compareName(name op.Life) int { return cmp.Compare(m.name, name) }

var oldLife = op.MakeLives(op.OldLife)

// LivesOf is the lives that the change at a place begins or names. HasLives says that the change is of rules 2 or later.
// Id gives the id of its operation. A delete names none, and belongs to all.
func LivesOf(c *op.RawChange, place int, hasLives bool, id func() op.ID) op.Lives {
	switch {
	case c.Verb == op.Delete:
		return ""
	case !hasLives:
		return oldLife
	case c.OwnLife != 0:
		return op.MakeLives(append(slices.Collect(c.Lives.All()), op.LifeOf(id(), c.OwnLife-1))...)
	case c.Verb == op.Insert && c.Lives == "":
		return op.MakeLives(op.LifeOf(id(), place))
	}
	return c.Lives
}

// IsDivided reports whether the key has had inserts of several lives, live or not.
func (r *Row) IsDivided() bool { return r.divided }

// NeedsJoin reports whether the row's values are out of date until the next Join.
func (r *Row) NeedsJoin() bool { return r.unjoined }

// IsOneLife reports whether the row's values are those of its key's only present life. Constraints can then judge the row itself.
func (r *Row) IsOneLife() bool {
	return !r.divided || !r.unjoined && len(r.members) == 1 && !r.hasOthers
}

// HasSeveralMembers reports whether the row consists of more than one life.
func (r *Row) HasSeveralMembers() bool { return r.united || len(r.members) > 1 }

// HasOrphans reports whether one of several members may owe a value to an orphan.
// An insert can take that value away, by beginning or keeping a life that the orphan names.
func (r *Row) HasOrphans() bool { return r.hasOrphans }

// IsMember reports whether the row takes the writes of a life that is present.
func (r *Row) IsMember(name op.Life) bool { return !r.divided || r.united || r.member(name) != nil }

// IsMadeOf reports whether an insert is live and present, in one of the row's members.
func (r *Row) IsMadeOf(insert Insert, log Log) bool {
	return log.Live(insert.Pos) && insert.After(r.Winner(deletes), log) && slices.ContainsFunc(slices.Collect(insert.Lives.All()), r.IsMember)
}

func (r *Row) member(name op.Life) *member {
	place, found := slices.BinarySearchFunc(r.members, name, member.compareName)
	if !found {
		return r.newcomers[name]
	}
	return &r.members[place]
}

// isFirstLife reports whether a set has the key's first life, and no other.
func (r *Row) isFirstLife(lives op.Lives) bool { return lives.Len() == 1 && lives.At(0) == r.first }

// livesOf is the lives that the write of an item in the history begins or names.
func (r *Row) livesOf(it Item) op.Lives {
	if it.lives.areSpelt {
		return it.lives.spelt
	}
	if r.firstAsSet == "" {
		r.firstAsSet = op.MakeLives(r.first)
	}
	return r.firstAsSet
}

// divide is for when the key's second life is recorded.
func (r *Row) divide() {
	r.divided, r.unjoined, r.members = true, true, append(r.members[:0], member{name: r.first})
}

// takesAll reports whether every write counts in the row, whatever lives it names.
func (r *Row) takesAll() bool { return !r.divided || r.united && !r.unjoined }

// surelyTakes is a quick test, which reads no history, of whether all of an update counts in the row.
func (r *Row) surelyTakes(write Stamp, lives op.Lives, log Log) bool {
	if r.takesAll() || r.unjoined {
		return r.takesAll()
	}
	for name := range lives.All() {
		if m := r.member(name); m != nil && !m.birth.After(write, log) {
			return true
		}
	}
	return false
}

// takeInsert makes the lives of an insert members of a divided row, if that changes nothing about which other writes the row takes.
// It reports whether it has done so. The caller has yet to judge those lives.
func (r *Row) takeInsert(write Stamp, lives op.Lives, it Item, log Log) bool {
	beginsOldLife := !it.keeps() && lives == oldLife
	switch {
	case !r.divided || r.unjoined || r.hasOthers || r.endedReach != 0 || beginsOldLife:
		return false
	case r.united:
		return it.entry() != op.Again
	case it.keeps():
		return r.areMembers(lives) && write.After(r.entered, log)
	}
	newcomer, deleted := member{name: lives.At(0)}, r.Winner(deletes)
	if it.entry() == op.Again || deleted.Pos != 0 {
		newcomer.birth = write
	}
	isNewLife := it.entry() != op.Replace && write.After(deleted, log) && r.member(newcomer.name) == nil
	mayBringWrites := r.hasOrphans || r.birth.After(newcomer.birth, log)
	if !r.HasSeveralMembers() || !isNewLife || mayBringWrites {
		return false
	}
	if r.newcomers == nil {
		r.newcomers = map[op.Life]*member{}
	}
	r.newcomers[newcomer.name] = new(newcomer)
	return true
}

func (r *Row) areMembers(lives op.Lives) bool {
	for name := range lives.All() {
		if r.member(name) == nil {
			return false
		}
	}
	return true
}

// listNewcomers moves the newcomers to their places among the members.
func (r *Row) listNewcomers() {
	merged, rest := make([]member, 0, len(r.members)+len(r.newcomers)), r.members
	for _, name := range slices.Sorted(maps.Keys(r.newcomers)) {
		place, _ := slices.BinarySearchFunc(rest, name, member.compareName)
		merged, rest = append(append(merged, rest[:place]...), *r.newcomers[name]), rest[place:]
	}
	r.members, r.newcomers = append(merged, rest...), nil
}

// LastInsert is the last of the members' inserts, if the row exists.
func (r *Row) LastInsert() Stamp {
	if r.divided {
		return r.entered
	}
	return r.Winner(Existence)
}

// Join makes a divided row of some of the present lives of its census, which are in ascending order of their names.
// It reports whether a former member has left, and whether a new one has come.
func (r *Row) Join(c *Census, lives []*Life) (hasLeft, hasCome bool, err error) {
	stayed := 0
	for _, life := range lives {
		if r.IsMember(life.Name) {
			stayed++
		}
	}
	r.hasOthers = len(lives) < len(c.Present)
	hasLeft, hasCome = stayed < len(r.members) || r.united && r.hasOthers, stayed < len(lives)
	if !r.unjoined && !hasLeft && !hasCome {
		r.hasOrphans = r.hasOrphans || c.hasMetOrphan
		return false, false, nil
	}
	r.hasOrphans = c.hasMetOrphan
	r.members, r.entered, r.birth, r.endedReach = r.members[:0], Stamp{}, Stamp{}, 0
	for i, life := range lives {
		r.members = append(r.members, member{life.Name, life.birth})
		if life.LastInsert().After(r.entered, c.log) {
			r.entered = life.LastInsert()
		}
		if i == 0 || r.birth.After(life.birth, c.log) {
			r.birth = life.birth
		}
		if life.Name == op.OldLife {
			r.endedReach = c.ended.Reach()
		}
	}
	isReused := func(life *Life) bool { return life.reused }
	r.united = len(lives) > 1 && !r.hasOthers && r.endedReach == 0 && !slices.ContainsFunc(lives, isReused)
	if r.united {
		r.members = r.members[:0]
	}
	for i := FirstSlot; i < len(r.slots); i++ {
		r.slots[i].lost, r.slots[i].moved = true, true
	}
	r.unjoined = false
	return hasLeft, hasCome, r.resolve(&sieve{row: r, archive: c.archive, log: c.log, census: c})
}

// A sieve says which live writes a row takes. It counts the key's lives only if a write's own names do not settle that.
type sieve struct {
	row     *Row
	archive Archive
	log     Log
	census  *Census // nil until it is needed
	err     error   // of taking the census
}

func (s *sieve) takes(write Stamp, it Item) bool {
	r := s.row
	if !r.divided {
		return true
	}
	if s.floor(it.Effect).After(write, s.log) {
		return false
	}
	lives := r.livesOf(it)
	if write.Depth > r.endedReach && !r.movedIn && r.surelyTakes(write, lives, s.log) {
		return true
	}
	r.hasOrphans = true
	if s.census == nil && s.err == nil {
		s.census, s.err = r.Census(s.archive, s.log)
	}
	if s.err != nil {
		return false
	}
	isTaken := s.census.membersTake(write, lives, it)
	s.err = s.census.err
	return isTaken
}

// floor is a write before which a divided row takes no item with that effect. For any other row it is zero.
func (s *sieve) floor(effect Effect) Stamp {
	switch {
	case !s.row.divided:
		return Stamp{}
	case effect.hasAmount():
		return s.row.birth
	}
	return s.row.entered // An insert gives every other column a value.
}

// resolveMembersCounters is resolveCounters for a divided row, whose birth Join has found.
func (r *Row) resolveMembersCounters(s *sieve) (err error) {
	for i := FirstSlot; i < len(r.slots) && err == nil; i++ {
		slot := &r.slots[i]
		if slot.counted && slot.lost {
			err = r.electRecount(i, s.floor(Recount), s.takes, s.archive, s.log)
		}
		if slot.counted && slot.moved && err == nil {
			err = r.total(i, s.takes, s.archive, s.log)
		}
	}
	return err
}
