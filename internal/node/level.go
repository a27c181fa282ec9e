package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/transport"
	"tidewatch.example/tidewatch/internal/values"
)

// CheckSync says how far the replica has come since a moment, which is now if since is zero.
// Named is addresses that AddPeer has been given.
func (n *Node) CheckSync(ctx context.Context, since uint64, named []string) (apitype.SyncState, error) {
	return call(ctx, n, func(ctx context.Context) (apitype.SyncState, error) {
		state, heads, err := n.checkSync(since, named)
		if err != nil || !state.Done {
			return state, err
		}
		brief, cancel := context.WithTimeout(ctx, limit.BehindAfter)
		defer cancel()
		state.Done = n.waitVisible(brief, heads) == nil
		err = n.values.use(func(keeper *values.Keeper) error {
			if state.Done {
				keeper.SweepOnce(ctx)
				state.Done = keeper.HasHeardPeers()
			}
			if state.Done {
				state.Unshared = keeper.Status(ctx).Unshared
				state.Done = state.Unshared == 0
			}
			return nil
		})
		if err == nil && (state.Done || state.Unshared > 0) {
			state.OnlyHere, err = countOnlyHere(ctx, n)
		}
		return state, cmp.Or(err, ctx.Err())
	})
}

// countOnlyHere counts the device's unacknowledged writes in the partitions where those end in leftovers that no linked peer confirms.
// No list has a leftover, so a peer that has imported one never acknowledges it.
func countOnlyHere(ctx context.Context, n *Node) (count int, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	leftovers := n.peers.acks.leftoverTips()
	for partition, unacknowledged := range n.peers.acks.unacknowledgedByPartition() {
		tips := leftovers[partition]
		if len(tips) == 0 {
			continue
		}
		headers, err := signedHeaders(n.history, tips[:min(len(tips), wire.MaxWanted)])
		if err != nil {
			return 0, err
		}
		q := engine.Confirmation(partition, headers)
		if tellAll(ctx, n, q); !q.Confirmed || len(headers) < len(tips) {
			count += unacknowledged
		}
	}
	return count, n.history.Err()
}

// checkSync is CheckSync for what is admitted. If that is all, it also returns the heads.
func (n *Node) checkSync(since uint64, named []string) (state apitype.SyncState, heads []op.ID, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	isFirstCall := since <= n.peers.probeBase || since > n.peers.probeBase+n.peers.probes // It may be of an earlier run.
	if isFirstCall {
		n.peers.probes = n.engine.Probe()
		since = n.peers.probeBase + n.peers.probes
		n.inbox.Wake()
	}
	state = apitype.SyncState{Since: since, Awaited: []op.Key{}, Unreached: []string{}}
	peers := n.engine.Peers()
	var namedKeys []op.Key
	for _, text := range named {
		addr, err := transport.ParseAddr(text)
		if err != nil {
			return state, nil, fmt.Errorf("%w: %w", replica.ErrBadRequest, err)
		}
		key := addr.Key
		if key == (op.Key{}) && n.mesh != nil {
			key = n.mesh.KeyAt(addr)
		}
		namedKeys = append(namedKeys, key)
		if !slices.ContainsFunc(peers, func(p engine.PeerStatus) bool { return p.Key == key }) {
			state.Unreached = append(state.Unreached, text)
		}
	}
	for _, p := range peers {
		hasAnswered := n.peers.probeBase+p.Probed >= since && p.Refusal == ""
		isSource := p.Member && p.Refusal == ""
		isNamed := slices.Contains(namedKeys, p.Key)
		if isNamed && !(hasAnswered && !p.IsBusy) || isSource && !hasAnswered {
			state.Awaited = append(state.Awaited, p.Key)
		}
		// A member that has linked since may leave again, unless it has said that it has more.
		if isSource && !hasAnswered && (isFirstCall || p.Behind > 0) {
			n.peers.unanswered.add(p.Key, since)
		}
	}
	n.peers.unanswered.noteAnswers(peers, n.peers.probeBase)
	for _, key := range n.peers.unanswered.owing(since) {
		if !slices.Contains(state.Awaited, key) && !n.isRevoked(key) {
			state.Awaited = append(state.Awaited, key)
		}
	}
	n.noteAcks(time.Now(), peers)
	isLevel := len(state.Awaited)+len(state.Unreached) == 0
	// Writes that were cut from the log, and are not back, have no acknowledgement to wait for.
	isSafe := !n.readiness.get().lacksOwn && !n.peers.acks.awaitsAck(peers) && !n.engine.IsHandingOver()
	state.Done = isLevel && n.CatchingUp() == nil && n.syncing().onceShown().everywhere() && isSafe
	if state.Done {
		heads = n.history.AppendIDs(nil, n.history.Heads())
	}
	return state, heads, n.history.Err()
}

// unansweredProbes has the members for which CheckSync has waited, until they answer. It outlasts their links.
type unansweredProbes map[op.Key]probeSpan

// A probeSpan is the moments after answered, up to asked. Both are values of SyncState.Since.
type probeSpan struct{ answered, asked uint64 }

func (u unansweredProbes) add(member op.Key, since uint64) {
	span, found := u[member]
	if !found {
		span.answered = since - 1
	}
	u[member] = probeSpan{min(span.answered, since-1), max(span.asked, since)}
}

// noteAnswers forgets a member that has answered, or that will not let this device read.
func (u unansweredProbes) noteAnswers(peers []engine.PeerStatus, probeBase uint64) {
	for _, p := range peers {
		span, found := u[p.Key]
		if !found {
			continue
		}
		span.answered = max(span.answered, probeBase+p.Probed)
		u[p.Key] = span
		if span.answered >= span.asked || p.Refusal != "" {
			delete(u, p.Key)
		}
	}
}

// owing lists the members that have yet to answer for a moment, ascending.
func (u unansweredProbes) owing(since uint64) (members []op.Key) {
	for member, span := range u {
		if span.answered < since && since <= span.asked {
			members = append(members, member)
		}
	}
	slices.SortFunc(members, op.Key.Compare)
	return members
}
