package oplog

import "math/bits"

// A Descent goes down a record's parents, for a caller that wants only some of them.
type Descent struct {
	gaps   []byte
	digits uint // how many have been read
	left   int  // parents
	last   Pos  // the parent that was read last, or else the child
}

// Next gives the next parent that is not above a position, or zero after the last. It reports whether the parents make sense.
func (d *Descent) Next(highest Pos) (_ Pos, ok bool) {
	for {
		if d.last > highest {
			d.skipAbove(highest)
		}
		if d.left == 0 {
			return 0, true
		}
		if p := d.step(); p <= highest {
			return p, p != 0
		}
	}
}

// step reads one gap. It returns zero if that makes no sense.
func (d *Descent) step() Pos {
	var gap Pos
	for shift := 0; d.digits/2 < uint(len(d.gaps)) && shift <= 8*posBytes; shift += 3 {
		digit := d.gaps[d.digits/2] >> (d.digits % 2 * 4)
		d.digits++
		if gap |= Pos(digit&7) << shift; digit&8 == 0 {
			d.last, d.left = d.last-min(gap+1, d.last), d.left-1
			return d.last
		}
	}
	return 0
}

// skipAbove passes over gaps of one or two digits, a word at a time, while they lead to parents above a position.
func (d *Descent) skipAbove(p Pos) {
	const wordDigits, continues, lowDigits = 15, 0x08888888_88888888, 0x0f0f0f0f_0f0f0f0f
	sum := func(digits uint64) Pos {
		return Pos((digits&lowDigits + digits>>4&lowDigits) * 0x01010101_01010101 >> 56)
	}
	for d.left >= wordDigits && d.digits/2+8 <= uint(len(d.gaps)) {
		word := le.Uint64(d.gaps[d.digits/2:]) >> (d.digits % 2 * 4)
		more := word & continues
		long := more & (more >> 4) // the first digits of the gaps that have three or more
		ends := continues &^ more & (long&-long - 1)
		taken := bits.Len64(ends)
		values := word & (1<<taken - 1) &^ continues
		count := bits.OnesCount64(ends)
		distance := sum(values) + 7*sum(values&(more<<1*7)) + Pos(count)
		if count == 0 || d.last <= p+distance {
			return
		}
		d.digits, d.left, d.last = d.digits+uint(taken/4), d.left-count, d.last-distance
	}
}
