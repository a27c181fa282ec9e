package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/wire"
)

// A cause is an operation that the causes of some inserts mention.
type cause struct {
	live    bool
	inserts []*write
}

func (m *Model) addCause(w *write) {
	for _, term := range slices.Concat(w.Cause...) {
		if m.causes[term.Op] == nil {
			m.causes[term.Op] = &cause{live: m.holdsLive(term.Op)}
		}
		m.causes[term.Op].inserts = append(m.causes[term.Op].inserts, w)
	}
}

func (m *Model) holdsLive(id wire.ID) bool { return m.Live(id) && !m.ops[id].IsOutside }

func (m *Model) allTrue(terms []wire.Term, partition string) bool {
	return !slices.ContainsFunc(terms, func(term wire.Term) bool {
		isLive := m.holdsLive(term.Op) && slices.Contains([]string{"", partition}, m.ops[term.Op].Partition)
		return isLive == term.Cancelled
	})
}

// ended covers the writes to a key that are ended. See "The old life" in docs/protocol/tables.md.
func (m *Model) ended(inserts []*write) (dots []wire.Dot) {
	for _, w := range inserts {
		if slices.ContainsFunc(w.Cause, func(terms []wire.Term) bool { return m.allTrue(terms, w.Partition) }) {
			dots = append(dots, w.Ends...)
		}
	}
	return dots
}

// isSameMove reports whether two inserts' sources have equal origins, and equal branches or equal old keys.
func isSameMove(a, b [8]byte) bool {
	return [4]byte(a[:4]) == [4]byte(b[:4]) && ([2]byte(a[4:]) == [2]byte(b[4:]) || [2]byte(a[6:]) == [2]byte(b[6:]))
}

func (w *write) isCoveredBy(dots []wire.Dot) bool {
	return slices.ContainsFunc(dots, func(dot wire.Dot) bool {
		if dot.Depth == 0 {
			return dot.Tag == [8]byte(w.ID[:])
		}
		return (dot.Tag == [8]byte{} || dot.Tag == [8]byte(w.Author[:])) && uint64(dot.Depth) >= w.Depth
	})
}
