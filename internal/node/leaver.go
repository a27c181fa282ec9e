package node

import (
	"context"
	"slices"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/values"
)

// A dry run waits this long for a linked device to answer. A thief need not answer, and so gets less.
const (
	leaverPatience = 5 * time.Second
	thiefPatience  = time.Second
)

// idleTime is how long a device must save nothing to be moved with no flag.
const idleTime = time.Second

// fetchLeaversWork comes before an action that is to keep all of some devices' work: a move, or a revocation with KeepAll.
// It brings in what the linked ones have not sent yet, and tells a move which those are.
func fetchLeaversWork(ctx context.Context, n *Node, a *replica.Action) {
	if r := a.Revoke; r != nil && r.KeepAll && !r.Move {
		fetchAllWork(ctx, n, r)
	}
	if a.Move == nil {
		return
	}
	person, _ := locked(n, func() (apitype.Person, error) { return n.replica.PersonOf(a.Move.Key) }) // The plan reports any failure.
	move := *a.Move
	move.HasSentAll = findIdle(ctx, n, person.Devices)
	a.Move = &move
}

// findIdle fetches the work of some devices twice, and picks those that have answered, and have saved nothing in between.
// A device that is still writing would lose what it saves while its revocation is on the way.
func findIdle(ctx context.Context, n *Node, devices []op.Key) (isIdle map[op.Key]bool) {
	isIdle = map[op.Key]bool{}
	if devices = fetchFromEach(ctx, n, devices); len(devices) == 0 {
		return isIdle
	}
	before, _ := locked(n, func() (replica.Pos, error) { return n.replica.Log.Len(), nil })
	sleep(ctx, idleTime)
	for _, device := range fetchFromEach(ctx, n, devices) {
		isIdle[device] = true
	}
	_, err := locked(n, func() (any, error) {
		log := n.replica.Log.Snapshot()
		for _, e := range log.Entries(before+1, log.Len()) {
			delete(isIdle, log.KeyOf(e.Author))
		}
		return nil, log.Err()
	})
	if err != nil {
		clear(isIdle)
	}
	return isIdle
}

// fetchFromEach lists those of some devices whose live work is all here, by their own word.
func fetchFromEach(ctx context.Context, n *Node, devices []op.Key) []op.Key {
	return slices.DeleteFunc(slices.Clone(devices), func(device op.Key) bool {
		brief, cancel := context.WithTimeout(ctx, leaverPatience)
		defer cancel()
		heads, hasAnswered := probe(brief, n, device)
		return !hasAnswered || n.waitVisible(brief, heads) != nil
	})
}

// fetchAllWork asks the device that a revocation names for all that it has now, and reports whether all its work, with its
// values, is then here. What a link has last heard may be old, and a device never lists work that is cancelled.
func fetchAllWork(ctx context.Context, n *Node, r *apitype.Revocation) bool {
	patience := thiefPatience
	if r.KeepAll || r.KeepLive || r.KeepCancelled {
		patience = leaverPatience
	}
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	heads, hasAnswered := probe(brief, n, r.Key)
	if !hasAnswered || n.waitVisible(brief, heads) != nil {
		return false
	}
	if mayHide, _ := locked(n, func() (bool, error) { return n.replica.Author.HasLostAGrant(r.Key), nil }); mayHide {
		return false
	}
	var missing int
	err := n.values.use(func(k *values.Keeper) (err error) {
		missing, err = k.MissingOf(ctx, r.Key)
		return err
	})
	return err == nil && missing == 0
}

// probe waits until a linked member has listed all that it has now, and that is admitted. It returns the heads as they then are.
func probe(ctx context.Context, n *Node, member op.Key) (heads []op.ID, hasAnswered bool) {
	const gap = 10 * time.Millisecond
	n.mu.Lock()
	defer n.mu.Unlock()
	for number := uint64(0); ctx.Err() == nil; {
		peers := n.engine.Peers()
		at := slices.IndexFunc(peers, func(p engine.PeerStatus) bool { return p.Key == member && p.Member && p.Refusal == "" })
		switch {
		case at < 0:
			return nil, false
		case number == 0:
			number = n.engine.Probe()
			n.inbox.Wake()
		case peers[at].Probed >= number:
			return n.history.AppendIDs(nil, n.history.Heads()), true
		}
		n.mu.Unlock()
		sleep(ctx, gap)
		n.mu.Lock()
	}
	return nil, false
}
