package ledger

import (
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
)

// HeadOf is the key to which the founders made the grant that k's earliest live grant descends from.
// A thief and all its puppets have one head. A founder, or a key with no grant, is its own head.
func (r Roster) HeadOf(k op.Key) op.Key {
	head := k
	for id := r.earliestGrant(k); id != 0; {
		g, made := r.l.authority.Grant(id)
		if !made || g.Key == (op.Key{}) { // The founders' grant has no key.
			break
		}
		head, id = g.Key, r.firstUsedFor(g)
	}
	return head
}

// firstUsedFor is the first grant that was used to make g, or zero if that cannot be read.
func (r Roster) firstUsedFor(g authority.Grant) authority.GrantID {
	if g.Under != 0 {
		return g.Under
	}
	if uses := r.l.source.Op(g.ID.Pos()).Uses; len(uses) > 0 {
		return uses[0]
	}
	return 0
}
