package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// hasCopiedLapsedNull reports whether a handover has written a NULL that a key's SET NULL reference only read, and
// would not have read by the present verdicts. The column is the present table's.
func (s *Scan) hasCopiedLapsedNull(handover *Write, key []op.Value, column *schema.Column) bool {
	t := handover.Own
	own := t.ColumnByID(column.ID)
	isNulled := slices.ContainsFunc(handover.Sets, func(set op.Set) bool { return set.Column == own && set.Value == op.Value{} })
	i := slices.IndexFunc(t.ForeignKeys, func(fk schema.ForeignKey) bool { return fk.Nulls() && slices.Contains(fk.Columns, own) })
	if !isNulled || i < 0 {
		return false
	}
	showsUnder := func(held Knowledge) bool {
		past := view{scan: s, catalog: handover.Catalog, held: held}
		return past.at(t.ID, key).hasLife(func(l *life) bool { return l.shows() && l.showsReference(t, &t.ForeignKeys[i]) })
	}
	return !showsUnder(s.source.KnownTo(handover.Pos)) && showsUnder(livePast{s.source, handover.Pos})
}

// showsReference reports whether a SET NULL reference reads as it was written: it has its parent, and has lost no UNIQUE value.
func (l *life) showsReference(t *schema.Table, fk *schema.ForeignKey) bool {
	givesWay := func(u schema.Unique) bool {
		return slices.ContainsFunc(u.Columns, func(n int) bool { return slices.Contains(fk.Columns, n) }) && l.hasLost(&u)
	}
	return !l.isBroken(fk) && !slices.ContainsFunc(t.Uniques, givesWay)
}
