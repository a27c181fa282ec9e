package model

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// addClaim notes the UNIQUE value that a write claims, if any. See "UNIQUE" in docs/protocol/tables.md.
func (m *Model) addClaim(w *write) {
	column := w.row.table.Unique
	for _, set := range w.Sets {
		if column != 0 && set.Column == uint64(column) && set.Value != nil {
			value := app.UniqueValue{Org: w.Key[0], Channel: set.Value}
			i, _ := slices.BinarySearchFunc(m.claims[value], w, compareClaims)
			m.claims[value] = slices.Insert(m.claims[value], i, w)
		}
	}
}

func compareClaims(a, b *write) int {
	return cmp.Or(cmp.Compare(a.Depth, b.Depth), wire.Compare(a.ID, b.ID), cmp.Compare(a.place, b.place))
}

// hasLostValue reports whether a life of a row has a UNIQUE value that it does not keep.
func (m *Model) hasLostValue(r *row, l *life) bool {
	value, ok := l.values.UniqueValue()
	if !ok {
		return false
	}
	for _, claim := range slices.Backward(m.claims[value]) {
		if claim.live && (claim.row != r || slices.Contains(l.claims, claim)) {
			return claim.row != r
		}
	}
	return true
}
