package backfill

import (
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// ErrTooManyBranches shows that a link has sent an operation which breaks the parent rule.
var ErrTooManyBranches = errors.New("an operation names five branches of one key as parents")

// A FanIn applies the parent rule early, to an operation whose parents are still being taken in.
// The history can judge it only once it holds them all, which may be a thousand branches.
//
// It finds only operations that are certainly invalid, and may miss any. The zero FanIn is ready.
type FanIn struct {
	tips map[childAndChain][]dag.Index // the branches among the child's parents so far
}

type childAndChain struct {
	child op.ID
	chain dag.Chain
}

// Add notes that a parent of child's has been admitted at i. It returns ErrTooManyBranches if
// that makes five branches of one key.
func (f *FanIn) Add(history dag.Reader, child op.ID, parent *op.Op, i dag.Index) error {
	e := history.Entry(i)
	if !history.Forked(e.Author) || mayBeExempt(parent, history.DB()) {
		return nil
	}
	if f.tips == nil || len(f.tips) >= limit.BackfillIDs {
		f.tips = map[childAndChain][]dag.Index{}
	}
	key := childAndChain{child, e.Author}
	precedes := func(early, late dag.Index) bool { return history.Ancestor(late, history.Entry(early).Seq) == early }
	if slices.ContainsFunc(f.tips[key], func(tip dag.Index) bool { return precedes(i, tip) }) {
		return nil
	}
	f.tips[key] = append(slices.DeleteFunc(f.tips[key], func(tip dag.Index) bool { return precedes(tip, i) }), i)
	if len(f.tips[key]) > limit.KeyBranches {
		return ErrTooManyBranches
	}
	return nil
}

// mayBeExempt reports whether a valid operation could name five branches like this parent. A cut
// exempts only four, and marks exist only in groups.
func mayBeExempt(parent *op.Op, db op.ID) bool {
	kind := parent.Body.Kind()
	byFounders := slices.ContainsFunc(parent.Uses, func(g op.GrantRef) bool { return g.Op == db })
	return kind != op.KindRows && kind != op.KindMerge || byFounders || parent.Partition != ""
}
