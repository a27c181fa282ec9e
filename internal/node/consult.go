package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// consult asks the linked members for all that they have now. It is for a deletion, which must not go by a link that may have died unnoticed.
//
// It waits until there is an answer and no linked member owes one, or for limit.CatchUpPatience. It returns the members that have
// answered, once the tables show what those had. A member that lets the device read only so far has answered once all that is here.
func consult(ctx context.Context, n *Node) []engine.PeerStatus {
	brief, cancel := context.WithTimeout(ctx, limit.CatchUpPatience)
	defer cancel()
	answered := map[op.Key]engine.PeerStatus{}
	n.mu.Lock()
	probe := n.engine.Probe()
	n.inbox.Wake()
	for n.mesh != nil && brief.Err() == nil {
		isOwed := false
		for _, p := range n.engine.Peers() {
			switch {
			case !p.Member:
			case p.Probed >= probe, p.Refusal != "" && p.CaughtUp:
				answered[p.Key] = p
			case p.Refusal == "" || p.Started:
				isOwed = true
			}
		}
		if len(answered) > 0 && !isOwed {
			break
		}
		gap := answerGap + reviewGapPerLink*time.Duration(len(n.links))
		n.aside(func() { sleep(brief, gap) })
	}
	heads := n.history.AppendIDs(nil, n.history.Heads())
	n.mu.Unlock()
	showing, cancel := context.WithTimeout(ctx, limit.AfterWait)
	defer cancel()
	if n.waitVisible(showing, heads) != nil {
		return nil
	}
	return slices.Collect(maps.Values(answered))
}
