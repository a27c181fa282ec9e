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
	// steps has the digits of all the weights, in a list for each power of two. Lists and
	// steps give a step as 1 more than its place, or zero for none.
	steps []step
	// lists has two lists for each power, so that the processor can predict which addends are scaled.
	lists [256][2]uint32
}

// A step adds or subtracts an addend.
type step struct {
	addend uint32 // its place in addends
	next   uint32
	sign   sign
}

// A weight is spelt in odd digits of so many bits, with their signs. It needs one digit for every width+1 bits.
const pointWidth, tableWidth = 5, 6

// multiples says where in a sum's addends the odd multiples of one point are. The zero value stands for none.
type multiples struct {
	first uint32
	width int   // of the digits that they serve
	list  uint8 // 1 if they are scaled
}

func (s *sum) reset() { *s = sum{addends: s.addends[:0], steps: s.steps[:0]} }

// reserve makes room for so many signatures and keys at once, since growing by steps would leave five times as much garbage.
func (s *sum) reserve(signatures, keys int) {
	s.addends = slices.Grow(s.addends, signatures+keys*len(table{}))
	s.steps = slices.Grow(s.steps, signatures*weightDigits+keys*len(s.lists)/pointWidth)
}

// extend adds so many addends, which the caller must set, and gives the place of the first.
func (s *sum) extend(count int) (first uint32, added []addend) {
	place := len(s.addends)
	s.addends = slices.Grow(s.addends, count)[:place+count]
	return uint32(place), s.addends[place:]
}

// keep takes a point that has just been decompressed, and whose digits will be ±1.
func (s *sum) keep(p *point) multiples {
	first, added := s.extend(1)
	added[0].set(p)
	return multiples{first: first, width: 2}
}

func (s *sum) keepMultiples(p point) multiples {
	first, added := s.extend(1 << (pointWidth - 2))
	setOddMultiples(added, p)
	return multiples{first: first, width: pointWidth, list: 1}
}

func (s *sum) keepTable(t *table) multiples {
	first, added := s.extend(len(t))
	for i := range t {
		multiple := t[i] // A direct copy would be a call, since the two might overlap.
		added[i].unscaled, added[i].isScaled = multiple, false
	}
	return multiples{first: first, width: tableWidth}
}

// addDigit adds ±2^power times the nth of some multiples.
func (s *sum) addDigit(of multiples, nth uint32, power int, sign sign) {
	list := &s.lists[power][of.list&1]
	s.steps = append(s.steps, step{of.first + nth, *list, sign})
	*list = uint32(len(s.steps))
}

// addMultiple adds weight times a point.
func (s *sum) addMultiple(of multiples, weight *scalar.Scalar) {
	var padded [scalar.ScalarSize + 8]byte
	_ = weight.ToBytes(padded[:scalar.ScalarSize]) // The length is right.
	// A negative digit has borrowed carry from the bits to come.
	var carry uint64
	for power := 0; power < len(s.lists); {
		const seen = 32 // At most so many zeros are skipped at once, so that the digit lies within the word.
		word := binary.LittleEndian.Uint64(padded[power/8:])>>(power%8) + carry
		zeros := bits.TrailingZeros64(word | 1<<seen)
		if power += zeros; zeros == seen {
			continue
		}
		width := of.width & 7
		digit := word >> zeros
		carry = digit << 1 >> width & 1
		magnitude := (digit ^ -carry) & (1<<width - 1)
		s.addDigit(of, uint32(magnitude/2), power, sign(carry))
		power += width
	}
}

func (s *sum) total() point {
	total := identity
	for _, lists := range slices.Backward(s.lists[:]) {
		total.double()
		for _, next := range lists {
			for next != 0 {
				step := &s.steps[next-1]
				total.add(&s.addends[step.addend], step.sign)
				next = step.next
			}
		}
	}
	return total
}
