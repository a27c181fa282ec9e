package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// A fold is what a key's live writes come to. See "Lives" in docs/protocol/tables.md.
type fold struct {
	table   *app.Table
	writes  []*write           // the live ones, in order. The rest of the fold refers to them by their places here
	inserts []*write           // those of them that are inserts
	ties    []*write           // and those that are ties
	begun   map[wire.Life]bool // by a live insert
	kept    map[wire.Life]bool // by a live REPLACE
	deleted bool               // the key has a live delete
	lives   []*life            // those that exist

	// The row that was last made of the lives, and which of them showed and were cleared.
	made     *state
	madeFrom []showing
}

// A life is the outcome of the writes that belong to it.
type life struct {
	name    wire.Life
	values  app.Row
	setAt   []int        // for each column, the place of the write that gave its value, or -1 for a blank
	own     []*write     // the writes that are in their row if the life shows
	counted []int        // the places of the additions and recounts that count
	names   [][]wire.Dot // what it names for each foreign key
	parents []string     // the key of the parent under each foreign key, or "" if that is no reference
	present []*write     // its inserts that follow all the key's deletes
	ended   []wire.Dot   // empty but in the old life
	claims  []*write     // those of its writes that set the UNIQUE column

	isReused, hasReplace bool
}

func (m *Model) newFold(r *row) *fold {
	f := &fold{table: r.table, writes: r.liveWrites(), begun: map[wire.Life]bool{}, kept: map[wire.Life]bool{}}
	var existing []wire.Life
	exists := map[wire.Life]bool{}
	for _, w := range f.writes {
		if w.Tie != nil {
			f.ties = append(f.ties, w)
		}
		switch w.Verb {
		case wire.Delete:
			f.deleted, existing = true, nil
			clear(exists)
		case wire.Insert:
			f.inserts = append(f.inserts, w)
			for _, name := range w.lives {
				if w.begins {
					f.begun[name] = true
				} else {
					f.kept[name] = true
				}
				if !exists[name] {
					existing, exists[name] = append(existing, name), true
				}
			}
		}
	}
	index := f.indexFor(exists)
	for _, name := range existing {
		l := &life{name: name, values: slices.Clone(r.blank), setAt: make([]int, len(r.table.Columns)), names: make([][]wire.Dot, len(r.table.Foreign))}
		if name == (wire.Life{}) {
			l.ended = m.ended(f.inserts)
		}
		f.live(l, index)
		f.lives = append(f.lives, l)
	}
	return f
}

// A writeIndex spares each life the writes of which it can have no share, since a liar may give one key thousands of lives.
type writeIndex struct {
	naming     map[wire.Life][]int // the places of the writes that name a life
	general    []int               // those of deletes and orphans
	lastInsert []*write            // for each place, the last live insert before it, or nil
}

func (f *fold) indexFor(lives map[wire.Life]bool) writeIndex {
	index := writeIndex{naming: map[wire.Life][]int{}, lastInsert: make([]*write, len(f.writes))}
	var lastInsert *write
	for place, w := range f.writes {
		index.lastInsert[place] = lastInsert
		for _, name := range w.lives {
			if lives[name] {
				index.naming[name] = append(index.naming[name], place)
			}
		}
		if w.Verb == wire.Insert {
			lastInsert = w
		} else if w.Verb == wire.Delete || !f.namesBegun(w) {
			index.general = append(index.general, place)
		}
	}
	return index
}

func (f *fold) namesBegun(w *write) bool {
	return slices.ContainsFunc(w.lives, func(named wire.Life) bool { return f.begun[named] })
}

// A share is how much of a write belongs to a life.
type share int

const (
	nothing   share = iota
	freeCells       // all but the constrained cells
	everything
)

// share takes the last live insert before the write, which may be nil.
func (f *fold) share(w *write, name wire.Life, lastInsert *write) share {
	if w.Verb == wire.Delete || slices.Contains(w.lives, name) {
		return everything
	}
	if w.Verb == wire.Insert || f.namesBegun(w) {
		return nothing
	}
	// The write is an orphan.
	namesKept := slices.ContainsFunc(w.lives, func(named wire.Life) bool { return f.kept[named] })
	if namesKept || lastInsert != nil && !slices.Contains(lastInsert.lives, name) {
		return freeCells
	}
	return everything
}

// live makes a life's writes, one after another.
func (f *fold) live(l *life, index writeIndex) {
	l.isReused = f.deleted
	for _, place := range index.naming[l.name] {
		if w := f.writes[place]; w.Verb == wire.Insert {
			l.isReused = l.isReused || w.Entry == wire.Again
			l.hasReplace = l.hasReplace || w.Entry == wire.Replace
		}
	}
	var (
		opened bool      // an insert that is not ended has come since the last delete
		moves  [][8]byte // the sources of such inserts, since the counter last became 0
	)
	places := slices.Concat(index.naming[l.name], index.general)
	slices.Sort(places)
	for _, place := range slices.Compact(places) {
		w := f.writes[place]
		share := f.share(w, l.name, index.lastInsert[place])
		if share == nothing {
			continue
		}
		isEnded, isRepeat := w.isCoveredBy(l.ended), false
		switch w.Verb {
		case wire.Delete:
			opened, l.present = false, nil
		case wire.Insert:
			l.present = append(l.present, w)
			if !opened && !isEnded && w.Entry != wire.Replace && l.isReused {
				l.counted, moves = nil, nil
				l.own = slices.DeleteFunc(l.own, func(earlier *write) bool { return earlier.count != nil })
			}
			opened = opened || !isEnded
			if w.Source != [8]byte{} {
				isRepeat = slices.ContainsFunc(moves, func(earlier [8]byte) bool { return isSameMove(earlier, w.Source) })
				if !isEnded {
					moves = append(moves, w.Source)
				}
			}
		}
		if count := w.count; count != nil && w.extent == whole && !isEnded && !(isRepeat && count.Add) {
			l.counted = append(l.counted, place)
		}
		if w.Verb != wire.Delete && (w.count == nil || !isEnded) {
			l.own = append(l.own, w)
		}
		l.setCells(f.table, w, place, share)
	}
	for _, fk := range f.table.Foreign {
		l.parents = append(l.parents, l.values.ParentKey(fk))
	}
}

// setCells gives a life all that a write sets or names, but for its counter.
func (l *life) setCells(table *app.Table, w *write, place int, share share) {
	for _, set := range w.Sets {
		column := int(set.Column)
		isWidening := column >= len(table.Columns)
		isConstrained := table.IsConstrained(column) && !w.lost.has(w.Table)
		if isWidening || column == table.Counter || share == freeCells && isConstrained {
			continue
		}
		l.values[1+column], l.setAt[column] = set.Value, place
		if isBlank := w.begins && w.rulesNumber >= 3 && !isConstrained && set.Value == nil; isBlank { // No such column shares its cell.
			l.setAt[column] = -1
		}
		if column == table.Unique {
			l.claims = append(l.claims, w)
		}
	}
	if share == freeCells {
		return
	}
	for i, fk := range table.Foreign {
		var named []wire.Dot
		if i < len(w.References) {
			named = w.References[i]
		}
		if w.rulesNumber < 3 {
			named = slices.DeleteFunc(slices.Clone(named), isLastResort)
		}
		setsColumn := slices.ContainsFunc(w.Sets, func(set wire.Set) bool { return slices.Contains(fk.Columns, int(set.Column)) })
		inPrimaryKey := slices.Max(fk.Columns) < table.Key
		switch {
		case inPrimaryKey && w.Verb == wire.Insert:
			l.names[i] = append(l.names[i], named...)
		case w.Verb == wire.Insert || setsColumn:
			l.names[i] = named
		}
	}
}

// A showing is a life that shows.
type showing struct {
	*life
	// cleared has a bit for each column that reads NULL, because its reference does not hold.
	cleared uint64
}

// row makes one row of the lives that show, and is nil if none does.
func (f *fold) row(lives []showing) *state {
	if len(lives) == 0 {
		return nil
	}
	if slices.Equal(lives, f.madeFrom) {
		return f.made
	}
	values := slices.Clone(lives[0].values)
	for column := f.table.Key; column < len(f.table.Columns); column++ {
		latest := slices.MaxFunc(lives, func(a, b showing) int { return a.setAt[column] - b.setAt[column] })
		values[1+column] = nil
		for _, l := range lives {
			if l.setAt[column] == latest.setAt[column] && l.cleared&(1<<column) == 0 {
				values[1+column] = l.values[1+column]
			}
		}
	}
	if f.table.Counter != 0 {
		values[1+f.table.Counter] = f.count(lives)
	}
	f.made, f.madeFrom = &state{values: values, digest: values.Digest()}, lives
	return f.made
}

// count is the result of the additions and recounts that count in any of some lives, each taken once, in order.
func (f *fold) count(lives []showing) (total int64) {
	counts := make([]bool, len(f.writes))
	for _, l := range lives {
		for _, place := range l.counted {
			counts[place] = true
		}
	}
	for place, w := range f.writes {
		if !counts[place] {
			continue
		}
		if !w.count.Add {
			total = 0
		}
		amount, _ := w.count.Value.(int64)
		total += amount
	}
	return total
}

// hasStanding reports whether some dots cover an insert that stands in the life.
func (l *life) hasStanding(named []wire.Dot, cascades bool) bool {
	var replaced []wire.Dot
	for _, w := range l.present {
		if cascades && w.Entry == wire.Replace {
			replaced = append(replaced, w.Ends...)
		}
	}
	return slices.ContainsFunc(l.present, func(w *write) bool {
		stands := w == l.present[len(l.present)-1] || !w.isCoveredBy(l.ended) && !w.isCoveredBy(replaced)
		return stands && w.isCoveredBy(named)
	})
}
