package decide

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// This file finds out, without an audit of the whole log, whether a term may name this device.

// awaitTerm waits until the tables name this device in a group's latest term, or a term that names it has been cancelled.
func (s *Service) awaitTerm(ctx context.Context) error {
	const named = `SELECT 1 FROM terms t WHERE ? IN (decider, witness, appointer) AND term = (SELECT max(term) FROM terms WHERE {group} = t.{group}) LIMIT 1`
	for {
		latest := s.host.Latest()
		position, view := latest.Position(), latest.View()
		mayDiffer := func(next *replica.Snapshot) bool { return next.View().Catalog != view.Catalog }
		var isNamed bool
		var err error
		if l := s.layoutOf(latest); l != nil {
			var found sandbox.Result
			var reads sandbox.Reads
			found, reads, err = latest.Query(ctx, statement(l.SQL(named), s.key))
			if isNamed = len(found.Rows) > 0; !isNamed && err == nil {
				isNamed, err = s.isNamedInCancelled(ctx, latest, l)
			}
			mayDiffer = func(next *replica.Snapshot) bool {
				hasOtherTerms := next.Position() > position && (next.Affects(reads) || next.View().Cancelled.Len() != view.Cancelled.Len())
				return hasOtherTerms || next.View().Catalog != view.Catalog
			}
		}
		s.publishFaults(latest)
		latest.Release()
		if err != nil || isNamed {
			return err
		}
		if err := s.host.Follow(ctx, mayDiffer); err != nil {
			return err
		}
	}
}

// isNamedInCancelled looks through the operations that have been cancelled since its last call, which the tables do not show.
// A device whose roles let it neither decide nor witness reads none.
func (s *Service) isNamedInCancelled(ctx context.Context, latest *replica.Snapshot, l *decided.Layout) (isNamed bool, _ error) {
	cancelled := latest.View().Cancelled
	added, _ := bitmap.Diff(s.searched, cancelled)
	if len(added) == 0 {
		return false, nil
	}
	grants, err := grantsOf(ctx, latest, s.key)
	mayServe := holdingBy(nil, latest, l, s.key, "").isEnough()
	for _, g := range grants {
		mayServe = mayServe || holdingBy([]heldGrant{g}, latest, l, s.key, g.scope).isEnough()
	}
	if err != nil || !mayServe {
		return false, err
	}
	r := reader{latest, l, new(scratch)}
	for _, p := range added {
		found, err := r.readAt(p)
		if err != nil {
			return false, err
		}
		for _, rows := range found.groups {
			for _, each := range rows {
				isNamed = isNamed || each.inserts(decided.Terms) && (each.key("decider") == s.key || each.key("witness") == s.key)
			}
		}
	}
	s.searched = cancelled
	return isNamed, nil
}

// hasVote reports whether this device counts toward the end of a group's term. A device has no vote in a term that began before its
// owner accepted an old disk, since the device may have forgotten a vote, a decision or a signature of its own.
func (s *Service) hasVote(g *group) bool {
	acceptedMs := s.host.OldDiskAcceptedMs()
	for _, t := range g.terms {
		if t.beganMs <= acceptedMs && acceptedMs != 0 {
			return false
		}
	}
	return true
}
