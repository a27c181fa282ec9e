package values

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// This file decides which values the replica fetches: quotas, the cache, and who may write each file.

// An account is an author's, or that of a sponsor with all whom it has enrolled.
type account struct {
	key       op.Key
	isSponsor bool
}

// isCached reports whether a value is fetched only on demand. The cache bounds such values, in place of a quota.
func (k *Keeper) isCached(h value.Handle, label vault.Label) bool {
	return k.CacheBytes > 0 && !h.IsSmall() && label.Author != k.self
}

// charge counts a value so many times against its accounts. The caller holds k.mu, as for all below that do not take it.
func (k *Keeper) charge(h value.Handle, label vault.Label, times int64) {
	if !k.isCached(h, label) {
		k.used[account{label.Author, false}] += times * (int64(h.Size) + fileBytes)
		k.used[account{label.Sponsor, true}] += times * (int64(h.Size) + fileBytes)
	}
}

// tryCharge is charge if both accounts have room.
func (k *Keeper) tryCharge(h value.Handle, label vault.Label) bool {
	cost, quotas := int64(h.Size)+fileBytes, int64(quotasOfSponsor)
	if k.CacheBytes > 0 {
		quotas = quotasOfSponsorWithCache
	}
	fits := k.used[account{label.Author, false}]+cost <= k.QuotaBytes && (k.used[account{label.Sponsor, true}]+cost)/quotas <= k.QuotaBytes
	if fits {
		k.charge(h, label, 1)
	}
	return fits
}

// labelOf is the label under which a named value is stored. A file keeps the label that it has, also while it is mended.
// A value of the device's own is not shared just because it has come back, since it may have come from a cache or a file.
func (k *Keeper) labelOf(h value.Handle, n Naming) vault.Label {
	if e, _ := k.vault.Entry(h); isSound(h, e.Label) {
		e.IsCached = e.IsCached && k.isCached(h, e.Label)
		return e.Label
	}
	label := vault.Label{Group: n.Group, Author: n.Author, Sponsor: n.Sponsor, IsShared: n.Author != k.self}
	label.IsCached = k.isCached(h, label)
	return label
}

// recount works out afresh what each account uses, and seeks the values that now fit. A value
// that no row names counts until it is erased, so a thief gains nothing by replacing its values.
func (k *Keeper) recount() {
	clear(k.used)
	clear(k.shared)
	held := k.vault.Entries()
	for h, e := range held {
		k.charge(h, e.Label, 1)
		if e.Author == k.self && e.IsShared {
			k.shared[h] = true
		}
	}
	for h, w := range k.wants {
		if _, isHeld := held[h]; !isHeld {
			k.charge(h, w.label, 1)
		}
	}
	k.seekMissing(slices.Collect(maps.Keys(k.overQuota)))
}

// seekMissing seeks those of some values that are named, and that the device should have and lacks. The oldest have the first claim to a quota.
func (k *Keeper) seekMissing(handles []value.Handle) {
	var missing []value.Handle
	for _, h := range handles {
		delete(k.overQuota, h)
		if n, isNamed := k.named[h]; isNamed && !k.vault.Has(h) && k.shouldHave(h, n) {
			missing = append(missing, h)
		}
	}
	slices.SortFunc(missing, func(a, b value.Handle) int { return cmp.Compare(k.named[a].Written, k.named[b].Written) })
	for _, h := range missing {
		switch label := k.labelOf(h, k.named[h]); {
		case k.wants[h] != nil:
		case k.admit(h, label):
			k.seek(k.addWant(h, label))
		default:
			k.overQuota[h] = true
		}
	}
}

// shouldHave reports whether the device fetches a named value without being asked for it.
func (k *Keeper) shouldHave(h value.Handle, n Naming) bool {
	return k.isCleared(h) && !k.isCached(h, k.labelOf(h, n))
}

// admit reports whether a value that is not wanted yet may be fetched, and charges it if need be.
func (k *Keeper) admit(h value.Handle, label vault.Label) bool {
	_, isCharged := k.vault.Entry(h)
	return isCharged || k.isCached(h, label) || k.tryCharge(h, label)
}

func (k *Keeper) addWant(h value.Handle, label vault.Label) *want {
	k.wants[h] = &want{handle: h, label: label, began: time.Now(), done: make(chan struct{})}
	return k.wants[h]
}

func (k *Keeper) endWant(w *want) {
	if k.wants[w.handle] != w {
		return
	}
	delete(k.wants, w.handle)
	delete(k.pulled, w.handle)
	close(w.done)
	if _, isHeld := k.vault.Entry(w.handle); !isHeld {
		k.charge(w.handle, w.label, -1)
	}
}

// seek has each peer that may know of a value asked for it.
func (k *Keeper) seek(w *want) {
	for _, s := range *k.sessions.Load() {
		if s.peer.Load().mayBeAsked(w) {
			s.queue.add(w)
		}
	}
}

// takePatience is how long a value that no row names is sought after it was last offered.
const takePatience = time.Minute

func (w *want) isTaken() bool { return !w.offeredAt.IsZero() }

// take seeks a value that a peer is giving up, though no row here names it. The row may yet come or come back, so the value gets a whole wait.
// A value that nobody has written counts against the peer, and all such values share one sponsor's quota. It takes k.mu.
func (k *Keeper) take(ctx context.Context, h value.Handle, group string, giver op.Key) {
	if _, isNamed := k.naming(h); isNamed {
		return
	}
	origin, err := k.origin(ctx, h)
	if err != nil {
		return // The peer offers the value again.
	}
	origin.Group, origin.Author = group, cmp.Or(origin.Author, giver)
	k.mu.Lock()
	defer k.mu.Unlock()
	label := k.labelOf(h, origin)
	if k.wants[h] == nil && !k.vault.Has(h) && !k.erased.Has(h) && k.admit(h, label) {
		k.addWant(h, label)
	}
	if w := k.wants[h]; w != nil {
		w.offeredAt = time.Now()
	}
}

// endStaleTakes gives up the values that no row names, and that their givers have stopped offering.
func (k *Keeper) endStaleTakes() {
	for h, w := range k.wants {
		if _, isNamed := k.named[h]; w.isTaken() && !isNamed && !w.isClaimed && time.Since(w.offeredAt) > takePatience {
			k.endWant(w)
		}
	}
}

// isSought reports whether some peer is being asked for a value, or is yet to be, or has just given it.
func (k *Keeper) isSought(w *want) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range *k.sessions.Load() {
		if s.queue.has[w] {
			return true
		}
	}
	return w.isClaimed || w.errand.Load() != nil || k.wants[w.handle] != w
}

// demand puts a named value ahead of those that nobody waits for. It returns nil if the value is here.
// Otherwise the caller must call endDemand.
func (k *Keeper) demand(h value.Handle) (*want, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	w := k.wants[h]
	switch n, isNamed := k.named[h]; {
	case w != nil:
	case k.vault.Has(h):
		return nil, nil
	case !isNamed:
		return nil, ErrUnnamed
	case !k.admit(h, k.labelOf(h, n)):
		return nil, fmt.Errorf("%w: this device takes no more from %s", ErrQuota, n.Author.Short())
	default:
		w = k.addWant(h, k.labelOf(h, n))
		k.makeRoom()
	}
	if w.getters++; w.getters == 1 {
		k.seek(w)
	}
	return w, nil
}

// endDemand gives up a cached value that nobody waits for any more. What has come of it stays for the next try.
func (k *Keeper) endDemand(w *want) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if w.getters--; !w.isClaimed && !k.isStillWanted(w) {
		k.endWant(w)
	}
}

func (k *Keeper) isStillWanted(w *want) bool {
	_, isNamed := k.named[w.handle]
	isDue := (isNamed || w.isTaken()) && k.isCleared(w.handle)
	return isDue && !k.vault.Has(w.handle) && (w.getters > 0 || !k.isCached(w.handle, w.label))
}

// release ends a claim. If the value is whole by now, the peers that may read it are told.
func (k *Keeper) release(w *want) {
	k.mu.Lock()
	w.isClaimed = false
	if k.isStillWanted(w) {
		for s := range w.waiters {
			s.queue.add(w)
		}
		clear(w.waiters)
	} else {
		k.endWant(w)
	}
	k.mu.Unlock()
	if !k.vault.Has(w.handle) {
		return
	}
	if w.handle.IsSmall() {
		k.host.Changed()
	}
	for _, s := range *k.sessions.Load() {
		if s.currentPeer().reads(w.label.Group) {
			s.announce(w.handle, w.label)
		}
	}
}
