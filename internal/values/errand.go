package values

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/value"
)

// This file lets a phone get a large value that only its peers' peers have. Once every peer has said that it lacks
// the value, the phone sends one peer after another on an errand. That peer fetches the value into its cache, and announces it as usual.
// An errand is never passed on, and only one runs for a value at a time, so one request cannot fill a whole group's caches.

const (
	// mostErrands bounds those that a device runs for one peer at once.
	mostErrands = 4
	// A peer has as long for an errand as its value takes at errandRate, in bytes a second.
	errandRate = 16 << 10
	// Errands may take one part in errandShare of a cache at a time. What they bring is evicted first, so
	// peers cannot crowd out more than that of what the owner has read.
	errandShare = 4
)

var beforeAllReads = time.Time{}.Add(-time.Second)

// An errand is one peer's attempt to fetch a value for this device.
type errand struct {
	runner *session
	// ended gets a token once the peer has said that it is done.
	ended chan struct{}
}

// sendErrands begins to send the peers for a value, and reports whether it has. The errands outlast the caller's
// demand, so that a later Get finds the value or joins them.
func (k *Keeper) sendErrands(w *want) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	sessions := *k.sessions.Load()
	if w.hasErrands || w.handle.IsSmall() || len(sessions) == 0 {
		return false
	}
	w.hasErrands = true
	w.getters++
	go func() {
		defer k.endDemand(w)
		for _, s := range sessions {
			if peer := s.currentPeer(); peer.reads(w.label.Group) && peer.Clearance.Admits(w.handle) && s.sendErrand(w) {
				break
			}
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		w.hasErrands = false
	}()
	return true
}

// sendErrand reports whether the value has come.
func (s *session) sendErrand(w *want) bool {
	e := &errand{s, make(chan struct{}, 1)}
	w.errand.Store(e)
	s.send(message{kind: kindFetch, handle: w.handle})
	select {
	case <-e.ended:
	case <-w.done:
	case <-s.life.Done():
	case <-time.After(answerTime + time.Duration(w.handle.Size/errandRate)*time.Second):
	}
	w.errand.Store(nil)
	s.askFor(w.handle)
	return s.keeper.await(s.life, w, 0) == nil
}

// endErrand hears that the peer is done with its errand for a value.
func (s *session) endErrand(h value.Handle) {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	if w := s.keeper.wants[h]; w != nil {
		if e := w.errand.Load(); e != nil && e.runner == s {
			signal(e.ended)
		}
	}
}

// runErrand fetches a value for the peer, if this device may, and tells the peer when it is done.
func (s *session) runErrand(h value.Handle) {
	k, done := s.keeper, message{kind: kindFetched, handle: h}
	n, isNamed := k.naming(h)
	peer := s.currentPeer()
	areReaders := peer.reads(n.Group) && peer.Clearance.Admits(h) && k.isCleared(h)
	isWilling := isNamed && areReaders && !k.host.IsThrifty() && s.errands.Load() < mostErrands
	if !isWilling || !k.reserveErrand(h) {
		s.send(done)
		return
	}
	s.errands.Add(1)
	w, _ := k.demand(h) // The peer asks for the value next, and so learns of a failure.
	go func() {
		if w != nil {
			_ = k.await(s.life, w, 0)
			k.endDemand(w)
		}
		k.mu.Lock()
		k.errandBytes -= int64(h.Size)
		k.mu.Unlock()
		s.errands.Add(-1)
		s.send(done)
	}()
}

// reserveErrand counts a value among errandBytes, and reports whether the value is missing and fits there.
func (k *Keeper) reserveErrand(h value.Handle) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.vault.Has(h) || k.CacheBytes > 0 && k.errandBytes+int64(h.Size) > k.CacheBytes/errandShare {
		return false
	}
	k.errandBytes += int64(h.Size)
	if k.readAt[h].IsZero() {
		k.readAt[h] = beforeAllReads
	}
	return true
}
