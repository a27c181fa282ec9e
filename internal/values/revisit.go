package values

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// This file lets a device erase its copies in a group that it has left.
//
// The device keeps asking the group's followers about those values. A word that no row names a value erases nothing, since a peer
// can lie. It has the replica revisit the group: fetch the group's operations without showing them, and look for itself.

// revisit returns the values in left groups that a follower has called unnamed, that have a wait, or that have no live write here.
// Each is true if the device's own log shows that no row names the value. The caller holds k.sweeping.
func (k *Keeper) revisit(ctx context.Context, s sight) (map[value.Handle]bool, error) {
	var left []value.Handle
	doubted := map[string][]value.Handle{}
	k.mu.Lock()
	for h, e := range s.held {
		if s.standings[e.Group] != Left {
			continue
		}
		left = append(left, h)
		if k.isSaid(h, needless) || k.countdown.Has(h) || !k.written[h] {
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
	defer k.mu.Unlock()
	k.revisited = isUnnamed
	if time.Since(k.askedAgainAt) > k.EraseAfter/sweepsInWait {
		k.askedAgainAt = time.Now()
		k.askAgainAbout(slices.DeleteFunc(left, k.isDisowned))
	}
	return isUnnamed, err
}

// isDisowned reports whether no row names a value of a left group: by the device's own log, or else by a follower's word. The caller holds k.mu.
func (k *Keeper) isDisowned(h value.Handle) bool {
	if isUnnamed, hasLooked := k.revisited[h]; hasLooked {
		return isUnnamed
	}
	return k.isSaid(h, needless)
}

// askAgainAbout has the peers asked afresh about some values. The caller holds k.mu.
func (k *Keeper) askAgainAbout(handles []value.Handle) {
	for _, s := range *k.sessions.Load() {
		for _, h := range handles {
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
	maps.DeleteFunc(left, func(_ value.Handle, e vault.Entry) bool { return standingOf(e.Group) != Left })
	if len(left) == 0 {
		return
	}
	_, _ = k.sweep(ctx) // That has the followers asked. The caller sweeps again, and reports a failure.
	hasDoubt := false
	for began := time.Now(); len(left) > 0 && time.Since(began) < timePatience && sleep(ctx, leastRest); {
		k.mu.Lock()
		maps.DeleteFunc(left, func(h value.Handle, _ vault.Entry) bool {
			isDoubted := k.isSaid(h, needless) || k.revisited[h]
			hasDoubt = hasDoubt || isDoubted
			return isDoubted || k.isSaid(h, keeps)
		})
		k.mu.Unlock()
	}
	if hasDoubt {
		_, _ = k.sweep(ctx)
		sleep(ctx, timePatience)
	}
}
