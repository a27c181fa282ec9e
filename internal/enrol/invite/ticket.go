// Package invite lets a device in without anyone copying its key by hand.
//
// The inviter notes a secret in its [Book], and hands it out in a [Ticket]. The new
// device dials the inviter, which proves the key in the ticket, and shows the
// secret. The inviter then grants the key that the caller proved in the handshake.
// So a ticket holds no private key, and is worth nothing once it is used.
package invite

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Why a ticket does not work.
var (
	ErrWrong   = errors.New("wrong ticket")
	ErrUsed    = errors.New("used ticket")
	ErrVoid    = errors.New("void ticket")
	ErrExpired = errors.New("expired ticket")
)

// A Secret is what makes a ticket good.
type Secret [16]byte

// A Ticket is all that a new device needs in order to ask to be let in.
type Ticket struct {
	DB      op.ID
	Inviter op.Key
	Secret  Secret
	Expires time.Time // in whole seconds, for messages: the inviter's book decides
	Addrs   []string
}

const (
	prefix   = "TW4"
	sumBytes = 4
	lastTime = 1 << 40 // in Unix seconds; far off, and within what time.Time can spell
)

// Base 32 survives a change of case, and in capitals takes a QR code's dense mode.
var digits = base32.StdEncoding.WithPadding(base32.NoPadding)

func (t Ticket) String() string {
	b := append(append(t.DB[:], t.Inviter[:]...), t.Secret[:]...)
	b = codec.AppendInt(codec.AppendInt(b, t.Expires.Unix()), len(t.Addrs))
	for _, addr := range t.Addrs {
		b = codec.AppendBytes(b, addr)
	}
	return strings.ToLower(prefix + digits.EncodeToString(append(b, checksum(b)...)))
}

func checksum(b []byte) []byte {
	sum := sha256.Sum256(b)
	return sum[:sumBytes]
}

// oldPrefixes began the tickets of builds with an earlier format or protocol. The prefix changes with either, so that no such build spends a ticket.
var oldPrefixes = []string{"TW1", "TW2", "TW3"}

// Parse reads what String wrote, in either case, and with any white space that
// copying put into it. Its errors wrap ErrWrong.
func Parse(text string) (Ticket, error) {
	text = strings.ToUpper(strings.Join(strings.Fields(text), ""))
	if slices.ContainsFunc(oldPrefixes, func(old string) bool { return strings.HasPrefix(text, old) }) {
		return Ticket{}, fmt.Errorf("%w: it was made by an older build, whose databases this one cannot read", ErrWrong)
	}
	body, ok := strings.CutPrefix(text, prefix)
	if !ok {
		return Ticket{}, fmt.Errorf("%w: a ticket starts with %s", ErrWrong, strings.ToLower(prefix))
	}
	b, err := digits.DecodeString(body)
	end := len(b) - sumBytes
	if err != nil || end < 0 || !bytes.Equal(b[end:], checksum(b[:end])) {
		return Ticket{}, fmt.Errorf("%w: it is mistyped or cut short; copy it again", ErrWrong)
	}
	return decode(b[:end])
}

func decode(b []byte) (t Ticket, err error) {
	r := codec.NewReader(b)
	r.Fill(t.DB[:])
	r.Fill(t.Inviter[:])
	r.Fill(t.Secret[:])
	t.Expires = time.Unix(int64(r.AtMost(lastTime, "the expiry")), 0)
	for range r.Count(limit.TicketAddrs, 1, "addresses") {
		t.Addrs = append(t.Addrs, string(r.Bytes(limit.TicketAddrBytes, "an address")))
	}
	if err := r.Finish(); err != nil {
		return Ticket{}, fmt.Errorf("%w: %w", ErrWrong, err)
	}
	return t, nil
}

// Expired is the error for t once its time is up.
func (t Ticket) Expired() error {
	return fmt.Errorf("%w: it was good until %s; ask for a new one", ErrExpired, t.Expires.Format("2006-01-02 15:04:05 MST"))
}

// MarshalText is String.
func (t Ticket) MarshalText() ([]byte, error) { return []byte(t.String()), nil }
