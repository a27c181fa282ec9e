package values

import (
	"context"
	"maps"
	"time"

	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// This file lets an author erase its own values in a group that it has left.
//
// The author keeps asking the group's followers about those values. A word that no row names a value erases nothing, since a peer
// can lie. It has the replica revisit the group: fetch the group's operations without showing them, and look for itself.

// revisit returns the device's own values in left groups that a follower has called unnamed, or that have a wait.
// Each is true if the device's own log shows that no row names the value. The caller holds k.sweeping.
func (k *Keeper) revisit(ctx context.Context, held map[value.Handle]vault.Entry, standings map[string]Standing) (map[value.Handle]bool, error) {
	isOwnAndLeft := func(h value.Handle) bool { return held[h].Author == k.self && standings[held[h].Group] == Left }
	doubted := map[string][]value.Handle{}
	k.mu.Lock()
	for h, e := range held {
		if isOwnAndLeft(h) && (k.disowned[h] || k.countdown.Has(h)) {
			doubted[e.Group] = append(doubted[e.Group], h)
		}
	}
	k.mu.Unlock()
	if err := k.reviewing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	isUnnamed, err := k.host.Revisit(ctx, doubted)
	k.reviewing.Release(1)
	k.mu.Lock()
	k.revisited = isUnnamed
	k.mu.Unlock()
	if time.Since(k.askedAgainAt) > k.EraseAfter/sweepsInWait {
		k.askedAgainAt = time.Now()
		k.askAgainAbout(held, func(h value.Handle) bool {
			return isOwnAndLeft(h) && !k.isDisowned(h)
		})
	}
	return isUnnamed, err
}

// isDisowned reports whether a follower has called a value unnamed, and the device's own log does not say otherwise. The caller holds k.mu.
func (k *Keeper) isDisowned(h value.Handle) bool {
	agrees, hasLooked := k.revisited[h]
	return k.disowned[h] && (agrees || !hasLooked)
}

// askAgainAbout has the peers asked afresh about those of some values that are in doubt. It holds k.mu for isInDoubt.
func (k *Keeper) askAgainAbout(held map[value.Handle]vault.Entry, isInDoubt func(value.Handle) bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for h := range held {
		if !isInDoubt(h) {
			continue
		}
		delete(k.disowned, h)
		for _, s := range *k.sessions.Load() {
			if s.words[h] != awaits {
				delete(s.words, h)
			}
		}
	}
}

// awaitRevisit gives a device that runs only for a sync the time to hear the followers, and then to fetch what they have told of.
// What does not come in that time comes at the next sync.
func (k *Keeper) awaitRevisit(ctx context.Context) {
	left, standingOf := k.vault.Entries(), k.standings()
	maps.DeleteFunc(left, func(_ value.Handle, e vault.Entry) bool { return e.Author != k.self || standingOf(e.Group) != Left })
	if len(left) == 0 {
		return
	}
	_, _ = k.sweep(ctx) // That has the values offered. The caller sweeps again, and reports a failure.
	hasDoubt := false
	for began := time.Now(); len(left) > 0 && time.Since(began) < timePatience && sleep(ctx, leastRest); {
		k.mu.Lock()
		maps.DeleteFunc(left, func(h value.Handle, _ vault.Entry) bool {
			hasDoubt = hasDoubt || k.disowned[h]
			return k.disowned[h] || k.isSaid(h, keeps)
		})
		k.mu.Unlock()
	}
	if hasDoubt {
		_, _ = k.sweep(ctx)
		sleep(ctx, timePatience)
	}
}
