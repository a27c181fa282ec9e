package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Sponsor is the key whose allowance pays for an operation in the end: the holder of the
// highest grant with an allowance that the operation's own grant descends from. So a thief
// and all its puppets have one sponsor. A key whose role has no allowance is its own.
//
// Sponsors decide only what a replica takes first. They bear on no verdict.
type Sponsor struct {
	Key op.Key
	// Limited is false if no allowance applies, or if the operation's grant is cancelled.
	Limited bool
	// Rank is that of the operation's own grant. It is 0 for the founders', and greater for lower roles.
	Rank int
}

// SponsorOf finds an operation's sponsor, by the first grant that it uses. The operation
// need not have been checked.
func (r Roster) SponsorOf(o *op.Op) Sponsor {
	if len(o.Uses) > 0 {
		if g, made := r.l.madeGrant(o.Uses[0]); made && g.Key == o.Author {
			return r.sponsorOf(g)
		}
	}
	return Sponsor{Key: o.Author}
}

// SponsorOfMember is the sponsor of a key's first live grant. A key with none is its own.
func (r Roster) SponsorOfMember(k op.Key) Sponsor {
	if grants := r.LiveGrants(k); len(grants) > 0 {
		return r.sponsorOf(grants[0])
	}
	return Sponsor{Key: k}
}

func (r Roster) sponsorOf(g authority.Grant) Sponsor {
	c, rank := r.l.catalog(), g.Rank
	if !c.HasAllowance(g.Role) {
		return Sponsor{Key: g.Key, Rank: rank}
	}
	for slices.ContainsFunc(c.GrantedBy(g.Role), c.HasAllowance) {
		above, paid := r.payerOf(g)
		if !paid {
			break
		}
		g = above
	}
	return Sponsor{Key: g.Key, Limited: true, Rank: rank}
}

// payerOf is the first grant with an allowance that was used to make g, which must be made.
func (r Roster) payerOf(g authority.Grant) (payer authority.Grant, found bool) {
	l := r.l
	uses := []authority.GrantID{g.Under}
	if g.Under == 0 {
		uses = l.source.Op(g.ID.Pos()).Uses
	}
	for _, id := range uses {
		above, made := l.authority.Grant(id)
		if made && l.catalog().HasAllowance(above.Role) {
			return above, true
		}
	}
	return authority.Grant{}, false
}

// IsIndependent reports whether a key is a member's that owes none of its grants to a sponsor.
func (r Roster) IsIndependent(k op.Key, of Sponsor) bool {
	l := r.l
	if k == of.Key {
		return false
	}
	grants := 0
	for id := range l.authority.LiveGrants(k) {
		g, _ := l.authority.Grant(id)
		grants++
		if grants > limit.SponsoredGrants || r.sponsorOf(g).Key == of.Key {
			return false
		}
	}
	return grants > 0 || l.isFounder(k)
}
