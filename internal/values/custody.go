package values

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// This file alone decides that a copy of a value may go.
//
// A device keeps every value that it has made, fetched or imported. It erases a value once its own rows, whole in the value's group,
// have not named the value for the length of the wait, and it lists the value first. Only that list means "erased" to an import or
// a backup. It hands over another author's value that it has no use for once that wait has passed since a member first said that it
// keeps the value or that no row names it, and only while a linked member says so. What it has fetched on demand it may evict at any time.
//
// journal/custody-of-values.md has the reasons.

// A fate is what is to become of a held value.
type fate int

const (
	kept       fate = iota
	offered         // It is kept, and peers are asked to take it too.
	handedOver      // It is offered, and goes after the wait.
	erased          // It goes after the wait.
)

// fateOf goes by the standing of the value's group. The caller holds k.mu, as for all below that do not take it.
func (k *Keeper) fateOf(h value.Handle, e vault.Entry, standing Standing, isRevoked bool) fate {
	_, isNamed := k.named[h]
	switch {
	case hasLostGroup(h, e): // It may be a last copy, in a group whose rows are not here.
		return kept
	case standing == Left && e.Author == k.self: // Only the device's own rows can condemn its own value, since a peer can lie.
		return offered
	case standing == Left:
		return handedOver
	case !isNamed:
		return erased
	case e.IsWhole && k.isCached(h, e.Label) && !e.IsCached:
		return handedOver
	case isRevoked:
		return offered
	}
	return kept
}

// hasLostGroup reports whether a whole value's label is damaged, so that its group is unknown.
func hasLostGroup(h value.Handle, e vault.Entry) bool { return e.IsWhole && !h.IsOf(e.Group) }

// wouldKeep reports whether the device is a lasting home for a value.
func (k *Keeper) wouldKeep(h value.Handle, label vault.Label) bool {
	return !k.isCached(h, label) && k.host.Follows(label.Group)
}

// due has the values whose waits have ended.
type due struct {
	erased, handedOver []value.Handle
	isByBackup         bool // The waits ended before a backup was made.
}

// countDown begins and ends the waits of the held values. IsSeenUnnamed is from revisit.
func (k *Keeper) countDown(held map[value.Handle]vault.Entry, standings map[string]Standing, isLevel map[string]bool, isSeenUnnamed map[value.Handle]bool,
) (d due, hasChanged, isWaiting bool) {
	isRevoked := k.host.IsRevoked(k.self)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.offered = map[value.Handle]bool{}
	unnamed, released, disowned := map[value.Handle]bool{}, map[value.Handle]bool{}, map[value.Handle]bool{}
	for h, e := range held {
		if n, isNamed := k.named[h]; isNamed && e.IsWhole && !isSound(h, e.Label) {
			label := k.labelOf(h, n)
			label.IsCached = false
			_ = k.vault.Relabel(h, label) // The next sweep tries again.
			continue
		}
		switch k.fateOf(h, e, standings[e.Group], isRevoked) {
		case offered:
			k.offered[h] = true
			if isSeenUnnamed[h] { // The unshown rows may be old, so a follower must agree.
				unnamed[h] = k.disowned[h]
			}
		case handedOver:
			k.offered[h] = true
			released[h] = k.isSaid(h, keeps) || !e.IsWhole // Nobody can be handed a part.
			disowned[h] = k.takeNeedless(h)
		case erased:
			unnamed[h] = standings[e.Group] >= Whole
		}
	}
	now := k.now()
	hasChanged = k.countdown.Update(now, k.EraseAfter, unnamed) || k.hasEndedWait
	hasChanged = k.handOver.Update(now, k.EraseAfter, released) || hasChanged
	hasChanged = k.disowning.Update(now, k.EraseAfter, disowned) || hasChanged
	k.hasEndedWait = false

	// With no uptime, only clocks that can be set bound a peer's time. That will not do for a copy on which others count.
	takesPeersTime := func(h value.Handle) bool { return now.Uptime > 0 || k.CacheBytes > 0 && held[h].Author != k.self }
	d.erased = k.countdown.Due(now, k.EraseAfter, unnamed, func(h value.Handle) bool {
		return isLevel[held[h].Group] && takesPeersTime(h)
	})
	d.handedOver = slices.Concat(k.handOver.Due(now, k.EraseAfter, released, takesPeersTime), k.disowning.Due(now, k.EraseAfter, disowned, takesPeersTime))
	return d, hasChanged, len(k.countdown.Cohorts)+len(released) > 0
}

// isSound is false for a label that is damaged, or that was made before the value's group was known.
func isSound(h value.Handle, label vault.Label) bool {
	return label.Author != op.Key{} && h.IsOf(label.Group)
}

// giveUp deletes the values that are due, but erases none that a row has come to name during the sweep. It then gives out the quotas afresh.
func (k *Keeper) giveUp(ctx context.Context, d due) error {
	if _, err := k.review(ctx, d.erased...); err != nil {
		return err
	}
	k.mu.Lock()
	d.erased = slices.DeleteFunc(d.erased, func(h value.Handle) bool {
		_, isNamed := k.named[h]
		return isNamed || !d.isByBackup && !k.countdown.Has(h)
	})
	// A full disk does not stop an erasure. A value that is not listed only has an old backup kept.
	err := errors.Join(k.erased.Add(d.erased), k.remove(slices.Concat(d.erased, d.handedOver)...))
	k.recount()
	k.mu.Unlock()
	if len(d.erased) > 0 {
		k.logger.Info("erased values that no row names", "count", len(d.erased))
		k.host.Changed()
	}
	return err
}

// eraseAgain lists the values that the device had erased by the time of a backup, unless a row names them now. It deletes a copy
// that has come back only if the backup is the latest, since a later operation may have named the value and begun a new wait.
func (k *Keeper) eraseAgain(ctx context.Context, b Backup) error {
	b.Erased = slices.Clone(b.Erased)
	if !b.IsLatest {
		b.Erased = slices.DeleteFunc(b.Erased, k.vault.Has)
	}
	return k.giveUp(ctx, due{erased: b.Erased, isByBackup: true})
}

// Reprieve takes a value off the list of erased values. It is for a value that the device held at a later time than this folder knows of.
func (k *Keeper) Reprieve(h value.Handle) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.erased.Strike(h)
}

// eachErased calls f with each listed value that the rows are sure not to have named again.
func (k *Keeper) eachErased(ctx context.Context, f func(value.Handle)) error {
	k.mu.Lock()
	listed := slices.Collect(k.erased.All)
	k.mu.Unlock()
	standingOf := k.standings()
	for _, h := range listed {
		if ctx.Err() != nil {
			break
		}
		if group, isKnown := k.host.GroupOf(h); isKnown && standingOf(group) >= Whole && !k.vault.Has(h) {
			f(h)
		}
	}
	return ctx.Err()
}

// standings returns Host.Standing, changed to ask about each group only once.
func (k *Keeper) standings() func(group string) Standing {
	known := map[string]Standing{}
	return func(group string) Standing {
		if _, isKnown := known[group]; !isKnown {
			known[group] = k.host.Standing(group)
		}
		return known[group]
	}
}

// markCached takes the mark of a cached copy off what the device now keeps, since it will tell its peers so.
// If the labels are from before there were marks, it marks what the cache held then.
func (k *Keeper) markCached(areUnmarked bool) {
	for h, e := range k.vault.Entries() {
		isCached := k.isCached(h, e.Label) && (e.IsCached || areUnmarked && isSound(h, e.Label))
		if isCached != e.IsCached {
			e.IsCached = isCached
			_ = k.vault.Relabel(h, e.Label) // A part gets its mark when it is resumed.
		}
	}
}

// makeRoom evicts the cached values that were read longest ago, until the rest and those that are wanted fit the cache.
func (k *Keeper) makeRoom() {
	var cached []value.Handle
	excess := -k.CacheBytes
	for h, w := range k.wants {
		if k.isCached(h, w.label) {
			excess += int64(h.Size)
		}
	}
	for h, e := range k.vault.Entries() {
		if k.isEvictable(h, e) && k.wants[h] == nil {
			cached, excess = append(cached, h), excess+int64(h.Size)
		}
	}
	slices.SortFunc(cached, func(a, b value.Handle) int { return k.readAt[a].Compare(k.readAt[b]) })
	count := 0
	for ; excess > 0 && count < len(cached); count++ {
		excess -= int64(cached[count].Size)
	}
	if err := k.remove(cached[:count]...); err != nil {
		k.logger.Warn("cannot evict values", "error", err)
	}
}

// isEvictable is false for a value whose label is damaged, since that may be the device's own.
func (k *Keeper) isEvictable(h value.Handle, e vault.Entry) bool {
	return k.isCached(h, e.Label) && isSound(h, e.Label) && (e.IsCached || !e.IsWhole)
}

// remove deletes those of some values that are not being written.
func (k *Keeper) remove(handles ...value.Handle) error {
	return k.vault.Remove(slices.DeleteFunc(handles, func(h value.Handle) bool {
		delete(k.readAt, h)
		delete(k.sent, h)
		delete(k.verifiedAt, h)
		delete(k.disowned, h)
		delete(k.offered, h)
		k.forgetWords(h)
		return k.wants[h] != nil && k.wants[h].isClaimed
	})...)
}

// Evict deletes this device's copy of a cached value, if it has one.
func (k *Keeper) Evict(h value.Handle) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if e, isHeld := k.vault.Entry(h); isHeld && !k.isEvictable(h, e) {
		return fmt.Errorf("%w: only others' large values that were fetched on demand can be evicted; "+
			"to erase a value, remove its handle from the rows", schema.ErrConstraint)
	}
	return k.remove(h)
}
