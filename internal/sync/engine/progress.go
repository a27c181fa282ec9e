package engine

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file carries the notes that devices leave with their peers. The Engine's owner signs, keeps and judges them.

// A Notary keeps the notes of a replica and of its peers.
type Notary interface {
	// Own is this device's latest note, or false if there is none to leave yet.
	Own() (wire.Note, bool)
	// Keep takes a member's note, and Kept gives back the latest of a key's.
	Keep(member op.Key, n wire.Note)
	Kept(k op.Key) (wire.Note, bool)
	// Returned takes a note that a peer says is this device's.
	Returned(n wire.Note)
}

// noting is a link's part in that.
type noting struct {
	noteLeft    wire.Note // the last of ours that the peer has been sent
	noteLeftAt  time.Time
	hasReturned bool // The peer has handed a note back, which it may do once.
}

// returnNote comes before anything else that a link is sent after the greeting, so the peer hears of a rollback before it is level.
func (l *link) returnNote() {
	if notary := l.engine.config.Notary; notary != nil {
		if n, isKept := notary.Kept(l.peer.Key); isKept {
			l.out.add(&wire.Progress{IsYours: true, Note: n})
		}
	}
}

// leaveNote sends a member this device's latest note, limit.NoteGap after the last, or a little sooner with a frame that is going anyway.
func (l *link) leaveNote(now time.Time) {
	e := l.engine
	if e.config.Notary == nil || !l.permit.member || !l.greeted() {
		return
	}
	due := l.noteLeftAt.Add(limit.NoteGap)
	if wait := due.Sub(now); wait > limit.NoteGap/4 || wait > 0 && l.out.size() == 0 {
		e.wakeBy(due)
		return
	}
	if n, isSigned := e.config.Notary.Own(); isSigned && n != l.noteLeft {
		l.noteLeft, l.noteLeftAt = n, now
		l.out.add(&wire.Progress{Note: n})
	}
}

func (l *link) onProgress(m *wire.Progress) {
	switch notary := l.engine.config.Notary; {
	case notary == nil:
	case m.IsYours && !l.hasReturned:
		l.hasReturned = true
		notary.Returned(m.Note)
	case !m.IsYours && l.permit.member:
		notary.Keep(l.peer.Key, m.Note)
	}
}
