package local

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// This file plays the owners. The manual has them end a wait for a device that is gone for good, or for work that no disk has any more.
// They act only on what the check knows to be so. Any other wait must end by itself, or it breaks a promise.

// ownersPatience is how long an owner watches the same wait, with every replica up, before ending it.
const ownersPatience = 3 * time.Second

// A vigil is an owner's watch over one wait.
type vigil struct {
	reason string
	since  time.Time
}

// attend plays the owners until the context ends.
func (r *run) attend(ctx context.Context) {
	vigils := make([]vigil, len(r.agents))
	for ; ctx.Err() == nil; pause(ctx, 250*time.Millisecond) {
		endangered, isCalm := make([][]wire.ID, len(r.agents)), true
		for i, a := range r.agents {
			endangered[i] = a.Endangered()
			isCalm = isCalm && !a.IsSuspect()
		}
		statuses, areAllUp := make([]replica.Status, len(r.agents)), true
		for i, a := range r.agents {
			var isUp bool
			statuses[i], isUp = a.Look(ctx)
			areAllUp = areAllUp && isUp
			isCalm = isCalm && statuses[i].Synced && statuses[i].Reason == ""
		}
		for i, a := range r.agents {
			if isCalm {
				a.ForgetEndangered(endangered[i])
			}
			reason := statuses[i].Reason
			if !areAllUp || reason == "" || reason != vigils[i].reason || !r.hasHeardAll(i, statuses) {
				vigils[i] = vigil{reason, time.Now()}
			}
			if time.Since(vigils[i].since) < ownersPatience {
				continue
			}
			vigils[i] = vigil{}
			// A replica whose own disk the check has left alone must answer by itself. Its owner only gives up what others have lost.
			isLost, isStruck := r.awaitsLostWork(ctx, reason), a.IsFilling() || len(endangered[i]) > 0
			if isStruck && (isLost || r.awaitsDestroyedDevices(reason)) || isLost && statuses[i].Ready {
				r.logf("the owner of replica %d ends its wait: %s", i, reason)
				a.GoOn(ctx, reason, isStruck, isLost)
			}
		}
	}
}

// awaitedPeers is the words with which a reason names the peers that a replica waits for.
const awaitedPeers = "it has yet to catch up with "

// hasHeardAll reports whether a replica has caught up with the others of its group, and does not say that it waits for any replica.
func (r *run) hasHeardAll(i int, statuses []replica.Status) bool {
	own := statuses[i]
	_, awaited, _ := strings.Cut(own.Reason, awaitedPeers)
	for j, other := range statuses {
		isLevel := slices.ContainsFunc(own.Peers, func(p replica.Peer) bool { return p.Key == other.Key && p.CaughtUp })
		isNeeded := r.group(j) == r.group(i) && slices.Contains(agent.Neighbours(i, r.Replicas), j)
		if isNeeded && !isLevel || strings.Contains(awaited, other.Key[:12]) {
			return false
		}
	}
	return !strings.Contains(own.Reason, "an address") && !strings.Contains(own.Reason, "peers of their own")
}

var shortKey = regexp.MustCompile(`\b[0-9a-f]{12}\b`)

// noteDestroyed takes in that a key which has kept a log is gone for good, and is not revoked: a guest's, a former key, or a liar's.
func (r *run) noteDestroyed(key wire.ID) { r.destroyed.Store(record.Short(key.String()), true) }

// awaitsDestroyedDevices reports whether a reason names some peers, and only such ones.
func (r *run) awaitsDestroyedDevices(reason string) bool {
	_, awaited, _ := strings.Cut(reason, awaitedPeers)
	keys := shortKey.FindAllString(awaited, -1)
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key string) bool {
		_, isDestroyed := r.destroyed.Load(key)
		return !isDestroyed
	})
}

// wordsOfLoss are those by which a reason says that operations are missing.
var wordsOfLoss = []string{"damaged", "has shown a write", "only a part", "not come", "with a member who follows that"}

// awaitsLostWork reports whether a replica says that it lacks something, and something has indeed been lost with its only disk.
func (r *run) awaitsLostWork(ctx context.Context, reason string) bool {
	isLost := func(head wire.ID) bool {
		return !slices.ContainsFunc(r.agents, func(a *agent.Agent) bool { return !a.Lacks(ctx, head) })
	}
	tellsOfLoss := slices.ContainsFunc(wordsOfLoss, func(words string) bool { return strings.Contains(reason, words) })
	return tellsOfLoss && slices.ContainsFunc(r.agents, func(a *agent.Agent) bool { return slices.ContainsFunc(a.Endangered(), isLost) })
}
