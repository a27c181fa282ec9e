package receipt

import (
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

// MostBytes bounds a token, which has to fit in the 4 KB that proxies allow for an answer's headers.
const MostBytes = 3000

// logBytes is more than a receipt of a log takes. The receipts of writes leave that much room, so a read never pushes out a write.
const logBytes = 160

// A Token is one client's receipts. The zero Token has none. It is safe on any goroutine.
type Token struct {
	mu      sync.Mutex
	entries []entry // the oldest first
}

type entry struct {
	Receipt
	text string
	// heldBy is the last issuer that has made the receipt or found it true. That spares a second look, since a log only grows while it is open.
	heldBy *Issuer
}

// MarshalText gives the token as text that needs no quoting in a header or a URL. The text has at most MostBytes.
func (t *Token) MarshalText() ([]byte, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	text := append(make([]byte, 0, t.bytes(anyEntry)), version...)
	for _, e := range t.entries {
		text = append(append(text, separator...), e.text...)
	}
	return text, nil
}

func anyEntry(entry) bool { return true }

func isWrite(e entry) bool { return e.IsWrite }

// bytes is the length of a text that has some of the token's receipts.
func (t *Token) bytes(counts func(entry) bool) int {
	bytes := len(version)
	for _, e := range t.entries {
		if counts(e) {
			bytes += len(separator) + len(e.text)
		}
	}
	return bytes
}

// dropOldest takes out the oldest receipt of some kind, and reports whether there was one.
func (t *Token) dropOldest(isOfKind func(entry) bool) bool {
	at := slices.IndexFunc(t.entries, isOfKind)
	if at >= 0 {
		t.entries = slices.Delete(t.entries, at, at+1)
	}
	return at >= 0
}

// IsEmpty reports whether the token has no receipt.
func (t *Token) IsEmpty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.entries) == 0
}

// Clone returns a token that has the same receipts, and changes apart from this one.
func (t *Token) Clone() *Token {
	t.mu.Lock()
	defer t.mu.Unlock()
	return &Token{entries: slices.Clone(t.entries)}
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
		entries = append(entries, entry{Receipt: r, text: field})
	}
	t.entries = entries
	return nil
}
