package receipt

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// A token's text is its version and then each receipt, the oldest first, joined by separators.
const (
	version   = "s1"
	separator = "~"
)

// These bound a token, which has to fit in the 4 KB that proxies allow for an answer's headers. The oldest receipts give way.
const (
	MostReceipts = 24
	MostBytes    = 3000
)

// A Token is one client's receipts. The zero Token has none. It is safe on any goroutine.
type Token struct {
	mu      sync.Mutex
	entries []entry // the oldest first
}

type entry struct {
	Receipt
	// heldBy is the last issuer that has made the receipt or found it true. It stays true there, since a log only grows while it is open.
	heldBy *Issuer
}

// MarshalText gives the token as text that needs no quoting in a header or a URL. The text has at most MostBytes.
func (t *Token) MarshalText() ([]byte, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var kept []string
	room := MostBytes - len(version)
	for _, e := range slices.Backward(t.entries) {
		text := separator + string(e.appendText(nil))
		if room -= len(text); room < 0 {
			break
		}
		kept = append(kept, text)
	}
	slices.Reverse(kept)
	return []byte(version + strings.Join(kept, "")), nil
}

// UnmarshalText reads what MarshalText wrote. If it fails, the token is left empty.
func (t *Token) UnmarshalText(text []byte) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.entries = nil
	if len(text) > MostBytes {
		return fmt.Errorf("%w: it has over %d bytes", ErrInvalid, MostBytes)
	}
	fields := strings.Split(string(text), separator)
	if fields[0] != version {
		return fmt.Errorf("%w: %.40q is not what a replica gives", ErrInvalid, text)
	}
	var entries []entry
	for _, field := range fields[1:] {
		r, isSound := parseReceipt(field)
		if !isSound {
			return fmt.Errorf("%w: it has been cut short or altered", ErrInvalid)
		}
		entries = append(entries, entry{Receipt: r})
	}
	t.entries = entries
	return nil
}

type contextKey struct{}

// NewContext returns a context whose calls show a token, and add to it.
func NewContext(ctx context.Context, t *Token) context.Context {
	return context.WithValue(ctx, contextKey{}, t)
}

// FromContext returns a context's token, or nil.
func FromContext(ctx context.Context) *Token {
	t, _ := ctx.Value(contextKey{}).(*Token)
	return t
}
