package alert

import (
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A revocation ends only the grants that its author has heard of. A top-up or a renewal that was made
// meanwhile keeps the key a member, though the revoker was told that it is out. So the revoker is alerted.

// survivorNotice is how long that alert lasts. The revoker may prefer to let the other grant stand.
const survivorNotice = 7 * 24 * time.Hour

// ownRevocations has the standing revocations that this device has signed, by itself or as a founder.
type ownRevocations struct {
	asOf ledger.View
	keys map[ledger.Pos][]op.Key // whose grants each revocation ends
	// isDeliberate remembers whether an operation that makes grants descends from a revocation, for each such pair.
	isDeliberate map[[2]ledger.Pos]bool
}

func (own *ownRevocations) update(l *ledger.Ledger, self op.Key) {
	if own.keys == nil {
		own.keys, own.isDeliberate = map[ledger.Pos][]op.Key{}, map[[2]ledger.Pos]bool{}
	} else if own.asOf.Generation == l.Generation() {
		return
	}
	roster, view := l.Roster(), l.View()
	for r := range view.ChangedRevocations(own.asOf) {
		delete(own.keys, r.Pos)
		isOwn := r.Author == self || roster.IsFounder(self) && slices.Contains(roster.Op(r.Pos).Uses, authority.Founders)
		if isOwn && r.Status == authority.Live {
			for _, g := range r.Grants {
				own.keys[r.Pos] = append(own.keys[r.Pos], g.Key)
			}
			own.keys[r.Pos] = slices.Compact(own.keys[r.Pos])
		}
	}
	own.asOf = view
}

// follows reports whether the operation that made a grant descends from a revocation.
func (own *ownRevocations) follows(desk ledger.Desk, maker, revocation ledger.Pos) bool {
	pair := [2]ledger.Pos{maker, revocation}
	if _, known := own.isDeliberate[pair]; !known {
		own.isDeliberate[pair] = !desk.Unseen(maker, []ledger.Pos{revocation}, []ledger.Pos{maker}).Has(revocation)
	}
	return own.isDeliberate[pair]
}

// checkSurvivors tells of the keys that this device has revoked, and could revoke again for a grant that has come since.
func (s *survey) checkSurvivors(own *ownRevocations, now time.Time) {
	mayGrant := s.authority()
	if mayGrant == nil {
		return
	}
	own.update(s.ledger, s.self)
	desk, survivors := s.ledger.Desk(), map[op.Key]authority.Grant{}
	for revocation, keys := range own.keys {
		for _, key := range keys {
			for _, g := range desk.LiveGrants(key) {
				maker := g.ID.Pos()
				cameSince := maker > revocation && desk.AuthorAt(maker) != s.self
				if cameSince && mayGrant(g.Held) && now.Sub(time.UnixMilli(desk.Received(maker))) < survivorNotice && !own.follows(desk, maker, revocation) {
					survivors[key] = g
					break
				}
			}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(survivors), op.Key.Compare) {
		g := survivors[key]
		s.add(StillMember, key, "tidewatch revoke %s --since TIME", "was revoked here, and is still a member: key %s, which may not have heard of that, has granted it %s in %q. Revoke it again",
			desk.AuthorAt(g.ID.Pos()).Short(), desk.Catalog().RoleName(g.Role), g.Scope)
	}
}
