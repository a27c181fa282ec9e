package transport

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A member that has yet to show its grant looks like any stranger, and may even share a
// stranger's address. But it has read the database, which a key that never had a grant has
// not. So a caller begins with a pass that proves as much, and that puts it first among strangers.

// pass is the note with which one key calls another, or nil if we do not hold the database.
func (m *Mesh) pass(caller, called op.Key) []byte {
	if m.config.Secret == nil {
		return nil
	}
	secret := m.config.Secret()
	if secret == nil {
		return nil
	}
	sum := sha256.Sum256(slices.Concat([]byte("tidewatch pass\x00"), secret, caller[:], called[:]))
	return append([]byte{notePass}, sum[:]...)
}

// notePassShown takes in a pass that came on an open link.
func (m *Mesh) notePassShown(l *Link, note []byte) {
	if subtle.ConstantTimeCompare(note, m.pass(l.Peer(), m.key)) == 1 {
		m.mu.Lock()
		defer m.mu.Unlock()
		l.slot.Insider = true
	}
}

// showsPass reads what a stranger for whom there was no room has to say first, and reports
// whether that is its pass. If so, nothing more has been read.
func (m *Mesh) showsPass(ctx context.Context, p *pipe) bool {
	note := m.pass(p.peer, m.key)
	if note == nil || m.isMember(p.peer) {
		return false
	}
	defer context.AfterFunc(ctx, p.close)()
	// The header comes byte by byte, since any other message may be shorter.
	got := make([]byte, len(note))
	for _, want := range (message{note, true}).appendHeader(nil) {
		if _, err := io.ReadFull(p, got[:1]); err != nil || got[0] != want {
			return false
		}
	}
	_, err := io.ReadFull(p, got)
	return err == nil && subtle.ConstantTimeCompare(got, note) == 1
}
