package values

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// This file answers audits. A device says that it keeps a value only if it has just fetched its copy, or has read the copy during the link.

// verifiedFor is how long a reading of a whole value stands, so that offers and audits cannot keep the disk busy.
const verifiedFor = 10 * time.Minute

// verify reads a whole value unless that was done lately and during this session, and reports whether the value is sound.
// The sessions take turns, so they use one core and one value's memory between them.
func (s *session) verify(h value.Handle) bool {
	k := s.keeper
	k.mu.Lock()
	last := k.verifiedAt[h]
	k.mu.Unlock()
	if time.Since(last) < verifiedFor && !last.Before(s.began) {
		return true
	}
	if k.verifying.Acquire(s.life, 1) != nil {
		return false
	}
	defer k.verifying.Release(1)
	if _, err := k.read(h, 0, h.BodyBytes()); err != nil {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.verifiedAt[h] = time.Now()
	return true
}

// An inspection is a peer's kindAudit.
type inspection struct {
	number  uint64
	group   string
	handles []value.Handle
	// isUnread has the whole values that inspect has failed to read. A damaged value is whole no longer.
	isUnread map[value.Handle]bool
}

// queueAudit replaces any question that still waits, since a peer heeds only the answer to its last.
func (s *session) queueAudit(m message) {
	if m.offset > len(m.data) {
		return
	}
	in := inspection{number: m.number, group: string(m.data[:m.offset]), isUnread: map[value.Handle]bool{}}
	for h, rest, ok := value.Cut(m.data[m.offset:]); ok; h, rest, ok = value.Cut(rest) {
		in.handles = append(in.handles, h)
	}
	select {
	case <-s.uninspected:
	default:
	}
	s.uninspected <- in
}

// inspect reads the values of the peer's audits, while the session goes on answering other requests.
func (s *session) inspect(ctx context.Context) {
	for {
		var in inspection
		select {
		case <-ctx.Done():
			return
		case in = <-s.uninspected:
		}
		for _, h := range in.handles {
			e, _ := s.keeper.vault.Entry(h)
			in.isUnread[h] = e.IsWhole && s.mayVouch(h, e, in.group) && !s.verify(h) && s.keeper.vault.Has(h)
		}
		select {
		case <-ctx.Done():
		case s.inspected <- in:
		}
	}
}

// mayKnow reports whether the peer may read a value, or has written it.
func (s *session) mayKnow(h value.Handle, e vault.Entry, group string) bool {
	peer := s.currentPeer()
	return h.IsOf(group) && (peer.mayRead(group) || peer.Key == e.Author)
}

// mayVouch reports whether the device is also a lasting home for the value.
func (s *session) mayVouch(h value.Handle, e vault.Entry, group string) bool {
	return s.mayKnow(h, e, group) && s.keeper.wouldKeep(h, vault.Label{Group: group, Author: e.Author})
}

func (s *session) answerAudit(in inspection) {
	k := s.keeper
	knowsRows := k.host.Standing(in.group) >= Whole
	answer := message{kind: kindAudited, number: in.number}
	for _, h := range in.handles {
		e, _ := k.vault.Entry(h)
		k.mu.Lock()
		isOverQuota := k.overQuota[h]
		_, isWritten := k.written[h]
		_, isNamed := k.named[h]
		k.mu.Unlock()
		w := declines
		switch {
		case isOverQuota || !s.mayVouch(h, e, in.group):
			if e.IsWhole || !s.mayKnow(h, e, in.group) {
				w = holds
			}
		case e.IsWhole && !in.isUnread[h]:
			w = keeps
		case knowsRows && isWritten && !isNamed:
			w = needless
		default:
			w = awaits
			s.askFor(h)
		}
		answer.data = append(answer.data, byte(w))
	}
	s.send(answer)
}
