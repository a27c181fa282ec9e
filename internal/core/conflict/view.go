package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A view is the tables that some of the operations make. It works out a life only when it is asked about that life, and
// reads only what bears on the answer. The rules are the fold's, in docs/protocol/tables.md.
type view struct {
	scan    *Scan
	catalog *schema.Catalog
	held    Knowledge
	// own, unless it is 0, is one more operation that the view has.
	own bitmap.Pos
	// restores, unless it is nil, reports whether a key's lives that hide themselves are to count as showing.
	restores func(*trail) bool

	// isFormer says that the view judges a parting of another view. No parting holds in it.
	isFormer bool
	formers  map[formerName]*view

	keys map[*trail]*viewedKey
	// presumed has the lives that are being judged, and those that have been found to show meanwhile. See shows.
	presumed []*life
}

// A viewedKey is one key in a view.
type viewedKey struct {
	*trail
	view    *view
	horizon bitmap.Pos
	deleted *Write            // the last delete, or nil
	byName  map[op.Life]*life // those that have been asked for; nil for one that does not exist
	times   map[Spot]int64    // nil until it is needed
}

// A life is one that exists in a view.
type life struct {
	*lifeTrail
	key     *viewedKey
	name    op.Life
	entered *Write // the last insert
	verdict verdict
	// isLeanedOn says that another life has asked about this one while it was being judged.
	isLeanedOn bool
}

type verdict uint8

const (
	unjudged verdict = iota
	beingJudged
	shown
	hidden
)

func (v *view) has(w *Write) bool { return v.hasOperation(w.Pos) }

func (v *view) hasOperation(p bitmap.Pos) bool { return p != 0 && (p == v.own || v.held.Has(p)) }

// at is nil if the view lacks the table.
func (v *view) at(table schema.TableID, key []op.Value) *viewedKey {
	t := v.scan.trail(v.catalog, table, key)
	if t == nil || v.keys[t] != nil {
		return v.keys[t]
	}
	partition, _ := t.table.PartitionOf(key)
	k := &viewedKey{trail: t, view: v, horizon: max(v.held.Horizon(partition), v.own), byName: map[op.Life]*life{}}
	if slices.ContainsFunc(t.anchored, func(w *Write) bool { return k.placed(w) != w }) {
		t = t.reordered(k.placed)
	}
	if v.keys == nil {
		v.keys = map[*trail]*viewedKey{}
	}
	v.keys[k.trail], k.trail = k, t
	k.deleted = k.last(&t.deletes)
	v.scan.size++
	return k
}

// life is nil unless the life exists.
func (k *viewedKey) life(name op.Life) *life {
	l, isKnown := k.byName[name]
	if t := k.lives[name]; !isKnown && t != nil {
		if entered := k.last(&t.inserts); entered != nil && entered.follows(k.deleted) {
			l = &life{lifeTrail: t, key: k, name: name, entered: entered}
		}
		k.byName[name] = l
		k.view.scan.size++
	}
	return l
}

// hasLife reports whether any life that exists matches. It begins with the last to be entered.
func (k *viewedKey) hasLife(matches func(*life) bool) bool {
	met := 0
	for _, w := range k.inserts.backward(k.horizon) {
		if !w.follows(k.deleted) || met == len(k.lives) {
			break
		}
		for name := range w.Hosts.All() {
			if l := k.life(name); l != nil && l.entered == w {
				if met++; matches(l) {
					return true
				}
			}
		}
	}
	return false
}

// placed is a write with the time that it has in the view.
func (k *viewedKey) placed(w *Write) *Write {
	if len(w.Anchors) == 0 {
		return w
	}
	if scan := k.view.scan; k.times == nil {
		k.times = scan.source.Times(k.table.ID, k.key, k.view.hasOperation)
		scan.size += len(k.times)
	}
	timeMs := k.times[Spot{w.Pos, w.ID.Place}]
	if timeMs == w.OrderMs || !k.view.has(w) {
		return w
	}
	moved := *w
	moved.OrderMs = timeMs
	return &moved
}

// last is the last of some writes that the view has, or nil.
func (k *viewedKey) last(t *timeline) *Write {
	for _, w := range t.backward(k.horizon) {
		if k.view.has(w) {
			return w
		}
	}
	return nil
}

// isInRow reports whether the view has a write, in a life that shows.
func (v *view) isInRow(w *Write) bool {
	if !v.has(w) {
		return false
	}
	k := v.at(w.Own.ID, w.Key)
	if k == nil {
		return false
	}
	isCount := func(set op.Set) bool {
		column := w.Own.Columns[set.Column]
		return column.Counter && k.table.ColumnByID(column.ID) >= 0
	}
	takes := func(l *life) bool {
		return l != nil && (!slices.ContainsFunc(w.Sets, isCount) || l.counts(k.placed(w))) && l.shows()
	}
	if k.isOrphan(w) {
		isEarlier := func(insert *Write) bool { return k.placed(w).follows(insert) && v.has(insert) }
		return k.hasLife(func(l *life) bool {
			return (slices.ContainsFunc(w.Sets, isCount) || w.Hosts.Has(l.name) || slices.ContainsFunc(l.inserts.writes, isEarlier)) && takes(l)
		})
	}
	return hasAny(w.Hosts, func(name op.Life) bool { return takes(k.life(name)) })
}

func hasAny(lives op.Lives, matches func(op.Life) bool) bool {
	for name := range lives.All() {
		if matches(name) {
			return true
		}
	}
	return false
}

func (k *viewedKey) isOrphan(w *Write) bool {
	isBegun := func(name op.Life) bool { return k.lives[name] != nil && k.last(&k.lives[name].beginnings) != nil }
	return w.Verb == op.Update && !hasAny(w.Hosts, isBegun)
}

// pointer is the key at which the row points by a foreign key, or nil, and the write that set it. A row that does not show points nowhere.
func (k *viewedKey) pointer(fk *schema.ForeignKey) (key []op.Value, latest *Write) {
	updated := k.last(&k.updates)
	k.hasLife(func(l *life) (isFinal bool) {
		for _, column := range fk.Columns {
			if w := l.winner(k.table.Columns[column]); w.follows(latest) && l.shows() {
				latest, key = w, l.pointer(fk)
			}
		}
		return latest != nil && (latest == updated || latest.follows(updated))
	})
	return key, latest
}

// takes reports whether a cell that a write sets belongs to the life.
func (l *life) takes(w *Write, isConstrained bool) bool {
	k := l.key
	if w.Hosts.Has(l.name) || !k.isOrphan(w) {
		return w.Hosts.Has(l.name)
	}
	isKept := func(name op.Life) bool { return k.lives[name] != nil && k.last(&k.lives[name].inserts) != nil }
	if !isConstrained || hasAny(w.Hosts, isKept) {
		return !isConstrained
	}
	for _, insert := range k.inserts.backward(k.horizon) {
		if w.follows(insert) && k.view.has(insert) {
			return insert.Hosts.Has(l.name)
		}
	}
	return true
}

// lastUpdate is the last of the life's updates to match. If none follows the last insert, it is that insert.
func (l *life) lastUpdate(matches func(*Write) bool) *Write {
	for _, w := range l.key.updates.backward(l.key.horizon) {
		if !w.follows(l.entered) {
			break
		}
		if matches(w) && l.key.view.has(w) {
			return w
		}
	}
	return l.entered
}

// winner is the write that gives the life a constrained column.
func (l *life) winner(column *schema.Column) *Write {
	if column.Cell < 0 {
		return l.entered
	}
	return l.lastUpdate(func(w *Write) bool {
		_, isSet := w.valueOf(column)
		return isSet && l.takes(w, w.Own.IsConstrained(w.Own.ColumnByID(column.ID)))
	})
}

// values has some constrained columns, and the key, by column.
func (l *life) values(columns []int) []op.Value {
	t := l.key.table
	values := make([]op.Value, len(t.Columns))
	for _, n := range columns {
		values[n], _ = l.winner(t.Columns[n]).valueOf(t.Columns[n])
	}
	for place, n := range t.Key {
		values[n] = l.key.key[place]
	}
	return values
}

func (l *life) pointer(fk *schema.ForeignKey) (key []op.Value) {
	values := l.values(fk.Columns)
	for _, column := range fk.Columns {
		if values[column].Type() == op.TypeNull {
			return nil
		}
		key = append(key, values[column])
	}
	return key
}

func (l *life) isReused() bool { return l.key.deleted != nil || l.key.last(&l.reuses) != nil }

// counts reports whether a write to a counter is not ended, and does not precede an insert at which the counters become 0.
func (l *life) counts(w *Write) bool {
	k := l.key
	var next *Write // the following insert that is not ended, if it follows the write and is no REPLACE
	for _, insert := range l.inserts.backward(k.horizon) {
		if next == nil && (!insert.follows(w) || !l.isReused()) {
			break
		}
		if next == nil && insert.Entry == op.Replace || !k.view.has(insert) || l.hasEnded(insert) {
			continue
		}
		isBetween := func(d *Write) bool { return d.follows(insert) && next.follows(d) && k.view.has(d) }
		if next != nil && slices.ContainsFunc(k.deletes.writes, isBetween) {
			return false
		}
		if next = nil; insert.Entry != op.Replace && insert.follows(w) {
			next = insert
		}
	}
	return next == nil && !l.hasEnded(w)
}

func (l *life) hasEnded(w *Write) bool {
	v := l.key.view
	return l.name == op.OldLife && slices.ContainsFunc(l.key.enders, func(ender *Write) bool {
		isFalse := func(term op.Term) bool {
			return v.hasOperation(v.scan.source.Find(term.Op, ender.Partition)) == term.Cancelled
		}
		holds := func(terms []op.Term) bool { return !slices.ContainsFunc(terms, isFalse) }
		return w.isCoveredBy(ender.Ends) && v.has(ender) && slices.ContainsFunc(ender.Cause, holds)
	})
}
