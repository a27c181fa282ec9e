package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file says what the ties and partings of a view make of its lives.

func (t *trail) addBonds(w *Write) {
	add := func(life op.Life) {
		if t.bonds == nil {
			t.bonds = map[op.Life][]*Write{}
		}
		t.bonds[life] = append(t.bonds[life], w)
	}
	for parting := range w.Partings.All() {
		add(parting.Life)
	}
	if w.Tie == nil {
		return
	}
	for life := range w.Tie.Yielding.All() {
		add(life)
	}
}

// isParted reports whether an insert has parted from the life on a ground that the view's catalog lacks, and that would still hide the life.
func (l *life) isParted() bool {
	k, v := l.key, l.key.view
	for _, w := range k.bonds[l.name] {
		for parting := range w.Partings.All() {
			isDue := parting.Life == l.name && !v.scan.hasGround(v.catalog, parting.Ground) && v.has(w) && w.follows(k.deleted)
			if isDue && !v.isFormer && v.former(w, parting.Ground).hides(l) {
				return true
			}
		}
	}
	return false
}

func (s *Scan) hasGround(c *schema.Catalog, ground op.Ground) bool {
	if s.grounds == nil {
		s.grounds = map[*schema.Catalog]map[op.Ground]bool{}
	}
	if s.grounds[c] == nil {
		s.grounds[c] = c.Grounds()
	}
	return s.grounds[c][ground]
}

type formerName struct {
	catalog *schema.Catalog
	ground  op.Ground
}

// former is the view that judges one of an insert's partings: the last catalog to have its ground, and the operations that had not heard of the loss.
func (v *view) former(insert *Write, ground op.Ground) *view {
	catalog := v.catalog.BeforeLosing(ground)
	if catalog == nil || !insert.Catalog.IsWithin(catalog) {
		catalog = insert.Catalog
	}
	name := formerName{catalog, ground}
	if v.formers == nil {
		v.formers = map[formerName]*view{}
	}
	if v.formers[name] == nil {
		v.formers[name] = &view{scan: v.scan, catalog: catalog, held: beforeLoss{v, name, map[*schema.Catalog]bool{}}, isFormer: true}
	}
	return v.formers[name]
}

// hides is for a life of another view.
func (v *view) hides(l *life) bool {
	own := v.at(l.key.table.ID, l.key.key).life(l.name)
	return own == nil || !own.shows()
}

// A beforeLoss is a view's operations, less the row changes whose catalogs lack a ground and have a version that a former catalog lacks.
type beforeLoss struct {
	view *view
	formerName
	admitted map[*schema.Catalog]bool
}

func (u beforeLoss) Has(p bitmap.Pos) bool {
	if !u.view.hasOperation(p) {
		return false
	}
	own := u.view.scan.source.CatalogOf(p)
	if _, isKnown := u.admitted[own]; !isKnown {
		u.admitted[own] = own == nil || own.IsWithin(u.catalog) || u.view.scan.hasGround(own, u.ground)
	}
	return u.admitted[own]
}

func (u beforeLoss) Horizon(partition string) bitmap.Pos {
	return max(u.view.held.Horizon(partition), u.view.own)
}

// Parted is the lives of a key that partings hide at present.
func (s *Scan) Parted(table schema.TableID, key []op.Value) op.Lives {
	if s.present == nil {
		s.present = &view{scan: s, catalog: s.catalog, held: s.source}
	}
	k := s.present.at(table, key)
	var parted []op.Life
	for name := range k.bonds {
		if l := k.life(name); l != nil && l.isParted() {
			parted = append(parted, name)
		}
	}
	return op.MakeLives(parted...)
}

// A Support names a row or a UNIQUE value under any catalog.
type Support string

// RowSupport takes an encoded primary key.
func RowSupport(table schema.TableID, key string) Support { return Support(string(table[:]) + key) }

// restsOn tells the scan's owner that whether the key's lives show depends on a support.
func (k *viewedKey) restsOn(support func() Support) {
	if note := k.view.scan.NoteSupport; note != nil {
		note(RowSupport(k.table.ID, encode(k.key)), support())
	}
}

// valueSupport is the claim to the value that a row has under a constraint.
func valueSupport(u *schema.Unique, values []op.Value) Support {
	claim, _ := merge.ClaimOf(u, values)
	return Support(claim[:])
}

// leaders lists, for each tie by which the life yields in a constraint on some columns, the lives that have later values there.
func (l *life) leaders(columns []int, onlyBinding bool) (lists [][]*life) {
	k := l.key
	for _, w := range k.bonds[l.name] {
		isRead := func(tied int) bool { return slices.Contains(columns, k.table.ColumnByID(w.Own.Columns[tied].ID)) }
		if w.Tie == nil || onlyBinding && !w.Tie.Binds || !slices.ContainsFunc(w.Tie.Columns, isRead) || !k.view.has(w) {
			continue
		}
		var leaders []*life
		own := l.lastToSet(columns)
		for name := range w.Hosts.All() {
			if other := k.life(name); other != nil && other.leads(own, columns, w.Depth) {
				leaders = append(leaders, other)
			}
		}
		if len(leaders) > 0 {
			lists = append(lists, leaders)
		}
	}
	return lists
}

// leads reports whether the life has had a value in some columns that follows a write, and that a tie of some depth can have seen.
func (l *life) leads(yielded *Write, columns []int, depth uint32) bool {
	k, last := l.key, l.lastToSet(columns)
	if last == nil || !last.follows(yielded) {
		return false
	}
	return last.Depth < depth || slices.ContainsFunc(k.writes, func(w *Write) bool {
		isRead := func(set op.Set) bool {
			column := w.Own.Columns[set.Column]
			return slices.Contains(columns, k.table.ColumnByID(column.ID)) && !w.leavesBlank(column)
		}
		isOwn := w.Depth < depth && !w.IsApplication && w.Hosts.Has(l.name)
		return isOwn && w.follows(yielded) && slices.ContainsFunc(w.Sets, isRead) && k.view.has(w)
	})
}

func (l *life) yields(columns []int) bool { return len(l.leaders(columns, false)) > 0 }

// isExcused reports whether the life need not pass a constraint on some columns.
func (l *life) isExcused(columns []int) bool {
	return slices.ContainsFunc(l.leaders(columns, false), anyShows)
}

func anyShows(lives []*life) bool { return slices.ContainsFunc(lives, (*life).shows) }

// lastToSet is nil if all the columns are blank.
func (l *life) lastToSet(columns []int) (last *Write) {
	for _, column := range columns {
		declared := l.key.table.Columns[column]
		if w := l.winner(declared); declared.Cell >= 0 && w.follows(last) && !w.leavesBlank(declared) {
			last = w
		}
	}
	return last
}

// hasLostLeaders reports whether the life is bound to lives of which none shows.
func (l *life) hasLostLeaders() bool {
	t := l.key.table
	areLost := func(columns []int) bool {
		return slices.ContainsFunc(l.leaders(columns, true), func(leaders []*life) bool { return !anyShows(leaders) })
	}
	return slices.ContainsFunc(t.HidingColumns(), areLost)
}

// leavesBlank reports whether the change is an insert that gives a column outside the key no place in the order of writes.
func (c *Change) leavesBlank(column *schema.Column) bool {
	return c.Own.HasBlanks() && c.leavesEmpty(column)
}

// leavesEmpty is leavesBlank, but also for an insert of rules 2, whose empty columns beat earlier values.
func (c *Change) leavesEmpty(column *schema.Column) bool {
	if c.Verb != op.Insert || c.NamesLives() || !c.Own.HasLives() {
		return false
	}
	var filled schema.FilledCells
	for _, set := range c.Sets {
		filled.Add(c.Own, set)
	}
	own := c.Own.ColumnByID(column.ID)
	return own < 0 || filled.IsBlank(c.Own, own)
}
