package values

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/value"
)

// This file asks a peer which values it keeps, and inspect.go answers. The peer fetches what it awaits.
//
// Each link begins with an audit of the device's own values. After each sweep the peer is asked about those that are still unshared,
// and about the values in left groups that it has not yet said that it keeps.

const (
	// auditedAtOnce is how many confidential handles fit one message, with a group's name.
	auditedAtOnce = 128
	auditPatience = answerTime / 2
	// auditGap is how long a peer's word stands on one link.
	auditGap = 24 * time.Hour
)

// An audit asks a peer about values, one message at a time. Only the session's answer uses it, but for the counts.
type audit struct {
	// due counts the times that the audit has had to start afresh, begun is that count when it last did, and done when it last ended.
	due, done atomic.Uint64
	begun     uint64
	// isOwed is set if the session was reminded while a question was open. The audit is then resumed as soon as it ends.
	isOwed bool
	// asked is the values of the kindAudit with this number, which has no answer yet. Unasked is the rest, by group.
	number  uint64
	group   string
	asked   []value.Handle
	unasked map[string][]value.Handle
	// overdue fires when the question is to be repeated, since it may have found the peer's inbox full.
	overdue <-chan time.Time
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

// resumeAudit starts the audit afresh if that is due. Otherwise it asks about the values that wait for the peer's word.
func (s *session) resumeAudit() {
	a, peer := &s.audit, s.currentPeer()
	if !s.isOpen() || !peer.isMember() {
		return
	}
	due := a.due.Load()
	if a.isOwed = a.begun == due && len(a.asked) > 0; a.isOwed {
		return
	}
	a.unasked = s.keeper.listByGroup(s.listInQuestion(peer, a.begun != due))
	a.begun = due
	s.continueAudit()
}

// listInQuestion lists the values to ask the peer about. A fresh audit also has the shared values.
func (s *session) listInQuestion(peer *Peer, isFresh bool) []value.Handle {
	k := s.keeper
	unshared := k.listUnshared(false)
	k.mu.Lock()
	defer k.mu.Unlock()
	inQuestion := map[value.Handle]bool{}
	for _, h := range slices.AppendSeq(unshared, maps.Keys(k.offered)) {
		e, _ := k.vault.Entry(h)
		isAnswered := s.words[h] == needless || k.offered[h] && s.words[h] == keeps || !k.offered[h] && k.shared[h]
		if !isAnswered && h.IsOf(e.Group) && peer.mayRead(e.Group) {
			inQuestion[h] = true
		}
	}
	for h := range k.shared {
		e, _ := k.vault.Entry(h)
		isKeeper := e.Keeper == peer.Key
		var isInDoubt bool
		switch {
		case s.words[h] != declines:
			isInDoubt = s.words[h] == awaits
		case isFresh:
			isInDoubt = isKeeper || !k.isSaid(h, keeps)
		default: // A peer whose word was not noted may keep what a later peer awaits.
			isInDoubt = k.isSaid(h, awaits) && !k.isSaid(h, keeps)
		}
		if isInDoubt && (isKeeper || peer.reads(e.Group)) {
			inQuestion[h] = true
		}
	}
	return slices.Collect(maps.Keys(inQuestion))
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
	if a.isOwed {
		s.remind(false)
	}
}

// question makes a kindAudit or a kindOffer.
func question(kind kind, number uint64, group string, handles []value.Handle) message {
	data := []byte(group)
	for _, h := range handles {
		data = h.Append(data)
	}
	return message{kind: kind, number: number, offset: len(group), data: data}
}

func (s *session) sendAudit() {
	a := &s.audit
	s.send(question(kindAudit, a.number, a.group, a.asked))
	a.overdue = time.After(auditPatience)
}

// renumberAudit repeats the open question, if any, so that no answer counts which the peer may have made up before now.
func (s *session) renumberAudit() {
	if a := &s.audit; len(a.asked) > 0 {
		a.number++
		s.sendAudit()
	}
}

func (s *session) hearAudit(m message) {
	k, a := s.keeper, &s.audit
	if len(a.asked) == 0 || m.number != a.number || len(m.data) != len(a.asked) {
		return
	}
	hasLeft := !k.host.Follows(a.group)
	k.mu.Lock()
	for i, h := range a.asked {
		s.hear(h, min(word(m.data[i]&wordBits), awaits))
		// A peer with no write of the handle may only lack the row, as it surely does if this device has a live write.
		isUnwritten := m.data[i]&noteUnwritten != 0 && !k.written[h] && k.sweptAt.Load() > 0
		if hasLeft && (m.data[i]&noteUnnamed != 0 || isUnwritten) {
			s.words[h] = needless
		}
	}
	k.mu.Unlock()
	s.continueAudit()
}
