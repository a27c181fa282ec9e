package node

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A peer may be a member only by credentials that the log lacks. It is a keeper all the same, since it may have taken a write.
// If its grant never comes, nobody can revoke it. So the folder remembers who signed those credentials, and the keeper falls with them.

// grantersFact is the name of that record in the folder's journal.
const grantersFact = "granters"

// granters is the keys that signed the grants which lead from the log to a peer.
type granters []op.Key

func (v granters) Append(b []byte) []byte {
	b = codec.AppendInt(b, len(v))
	for i := range v {
		b = append(b, v[i][:]...)
	}
	return b
}

func readGranters(r *codec.Reader) granters {
	v := make(granters, r.Count(r.Len(), len(op.Key{}), "the number of granters"))
	for i := range v {
		r.Fill(v[i][:])
	}
	return v
}

func openGranters(n *Node) *deposits[granters] {
	return openDeposits(n, grantersFact, limit.AwaitedPeers, spreadSaves(), readGranters)
}

// noteGranters takes in a keeper's credentials, which are in causal order.
func (k *floorKeeper) noteGranters(keeper op.Key, credentials []op.Verified) {
	if k.IsMember(keeper) {
		return
	}
	chain := granters{keeper}
	leadsToKeeper := func(g op.Grant) bool { return slices.Contains(chain, g.Key) }
	for _, credential := range slices.Backward(credentials) {
		o := credential.Op()
		if grants, _ := o.Body.(op.Grants); slices.ContainsFunc(grants, leadsToKeeper) && !slices.Contains(chain, o.Author) && k.node.history.Find(o.ID) == 0 {
			chain = append(chain, o.Author)
		}
	}
	if last, _ := k.granters.Kept(keeper); !slices.Equal(last, chain[1:]) {
		k.granters.put(keeper, chain[1:])
	}
}

// hasLostGranters reports whether a keeper's grant can no longer count: one of its granters is revoked,
// none is a member, and the log has all that their revocations keep.
func (k *floorKeeper) hasLostGranters(keeper op.Key) bool {
	signers, _ := k.granters.Kept(keeper)
	mayStand := func(signer op.Key) bool {
		return k.IsMember(signer) || k.node.replica.Ledger.LacksMarked(signer, schema.Root)
	}
	return !slices.ContainsFunc(signers, mayStand) && slices.ContainsFunc(signers, k.hasLostGrants)
}
