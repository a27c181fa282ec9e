package tables

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A cascade is recorded nowhere, so only a constraint keeps a removed row out of the next row with its key. The insert of that
// row therefore parts from each hidden life, and names the constraints that hide the life. Those go on judging
// the life after the schema has lost them: see parted.go.

// partings gives those of an insert that uses a key again.
func (s *stamper) partings(k merge.RowKey, key []op.Value, known stagedRow) op.Partings {
	f := s.tables.fold
	current := f.catalog.TableByID(k.Table)
	if current == nil || !current.MayHideRows() || known.deleted {
		return ""
	}
	t := f.tableOf(current)
	var partings []op.Parting
	for life := range known.lives.All() {
		partings = appendPartings(partings, life, t.groundsAbove(cascadesOf))
	}
	if s.stored(k).Exists() {
		partings = append(partings, s.adjuster().partingsFrom(t, key)...)
	}
	partings = s.tx.Catalog.TableByID(k.Table).KeepPartings(partings) // Its own schema change may drop a constraint.
	return op.MakePartings(partings[:min(len(partings), limit.Lives)]...)
}

func appendPartings(partings []op.Parting, life op.Life, grounds []op.Ground) []op.Parting {
	for _, ground := range grounds {
		partings = append(partings, op.Parting{Life: life, Ground: ground})
	}
	return partings
}

// partingsFrom parts from the present lives of a key, the latest first, as far as no insert has done so.
func (a *Adjuster) partingsFrom(t *table, key []op.Value) (partings []op.Parting) {
	row := a.row(t, key)
	family := a.familyOf(t, key, row)
	slices.SortStableFunc(family.lives, func(x, y judgedLife) int { return y.LastInsert().Compare(x.LastInsert(), a.fold.own) })
	for _, life := range family.lives[:min(len(family.lives), limit.Lives)] {
		if row.Shown && row.IsMember(life.Name) { // This device's own cascade has removed it, and the tables have yet to show that.
			partings = appendPartings(partings, life.Name, t.groundsAbove(cascadesOf))
		} else {
			partings = appendPartings(partings, life.Name, a.groundsOf(t, key, row, family, life, new(mostRowsAsked)))
		}
	}
	return slices.DeleteFunc(partings, family.bonds.Has)
}

// mostRowsAsked bounds the search for what hides a life. Beyond so many ancestors, every constraint that could is taken to.
const mostRowsAsked = 32

// groundsOf lists the constraints that hide a life, or hide the rows above it. It takes the rows that it reads off a budget.
func (a *Adjuster) groundsOf(t *table, key []op.Value, row *merge.Row, family *family, life judgedLife, budget *int) (grounds []op.Ground) {
	breaches := a.fold.conflictOfLife(t, key, row, family, life)
	for _, h := range t.hiders() {
		fails := func(filter schema.Filter) bool { return filter.ID == h.id && life.subject("", row).fails(filter) }
		if !slices.Contains(breaches.Broken, h.id) && !slices.Contains(breaches.Lost, h.id) && !slices.ContainsFunc(t.Filters, fails) {
			continue
		}
		if grounds = append(grounds, h.ground); h.fk != nil {
			grounds = append(grounds, a.groundsAt(h.fk.parent, h.support(life.values), budget)...)
		}
	}
	if len(grounds) == 0 && len(life.yielded) > 0 { // It has gone with the lives to which it yields.
		return a.groundsAt(t, string(t.layout.appendKey(nil, key)), budget)
	}
	return grounds
}

// groundsAt is groundsOf for all the hidden lives of a row.
func (a *Adjuster) groundsAt(t *table, encoded string, budget *int) []op.Ground {
	grounds, isKnown := a.hiding[encoded]
	if isKnown || !t.MayHideRows() {
		return grounds
	}
	if *budget--; *budget < 0 {
		return t.groundsAbove((*table).hiders)
	}
	a.hiding[encoded] = nil // The rows may be a cycle.
	key := decodeKey(nil, []byte(encoded))
	row := a.row(t, key)
	family := a.familyOf(t, key, row)
	for _, life := range family.lives {
		if !row.Shown || !row.IsMember(life.Name) {
			grounds = append(grounds, a.groundsOf(t, key, row, family, life, budget)...)
		}
	}
	slices.Sort(grounds)
	a.hiding[encoded] = slices.Clip(slices.Compact(grounds))
	return a.hiding[encoded]
}

// groundsAbove lists some constraints of a table, and of each table that a foreign key among those leads to.
func (t *table) groundsAbove(hidersOf func(*table) []hider) (grounds []op.Ground) {
	for tables, i := []*table{t}, 0; i < len(tables); i++ {
		for _, h := range hidersOf(tables[i]) {
			if grounds = append(grounds, h.ground); h.fk != nil && !slices.Contains(tables, h.fk.parent) {
				tables = append(tables, h.fk.parent)
			}
		}
	}
	return grounds
}

func cascadesOf(t *table) []hider {
	return slices.DeleteFunc(t.hiders(), func(h hider) bool { return h.fk == nil || h.fk.OnDelete != schema.Cascade })
}
