package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A top-up or a replacement grants a key's roles anew, under the renewer's own grant. A role that
// a thief gave would so outlast the thief, and nobody can tell a thief from an honest granter.
// So a role is renewed only if it came with the key's enrolment, from the renewer, or from the founders.

// A Renewal is the roles that one key may grant again, of those that another holds.
type Renewal struct {
	Roles   []schema.Held // highest first, and none that another of them includes
	Warning string        // if the key holds others
}

// PlanRenewal works out what by may renew of target's live grants. With limited set, it considers
// only the roles that have an allowance.
func (l *Ledger) PlanRenewal(by, target op.Key, limited bool) (Renewal, error) {
	if l.log.Len() == 0 {
		return Renewal{}, ErrNoDatabase
	}
	l.settle()
	theirs := l.liveGrants(target)
	if len(theirs) == 0 {
		return Renewal{}, fmt.Errorf("%w: the device %s holds no live grant; invite its owner afresh", ErrNotFound, target.Short())
	}
	mine := l.liveGrants(by)
	if l.isFounder(by) {
		mine = []authority.Grant{foundersGrant}
	}
	c, enrolment := l.catalog(), l.undisputed(by, l.enrolmentOf(target, by, theirs[0]), theirs)
	var renewed, others []authority.Grant
	for _, g := range theirs {
		isSound := includes(c, enrolment, g) || l.isWordOf(by, g.ID.Pos())
		if isSound && firstOver(c, mine, g.Held) >= 0 {
			renewed = append(renewed, g)
		} else {
			others = append(others, g)
		}
	}
	renewed = withoutIncluded(c, renewed)
	others = slices.DeleteFunc(others, func(g authority.Grant) bool { return includes(c, renewed, g) })
	if limited {
		isUnlimited := func(g authority.Grant) bool { return !c.HasAllowance(g.Role) }
		renewed, others = slices.DeleteFunc(renewed, isUnlimited), slices.DeleteFunc(others, isUnlimited)
	}
	r := Renewal{Roles: appendHeld(nil, renewed), Warning: l.describeLeftOut(others)}
	if err := l.failure(); err != nil {
		return Renewal{}, err
	}
	if len(renewed) == 0 && len(others) > 0 {
		return Renewal{}, fmt.Errorf("%w: there is nothing to renew: %s", schema.ErrForbidden, r.Warning)
	}
	return r, nil
}

// enrolmentOf is the live grants to k of the first operation that made any, given k's first live
// grant. A revoked one counts as the first, or a thief could take its place, unless trusted or
// the founders revoked it.
func (l *Ledger) enrolmentOf(k, trusted op.Key, firstLive authority.Grant) []authority.Grant {
	first := firstLive.ID
	for _, id := range slices.Sorted(l.authority.RevokedGrants(k)) {
		if id > first || !l.isWordOf(trusted, l.authority.BlameGrant(id).By) {
			first = min(first, id)
			break
		}
	}
	return slices.DeleteFunc(l.source.act(first.Pos()).Makes, func(g authority.Grant) bool {
		return g.Key != k || l.now.verdicts.IsRevoked(g.ID)
	})
}

// undisputed lowers the grants that seem to be a key's enrolment to what they are sure to have given.
// Of two concurrent grants that were fetched together, either may be the enrolment and the other a
// thief's, dated back. If one includes the other, the key is sure to have been given the lesser.
// There is no doubt if the renewer or the founders have built on the first without the other.
func (l *Ledger) undisputed(renewer op.Key, enrolment, theirs []authority.Grant) []authority.Grant {
	if len(enrolment) == 0 {
		return nil
	}
	c, first, searches := l.catalog(), enrolment[0].ID.Pos(), 0
	if slices.Contains(l.cachedOp(first).Uses, authority.Founders) {
		return enrolment
	}
	until := l.source.read(first).Received + limit.FetchedTogether.Milliseconds()
	var witnesses []Pos
	for _, rival := range theirs {
		maker := rival.ID.Pos()
		isAbove := func(g authority.Grant) bool { return g.Held != rival.Held && includes(c, []authority.Grant{g}, rival) }
		if maker <= first || !slices.ContainsFunc(enrolment, isAbove) {
			continue
		}
		if l.source.read(maker).Received > until {
			break
		}
		if searches == 0 {
			witnesses = l.witnessesOf(first, renewer, rival.Scope)
		}
		// A thief can plant any number, so the later ones are settled only by what needs no search.
		searches++
		maySearch := searches <= limit.RivalGrants
		lacksRival := func(witness Pos) bool {
			couldName := rival.Partition == schema.Root || rival.Partition == l.source.partitionAt(witness)
			return couldName && (witness < maker || maySearch && !l.precedes(maker, witness))
		}
		cameLater := slices.ContainsFunc(witnesses, lacksRival) || maySearch && l.precedes(first, maker)
		if !cameLater {
			enrolment = append(slices.DeleteFunc(enrolment, isAbove), rival)
		}
	}
	return enrolment
}

// witnessesOf lists early operations, in the root or in a group, that descend from the one at p and are the word of k or of the founders.
func (l *Ledger) witnessesOf(p Pos, k op.Key, group string) (witnesses []Pos) {
	founders, _ := l.Founders()
	depth := l.log.Entry(p).Depth
	for _, key := range append([]op.Key{k}, founders...) {
		for _, partition := range []string{schema.Root, group} {
			chain, known := l.log.AuthorIn(key, partition)
			if !known {
				continue
			}
			at := func(index int) Pos { return l.log.At(chain, uint32(index+1)) }
			length := int(l.log.Top(chain))
			index := sort.Search(length, func(i int) bool { return at(i) > p && l.log.Entry(at(i)).Depth > depth })
			if index < length && l.isWordOf(k, at(index)) && l.precedes(p, at(index)) {
				witnesses = append(witnesses, at(index))
			}
		}
	}
	return witnesses
}

// isWordOf reports whether the operation at p is k's or the founders'.
func (l *Ledger) isWordOf(k op.Key, p Pos) bool {
	return l.authorAt(p) == k || slices.Contains(l.source.Op(p).Uses, authority.Founders)
}

func (l *Ledger) authorAt(p Pos) op.Key { return l.log.KeyOf(l.log.Entry(p).Author) }

// includes reports whether one of some grants allows all that g does.
func includes(c *schema.Catalog, grants []authority.Grant, g authority.Grant) bool {
	return slices.ContainsFunc(grants, func(other authority.Grant) bool {
		return (other.Role == g.Role || c.Outranks(other.Role, g.Role)) && c.Covers(other.Scope, g.Scope)
	})
}

// withoutIncluded keeps the grants that no other includes, highest first.
func withoutIncluded(c *schema.Catalog, grants []authority.Grant) (kept []authority.Grant) {
	narrowness := func(g authority.Grant) int {
		if g.Scope == schema.EveryScope {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(grants, func(a, b authority.Grant) int {
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(narrowness(a), narrowness(b)))
	})
	for _, g := range grants {
		if !includes(c, kept, g) {
			kept = append(kept, g)
		}
	}
	return kept
}

func (l *Ledger) describeLeftOut(grants []authority.Grant) string {
	if len(grants) == 0 {
		return ""
	}
	g, more := grants[0], ""
	if len(grants) > 1 {
		more = fmt.Sprintf(", and %d more of its grants", len(grants)-1)
	}
	return fmt.Sprintf("this leaves out the role %s in %q, which key %s gave the device%s. Only what it was surely enrolled with, or has from this device or the founders, "+
		"is renewed, and only by a device above that. If the rest is rightly its own, have someone who may do so grant it again",
		l.catalog().RoleName(g.Role), g.Scope, l.authorAt(g.ID.Pos()).Short(), more)
}
