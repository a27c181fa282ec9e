package values

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
)

// This file keeps track of what peers say that they keep.
//
// A value of the device's own is shared from when a peer says that it keeps the value, until that keeper says otherwise or is revoked.
// Each new link begins with an audit, which asks the peer about the shared values. While a linked peer awaits a value that no linked
// peer keeps, the value counts as unshared too, since its keeper may be gone for good.

// A word is what a peer says about a value. These are also the bytes of a kindAudited.
type word byte

const (
	declines word = iota // It is no lasting home for the value. Silence counts as this.
	keeps
	awaits   // It lacks the value, and would keep it.
	needless // It says that no row names the value.
	holds    // It declines, but has a copy for now, or may not say whether it has.
)

const (
	// auditedAtOnce is how many handles fit one message, with a group's name.
	auditedAtOnce = 160
	auditPatience = answerTime / 2
	// auditGap is how long a peer's word stands on one link.
	auditGap = 24 * time.Hour
)

// An audit asks a peer about the device's own values, one message at a time. Only the session's answer uses it, but for the counts.
type audit struct {
	// due counts the times that the audit has had to start afresh, begun is that count when it last did, and done when it last ended.
	due, done atomic.Uint64
	begun     uint64
	// isAnswered is false for a peer of an earlier build, which knows only offers.
	isAnswered bool
	// asked is the values of the kindAudit with this number, which has no answer yet. Unasked is the rest, by group.
	number  uint64
	group   string
	asked   []value.Handle
	unasked map[string][]value.Handle
	// overdue fires when the question is to be repeated, since it may have found the peer's inbox full.
	overdue <-chan time.Time
}

// isSaid reports whether a linked member has given a word. The caller holds k.mu.
func (k *Keeper) isSaid(h value.Handle, w word) bool {
	for _, s := range *k.sessions.Load() {
		if s.words[h] == w && s.peer.Load().isMember() {
			return true
		}
	}
	return false
}

// takeNeedless reports whether a linked member has called a value unnamed since the last call. It has them asked again, since the row may come back.
// The caller holds k.mu.
func (k *Keeper) takeNeedless(h value.Handle) bool {
	isSaid := k.isSaid(h, needless)
	for _, s := range *k.sessions.Load() {
		if s.words[h] == needless {
			delete(s.words, h)
		}
	}
	return isSaid
}

// forgetWords has every peer asked again about a value. The caller holds k.mu.
func (k *Keeper) forgetWords(h value.Handle) {
	for _, s := range *k.sessions.Load() {
		delete(s.words, h)
	}
}

// hear takes in the peer's word about a value. The caller has checked that a peer which keeps the value may read it.
func (s *session) hear(h value.Handle, w word) {
	k, peer := s.keeper, s.peer.Load()
	k.mu.Lock()
	defer k.mu.Unlock()
	e, _ := k.vault.Entry(h)
	isOwn := e.Author == k.self
	if !e.IsWhole || !isOwn && !k.offered[h] || !peer.isMember() {
		return
	}
	delete(s.words, h)
	if w == keeps {
		delete(k.disowned, h)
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

// hearRequest takes back the word of a peer that has said that it keeps a value, and now asks for it.
func (s *session) hearRequest(h value.Handle) {
	e, _ := s.keeper.vault.Entry(h)
	s.keeper.mu.Lock()
	hadKept := s.words[h] == keeps || e.Keeper == s.peer.Load().Key
	s.keeper.mu.Unlock()
	if hadKept {
		s.hear(h, awaits)
	}
}

// hearUnnamed takes in that no row of the peer's names a value of a group that this device has left, unless the peer may only lack the row.
func (s *session) hearUnnamed(h value.Handle, hasWrite bool) {
	k := s.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	hasLiveWrite, isWritten := k.written[h]
	// With no write here, the group may have been dropped. But an author may also have stored a value for no row, and deletes nothing on this word.
	e, _ := k.vault.Entry(h)
	needsNoRow := !hasLiveWrite && (isWritten || e.Author == k.self) && k.sweptAt.Load() > 0
	if hasWrite || needsNoRow {
		k.disowned[h], s.words[h] = true, needless
	}
}

// setKeeper notes who keeps a value of the device's own. With the zero key, the value is offered again. The caller holds k.mu.
func (k *Keeper) setKeeper(h value.Handle, keeper op.Key) {
	e, _ := k.vault.Entry(h)
	e.Keeper, e.IsShared = keeper, keeper != op.Key{}
	_ = k.vault.Relabel(h, e.Label) // If that is lost, the next link's offers or audit make up for it.
	if e.IsShared {
		k.shared[h] = true
		return
	}
	delete(k.shared, h)
	delete(k.sent, h)
	k.forgetWords(h)
	k.remindPeers(false)
}

// checkKeepers takes back the words of the keepers that have been revoked.
func (k *Keeper) checkKeepers() {
	generation := k.host.Generation() + 1
	if k.keepersCheckedAt.Load() == generation {
		return
	}
	for keeper, kept := range k.listByKeeper() {
		if keeper != (op.Key{}) && k.host.IsRevoked(keeper) {
			k.mu.Lock()
			for _, h := range kept {
				k.setKeeper(h, op.Key{})
			}
			k.mu.Unlock()
		}
	}
	k.keepersCheckedAt.Store(generation)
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

// HasHeardPeers reports whether the count of unshared values rests on what the linked members say now.
// A member that is not the keeper of any value is waited for only a short time, since the first release knows no values.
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

// isAudited reports whether the peer fetches a group's values by its own rows, and answers audits. Then it needs no offers, which cost three times as much.
func (s *session) isAudited(group string) bool {
	return s.audit.isAnswered && s.peer.Load().reads(group)
}

// restartAudit is safe on any goroutine.
func (s *session) restartAudit() {
	s.audit.due.Add(1)
	s.remind(false)
}

// askAgain forgets all that the peer has said it keeps.
func (s *session) askAgain() {
	s.keeper.mu.Lock()
	maps.DeleteFunc(s.words, func(_ value.Handle, w word) bool { return w != awaits })
	s.keeper.mu.Unlock()
	s.restartAudit()
}

// resumeAudit starts the audit afresh if that is due. Otherwise it asks about the values that are unshared, or that the peer awaits.
func (s *session) resumeAudit() {
	k, a, peer := s.keeper, &s.audit, s.currentPeer()
	if !s.isOpen() || !peer.isMember() {
		return
	}
	due := a.due.Load()
	if a.begun == due && len(a.asked) > 0 {
		return
	}
	unshared := k.listUnshared(false)
	k.mu.Lock()
	a.unasked = map[string][]value.Handle{}
	for _, h := range unshared {
		if e, _ := k.vault.Entry(h); !k.shared[h] && s.words[h] != needless && a.isAnswered && peer.mayRead(e.Group) {
			a.unasked[e.Group] = append(a.unasked[e.Group], h)
		}
	}
	for h := range k.shared {
		e, _ := k.vault.Entry(h)
		isKeeper := e.Keeper == peer.Key
		isInDoubt := s.words[h] == awaits || a.begun != due && s.words[h] == declines && (isKeeper || !k.isSaid(h, keeps))
		switch {
		case !isInDoubt:
		case s.isAudited(e.Group) || a.isAnswered && isKeeper:
			a.unasked[e.Group] = append(a.unasked[e.Group], h)
		case isKeeper && peer.mayRead(e.Group):
			s.words[h] = awaits // That has the value offered.
		}
	}
	k.mu.Unlock()
	a.begun = due
	s.continueAudit()
}

// continueAudit asks about the next values, or ends the audit.
func (s *session) continueAudit() {
	a := &s.audit
	for group, handles := range a.unasked {
		count := min(len(handles), auditedAtOnce)
		if a.unasked[group] = handles[count:]; count == len(handles) {
			delete(a.unasked, group)
		}
		a.number++
		a.group, a.asked = group, handles[:count]
		s.sendAudit()
		return
	}
	a.asked, a.overdue = nil, nil
	a.done.Store(a.begun)
}

func auditMessage(number uint64, group string, handles []value.Handle) message {
	data := []byte(group)
	for _, h := range handles {
		data = h.Append(data)
	}
	return message{kind: kindAudit, number: number, offset: len(group), data: data}
}

func (s *session) sendAudit() {
	a := &s.audit
	s.send(auditMessage(a.number, a.group, a.asked))
	a.overdue = time.After(auditPatience)
}

func (s *session) hearAudit(m message) {
	if answer, isPoll := s.polls.LoadAndDelete(m.number); isPoll {
		answer.(chan []byte) <- m.data
		return
	}
	a := &s.audit
	if len(a.asked) == 0 || m.number != a.number || len(m.data) != len(a.asked) {
		return
	}
	for i, h := range a.asked {
		if w := word(m.data[i]); w == needless && !s.keeper.host.Follows(a.group) {
			s.hearUnnamed(h, true)
		} else if w == holds {
			s.hear(h, declines)
		} else {
			s.hear(h, min(w, awaits))
		}
	}
	if !s.keeper.host.Follows(a.group) { // Only the answer to an offer says whether a row names a value that is kept.
		s.keeper.mu.Lock()
		for _, h := range a.asked {
			if s.words[h] == keeps {
				delete(s.words, h)
			}
		}
		s.keeper.mu.Unlock()
	}
	s.continueAudit()
}
