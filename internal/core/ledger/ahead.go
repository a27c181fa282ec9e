package ledger

import (
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// ErrNeedsLog means that an operation can be judged only once all its parents are in the log.
var ErrNeedsLog = errors.New("the operation's parents must be appended first")

// CheckAhead is Check for row changes or a merge, some of whose parents have been found
// valid and are not in the log yet. Those must be row changes or merges that each extend
// an unforked chain. It keeps neither slice.
//
// The verdict outlasts an Abort, unless that dropped one of the operation's ancestors.
func (l *Ledger) CheckAhead(v op.Verified, logged []Pos, ahead []*Valid) (Valid, error) {
	if kind := v.Op().Body.Kind(); kind != op.KindRows && kind != op.KindMerge {
		return Valid{}, ErrNeedsLog
	}
	valid, err := l.checkAll(Valid{op: v.Whole(), parents: logged, ahead: ahead})
	valid.parents, valid.ahead = nil, nil
	return valid, err
}

// AppendAt is Append for an operation that passed Check or CheckAhead, and all of whose
// parents are now in the log, at those positions. Others may have been appended meanwhile.
func (l *Ledger) AppendAt(v Valid, parents []Pos) Pos {
	v.parents, v.aborts = parents, l.aborts
	return l.Append(v)
}

// Depth is 1 more than the greatest depth among the operation's parents.
func (v Valid) Depth() uint32 { return v.depth }

// followsAhead reports whether the operation's prev is among its parents that are not in the log.
func (v *Valid) followsAhead() bool {
	o := v.Op()
	return slices.ContainsFunc(v.ahead, func(parent *Valid) bool {
		prev := parent.Op()
		return prev.ID == o.Prev && prev.Author == o.Author && prev.Seq == o.Seq-1
	})
}

// joinAhead adds to what v has from its parents in the log what it has from the others.
func (v *Valid) joinAhead() {
	for _, parent := range v.ahead {
		v.past = v.past.join(parent.past)
		v.depth = max(v.depth, parent.depth+1)
	}
}

// Catalog is the schema of the operation's own past.
func (v Valid) Catalog() *schema.Catalog { return v.catalog }
