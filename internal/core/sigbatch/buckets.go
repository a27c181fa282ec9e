package sigbatch

import (
	"encoding/binary"
	"math/bits"
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A bucketSum adds up multiples of very many points by Pippenger's method. The weights are cut into windows of some
// bits. For each window every point goes into the bucket of its digit, and the buckets are then weighted together.
// So a point costs one addition for each window and needs no table, and the more points there are, the wider the windows.
type bucketSum struct {
	terms   []term
	buckets []bucket // by a digit's magnitude, less 1
}

type term struct {
	addend addend
	// weight is little-endian, after a byte of zeros and before enough to read any window as a word.
	weight [1 + scalar.ScalarSize + 4]byte
}

// A bucket is a sum of points. The first needs no addition.
type bucket struct {
	point
	isFilled bool
}

var inverseD = quotient(-121666, 121665)

// add takes a point that has just been decompressed, and a weight that is reduced.
func (s *bucketSum) add(p point, weight *scalar.Scalar) {
	s.terms = append(s.terms, term{})
	t := &s.terms[len(s.terms)-1]
	t.addend.set(&p)
	_ = weight.ToBytes(t.weight[1:][:scalar.ScalarSize]) // The length is right.
}

// digit is Booth's digit for the window that begins at a power. Its magnitude is at most 2^(width−1).
func (t *term) digit(power, width uint) (magnitude uint32, _ sign) {
	below := power + 7 // the place in t.weight of the bit below the window
	window := binary.LittleEndian.Uint32(t.weight[below/8:]) >> (below % 8) & (2<<width - 1)
	isNegative := window >> width
	return ((window^-isNegative)&(1<<width-1) + 1) / 2, sign(isNegative)
}

func (s *bucketSum) total() point {
	const weightBits = 254 // A reduced scalar has one bit fewer, so its top digit is not negative.
	width := uint(min(max(bits.Len(uint(len(s.terms)))-3, 4), 10))
	s.buckets = slices.Grow(s.buckets[:0], 1<<(width-1))[:1<<(width-1)]
	total := bucket{identity, true}
	for windows := (weightBits + width - 1) / width; windows > 0; windows-- {
		for range width {
			total.double()
		}
		for i := range s.terms {
			if magnitude, sign := s.terms[i].digit((windows-1)*width, width); magnitude != 0 {
				s.buckets[magnitude-1].put(&s.terms[i].addend, sign)
			}
		}
		// Each bucket is in as many of these running sums as its digit says.
		var running bucket
		for i := len(s.buckets) - 1; i >= 0; i-- {
			running.join(&s.buckets[i])
			total.join(&running)
			s.buckets[i].isFilled = false
		}
	}
	return total.point
}

// put adds an addend that is not scaled, or subtracts it.
func (b *bucket) put(q *addend, s sign) {
	if b.isFilled {
		b.add(q, s)
		return
	}
	b.y, b.x, b.z, b.isFilled = q.sumAndDifference[s&1], q.sumAndDifference[^s&1], one, true
	fp.AddSub(&b.y, &b.x)
	if multiply(&b.t, &q.twiceDT, &inverseD); s != 0 {
		fp.Neg(&b.t, &b.t)
	}
}

// join adds another bucket's sum.
func (b *bucket) join(other *bucket) {
	switch {
	case !other.isFilled:
	case b.isFilled:
		var q addend
		q.set(&other.point)
		b.add(&q, 0)
	default:
		*b = *other
	}
}
