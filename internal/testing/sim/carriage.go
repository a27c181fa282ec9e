package sim

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A carriage records when phones' uplinks were carrying a heavy operation to a device for the first
// time. No protocol could save that time. Second copies, announcements and waits are not recorded.
type carriage struct {
	heavy   map[op.Signature]bool
	copies  map[*node]map[op.Signature]bool // those that each device has been sent
	periods []period                        // in the order of their ends
	decoder wire.Decoder
}

type period struct{ from, to time.Time }

func newCarriage() *carriage {
	return &carriage{heavy: map[op.Signature]bool{}, copies: map[*node]map[op.Signature]bool{}}
}

// signatureOf takes the last bytes of an operation in any form, which are of its signature.
func signatureOf(encoded []byte) (signature op.Signature) {
	copy(signature[:], encoded[max(0, len(encoded)-len(signature)):])
	return signature
}

// add marks an operation as heavy.
func (c *carriage) add(v op.Verified) { c.heavy[signatureOf(v.Op().Rest())] = true }

// forget is for a device that has lost what it was sent.
func (c *carriage) forget(n *node) { delete(c.copies, n) }

// note is told of each frame that a device receives, from an uplink of that many bytes a second.
func (c *carriage) note(now time.Time, to *node, frame []byte, rate float64) {
	if len(c.heavy) == 0 {
		return
	}
	if c.copies[to] == nil {
		c.copies[to] = map[op.Signature]bool{}
	}
	bytes := 0
	for _, encoded := range c.operationsIn(frame) {
		signature := signatureOf(encoded)
		if c.heavy[signature] && !c.copies[to][signature] {
			c.copies[to][signature] = true
			bytes += len(encoded)
		}
	}
	if bytes > 0 {
		took := time.Duration(float64(bytes) / rate * float64(time.Second))
		c.periods = append(c.periods, period{now.Add(-took), now})
	}
}

func (c *carriage) operationsIn(frame []byte) (encoded [][]byte) {
	for m := range c.decoder.Messages(frame) {
		switch m := m.(type) {
		case *wire.Push:
			encoded = append(encoded, m.Record)
		case *wire.Answer:
			encoded = append(encoded, m.Record)
		case *wire.Full:
			encoded = append(encoded, m.Op)
		case *wire.Ancestors:
			encoded = append(encoded, m.Ops...)
		}
	}
	return encoded
}

// between is how much of that span lies in some period.
func (c *carriage) between(start, end time.Time) (total time.Duration) {
	for _, p := range slices.Backward(c.periods) {
		if p.from.Before(start) {
			p.from = start
		}
		if p.to.After(end) {
			p.to = end
		}
		if p.from.Before(p.to) {
			total += p.to.Sub(p.from)
			end = p.from
		}
	}
	return total
}
