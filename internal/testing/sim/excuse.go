package sim

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// An excuse is the time that no protocol could save. One copy of two heavy chains takes
// longer to leave a phone than replicas have to converge. So the clock stops while a
// slow uplink carries a heavy operation to a device for the first time, to or from a
// core replica. Second copies, announcements, waits and all other traffic count.
type excuse struct {
	heavy  map[op.Signature]bool
	copies map[carriage]bool
	core   func(*node) bool

	carrying int // uplinks that are excused now
	since    time.Time
	total    time.Duration
}

type carriage struct {
	sig op.Signature
	to  *node
}

func (e *excuse) add(ops []op.Verified) {
	if e.heavy == nil {
		e.heavy, e.copies = map[op.Signature]bool{}, map[carriage]bool{}
	}
	for _, v := range ops {
		e.heavy[sigOf(v.Op().Rest())] = true
	}
}

// sigOf takes the last bytes of an operation in any form, which are of its signature.
func sigOf(encoded []byte) (sig op.Signature) {
	copy(sig[:], encoded[max(0, len(encoded)-len(sig)):])
	return sig
}

// soFar is the time excused since the run began.
func (e *excuse) soFar(now time.Time) time.Duration {
	if e.carrying > 0 {
		return e.total + now.Sub(e.since)
	}
	return e.total
}

// note hears of a frame that takes the given time to leave, and has left at end.
func (e *excuse) note(w *world, p *pipe, frame []byte, takes time.Duration, end time.Time) {
	if e.heavy == nil || p.broken || !e.core(p.from) && !e.core(p.to) {
		return
	}
	first := 0
	for _, b := range operationsIn(frame) {
		if c := (carriage{sigOf(b), p.to}); e.heavy[c.sig] && !e.copies[c] {
			e.copies[c], first = true, first+len(b)
		}
	}
	if first > 0 {
		w.at(end.Add(-takes*time.Duration(first)/time.Duration(len(frame))), func() { e.count(w.now, 1) })
		w.at(end, func() { e.count(w.now, -1) })
	}
}

func (e *excuse) count(now time.Time, change int) {
	e.total, e.since = e.soFar(now), now
	e.carrying += change
}

// forget is for a device that has lost what it was sent.
func (e *excuse) forget(n *node) {
	for sig := range e.heavy {
		delete(e.copies, carriage{sig, n})
	}
}

func operationsIn(frame []byte) (encoded [][]byte) {
	for len(frame) > 0 {
		m, rest, err := message.Next(frame)
		if err != nil {
			break
		}
		switch m := m.(type) {
		case *message.Compact:
			encoded = append(encoded, m.Rest)
		case *message.Full:
			encoded = append(encoded, m.Op)
		case *message.Ancestors:
			encoded = append(encoded, m.Ops...)
		}
		frame = rest
	}
	return encoded
}
