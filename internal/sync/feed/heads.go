package feed

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Head is an operation that has no child in its own partition.
type Head struct {
	Index dag.Index
	ID    op.ID
	Chain dag.Chain
}

// heads has the history's heads, since it last changed. A hub has some for each of hundreds of groups, and most of its links want
// only those of one. A quiet group's heads are old, and dear to look up, so each is looked up once.
type heads struct {
	isKnown     bool
	all         []Head // ascending
	byPartition map[string][]Head
}

// Heads lists the heads in a scope, ascending. The caller must not modify the result.
func (s *Source) Heads(scope wire.Scope) []Head {
	h := &s.memo.heads
	if !h.isKnown {
		h.update(s.History)
	}
	if scope.All {
		return h.all
	}
	if h.byPartition == nil {
		h.byPartition = map[string][]Head{}
		for _, head := range h.all {
			partition := s.History.PartitionOf(head.Chain)
			h.byPartition[partition] = append(h.byPartition[partition], head)
		}
	}
	inScope := slices.Clone(h.byPartition[schema.Root])
	for _, group := range scope.Groups {
		if group != schema.Root {
			inScope = append(inScope, h.byPartition[group]...)
		}
	}
	slices.SortFunc(inScope, func(a, b Head) int { return int(a.Index) - int(b.Index) })
	return inScope
}

func (h *heads) update(history dag.Reader) {
	indexes, before := history.Heads(), h.all
	*h = heads{isKnown: true, all: make([]Head, 0, len(indexes))}
	for _, i := range indexes {
		for len(before) > 0 && before[0].Index < i {
			before = before[1:]
		}
		if len(before) > 0 && before[0].Index == i && before[0].ID != (op.ID{}) { // A failed read gives zeros.
			h.all = append(h.all, before[0])
			continue
		}
		e := history.Entry(i)
		h.all = append(h.all, Head{i, e.ID, e.Author})
	}
}

// HeadsSum hashes the heads in a scope. Two replicas with one sum hold one history there.
func (s *Source) HeadsSum(scope wire.Scope, salt *wire.Salt) (sum uint64) {
	for _, head := range s.Heads(scope) {
		sum += salt.Hash(&head.ID)
	}
	return sum
}

// AppendHeads names the heads that the list has yet to reach, unless the reader has been told of them. It goes before any word of a
// backlog, since the link may break before the entries follow. A list that ends early may name nothing beyond its end.
func (f *Feed) AppendHeads(frame []byte) []byte {
	history := f.source.History
	after := max(f.namedUpTo, max(f.cursor, 1)-1)
	if f.Until != 0 || after >= history.Len() {
		return frame
	}
	f.namedUpTo = history.Len()
	var m wire.Heads
	for _, head := range slices.Backward(f.source.Heads(f.View.Scope())) {
		if head.Index <= after || len(m.Names) == wire.MaxEntries {
			break
		}
		e := history.Entry(head.Index)
		if f.View.Covers(head.Index, head.Chain) && (f.Held == nil || !f.Held.Has(head.Index, &e)) {
			m.Names = append(m.Names, f.View.Name(&e))
		}
	}
	if len(m.Names) == 0 {
		return frame
	}
	slices.Reverse(m.Names)
	return m.Append(frame)
}
