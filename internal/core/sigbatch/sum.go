package sigbatch

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A sum adds up multiples of many points by Straus's method, in which they all share one chain of doublings.
type sum struct {
	addends []addend
	// steps has, for each power of two, the addends that count so many times.
	steps [256][]step
}

type step struct {
	addend uint32 // its place in addends
	sign   sign
}

func (s *sum) reset() {
	s.addends = s.addends[:0]
	for power := range s.steps {
		s.steps[power] = s.steps[power][:0]
	}
}

// keep returns the place of a new addend.
func (s *sum) keep(p *point) uint32 {
	place := len(s.addends)
	s.addends = slices.Grow(s.addends, 1)[:place+1]
	s.addends[place].set(p)
	return uint32(place)
}

// addDigit adds ±2^power times an addend.
func (s *sum) addDigit(addend uint32, power int, sign sign) {
	s.steps[power] = append(s.steps[power], step{addend, sign})
}

// addMultiple adds weight times p. It spells the weight in odd digits from −15 to 15, which needs
// one digit for every six bits.
func (s *sum) addMultiple(p point, weight *scalar.Scalar) {
	const width, oddDigits = 5, 8
	twice, first := p, s.keep(&p)
	twice.double()
	var stride addend
	stride.set(&twice)
	for range oddDigits - 1 {
		p.add(&stride, 0)
		s.keep(&p)
	}

	var padded [scalar.ScalarSize + 8]byte
	_ = weight.ToBytes(padded[:scalar.ScalarSize]) // The length is right.
	// A negative digit has borrowed carry from the bits to come.
	var carry uint64
	for power := 0; power < len(s.steps); {
		const seen = 32 // At most so many zeros are skipped at once, so that the digit lies within the word.
		word := binary.LittleEndian.Uint64(padded[power/8:])>>(power%8) + carry
		zeros := bits.TrailingZeros64(word | 1<<seen)
		if power += zeros; zeros == seen {
			continue
		}
		digit := word >> zeros % (1 << width)
		carry = digit >> (width - 1)
		s.addDigit(first+uint32((digit^-carry)/2%oddDigits), power, sign(carry))
		power += width
	}
}

func (s *sum) total() point {
	total := identity
	for _, steps := range slices.Backward(s.steps[:]) {
		total.double()
		for _, step := range steps {
			total.add(&s.addends[step.addend], step.sign)
		}
	}
	return total
}
