package ledger

import (
	"cmp"
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// Release d1b82ab3 could pass over a proof when it applied the parent rule, and so save an invalid operation. This file finds those.

// SuspectProofs lists, ascending, the proofs that the parent rule may hold against their children. Most logs have none.
func (r Reviewer) SuspectProofs() (proofs []Pos) {
	l := r.l
	if l.forks.flagged.Len() == 0 {
		return nil
	}
	for p, e := range l.source.entries(slices.Values(l.log.ControlOps())) {
		if e.Kind == op.KindProof && len(l.flaggedLineageAt(p)) > 0 {
			proofs = append(proofs, p)
		}
	}
	return proofs
}

// Misjudged judges the children of some SuspectProofs again. It returns the invalid children, and those together with all their descendants.
func (r Reviewer) Misjudged(proofs []Pos) (invalid []Pos, withDescendants bitmap.Set, _ error) {
	l := r.l
	var found bitmap.Editor
	isProof := bitmap.Set{}.With(proofs, nil).Has
	for p, record := range l.log.Scan(proofs[0]+1, l.log.Len()) {
		if slices.ContainsFunc(record.Parents, found.Has) {
			found.Put(p, true)
		} else if slices.ContainsFunc(record.Parents, isProof) {
			if err := r.judgeAgain(p, record); errors.Is(err, ErrInvalid) {
				invalid = append(invalid, p)
				found.Put(p, true)
			} else if err != nil {
				return nil, bitmap.Set{}, cmp.Or(l.failure(), err)
			}
		}
	}
	return invalid, found.Set(), l.failure()
}

func (r Reviewer) judgeAgain(p Pos, record oplog.Record) error {
	o, err := r.l.log.Assemble(p, record)
	if err != nil {
		return err
	}
	v, err := op.Verify(o)
	if err != nil {
		return errBadSavedSignature
	}
	_, err = r.l.CheckFully(v, record.Parents)
	return err
}
