package ledger

import (
	"crypto/sha256"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A notice names grants, and not keys. So a device that spends a ticket says which grants it takes itself to hold,
// and the inviter can tell whether they have been revoked in a group that it does not follow.
// The claims need no proof: one who lied could as well have spent the ticket with a new key.

// A Claim stands for a grant. It is the grant's alias, and then a hash by which a member can find its role and partition.
type Claim [32]byte

func (l *Ledger) claimOf(alias op.Alias, role schema.RoleID, partition string) Claim {
	nonce := l.Nonce()
	sum := sha256.Sum256(slices.Concat([]byte("tidewatch claim\x00"), nonce[:], alias[:], role[:], []byte(partition)))
	return Claim(slices.Concat(alias[:], sum[:len(Claim{})-len(alias)]))
}

// Claims lists the claims to a key's earliest live grants.
func (l *Ledger) Claims(k op.Key) (claims []Claim) {
	grants := l.liveGrants(k)
	for _, g := range grants[:min(len(grants), limit.TicketClaims)] {
		claims = append(claims, l.claimOf(op.AliasOf(l.ref(g.ID).ID()), g.Role, g.Partition))
	}
	return claims
}

// WasRevoked is the ledger's. It is also true of a key that is no member by the log, if notices have ended all that it claims.
func (ns *Notices) WasRevoked(k op.Key, claims []Claim) bool {
	if ns.ledger.WasRevoked(k) {
		return true
	}
	if len(claims) == 0 || slices.ContainsFunc(claims, func(c Claim) bool { return !ns.hasEnded(c) }) {
		return false
	}
	a, _ := ns.AccessBy(k, nil)
	return !a.Member
}

// MayHideRevocation reports whether a key that cannot say what it has held may have been revoked unseen:
// it is no member by the log, and a notice tells of a revocation in a group that is not followed here.
func (ns *Notices) MayHideRevocation(k op.Key) bool {
	if a, _ := ns.AccessBy(k, nil); a.Member {
		return false
	}
	for _, n := range ns.byID {
		if n.Stands && !ns.view.Following.Has(n.Group) {
			return true
		}
	}
	return false
}

// hasEnded reports whether a notice that counts says that a revocation of the claimed grant stands.
func (ns *Notices) hasEnded(c Claim) bool {
	alias, tried := op.Alias(c[:len(op.Alias{})]), map[string]bool{}
	for _, n := range ns.byGrant[alias] {
		if tried[n.Group] {
			continue
		}
		tried[n.Group] = true
		for _, role := range ns.ledger.catalog().Roles {
			if ns.ledger.claimOf(alias, role.ID, n.Group) == c {
				terms := authority.Terms{Held: schema.Held{Role: role.ID, Scope: n.Group}, Partition: n.Group}
				return slices.ContainsFunc(ns.lastWords(alias, authority.Grant{Terms: terms}), func(last *Notice) bool { return last.Stands })
			}
		}
	}
	return false
}
