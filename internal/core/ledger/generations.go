package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// InForce reports whether the operation at p can be the cause of an insert: it is
// live and, if it is a revocation, it stands.
func (v View) InForce(p Pos) bool { return !v.Cancelled.Has(p) && !v.Lapsed.Has(p) }

// lapsedAfter is what old.Lapsed becomes under new verdicts.
func lapsedAfter(old View, verdicts *authority.Verdicts) bitmap.Set {
	var lapsed, others []Pos
	_, revocations := verdicts.Changes(old.authority())
	for _, r := range revocations {
		switch verdicts.OfRevocation(r) {
		case authority.Withdrawn, authority.Absent:
			lapsed = append(lapsed, r.Pos)
		default:
			others = append(others, r.Pos)
		}
	}
	return old.Lapsed.With(lapsed, others)
}

// greatestGeneration is the greatest that any of the changes carries or names.
func greatestGeneration(rows op.Rows) (greatest uint32) {
	for i := range rows {
		greatest = max(greatest, rows[i].Generation)
		for _, named := range rows[i].References {
			greatest = max(greatest, named)
		}
	}
	return greatest
}

// checkGenerations holds generations to the operation's depth. Without that bound a
// liar could name one that no later delete exceeds.
func checkGenerations(rows op.Rows, depth uint32) error {
	if greatest := greatestGeneration(rows); greatest > depth {
		return fmt.Errorf("%w: it has generation %d, and its depth is %d", schema.ErrConstraint, greatest, depth)
	}
	return nil
}

// lowerGenerations lowers, in place, those that checkGenerations would refuse.
func lowerGenerations(rows op.Rows, depth uint32) {
	for i := range rows {
		c := &rows[i]
		c.Generation = min(c.Generation, depth)
		for j := range c.References {
			c.References[j] = min(c.References[j], depth)
		}
	}
}

// chooseCauses replaces, in place, each cause that the operation cannot name with
// the operation that made the writer's own grant.
func (l *Ledger) chooseCauses(rows op.Rows, ownGrant op.ID) {
	const most = limit.Parents / 4 // the rest are for heads
	var named []op.ID
	for i := range rows {
		cause := &rows[i].Cause
		if *cause == (op.ID{}) || slices.Contains(named, *cause) {
			continue
		}
		if len(named) < most && l.mayBeCause(*cause) {
			named = append(named, *cause)
		} else {
			*cause = ownGrant
		}
	}
}

func (l *Ledger) mayBeCause(id op.ID) bool {
	if id == op.UnknownCause {
		return false
	}
	p := l.log.Find(id)
	return p != 0 && l.view.InForce(p)
}
