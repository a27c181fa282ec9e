package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"io"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A member that has yet to show its grant looks like any stranger, and may even share a
// stranger's address. But it has read the database, which a key that never had a grant has
// not. So a caller begins with a pass that proves as much, and that puts it first among strangers.
//
// A former member has read the database too. So when strangers compete for the slots, a caller
// with a pass is asked for its credentials before it is given one.

// pass is the note with which one key calls another, or nil if we do not hold the database.
func (m *Mesh) pass(caller, called op.Key) []byte {
	secret := m.secret()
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

// contestTime is how long after one stranger has kept another from a slot each is heard out before it gets one.
// A free slot is not safe then, since a caller could hang up in order to displace whoever takes it.
const contestTime = 10 * time.Minute

func (m *Mesh) isContested() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.contestedAt.IsZero() && time.Since(m.contestedAt) < contestTime
}

// hearOut reads a stranger's pass, if it has one, and then asks for its credentials. All that it
// reads is left in the pipe for the link.
func (m *Mesh) hearOut(ctx context.Context, p *pipe) (from origin, err error) {
	defer context.AfterFunc(ctx, p.close)()
	var heard bytes.Buffer
	r := io.TeeReader(io.LimitReader(p, unreadBytes), &heard)
	from.insider, err = showsPass(r, m.pass(p.peer, m.key))
	if err == nil && from.insider && m.config.Vouch != nil {
		from.vouched, err = m.challenge(p, bufio.NewReader(r))
	}
	p.unread = heard.Bytes()
	return from, cmp.Or(err, ctx.Err())
}

// showsPass reports whether a stream begins with that pass.
func showsPass(r io.Reader, pass []byte) (bool, error) {
	// The header comes byte by byte, since any other message may be shorter.
	got := make([]byte, len(pass))
	for _, want := range (message{body: pass, isNote: true}).appendHeader(nil) {
		if _, err := io.ReadFull(r, got[:1]); err != nil || got[0] != want {
			return false, err
		}
	}
	_, err := io.ReadFull(r, got)
	return err == nil && subtle.ConstantTimeCompare(got, pass) == 1, err
}

// challenge asks a caller for its credentials, and reports whether they show it to be a member.
func (m *Mesh) challenge(p *pipe, r *bufio.Reader) (vouched bool, err error) {
	note := m.challengeNote(m.key, p.peer)
	if err := p.writeAll(append(message{body: note, isNote: true}.appendHeader(nil), note...)); err != nil {
		return false, err
	}
	var credentials []byte
	for {
		body, isNote, err := readMessage(r)
		switch {
		case err != nil:
			return false, err
		case !isNote || len(body) == 0 || body[0] != noteCredentials:
		case len(body) > 1:
			credentials = append(credentials, body[1:]...)
		default:
			return len(credentials) > 0 && m.config.Vouch(p.peer, credentials), nil
		}
	}
}

// challengeNote has the pass of the one who asks, since credentials are shown only to those who have read the database.
func (m *Mesh) challengeNote(asker, asked op.Key) []byte {
	return append([]byte{noteChallenge}, m.pass(asker, asked)...)
}

// credentialBytes is the most that answers a challenge. It leaves room for the caller's other first words.
const credentialBytes = unreadBytes * 3 / 4

// answerChallenge shows this device's credentials to a replica that it has called, once.
func (m *Mesh) answerChallenge(l *Link, note []byte) {
	if !l.outbound || l.challenged.Swap(true) {
		return
	}
	m.spawn(func() {
		var credentials []byte
		isInsider := m.secret() != nil && subtle.ConstantTimeCompare(note, m.challengeNote(l.Peer(), m.key)) == 1
		if isInsider && m.config.Credentials != nil {
			credentials = m.config.Credentials(l.Peer())
		}
		if len(credentials) <= credentialBytes {
			for part := range slices.Chunk(credentials, limit.NoteBytes-1) {
				l.sendNote(append([]byte{noteCredentials}, part...))
			}
		}
		l.sendNote([]byte{noteCredentials})
	})
}
