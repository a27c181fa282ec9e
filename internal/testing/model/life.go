package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A life is one use of a key. It is played as if it were a row, and outlasts its deletion.
type life struct {
	row    *row
	name   op.Life
	shares []share // in order

	exists   bool
	shows    bool
	isParted bool
	values   []op.Value // by column, the key's too, but not the counters'
	winners  []write    // by column: the last write that gave it a value
	isBlank  []bool     // by column: that write is an insert which left it blank
	counts   [][]count  // by column: a counter's writes since it last became 0
	// named is what the last write to set each foreign key names, by the key's id. For one inside
	// the primary key, it is what every insert names.
	named map[[16]byte][]op.Seen
	ends  []op.Seen // of its inserts whose causes hold
	// uncounted has the writes to counters that are ended, or that came before the counters last became 0.
	uncounted map[write]bool
}

// A share is a write, as one life takes it.
type share struct {
	write
	// isPartial says that the write is an orphan whose constrained cells go to other lives.
	isPartial bool
}

// A count is what one write does to one counter.
type count struct {
	write
	isAddition bool
	amount     int64
}

func (w write) isOfRulesOne() bool { return !w.by.catalog.HasLives() }

// beginsLife holds for every insert but a REPLACE that names lives.
func (w write) beginsLife() bool {
	return w.Verb == op.Insert && (w.isOfRulesOne() || !w.NamesLives())
}

// lives gives the names of the lives that an insert or an update is written to.
func (w write) lives() []op.Life {
	switch {
	case w.isOfRulesOne():
		return []op.Life{op.OldLife}
	case w.beginsLife():
		return []op.Life{w.name()}
	}
	names := slices.Collect(w.Lives.All())
	if w.OwnLife > 0 {
		names = append(names, op.LifeOf(w.by.ID, w.OwnLife-1))
	}
	return names
}

// divide makes a life for each name that a live insert has, and gives each its share of the row's writes.
func (r *row) divide() {
	begun, byName := map[op.Life]bool{}, map[op.Life]*life{}
	for _, w := range r.writes {
		if w.Verb != op.Insert {
			continue
		}
		for _, name := range w.lives() {
			begun[name] = begun[name] || w.beginsLife()
			if byName[name] == nil {
				byName[name] = &life{row: r, name: name}
				r.lives = append(r.lives, byName[name])
			}
		}
	}
	ofLastInsert := r.lives
	for _, w := range r.writes {
		var named []*life
		for _, name := range w.lives() {
			if l := byName[name]; l != nil && !slices.Contains(named, l) {
				named = append(named, l)
			}
		}
		isOrphan := w.Verb == op.Update && !slices.ContainsFunc(named, func(l *life) bool { return begun[l.name] })
		switch {
		case w.Verb == op.Delete:
			named = r.lives
		case w.Verb == op.Insert:
			ofLastInsert = named
		case isOrphan && len(named) == 0:
			named = ofLastInsert
		}
		for _, l := range named {
			l.shares = append(l.shares, share{write: w})
		}
		for i := 0; isOrphan && i < len(r.lives); i++ {
			if l := r.lives[i]; !slices.Contains(named, l) {
				l.shares = append(l.shares, share{write: w, isPartial: true})
			}
		}
	}
}

// sets is what the write sets in the life.
func (s share) sets() []op.Set {
	return slices.DeleteFunc(slices.Clone(s.Sets), func(set op.Set) bool { return s.isPartial && isConstrained(s.table(), set.Column) })
}

// setsAny holds if the write is an insert, or sets one of some columns of its own table in the life.
func (s share) setsAny(columns []int) bool {
	return s.Verb == op.Insert || slices.ContainsFunc(s.sets(), func(set op.Set) bool { return slices.Contains(columns, set.Column) })
}

// isConstrained holds for a column outside the key whose cell has a column of a foreign key, a UNIQUE or a filter.
func isConstrained(t *schema.Table, column int) bool {
	for other, c := range t.Columns {
		isInForeignKey := slices.ContainsFunc(t.ForeignKeys, func(fk schema.ForeignKey) bool { return slices.Contains(fk.Columns, other) })
		isInUnique := slices.ContainsFunc(t.Uniques, func(u schema.Unique) bool { return slices.Contains(u.Columns, other) })
		if c.Cell == t.Columns[column].Cell && (isInForeignKey || isInUnique || t.IsFiltered(other)) {
			return true
		}
	}
	return false
}

// initialValues is what no write has touched: the key, and defaults.
func initialValues(t *schema.Table, key []op.Value) []op.Value {
	values := make([]op.Value, len(t.Columns))
	for i, c := range t.Columns {
		values[i] = c.Default
	}
	for i, column := range t.Key {
		values[column] = key[i]
	}
	return values
}

func (l *life) isReused() bool {
	return slices.ContainsFunc(l.shares, func(s share) bool { return s.Verb == op.Delete || s.Entry == op.Again })
}

// play makes the life's writes, from the first to the last.
func (l *life) play(db *database) {
	t := l.row.table
	l.values, l.winners = initialValues(t, l.row.key), make([]write, len(t.Columns))
	l.isBlank = make([]bool, len(t.Columns))
	l.named = map[[16]byte][]op.Seen{}
	for _, s := range l.shares {
		if db.causeHolds(s.write) {
			l.ends = append(l.ends, s.Ends)
		}
		if s.Verb != op.Update {
			l.exists = s.Verb == op.Insert
		}
		l.playValues(s)
		l.playReferences(s)
	}
	l.playCounters()
}

// columnOf is a set's column in the view's catalog, or -1 if it has been dropped.
func (r *row) columnOf(w write, set op.Set) int {
	return r.table.ColumnByID(w.table().Columns[set.Column].ID)
}

func (l *life) playValues(s share) {
	if s.Verb == op.Insert { // A column keeps its default if the writer has not heard of it.
		l.values, l.winners = initialValues(l.row.table, l.row.key), slices.Repeat([]write{s.write}, len(l.values))
		l.isBlank = slices.Repeat([]bool{s.isModest()}, len(l.values))
	}
	for _, set := range s.sets() {
		if column := l.row.columnOf(s.write, set); column >= 0 {
			l.values[column], l.winners[column] = set.Value, s.write
			l.isBlank[column] = s.leavesBlank(set.Column)
		}
	}
}

func (l *life) playReferences(s share) {
	for _, fk := range l.row.table.ForeignKeys {
		if s.Verb == op.Insert && !isInKey(l.row.table, fk) {
			l.named[fk.ID] = nil
		}
	}
	for number, fk := range s.table().ForeignKeys {
		switch {
		case !s.setsAny(fk.Columns):
		case isInKey(s.table(), fk):
			l.named[fk.ID] = append(l.named[fk.ID], s.table().Reference(s.Named(number)))
		default:
			l.named[fk.ID] = []op.Seen{s.table().Reference(s.Named(number))}
		}
	}
}

func isInKey(t *schema.Table, fk schema.ForeignKey) bool {
	return !slices.ContainsFunc(fk.Columns, func(column int) bool { return !slices.Contains(t.Key, column) })
}

func (l *life) playCounters() {
	t := l.row.table
	l.counts, l.uncounted = make([][]count, len(t.Columns)), map[write]bool{}
	startsAfresh := l.isReused() // The next opening sets the counters to 0, unless it is a REPLACE.
	var sources []uint64         // of the openings since the counters last became 0
	var counting []write         // the writes to counters so far
	for _, s := range l.shares {
		isEnded := l.hasEnded(s.write)
		isOpening := s.Verb == op.Insert && !isEnded
		if isOpening && startsAfresh && s.Entry != op.Replace {
			for _, earlier := range counting {
				l.uncounted[earlier] = true
			}
			clear(l.counts)
			sources = nil
		}
		startsAfresh = s.Verb == op.Delete || startsAfresh && !isOpening
		isRepeat := slices.ContainsFunc(sources, s.isSameMove)
		if isOpening {
			sources = append(sources, s.Source)
		}
		for _, set := range s.Sets {
			column := l.row.columnOf(s.write, set)
			if column < 0 || !t.Columns[column].Counter {
				continue
			}
			counting, l.uncounted[s.write] = append(counting, s.write), isEnded
			if !isEnded && (!set.Add || !isRepeat) {
				l.counts[column] = append(l.counts[column], count{s.write, set.Add, set.Value.Int()})
			}
		}
	}
}

// isSameMove reports whether another source has the origin of the write's, and its branch or its old key.
func (w write) isSameMove(source uint64) bool {
	differ := w.Source ^ source
	return w.Source != 0 && source != 0 && differ>>32 == 0 && (uint16(differ>>16) == 0 || uint16(differ) == 0)
}

// hasEnded reports whether an insert of the life, whose cause holds, has seen w.
func (l *life) hasEnded(w write) bool { return slices.ContainsFunc(l.ends, w.isCoveredBy) }

// causeHolds is true of a cause with an alternative that has no false term.
func (db *database) causeHolds(w write) bool {
	isFalse := func(term op.Term) bool {
		isNamed := func(n *node) bool {
			return n.ID == term.Op && (n.Partition == schema.Root || n.Partition == w.by.Partition)
		}
		return slices.ContainsFunc(db.live, isNamed) == term.Cancelled
	}
	return slices.ContainsFunc(w.Cause, func(terms []op.Term) bool { return !slices.ContainsFunc(terms, isFalse) })
}
