package merge

import (
	"cmp"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A bond is a tie or a parting: what a writer of rules 3 says of the lives that were one row in its tables, and of those that were not.
// The history has each as a note. docs/protocol/tables.md has the rules.

// bonds is the slot of those notes. No delete has a note.
const bonds = deletes

// A bond's note begins with its kind.
const (
	sparingNote = iota
	bindingNote
	partingNote
)

// AppendBonds appends the note of a change's tie or partings, if it has any. Slots is by column.
func AppendBonds(items []Item, c *op.RawChange, slots []int) []Item {
	if c.Partings != "" {
		return append(items, Item{Slot: bonds, Effect: Note, Note: string(rune(partingNote)) + string(c.Partings)})
	}
	if c.Tie == nil {
		return items
	}
	note := codec.AppendBytes([]byte{sparingNote}, c.Tie.Yielding)
	if c.Tie.Binds {
		note[0] = bindingNote
	}
	for _, column := range c.Tie.Columns {
		note = codec.AppendInt(note, slots[column])
	}
	return append(items, Item{Slot: bonds, Effect: Note, Note: string(note)})
}

func (it Item) isBond() bool { return it.Slot == bonds && it.Effect == Note }

// HasBonds reports whether the key has had a tie or a parting, live or not.
func (r *Row) HasBonds() bool { return r.bonded }

// Bonds is the ties and partings that bear on a key's present lives. The zero Bonds has none.
type Bonds struct {
	ties     []tie
	partings map[op.Parting]bool
	census   *Census
}

type tie struct {
	slots           []int
	named, yielding []*Life
	binds           bool
	depth           uint32
}

// Bonds reads the key's live ties, and the partings of its present inserts.
func (c *Census) Bonds() (Bonds, error) {
	if !c.row.bonded {
		return Bonds{}, nil
	}
	b := Bonds{partings: map[op.Parting]bool{}, census: c}
	var damage error
	err := c.row.walk(c.archive, c.log, laneOf(bonds, Note), &Stamp{}, func(write Stamp, it Item) {
		in := codec.NewReader([]byte(it.Note))
		switch kind := in.Byte(); {
		case !c.log.Live(write.Pos):
		case kind != partingNote:
			t := c.readTie(&in, c.row.livesOf(it))
			t.binds, t.depth = kind == bindingNote, write.Depth
			b.ties, damage = append(b.ties, t), cmp.Or(damage, in.Err())
		case write.After(c.row.Winner(deletes), c.log):
			for parting := range op.Partings(in.Take(in.Len())).All() {
				b.partings[parting] = true
			}
		}
	})
	return b, cmp.Or(err, damage)
}

func (c *Census) readTie(in *codec.Reader, named op.Lives) tie {
	t := tie{named: c.presentAmong(named), yielding: c.presentAmong(op.Lives(in.Bytes(in.Len(), "the length of a list of lives")))}
	for in.Len() > 0 {
		t.slots = append(t.slots, int(in.AtMost(maxSlots, "a slot")))
	}
	return t
}

func (c *Census) presentAmong(names op.Lives) (lives []*Life) {
	for name := range names.All() {
		if life := c.lives[name]; life != nil && len(life.present) > 0 {
			lives = append(lives, life)
		}
	}
	return lives
}

// Has reports whether a present insert has a parting.
func (b Bonds) Has(p op.Parting) bool { return b.partings[p] }

// A Yield says that a life need not pass one constraint while one of its leaders shows.
type Yield struct {
	Life    *Life
	Leaders []*Life // never empty
	// Binds says that the life shows only then.
	Binds bool
}

// Yields lists what the ties make of a constraint that reads some elected slots.
func (b Bonds) Yields(slots []int) (yields []Yield, err error) {
	var earlier map[op.Life][]Stamp // nil until it is needed
	for _, t := range b.ties {
		if !slices.ContainsFunc(t.slots, func(slot int) bool { return slices.Contains(slots, slot) }) || len(t.yielding) == 0 {
			continue
		}
		log := b.census.log
		first := slices.MinFunc(t.yielding, func(x, y *Life) int { return x.lastToSet(slots).Compare(y.lastToSet(slots), log) }).lastToSet(slots)
		places := map[*Life]Stamp{} // of the last values that the tie can have seen
		for _, life := range t.named {
			switch last := life.lastToSet(slots); {
			case last.Depth < t.depth:
				places[life] = last
			case last.After(first, log):
				if earlier == nil {
					earlier, err = b.census.lastByDepth(slots)
				}
				if i := sort.Search(len(earlier[life.Name]), func(i int) bool { return earlier[life.Name][i].Depth >= t.depth }); i > 0 {
					places[life] = earlier[life.Name][i-1]
				}
			}
		}
		named := slices.SortedFunc(slices.Values(t.named), func(x, y *Life) int { return places[x].Compare(places[y], log) })
		for _, life := range t.yielding {
			own := life.lastToSet(slots)
			if i := slices.IndexFunc(named, func(other *Life) bool { return places[other].After(own, log) }); i >= 0 {
				yields = append(yields, Yield{life, named[i:], t.binds})
			}
		}
	}
	return yields, err
}

// lastByDepth lists by depth, for each life, those of the live writes that name it and set one of some slots which follow all the shallower ones.
func (c *Census) lastByDepth(slots []int) (_ map[op.Life][]Stamp, err error) {
	writes := map[op.Life][]Stamp{}
	for i := 0; i < len(slots) && err == nil; i++ {
		err = c.row.walk(c.archive, c.log, laneOf(slots[i], Set), &Stamp{}, func(write Stamp, it Item) {
			for name := range c.row.livesOf(it).All() {
				if c.log.Live(write.Pos) {
					writes[name] = append(writes[name], write)
				}
			}
		})
	}
	for name, all := range writes {
		slices.SortFunc(all, func(x, y Stamp) int { return cmp.Compare(x.Depth, y.Depth) })
		rising := all[:1]
		for _, write := range all[1:] {
			if write.After(rising[len(rising)-1], c.log) {
				rising = append(rising, write)
			}
		}
		writes[name] = rising
	}
	return writes, err
}

// lastToSet is the last of the writes that give the life its values in some elected slots.
func (l *Life) lastToSet(slots []int) (last Stamp) {
	for _, slot := range slots {
		if l.Winner(slot).After(last, l.census.log) {
			last = l.Winner(slot)
		}
	}
	return last
}

// IsRewritten reports whether the life has one of some elected slots from another write than its first present insert.
func (l *Life) IsRewritten(slots []int) bool {
	return l.lastToSet(slots).After(l.present[0].Stamp, l.census.log)
}

// A Reliance is some yields of one life, which shows only if a leader in any of them does.
type Reliance []Yield

// HideFollowers adds to the hidden lives each that relies on only hidden lives, until there is none.
func HideFollowers(reliances []Reliance, isHidden map[*Life]bool) {
	watching := map[*Life][]Reliance{} // by a leader that was not hidden
	shows := func(leader *Life) bool { return !isHidden[leader] }
	for todo := slices.Clone(reliances); len(todo) > 0; todo = todo[1:] {
		r, life := todo[0], todo[0][0].Life
		for len(r) > 0 && !slices.ContainsFunc(r[0].Leaders, shows) {
			r = r[1:]
		}
		if len(r) > 0 {
			leader := r[0].Leaders[slices.IndexFunc(r[0].Leaders, shows)]
			watching[leader] = append(watching[leader], r)
		} else if !isHidden[life] {
			isHidden[life], todo = true, append(todo, watching[life]...)
		}
	}
}
