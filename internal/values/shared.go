package values

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// This file keeps track of which of the device's own values a peer keeps. Nothing here lets a copy go.
//
// A value is shared from when a peer says that it keeps the value, until that keeper says otherwise, is wiped, is revoked or loses the value's role,
// until any peer hands the value back, or until the keeper has not renewed its word for wordLife.
// While a linked peer awaits a value that no linked peer keeps, the value counts as unshared too, since its keeper may be gone for good.

// isSaid reports whether a linked member has given a word. The caller holds k.mu.
func (k *Keeper) isSaid(h value.Handle, w word) bool {
	for _, s := range *k.sessions.Load() {
		if s.words[h] == w && s.peer.Load().isMember() {
			return true
		}
	}
	return false
}

// forgetWords has every peer asked again about a value. The caller holds k.mu.
func (k *Keeper) forgetWords(h value.Handle) {
	for _, s := range *k.sessions.Load() {
		delete(s.words, h)
	}
}

// hear takes in the peer's word about a value. The caller holds k.mu, and has checked that a peer which keeps the value may read it.
func (s *session) hear(h value.Handle, w word) {
	k, peer := s.keeper, s.peer.Load()
	e, _ := k.vault.Entry(h)
	isOwn := e.Author == k.self
	if !e.IsWhole || !isOwn && !k.offered[h] || !peer.isMember() {
		return
	}
	if !peer.Clearance.Admits(h) {
		w = declines
	}
	delete(s.words, h)
	if isOwn && w == keeps && (e.Keeper == peer.Key || e.Keeper == op.Key{}) {
		k.renewedAtMs[peer.Key] = time.Now().UnixMilli()
	}
	if isOwn && w != keeps && e.Keeper == peer.Key {
		k.setKeeper(h, op.Key{})
	} else if isOwn && w == keeps && e.Keeper == (op.Key{}) {
		k.setKeeper(h, peer.Key)
	}
	if isNews := k.offered[h] || !k.isSaid(h, keeps); w != declines && isNews {
		s.words[h] = w
	}
}

// hearHave takes in an announcement. IsReadable says that the peer may read the device's copy.
func (s *session) hearHave(m message, isReadable bool) {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	if m.number == mayEvict {
		s.hear(m.handle, declines)
	} else if isReadable && !s.handedBack[m.handle] {
		s.hear(m.handle, keeps)
	}
}

// hearRequest takes back the word of a peer that has said that it keeps a value, and now asks for it.
func (s *session) hearRequest(h value.Handle) {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	if s.peer.Load().isMember() {
		delete(s.handedBack, h)
	}
	if e, _ := s.keeper.vault.Entry(h); s.words[h] == keeps || e.Keeper == s.peer.Load().Key {
		s.hear(h, awaits)
	}
}

// takeBack comes before the answer that lets the peer delete its copies of some values. Those of the device's own are unshared until a peer
// vouches anew. That holds whoever their keeper is, since the keeper may have handed its copies to this peer. Only the session's answer calls takeBack.
func (s *session) takeBack(confirmed []value.Handle) {
	k, isMember := s.keeper, s.currentPeer().isMember()
	var relabelled []value.Handle
	k.mu.Lock()
	for _, h := range confirmed {
		e, _ := k.vault.Entry(h)
		isRepeat := !isMember && s.handedBack[h] // A former member gets no new copy, and must not keep a value unshared.
		if e.Author != k.self || isRepeat {
			continue
		}
		s.handedBack[h] = true
		if e.IsShared {
			k.setKeeper(h, op.Key{})
			relabelled = append(relabelled, h)
		}
	}
	k.mu.Unlock()
	s.renumberAudit()
	if len(relabelled) > 0 { // No later audit could correct a label that names a keeper who has gone.
		k.helpers.Go(func() { k.syncLabels(relabelled) })
	}
}

func (k *Keeper) syncLabels(handles []value.Handle) {
	for _, h := range handles {
		if err := k.vault.Sync(h); err != nil && !errors.Is(err, vault.ErrAbsent) {
			k.logger.Warn("cannot save that a value is unshared", "error", err)
			return
		}
	}
}

// setKeeper notes who keeps a value of the device's own. With the zero key, the peers are asked about the value again. The caller holds k.mu.
func (k *Keeper) setKeeper(h value.Handle, keeper op.Key) {
	e, _ := k.vault.Entry(h)
	e.Keeper, e.IsShared = keeper, keeper != op.Key{}
	_ = k.vault.Relabel(h, e.Label) // If that is lost, the next link's audit makes up for it.
	if e.IsShared {
		k.shared[h] = true
		return
	}
	delete(k.shared, h)
	delete(k.sent, h)
	k.forgetWords(h)
	k.remindPeers(false)
}

// checkKeepers takes back the words of the keepers that have been revoked, or have lost a value's role.
func (k *Keeper) checkKeepers() {
	generation := k.host.Generation() + 1
	if k.keepersCheckedAt.Load() == generation {
		return
	}
	for keeper, kept := range k.listByKeeper() {
		if keeper == (op.Key{}) {
			continue
		}
		if !k.host.IsRevoked(keeper) {
			kept = slices.DeleteFunc(kept, k.host.Clearance(keeper).Admits)
		}
		k.mu.Lock()
		for _, h := range kept {
			k.setKeeper(h, op.Key{})
		}
		k.mu.Unlock()
	}
	k.keepersCheckedAt.Store(generation)
}

// ForgetKeeper takes back the words of a keeper, such as one that has said that it is being wiped.
func (k *Keeper) ForgetKeeper(keeper op.Key) {
	kept := k.listByKeeper()[keeper]
	k.mu.Lock()
	for _, h := range kept {
		k.setKeeper(h, op.Key{})
	}
	k.mu.Unlock()
	k.syncLabels(kept)
}

// wordLife is how long a keeper's word stands by the calendar, if no audit renews it. A keeper that has lost its disk says nothing, as does one that is away.
const wordLife = 7 * auditGap

// lapseWords takes back the words of the keepers that have long been silent. A wrong clock only has the peers asked again.
func (k *Keeper) lapseWords() {
	byKeeper, now := k.listByKeeper(), time.Now()
	var lapsed []op.Key
	k.mu.Lock()
	maps.DeleteFunc(k.renewedAtMs, func(keeper op.Key, _ int64) bool { return byKeeper[keeper] == nil })
	for keeper := range byKeeper {
		k.renewedAtMs[keeper] = min(cmp.Or(k.renewedAtMs[keeper], now.UnixMilli()), now.UnixMilli())
		if now.Sub(time.UnixMilli(k.renewedAtMs[keeper])) > wordLife {
			lapsed = append(lapsed, keeper)
		}
	}
	k.mu.Unlock()
	for _, keeper := range lapsed {
		k.ForgetKeeper(keeper)
	}
}

func (k *Keeper) listByKeeper() map[op.Key][]value.Handle {
	k.mu.Lock()
	defer k.mu.Unlock()
	byKeeper := map[op.Key][]value.Handle{}
	for h := range k.shared {
		e, _ := k.vault.Entry(h)
		byKeeper[e.Keeper] = append(byKeeper[e.Keeper], h)
	}
	return byKeeper
}

// listUnshared lists the device's own values that wait for a peer to keep them. Unless all are wanted, it leaves out those that no row names.
func (k *Keeper) listUnshared(wantsAll bool) (unshared []value.Handle) {
	waiting := k.vault.Unshared()
	k.mu.Lock()
	for _, s := range *k.sessions.Load() {
		for h, w := range s.words {
			if w == awaits && !k.isSaid(h, keeps) {
				waiting[h], _ = k.vault.Entry(h)
			}
		}
	}
	k.mu.Unlock()
	standingOf := k.standings()
	for h, e := range waiting {
		hasLeft := standingOf(e.Group) == Left
		k.mu.Lock()
		_, isNamed := k.named[h]
		if e.Author == k.self && (wantsAll || isNamed || hasLeft && !k.isDisowned(h)) {
			unshared = append(unshared, h)
		}
		k.mu.Unlock()
	}
	return unshared
}

// countUnconfirmed counts the named values, but for the unshared, that rest on the word of a keeper which is not linked.
func (k *Keeper) countUnconfirmed(unshared []value.Handle) (count int) {
	byKeeper, isUnshared := k.listByKeeper(), map[value.Handle]bool{}
	for _, p := range k.host.Peers() {
		delete(byKeeper, p.Key)
	}
	for _, h := range unshared {
		isUnshared[h] = true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, kept := range byKeeper {
		for _, h := range kept {
			if _, isNamed := k.named[h]; isNamed && !isUnshared[h] && !k.isSaid(h, keeps) {
				count++
			}
		}
	}
	return count
}

// HasHeardPeers reports whether the count of unshared values rests on what the linked members say now.
// A member that is not the keeper of any value is waited for only a short time, since it may never answer.
func (k *Keeper) HasHeardPeers() bool {
	byKeeper := k.listByKeeper()
	if len(byKeeper) == 0 {
		return true
	}
	sessions := *k.sessions.Load()
	return !slices.ContainsFunc(k.host.Peers(), func(p Peer) bool {
		s := sessions[p.Link]
		if p.IsFormer || s == nil {
			return !p.IsFormer
		}
		isHeard := s.audit.done.Load() == cmp.Or(s.audit.due.Load(), 1)
		return !isHeard && (byKeeper[p.Key] != nil || time.Since(s.began) < answerTime)
	})
}
