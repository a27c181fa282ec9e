package node

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// A join is the latest enrolment of this run. Callers take its grant's being visible for its end. But a repeated join
// gets its old grant, and a grant in the root descends from nothing in the groups. So the grant is reported as
// waiting until the replica has all that the inviter had. The step's lock guards it.
type join struct {
	grant   op.ID
	scope   string
	inviter op.Key

	// isFetching is set until the end, in a folder that held the database already. Any other goes by its floor.
	isFetching bool
	probe      uint64    // the engine's Probe that was made once the grant had come, or zero
	answeredAt time.Time // when the inviter was found to have answered that
	showing    milestone
}

// beginJoin takes in an enrolment. The caller holds the step's lock.
func (n *Node) beginJoin(grant op.ID, scope string, inviter op.Key) {
	n.peers.join = join{grant: grant, scope: scope, inviter: inviter, isFetching: n.floor.IsOpen()}
	n.inbox.Wake()
}

// isJoiningBy reports whether an operation is the grant of a join that has yet to bring all that the inviter had.
func (n *Node) isJoiningBy(id op.ID) bool {
	if j := &n.peers.join; id != j.grant || j.isFetching {
		return id == j.grant
	}
	isFilled := n.floor.MayOpen() && n.floor.IsWhole(schema.Root)
	return !isFilled && !n.readiness.get().waited
}

// reviewJoin returns when it must review again at the latest, or zero.
func (n *Node) reviewJoin(now time.Time, peers []engine.PeerStatus, shown history.Pos) (again time.Time) {
	j := &n.peers.join
	if !j.isFetching || n.history.PosOf(n.history.Find(j.grant)) == 0 {
		return time.Time{}
	}
	if j.probe == 0 {
		j.probe = n.engine.Probe()
		n.peers.probes = j.probe
		return now
	}
	if !n.hasHadInviters(now, peers) {
		return now.Add(time.Second)
	}
	j.isFetching = !j.showing.reached(n, readyState{}, shown)
	return now
}

// hasHadInviters reports whether the replica has had all that it is going to get from the inviter.
func (n *Node) hasHadInviters(now time.Time, peers []engine.PeerStatus) bool {
	j := &n.peers.join
	isCovered := func(group string) bool { return j.scope == schema.EveryScope || j.scope == group }
	unsynced := slices.DeleteFunc(slices.Clone(n.following.Load().unsynced), func(group string) bool { return !isCovered(group) })
	i := slices.IndexFunc(peers, func(p engine.PeerStatus) bool { return p.Key == j.inviter })
	switch {
	case n.isRevoked(n.key):
		return true
	case i < 0: // Other members may stand in for an inviter that has gone.
		return n.syncing().isLevel() && len(unsynced) == 0
	case peers[i].Probed < j.probe && peers[i].Refusal == "":
		return false
	}
	if j.answeredAt.IsZero() {
		j.answeredAt = now
	}
	// An inviter that has left a group begins to hand it over only a little later, and never if it holds nothing of it.
	mayBegin := now.Sub(j.answeredAt) < limit.CatchUpPatience
	isAwaited := func(group string) bool {
		isOffered := len(peers[i].Statement.Part(group).Heads) > 0 || peers[i].Lists.Has(group)
		isComing := isOffered && !peers[i].CaughtUpIn.Has(group)
		return !peers[i].Handed.Has(group) && (mayBegin || isComing)
	}
	return !slices.ContainsFunc(unsynced, isAwaited)
}
