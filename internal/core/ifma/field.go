package ifma

import (
	"encoding/binary"
	"math/bits"
)

const (
	lanes    = 8
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// An element is a number modulo p = 2^255 − 19, as five limbs of 51 bits, the lowest first.
type element [5]uint64

// An elements is one element in each lane, arranged by limb and then by lane.
//
// Every limb is below 2^52, since the processor multiplies only that many bits.
type elements [5][lanes]uint64

// A laneSet has a bit for each lane.
type laneSet uint8

const allLanes laneSet = 1<<lanes - 1

var (
	zero         = inEveryLane(element{})
	one          = inEveryLane(element{1})
	curveD       = inEveryLane(element{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	twiceCurveD  = inEveryLane(element{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff})
	rootMinusOne = inEveryLane(element{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
)

func inEveryLane(e element) *elements {
	all := new(elements)
	for lane := range lanes {
		all.set(lane, e)
	}
	return all
}

func (e *elements) set(lane int, to element) {
	for limb := range to {
		e[limb][lane] = to[limb]
	}
}

func (e *elements) get(lane int) element {
	return element{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

// take copies the chosen lanes of from.
func (e *elements) take(from *elements, chosen laneSet) {
	for lane := range lanes {
		if chosen>>lane&1 == 1 {
			e.set(lane, from.get(lane))
		}
	}
}

// zeros returns the lanes that hold zero.
func (e *elements) zeros() (found laneSet) {
	for lane := range lanes {
		if e.get(lane).reduced() == (element{}) {
			found |= 1 << lane
		}
	}
	return found
}

// odds returns the lanes whose least residue is odd, which RFC 8032 calls negative.
func (e *elements) odds() (found laneSet) {
	for lane := range lanes {
		found |= laneSet(e.get(lane).reduced()[0]&1) << lane
	}
	return found
}

// readElement reads the low 255 bits of b, which may be p or more.
func readElement(b *[32]byte) element {
	return element{
		binary.LittleEndian.Uint64(b[0:]) & limbMask,
		binary.LittleEndian.Uint64(b[6:]) >> 3 & limbMask,
		binary.LittleEndian.Uint64(b[12:]) >> 6 & limbMask,
		binary.LittleEndian.Uint64(b[19:]) >> 1 & limbMask,
		binary.LittleEndian.Uint64(b[24:]) >> 12 & limbMask,
	}
}

// reduced returns the least residue of e, whose limbs must be below 2^52.
func (e element) reduced() element {
	e[0] += 19 * (e[4] >> limbBits)
	e[4] &= limbMask

	// Now e is below 2p. It is p or more exactly if adding 19 carries into bit 255.
	excess := uint64(19)
	for _, limb := range e {
		excess = (limb + excess) >> limbBits
	}
	carry := 19 * excess
	for i := range e {
		carry += e[i]
		e[i] = carry & limbMask
		carry >>= limbBits
	}
	return e
}

// shiftIn sets e to e^(2^places) · factor. In the exponent, that shifts e's left and adds factor's.
func (e *elements) shiftIn(places int, factor *elements) {
	for range places {
		multiply(e, e, e)
	}
	multiply(e, e, factor)
}

// raiseForRoot sets e to x^((p−5)/8), which is x^(2^252 − 3). It overwrites scratch.
//
// That exponent is 250 ones and then 01. A run of ones is doubled by shifting itself in.
func (e *elements) raiseForRoot(x, scratch *elements) {
	const run = 250
	*e = *x
	ones := 1
	for bit := bits.Len(run) - 2; bit >= 0; bit-- {
		*scratch = *e
		e.shiftIn(ones, scratch)
		ones *= 2
		if run>>bit&1 == 1 {
			e.shiftIn(1, x)
			ones++
		}
	}
	e.shiftIn(2, x)
}
