package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An operation's founders are those of its own catalog, so validity needs nothing from this file.
// It answers for operations whose pasts are not at hand, and for proposals.

// founders is who the founders are after every succession that is held.
func (s *schemas) founders() schema.Founders {
	if s.latest == nil {
		return schema.Founders{}
	}
	return s.latest.Founders()
}

// checkSealAhead refuses a seal that would be wrong whichever of the successions that are held
// its operation descends from.
func (s *schemas) checkSealAhead(o *op.Op) error {
	founders := s.founders()
	if len(founders.Retired) > 0 {
		founders = founders.Ever()
	}
	return founders.CheckSeal(o)
}

// mayLackFounders reports whether an operation that uses the founders' grant may descend from a
// succession that is not held, as far as the hash of its catalog tells.
func (s *schemas) mayLackFounders(o *op.Op) bool {
	isKnown := func(so *schemaOp) bool { return slices.Contains(so.catalogs[:], o.Catalog) }
	return slices.Contains(o.Uses, op.GrantRef{Op: o.DB}) && !slices.ContainsFunc(s.all, isKnown)
}

// successions lists the positions of the successions that are held.
func (s *schemas) successions() (all []Pos) {
	for _, so := range s.all {
		if so.version.Succession != nil {
			all = append(all, so.pos)
		}
	}
	return all
}

// retirementOf is the position of the first succession that retired a key, or zero.
func (s *schemas) retirementOf(k op.Key) Pos {
	return s.firstSuccession(func(change *schema.Succession) bool { return slices.Contains(change.Retire, k) })
}

func (s *schemas) firstSuccession(matches func(*schema.Succession) bool) Pos {
	for _, so := range s.all {
		if change := so.version.Succession; change != nil && matches(change) {
			return so.pos
		}
	}
	return 0
}

// Founders is who the founders are after every succession that is held.
func (r Roster) Founders() schema.Founders { return r.l.source.schemas.founders() }

// AddedAt is the position of the first succession that made a key a founder, or zero.
func (r Roster) AddedAt(k op.Key) Pos {
	return r.l.source.schemas.firstSuccession(func(change *schema.Succession) bool { return slices.Contains(change.Add, k) })
}

// SuccessionsOfSigners lists the successions that made founders of the signers of the operation at p.
func (r Roster) SuccessionsOfSigners(p Pos) (successions []Pos) {
	if len(r.l.source.schemas.successions()) == 0 {
		return nil
	}
	o, err := r.l.log.Op(p)
	if err != nil {
		return nil // The log's Err has it.
	}
	for s := range o.Signatures {
		if added := r.AddedAt(*s.Key); added != 0 {
			successions = append(successions, added)
		}
	}
	return successions
}

// missedSuccession warns of a proposal that does not descend from every succession that is held.
// A retired key's signature would count on it.
func (s *schemas) missedSuccession(past versionSet) []string {
	for _, so := range s.all {
		if so.version.Succession != nil && !past.has(so.number) {
			return []string{fmt.Sprintf("it was drafted without the change of founders %s, so a retired key's signature would count", so.version.Op.Short())}
		}
	}
	return nil
}

// FoundersFor is the founders of an operation's own past, or the present ones if a parent is missing.
func (l *Ledger) FoundersFor(o *op.Op) schema.Founders {
	parents, missing := l.Resolve(o)
	if len(missing) > 0 || len(parents) == 0 {
		return l.source.schemas.founders()
	}
	return l.source.schemas.under(l.summarize(o.Partition, oplog.NoAuthor, parents, nil).versions).Founders()
}

// doubtsAboutFounders lists why a proposal that has just been settled should not stand: it needed a
// retired key's signature, or it retires a key that could go on reading and writing under a grant.
// Before is the founders without the proposal.
func doubtsAboutFounders(o *op.Op, before schema.Founders, holdsGrant func(op.Key) bool) (doubts []string) {
	if before.Approvals(o) < before.Threshold {
		doubts = append(doubts, "too few of the present founders have signed it")
	}
	change, _ := o.Body.(op.Schema)
	if succession, ok := schema.ParseSuccession(change.Text); ok {
		for _, k := range succession.Retire {
			if holdsGrant(k) {
				doubts = append(doubts, fmt.Sprintf("it retires key %s, which still holds a role; submit it together with that key's revocation", k.Short()))
			}
		}
	}
	return doubts
}

// HoldsGrant reports whether a key has a live grant. The founders' grant is no key's.
func (l *Ledger) HoldsGrant(k op.Key) bool {
	for range l.authority.LiveGrants(k) {
		return true
	}
	return false
}
