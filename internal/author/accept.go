package author

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Anyone above a role can give a device a further grant, and work under that grant falls with its maker. A grant does not
// say whether its maker's key was stolen. So a device uses only the grants that it has accepted. None of this bears on a verdict.

// A Consent is what a device's folder records about its grants. Each list has the operations that made them, which need not have arrived.
type Consent struct {
	Tickets  []op.ID // its owner spent a ticket for these
	Accepted []op.ID // its owner accepted these by name
	Held     []op.ID // it held these when a build first asked for acceptance
}

// A ground is why a device accepts a grant. It prefers the grants whose grounds come first.
type ground int

const (
	isFirst    ground = iota // its key began with the grant
	isAskedFor               // by a ticket, or by name
	isFounders               // no single thief can make such a grant
	isUsed                   // by its chains already, or the grant was the first to arrive
	isFamiliar               // the granter made a grant that has one of the grounds above, or is the device itself; and the grant brings no new identity
	wasHeld                  // see Consent.Held
	isUnaccepted
)

// SetConsent tells the author what the folder records.
func (a *Author) SetConsent(c Consent) { a.consent = c }

// acceptance judges one key's grants.
type acceptance struct {
	a   *Author
	key op.Key
}

// sort splits some of the key's grants, which are in order of arrival, and puts the accepted ones in order of preference.
func (own acceptance) sort(grants []authority.Grant) (accepted, others []authority.Grant) {
	if len(grants) == 0 || len(grants) == 1 && (grants[0].ID == authority.Founders || own.hasUsed(grants[0])) {
		return grants, nil
	}
	grounds := own.grounds()
	for _, g := range grants {
		if grounds[g.ID] == isUnaccepted {
			others = append(others, g)
		} else {
			accepted = append(accepted, g)
		}
	}
	slices.SortStableFunc(accepted, func(x, y authority.Grant) int { return cmp.Compare(grounds[x.ID], grounds[y.ID]) })
	return accepted, others
}

// grounds judges all the key's live and revoked grants.
func (own acceptance) grounds() map[authority.GrantID]ground {
	a, made := own.a, own.a.desk.Authority().MadeGrants(own.key)
	grounds, familiar := map[authority.GrantID]ground{}, map[op.Key]bool{own.key: true}
	identities := map[op.Key]bool{{}: true}
	began, firstWork := own.beginning()
	if firstWork != 0 {
		familiar[a.desk.AuthorAt(began.Pos())] = true // That grant may have been cancelled since.
	}
	for _, g := range made {
		maker := a.log.ID(g.ID.Pos())
		switch {
		case g.ID == began:
			grounds[g.ID] = isFirst
		case slices.Contains(a.consent.Tickets, maker) || slices.Contains(a.consent.Accepted, maker):
			grounds[g.ID] = isAskedFor
		case slices.Contains(a.desk.Uses(g.ID.Pos()), authority.Founders):
			grounds[g.ID] = isFounders
		case own.hasUsed(g):
			grounds[g.ID] = isUsed
		case g.ID.Pos() == made[0].ID.Pos() && own.isEnrolment(g.ID.Pos(), firstWork):
			grounds[g.ID] = isUsed
		default:
			grounds[g.ID] = isUnaccepted
			continue
		}
		familiar[a.desk.AuthorAt(g.ID.Pos())], identities[g.As] = true, true
	}
	for _, g := range made {
		switch {
		case grounds[g.ID] != isUnaccepted:
		case familiar[a.desk.AuthorAt(g.ID.Pos())] && identities[g.As]:
			grounds[g.ID] = isFamiliar
		case slices.Contains(a.consent.Held, a.log.ID(g.ID.Pos())):
			grounds[g.ID] = wasHeld
		}
	}
	return grounds
}

// beginning is the key's first operation here, and the first grant that this uses. Both are zero if it has written nothing.
func (own acceptance) beginning() (authority.GrantID, Pos) {
	chain, known := own.a.firstChain(own.key)
	if !known {
		return 0, 0
	}
	return own.a.desk.FirstUse(chain), own.a.log.At(chain, 1)
}

func (own acceptance) hasUsed(g authority.Grant) bool {
	for range own.a.desk.Authority().Accounts(g.ID) {
		return true
	}
	return false
}

// isEnrolment reports whether the first operation to arrive with a grant for the key counts as its first. Concurrent operations
// arrive in any order, so it does not if the device knows of another beginning that lacks it: a ticket, or work in an earlier folder.
// Without a ticket, nor does it if an earlier grant has been cancelled.
func (own acceptance) isEnrolment(maker, firstWork Pos) bool {
	a := own.a
	if firstWork != 0 && !a.isLocal(firstWork) && !a.precedes(maker, firstWork) {
		return false
	}
	if len(a.consent.Tickets) == 0 {
		for range a.desk.CancelledGrantsBut(own.key, func(other Pos) bool { return other > maker }) {
			return false
		}
		return true
	}
	return a.precedes(maker, a.desk.Find(a.consent.Tickets[0]))
}

// acceptedGrants is the live grants that k may act under, without the founders'.
func (a *Author) acceptedGrants(k op.Key) []authority.Grant {
	accepted, _ := acceptance{a, k}.sort(a.desk.LiveGrants(k))
	return accepted
}

// grantersGrants is the grants that decide where a key makes others. A grant that it has not accepted must not,
// or whoever planted that could stop it from granting. The zero key stands for the founders.
func (a *Author) grantersGrants(k op.Key) []authority.Grant {
	if a.desk.IsFounder(k) {
		return nil
	}
	return a.acceptedGrants(k)
}

// PlacerOf returns a function that says where a key would now make each grant. It reads the key's own grants once,
// and is good until something is staged. The zero key stands for the founders.
func (a *Author) PlacerOf(by op.Key) func(op.Grant) string {
	own := sync.OnceValue(func() []authority.Grant { return a.grantersGrants(by) })
	return func(g op.Grant) string { return a.desk.PartitionOfGrant(own(), g) }
}

// CheckUnoverruled refuses a new grant in a group if a revocation in the root would keep its holder out all the same.
func (a *Author) CheckUnoverruled(k op.Key, held schema.Held, partition string) error {
	by := a.readers.OverruledBy(authority.Grant{Key: k, Terms: authority.Terms{Held: held, Partition: partition}})
	if by == 0 {
		return nil
	}
	return fmt.Errorf("%w: nothing was granted, since revocation %s in the root keeps key %s out, and this device can grant only in %s. "+
		"Have a superior grant the role, or top this device up first", schema.ErrForbidden, a.log.ID(by).Short(), k.Short(), ledger.DescribePartition(partition))
}

// MakersFor lists the operations that have made a key's live and revoked grants.
func (a *Author) MakersFor(k op.Key) (makers []op.ID) {
	for _, g := range a.desk.Authority().MadeGrants(k) {
		makers = append(makers, a.log.ID(g.ID.Pos()))
	}
	return slices.Compact(makers)
}

// Unaccepted lists the live grants that k has not accepted.
func (a *Author) Unaccepted(k op.Key) (grants []ledger.Grant) {
	_, others := acceptance{a, k}.sort(a.desk.LiveGrants(k))
	for _, g := range others {
		grants = append(grants, a.desk.DescribeGrant(g.ID))
	}
	return grants
}

// hint adds to a refusal that the key has a grant which may overcome it, once accepted.
func (own acceptance) hint(refusal error, g authority.Grant) error {
	return fmt.Errorf("%w. This device has not accepted the grant of %s in %q from key %s; if you expected it, run: tidewatch accept %s",
		refusal, own.a.desk.Catalog().RoleName(g.Role), g.Scope, own.a.desk.AuthorAt(g.ID.Pos()).Short(), own.a.log.ID(g.ID.Pos()).Short())
}
