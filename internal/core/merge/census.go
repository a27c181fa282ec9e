package merge

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Census is the lives of one key, as its live inserts and deletes make them. It is good until the row or a verdict changes.
type Census struct {
	// Present has the lives with an insert that follows every delete, in ascending order of their names.
	Present []*Life

	row     *Row
	archive Archive
	log     Log

	since Stamp   // the last delete, if the census leaves out what precedes that
	whole *Census // see complete
	err   error

	lives   map[op.Life]*Life // all that a live insert begins or keeps
	inserts []*Insert         // in order
	deletes []Stamp           // in order
	lastEra int
	keepers map[changeAt]bool // the REPLACEs that name their lives

	hasMetOrphan bool // reachOf has been asked about a write that may be an orphan

	// These apply only to the old life.
	ended   op.Seen
	repeats map[Stamp]bool
}

// A changeAt names a write, whatever its time.
type changeAt struct {
	pos   bitmap.Pos
	place int
}

func (s Stamp) at() changeAt { return changeAt{s.Pos, s.Place} }

// A Life is one of the rows that a key has had.
type Life struct {
	Name op.Life
	// Era counts the inserts of a used key up to the life's last insert. Lives of one era were entered as the
	// same row, and a life of a later era as another row that reuses the key.
	Era int

	census  *Census
	inserts []*Insert // in order
	present []*Insert // those that follow every delete
	isBegun bool      // by a live insert. Otherwise only a REPLACE keeps it
	reused  bool      // the key has a live delete, or the life an insert of a key that had been used
	birth   Stamp     // no earlier write adds to its counters

	cells []cell // see Census.Elect
}

// A cell is what one life has in one slot.
type cell struct {
	slot        int
	winner      Stamp     // the last write to set it, or the life's last insert if that is later
	isSet       bool      // by winner
	value       op.Value  // if isSet
	named       []op.Seen // by the life's inserts, if the slot is that of a foreign key inside the primary key
	hasAllNamed bool      // named has those that precede the last delete too
	nulled      bool
}

// Census counts the key's lives. Unless a present life may be older, it reads the history only back to the last delete.
func (r *Row) Census(a Archive, log Log) (*Census, error) {
	var since Stamp
	if r.divided { // Only such a row's walks let a visit read the history, as completing a census does.
		since = r.Winner(deletes)
	}
	c, err := r.censusSince(since, a, log)
	if err != nil {
		return nil, err
	}
	mayBeOlder := func(life *Life) bool { return life.Name == op.OldLife || life.present[0].Entry == op.Replace }
	if c.since.Pos != 0 && slices.ContainsFunc(c.Present, mayBeOlder) {
		if c, err = r.censusSince(Stamp{}, a, log); err != nil {
			return nil, err
		}
	}
	return c, c.findBirths()
}

// censusSince counts the lives that have inserts after the last delete, or all if it is given zero. It finds no births.
func (r *Row) censusSince(deleted Stamp, a Archive, log Log) (*Census, error) {
	c := &Census{row: r, archive: a, log: log, since: deleted, lives: map[op.Life]*Life{}, keepers: map[changeAt]bool{}}
	err := r.walkInserts(a, log, &deleted, func(insert Insert) {
		if insert.After(deleted, log) && log.Live(insert.Pos) {
			c.inserts = append(c.inserts, new(insert))
		}
	})
	switch {
	case err != nil:
	case deleted.Pos != 0:
		c.deletes = []Stamp{deleted}
	default:
		err = r.walk(a, log, laneOf(deletes, Set), &deleted, func(write Stamp, _ Item) {
			if log.Live(write.Pos) {
				c.deletes = append(c.deletes, write)
			}
		})
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(c.inserts, func(a, b *Insert) int { return a.Compare(b.Stamp, log) })
	slices.SortFunc(c.deletes, func(a, b Stamp) int { return a.Compare(b, log) })
	c.gatherLives()
	if c.lives[op.OldLife] != nil {
		c.ended, err = r.Ended(a, log)
	}
	return c, err
}

func (c *Census) findBirths() (err error) {
	for _, life := range c.Present {
		life.birth = c.birthOf(life)
	}
	if old := c.lives[op.OldLife]; old != nil {
		c.repeats, err = c.row.repeats(old.birth, c.ended, c.archive, c.log)
	}
	return err
}

// complete is the census of all the key's lives. After a failure, which is kept in c.err, it is c.
func (c *Census) complete() *Census {
	if c.since.Pos != 0 && c.whole == nil && c.err == nil {
		c.whole, c.err = c.row.censusSince(Stamp{}, c.archive, c.log)
	}
	return cmp.Or(c.whole, c)
}

func (c *Census) gatherLives() {
	for _, insert := range c.inserts {
		if insert.Keeps {
			c.keepers[insert.at()] = true
		}
		if insert.Entry == op.Again {
			c.lastEra++
		}
		isPresent := len(c.deletes) == 0 || insert.After(c.deletes[len(c.deletes)-1], c.log)
		for name := range insert.Lives.All() {
			life := c.lives[name]
			if life == nil {
				life = &Life{Name: name, census: c, reused: len(c.deletes) > 0}
				c.lives[name] = life
			}
			life.inserts, life.Era = append(life.inserts, insert), c.lastEra
			life.isBegun = life.isBegun || !insert.Keeps
			life.reused = life.reused || insert.Entry == op.Again
			if isPresent && len(life.present) == 0 {
				c.Present = append(c.Present, life)
			}
			if isPresent {
				life.present = append(life.present, insert)
			}
		}
	}
	slices.SortFunc(c.Present, func(a, b *Life) int { return cmp.Compare(a.Name, b.Name) })
}

// Latest has the present lives that were the key's last row, as far as their writers knew: those with an insert
// that no insert of a used key follows.
func (c *Census) Latest() []*Life {
	return slices.DeleteFunc(slices.Clone(c.Present), func(life *Life) bool { return life.Era < c.lastEra })
}

// birthOf is the last of a life's inserts at which its counters start from 0, or zero if there is none. See counter.go.
func (c *Census) birthOf(life *Life) (birth Stamp) {
	if !life.reused {
		return Stamp{}
	}
	deletesBefore := -1 // the last opening
	for _, insert := range life.inserts {
		if c.isEnded(life, insert.Stamp) {
			continue
		}
		count, _ := slices.BinarySearchFunc(c.deletes, insert.Stamp, func(a, b Stamp) int { return a.Compare(b, c.log) })
		if count > deletesBefore && insert.Entry != op.Replace {
			birth = insert.Stamp
		}
		deletesBefore = count
	}
	return birth
}

func (c *Census) isEnded(life *Life, write Stamp) bool {
	return life.Name == op.OldLife && Covers(c.ended, write, c.log)
}

// counts reports whether an item of one of a life's writes has an effect on that life.
func (c *Census) counts(life *Life, write Stamp, it Item) bool {
	if !it.Effect.hasAmount() {
		return true
	}
	isRepeat := it.Effect == Add && c.repeats[write]
	return !life.birth.After(write, c.log) && !c.isEnded(life, write) && !isRepeat
}

// hostsOf yields the present lives to which an item of a write belongs, given the lives that the write names.
func (c *Census) hostsOf(write Stamp, named op.Lives, it Item) iter.Seq[*Life] {
	return func(yield func(*Life) bool) {
		names, isAll := c.reachOf(write, named, it)
		if isAll {
			slices.Values(c.Present)(yield)
			return
		}
		for name := range names.All() {
			if life := c.lives[name]; life != nil && len(life.present) > 0 && !yield(life) {
				return
			}
		}
	}
}

// reachOf gives the lives to which an item of a write belongs, or reports that it belongs to all.
//
// An update is an orphan if no live insert began a life that it names. It belongs to every life, which keeps honest work
// on a thief's lookalike row. But its constrained cells could revive a life that was rightly hidden, so they go to few.
func (c *Census) reachOf(write Stamp, named op.Lives, it Item) (_ op.Lives, isAll bool) {
	isKept := false
	for name := range named.All() {
		life := c.lives[name]
		if life != nil && life.isBegun {
			return named, false
		}
		isKept = isKept || life != nil
	}
	c.hasMetOrphan = c.hasMetOrphan || !c.keepers[write.at()]
	switch {
	case c.complete() != c:
		return c.whole.reachOf(write, named, it)
	case c.keepers[write.at()]:
		return named, false
	case it.Effect != Set || !c.log.Constrains(write, it.Slot):
		return "", true
	case isKept:
		return named, false
	}
	before, _ := slices.BinarySearchFunc(c.inserts, write, func(a *Insert, b Stamp) int { return a.Compare(b, c.log) })
	if before == 0 {
		return "", true
	}
	return c.inserts[before-1].Lives, false
}

// Elect finds what each present life has in some slots, which are not those of counters.
func (c *Census) Elect(slots []int) error {
	if len(c.Present) == 0 {
		return nil
	}
	for _, life := range c.Present {
		life.cells = make([]cell, len(slots))
		for i, slot := range slots {
			life.cells[i] = cell{slot: slot, winner: life.LastInsert()}
		}
	}
	for i, slot := range slots {
		if err := cmp.Or(c.electCell(i, slot), c.gatherNotes(slot, c.since), c.err); err != nil {
			return err
		}
	}
	for _, life := range c.Present { // life by life, since one write usually has all of a life's values
		for i := range life.cells {
			if err := c.readValue(&life.cells[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Census) electCell(i, slot int) error {
	earliest := func() Stamp {
		return slices.MinFunc(c.Present, func(a, b *Life) int { return a.cells[i].winner.rank().compare(b.cells[i].winner.rank()) }).cells[i].winner
	}
	offer := func(life *Life, write Stamp) {
		if cell := &life.cells[i]; !cell.winner.After(write, c.log) {
			cell.winner, cell.isSet = write, true
		}
	}
	const fewLives = 8 // of more, it would cost too much to find the earliest winner after each write
	floor := earliest()
	var common Stamp // the last write that belongs to every life
	err := c.row.walk(c.archive, c.log, laneOf(slot, Set), &floor, func(write Stamp, it Item) {
		if write.rank().compare(floor.rank()) < 0 || !write.After(c.since, c.log) || !c.log.Live(write.Pos) {
			return
		}
		names, isAll := c.reachOf(write, c.row.livesOf(it), it)
		if isAll && write.After(common, c.log) {
			common = write
		}
		for name := range names.All() {
			if life := c.lives[name]; life != nil && len(life.present) > 0 {
				offer(life, write)
			}
		}
		if len(c.Present) <= fewLives {
			floor = earliest()
		}
	})
	for _, life := range c.Present {
		offer(life, common)
	}
	return err
}

// gatherNotes finds what each present life names, by its inserts after some write, for a foreign key inside the primary key.
func (c *Census) gatherNotes(slot int, since Stamp) error {
	for _, life := range c.Present {
		cell := life.cell(slot)
		cell.named, cell.hasAllNamed = nil, since.Pos == 0
	}
	return c.row.walk(c.archive, c.log, laneOf(slot, Note), &since, func(write Stamp, it Item) {
		if !write.After(since, c.log) || !c.log.Live(write.Pos) {
			return
		}
		for name := range c.row.livesOf(it).All() {
			if life := c.lives[name]; life != nil && len(life.present) > 0 {
				life.cell(slot).named = append(life.cell(slot).named, op.Seen(it.Note))
			}
		}
	})
}

func (c *Census) readValue(cell *cell) (err error) {
	switch {
	case !cell.isSet:
	case cell.winner.isSame(c.row.Winner(cell.slot)) && !c.row.slots[cell.slot].isElided:
		cell.value = c.row.slots[cell.slot].value
	default:
		cell.value, err = c.log.Value(cell.winner, cell.slot)
	}
	return err
}

// LastInsert is the last of the life's live inserts.
func (l *Life) LastInsert() Stamp { return l.inserts[len(l.inserts)-1].Stamp }

// cell finds one of the slots that were given to Census.Elect.
func (l *Life) cell(slot int) *cell {
	return &l.cells[slices.IndexFunc(l.cells, func(c cell) bool { return c.slot == slot })]
}

// Value is Row.Value for an elected slot.
func (l *Life) Value(slot int, initial op.Value) op.Value {
	if cell := l.cell(slot); cell.isSet {
		return cell.value
	}
	return initial
}

// Winner is the write that gives an elected slot its value, or zero if the slot is blank.
func (l *Life) Winner(slot int) Stamp {
	cell := l.cell(slot)
	if !cell.isSet && l.inserts[len(l.inserts)-1].IsModest {
		return Stamp{}
	}
	return cell.winner
}

// NamesAny is Row.NamesAny for an elected slot.
func (l *Life) NamesAny(slot int, admits func(op.Seen) bool, _ Archive, _ Log) (bool, error) {
	cell := l.cell(slot)
	if admits(op.Seen(cell.value.Text())) || slices.ContainsFunc(cell.named, admits) {
		return true, nil
	}
	if cell.hasAllNamed {
		return false, nil
	}
	err := l.census.gatherNotes(slot, Stamp{})
	return slices.ContainsFunc(cell.named, admits), err
}

// Nulled is Row.Nulled for an elected slot.
func (l *Life) Nulled(slot int) bool { return l.cell(slot).nulled }

// SetNulled changes what Nulled reports.
func (l *Life) SetNulled(slot int, nulled bool) { l.cell(slot).nulled = nulled }

// Claimants finds the lives that keep a UNIQUE value: those with a claim to it that follows all the claims of other keys.
// Claim is the value's state. Slot is that of one of the constraint's columns, or Existence if all are in the primary key.
func (c *Census) Claimants(claim *Row, slot int) (map[op.Life]bool, error) {
	own, shallowest := map[changeAt]Entry{}, Stamp{Depth: math.MaxUint32}
	err := c.row.walk(c.archive, c.log, laneOf(slot, Set), &Stamp{}, func(write Stamp, it Item) {
		own[write.at()], shallowest.Depth = Entry{write, it}, min(shallowest.Depth, write.Depth)
	})
	if err != nil {
		return nil, err
	}
	var claims []Stamp
	err = claim.walk(c.archive, c.log, laneOf(OwnerSlot, Set), &shallowest, func(write Stamp, _ Item) {
		if c.log.Live(write.Pos) {
			claims = append(claims, write)
		}
	})
	slices.SortFunc(claims, func(a, b Stamp) int { return b.Compare(a, c.log) })
	keepers := map[op.Life]bool{}
	for _, claim := range claims {
		write, isOwn := own[claim.at()]
		if !isOwn || len(keepers) == len(c.Present) {
			break
		}
		for life := range c.hostsOf(write.Stamp, c.row.livesOf(write.Item), write.Item) {
			keepers[life.Name] = true
		}
	}
	return keepers, cmp.Or(err, c.err)
}
