package conflict

import (
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Nearly every removed row has had one life, all of whose writes its remover held. The remover's tables then had the row as the merge state has it now.
// So this file can apply the rule of stranded.go without reading the row's operations. Only parents are judged in views, and once for all their children.

// A SoleRow is a row that does not show, and that has had one insert, then updates, and at most one delete. All are live.
// It passes the table's filters, and no other write has claimed its UNIQUE values.
type SoleRow struct {
	Table   *schema.Table // as the present catalog has it
	Values  []op.Value    // by column; only the key and the constrained columns are read
	Named   []op.Seen     // by foreign key
	Writers []bitmap.Pos  // of the insert and the updates
	Deleter bitmap.Pos    // or 0
}

// A parentLink is all the references by one foreign key that name the same inserts of one key.
type parentLink struct {
	fk    int
	key   []op.Value
	named op.Seen
	above []*keyAbove // nil until it is needed
	// These have the answers of holdsBefore and isCutBy.
	held, cut map[*remover]bool
}

// GroundsOfSoleRemoval reports whether it is plain that someone has removed all of a row's writes on purpose. It may wrongly say no.
// The grounds are the keys above the row on which that rests, as for GroundsOfRemoval. There are at most so many.
func (s *Scan) GroundsOfSoleRemoval(row *SoleRow, most int) (grounds Grounds, isRemoved bool) {
	if row.Deleter != 0 {
		return nil, s.hasShown(s.removerAt(row.Deleter), row)
	}
	const mostTried = 4 // of each key's removals
	for i := range row.Table.ForeignKeys {
		link := s.linkOf(row, i)
		if link == nil || row.Table.ForeignKeys[i].OnDelete != schema.Cascade {
			continue
		}
		if link.above == nil {
			parent := finder{Scan: s, row: &Row{Table: s.catalog.TableByID(row.Table.ForeignKeys[i].Parent), Key: link.key}}
			link.above = parent.keysAbove(most, cascades)
		}
		for j := 0; j < len(link.above) && len(link.above) <= most; j++ {
			removals := link.above[j].removals
			for _, removal := range removals[max(0, len(removals)-mostTried):] {
				if r := s.remover(removal); s.hasShown(r, row) && link.isCutBy(r, row.Table) {
					return link.above, true
				}
			}
		}
	}
	return nil, false
}

// Grounds are some keys.
type Grounds []*keyAbove

// All yields each key with its table.
func (g Grounds) All() iter.Seq2[schema.TableID, []op.Value] {
	return func(yield func(schema.TableID, []op.Value) bool) {
		for _, above := range g {
			if !yield(above.table.ID, above.key) {
				return
			}
		}
	}
}

// hasShown reports whether a remover's tables showed all of a row's writes just before, under the present constraints.
func (s *Scan) hasShown(r *remover, row *SoleRow) bool {
	if r.after.catalog == nil || r.before.catalog != r.after.catalog || !s.constrainsAlike(r.before.catalog.TableByID(row.Table.ID), row.Table) {
		return false
	}
	for _, p := range row.Writers {
		if p == r.after.own || !r.before.hasOperation(p) {
			return false
		}
	}
	for i := range row.Table.ForeignKeys {
		if link := s.linkOf(row, i); link != nil && !link.holdsBefore(r, row.Table) {
			return false
		}
	}
	return true
}

// constrainsAlike reports whether an earlier state of a table, which may be nil, has the present one's constraints, in the same order and on the same columns.
func (s *Scan) constrainsAlike(former, present *schema.Table) bool {
	if former == nil || former == present {
		return former != nil
	}
	isAlike, isKnown := s.alike[former]
	if isKnown {
		return isAlike
	}
	sameColumns := func(a, b []int) bool {
		return slices.EqualFunc(a, b, func(x, y int) bool {
			return former.Columns[x].ID == present.Columns[y].ID && former.Columns[x].Default == present.Columns[y].Default
		})
	}
	isAlike = slices.EqualFunc(former.ForeignKeys, present.ForeignKeys, func(a, b schema.ForeignKey) bool {
		return a.ID == b.ID && a.Parent == b.Parent && a.OnDelete == b.OnDelete && a.Plain() == b.Plain() && sameColumns(a.Columns, b.Columns)
	}) && slices.EqualFunc(former.Uniques, present.Uniques, func(a, b schema.Unique) bool {
		return a.ID == b.ID && sameColumns(a.Columns, b.Columns)
	}) && slices.EqualFunc(former.Filters, present.Filters, func(a, b schema.Filter) bool {
		return a.ID == b.ID && sameColumns(a.Columns, b.Columns)
	})
	s.alike[former] = isAlike
	return isAlike
}

// linkOf is nil if the foreign key points nowhere, or cannot hide the row.
func (s *Scan) linkOf(row *SoleRow, number int) *parentLink {
	fk := &row.Table.ForeignKeys[number]
	if fk.Nulls() {
		return nil
	}
	s.linkName = append(append(s.linkName[:0], row.Table.ID[:]...), fk.ID[:]...)
	for _, column := range fk.Columns {
		if row.Values[column].Type() == op.TypeNull {
			return nil
		}
		s.linkName = op.AppendValue(s.linkName, row.Values[column])
	}
	s.linkName = append(s.linkName, row.Named[number]...)
	link := s.links[string(s.linkName)]
	if link == nil {
		link = &parentLink{fk: number, named: row.Named[number], held: map[*remover]bool{}, cut: map[*remover]bool{}}
		for _, column := range fk.Columns {
			link.key = append(link.key, row.Values[column])
		}
		s.links[string(s.linkName)] = link
		s.size++
	}
	return link
}

func (l *parentLink) isBrokenIn(v *view, child *schema.Table) bool {
	return v.lacksParent(&v.catalog.TableByID(child.ID).ForeignKeys[l.fk], l.key, l.named, func() op.Seen { return l.named })
}

func (l *parentLink) holdsBefore(r *remover, child *schema.Table) bool {
	holds, isKnown := l.held[r]
	if !isKnown {
		holds = !l.isBrokenIn(&r.before, child)
		l.held[r] = holds
	}
	return holds
}

// isCutBy reports whether a remover's cascade comes to the children by this link, and takes them.
func (l *parentLink) isCutBy(r *remover, child *schema.Table) bool {
	isCut, isKnown := l.cut[r]
	if !isKnown {
		parent := r.trail(child.ForeignKeys[l.fk].Parent, l.key)
		isCut = l.isBrokenIn(&r.after, child) && (r.replaces(parent) || r.reaches(parent))
		l.cut[r] = isCut
	}
	return isCut
}
