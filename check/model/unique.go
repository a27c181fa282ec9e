package model

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// addClaim notes the UNIQUE value that a write claims, if any. See "UNIQUE" in docs/protocol.md.
func (m *Model) addClaim(w write) {
	change := w.Changes[w.place]
	column := app.Tables[change.Table].Unique
	for _, set := range change.Sets {
		if column != 0 && set.Column == uint64(column) && set.Value != nil {
			value := app.UniqueValue{Org: change.Key[0], Channel: set.Value}
			i, _ := slices.BinarySearchFunc(m.claims[value], w, compareClaims)
			m.claims[value] = slices.Insert(m.claims[value], i, w)
		}
	}
}

func compareClaims(a, b write) int {
	return cmp.Or(cmp.Compare(a.Depth, b.Depth), wire.Compare(a.ID, b.ID), cmp.Compare(a.place, b.place))
}

// hasLostValue reports whether a row, in a state, has a UNIQUE value that belongs to another row.
func (m *Model) hasLostValue(r *row, s *state) bool {
	value, ok := s.values.UniqueValue()
	if !ok {
		return false
	}
	for _, claim := range slices.Backward(m.claims[value]) {
		if claim.live {
			return claim.rows[claim.place] != r
		}
	}
	return false
}
