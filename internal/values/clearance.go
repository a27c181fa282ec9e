package values

import (
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// A confidential value names a role in its handle. Its *readers* are the keys that have that role for the value's group, by this
// device's log as it is now. A device gives the bytes only to a reader, and fetches, shows or vouches for the value only while it
// is a reader itself. What it holds besides stays until it is erased or released, as any lasting copy does, and readers may fetch it.
//
// journal/confidential-values.md has the reasons, and every route by which bytes leave a device.

var (
	// ErrNotCleared refuses a read of a confidential value on a device that lacks the value's role.
	ErrNotCleared = fmt.Errorf("%w: the value is confidential, and this device does not have its role in its group", schema.ErrForbidden)
	// ErrConfidential refuses an export that may have confidential values, unless its owner has asked for them.
	ErrConfidential = fmt.Errorf("%w: the file would have confidential values, which whoever gets it can read; "+
		"ask for them with confidential (--confidential), and encrypt the file (--encrypt-to)", schema.ErrForbidden)
)

// An ownClearance is the device's, as of one of the host's generations.
type ownClearance struct {
	value.Clearance
	generation uint64
}

// isCleared goes by the last reviewClearance, and so may be called under k.mu.
func (k *Keeper) isCleared(h value.Handle) bool {
	return !h.IsConfidential() || k.clearance.Load().Admits(h)
}

// MayShow reports whether the device may now show a value to its clients.
func (k *Keeper) MayShow(h value.Handle) bool {
	if h.IsConfidential() {
		k.reviewClearance()
	}
	return k.isCleared(h)
}

// reviewClearance takes in a role that the device has gained or lost. The caller does not hold k.mu.
func (k *Keeper) reviewClearance() {
	if k.clearance.Load().generation == k.host.Generation() {
		return
	}
	k.clearing.Lock()
	defer k.clearing.Unlock()
	now := &ownClearance{generation: k.host.Generation()}
	now.Clearance = k.host.Clearance(k.self)
	if before := k.clearance.Swap(now); before.Equal(now.Clearance) {
		return
	}
	k.mu.Lock()
	for h, w := range k.wants {
		if !w.isClaimed && !k.isCleared(h) {
			k.endWant(w)
		}
	}
	cached := k.vault.Entries()
	maps.DeleteFunc(cached, func(h value.Handle, e vault.Entry) bool { return k.isCleared(h) || !k.isEvictable(h, e) })
	if err := k.remove(slices.Collect(maps.Keys(cached))...); err != nil {
		k.logger.Warn("cannot evict values", "error", err)
	}
	k.seekMissing(slices.Collect(maps.Keys(k.named)))
	k.mu.Unlock()
	k.host.Changed()
}

// forgetUncleared drops what the peer has said about the values that it may no longer read.
func (s *session) forgetUncleared() {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	peer := s.peer.Load()
	maps.DeleteFunc(s.words, func(h value.Handle, w word) bool { return w != needless && !peer.Clearance.Admits(h) })
}

// Uncleared counts, by group, the confidential values of other authors that the device holds and may not read.
func (k *Keeper) Uncleared() map[string]int {
	k.reviewClearance()
	byGroup := map[string]int{}
	for h, e := range k.vault.Confidential() {
		if e.Author != k.self && !k.isCleared(h) {
			byGroup[e.Group]++
		}
	}
	return byGroup
}

// Uncarried counts, by group, the device's own confidential values that are unshared, and that no linked member may read.
// It counts none while no member is linked, since every value then waits alike.
func (k *Keeper) Uncarried() map[string]int {
	var members []*Peer
	for _, s := range *k.sessions.Load() {
		if peer := s.peer.Load(); peer.isMember() {
			members = append(members, peer)
		}
	}
	if len(members) == 0 {
		return nil
	}
	byGroup := map[string]int{}
	for h, e := range k.vault.Unshared() {
		if !h.IsConfidential() || e.Author != k.self {
			continue
		}
		mayCarry := func(p *Peer) bool { return p.mayHave(h, e.Group) }
		if _, isNamed := k.naming(h); isNamed && !slices.ContainsFunc(members, mayCarry) {
			byGroup[e.Group]++
		}
	}
	return byGroup
}

// refuseConfidential goes by all that the file's reader could be given, since a file's values are chosen only after its operations.
func (k *Keeper) refuseConfidential(x Export) error {
	if x.IsConfidential {
		return nil
	}
	for h := range k.vault.Confidential() {
		if x.Gives == nil || x.MayRead(h) {
			return ErrConfidential
		}
	}
	return nil
}

// Withheld counts the confidential values in some groups that a reader may not be given.
func (k *Keeper) Withheld(mayRead func(value.Handle) bool, hasGroup func(string) bool) (count int) {
	for h, e := range k.vault.Confidential() {
		if e.IsWhole && hasGroup(e.Group) && !mayRead(h) {
			count++
		}
	}
	return count
}
