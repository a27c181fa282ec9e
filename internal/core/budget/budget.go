// Package budget bounds the memory that many clients hold together.
package budget

import (
	"sync/atomic"
	"unicode/utf8"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Budget is limit.HeldBytes of memory. It is safe for concurrent use, and the zero Budget is unspent.
type Budget struct{ spent atomic.Int64 }

// A Share is what one client holds of a Budget. It is for one goroutine at a time.
//
// The first limit.SmallHoldingBytes are free, so that those who hold much cannot keep out
// the ordinary client.
type Share struct {
	budget  *Budget
	charged int64
}

// Share returns a share that holds nothing yet.
func (b *Budget) Share() Share { return Share{budget: b} }

// Hold changes the share to so many bytes. If there is no room, it changes nothing and reports false.
// A share that is larger than the whole budget has room only while nothing else is charged.
func (s *Share) Hold(bytes int) bool {
	charge := int64(min(max(0, bytes-limit.SmallHoldingBytes), limit.HeldBytes))
	more := charge - s.charged
	if s.budget.spent.Add(more) > limit.HeldBytes && more > 0 {
		s.budget.spent.Add(-more)
		return false
	}
	s.charged = charge
	return true
}

// Release gives all of the share back.
func (s *Share) Release() { s.Hold(0) }

// These are what a value, a row and a name take in memory, apart from any text.
const (
	valueBytes = 32
	rowBytes   = 24
	nameBytes  = 48
)

// SizeOf is about how much memory a query's answer takes. Its names count as JSON spells them.
func SizeOf(columns []string, rows [][]op.Value) (bytes int) {
	for _, name := range columns {
		bytes += nameBytes + len(name) + escapesIn(name)
	}
	for _, row := range rows {
		bytes += rowBytes
		for _, v := range row {
			bytes += valueBytes + len(v.Text())
		}
	}
	return bytes
}

// EscapesIn is about how much longer than their texts some rows' JSON is.
func EscapesIn(rows [][]op.Value) (bytes int) {
	for _, row := range rows {
		for _, v := range row {
			if v.Type() == op.TypeText {
				bytes += escapesIn(v.Text())
			}
		}
	}
	return bytes
}

func escapesIn(text string) (bytes int) {
	for _, r := range text {
		switch {
		case r == '"' || r == '\\' || r == '\n':
			bytes++
		case r == '\u2028' || r == '\u2029':
			bytes += len(`\u2028`) - utf8.RuneLen(r)
		case r < ' ' || r == '<' || r == '>' || r == '&' || r == utf8.RuneError:
			bytes += len(`\u0000`) - 1
		}
	}
	return bytes
}
