package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Pushes says which of the young operations that a sender relays its reader wants pushed. The zero value asks for none.
type Pushes struct {
	Stripe Stripe
	Young  bool // also those outside the stripe that have come few hops
	Hints  bool // with each record, pushed or pulled, the hint for its signature
	// Standby says that another link pushes everything. The sender then pushes only its own writes, and lists seldom.
	Standby bool
	// Strained says that the reader has no time or bytes to spare, so it should not be asked to push everything.
	Strained bool
	// Plain says that the reader's processor is scarcer than its line, so a backlog is not worth packing.
	Plain bool
	// Reserve says that yet another link stands by. A Standby sender then lists more seldom still.
	Reserve bool
}

// Circle is the number of places on the circle of ids. An id's place is its last byte, modulo Circle.
const Circle = 128

// A Stripe is the ids at Width places of the circle, counting round from First.
type Stripe struct{ First, Width uint8 }

// NthStripe is the nth of count stripes that together cover the circle so many times, or count times if that is fewer.
func NthStripe(n, count, copies int) Stripe {
	first, end := Circle*n/count, Circle*(n+min(copies, count))/count
	return Stripe{First: uint8(first % Circle), Width: uint8(end - first)}
}

// Has reports whether an id is in the stripe.
func (s Stripe) Has(id *op.ID) bool { return (id[len(id)-1]-s.First)%Circle < s.Width }

// Young is encoded between the stripe's First and its Width, and the other flags above them.
const youngBit, hintsBit, standbyBit, strainedBit, plainBit, reserveBit = Circle, 1 << 16, 1 << 17, 1 << 18, 1 << 19, 1 << 20

func (p Pushes) append(b []byte) []byte {
	n := uint64(p.Stripe.Width)<<8 | uint64(p.Stripe.First)
	if p.Young {
		n |= youngBit
	}
	if p.Hints {
		n |= hintsBit
	}
	if p.Standby {
		n |= standbyBit
	}
	if p.Strained {
		n |= strainedBit
	}
	if p.Plain {
		n |= plainBit
	}
	if p.Reserve {
		n |= reserveBit
	}
	return codec.AppendInt(b, n)
}

func (p *Pushes) read(r *codec.Reader) {
	n := r.AtMost(2*reserveBit-1, "the pushes that are asked for")
	p.Stripe = Stripe{First: uint8(n % Circle), Width: uint8(n >> 8)}
	p.Young, p.Hints, p.Standby = n&youngBit != 0, n&hintsBit != 0, n&standbyBit != 0
	p.Strained, p.Plain, p.Reserve = n&strainedBit != 0, n&plainBit != 0, n&reserveBit != 0
}
