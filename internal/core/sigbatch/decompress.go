package sigbatch

import (
	"encoding/binary"
	"slices"
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// A compressed point is given by its y and the lowest bit of its x. On the curve, x² = u/v.
type compressed struct {
	x, y, u, v fp.Elt
	lowBit     byte
}

// set takes any 32 bytes. As in ZIP-215, y need not be reduced.
func (c *compressed) set(encoded *[32]byte) {
	c.y, c.lowBit = *encoded, encoded[31]>>7
	c.y[31] &= 0x7f
	square(&c.u, &c.y)
	multiply(&c.v, &c.u, &curveD)
	fp.Sub(&c.u, &c.u, &one)
	fp.Add(&c.v, &c.v, &one)
}

// takeRoot reports whether x is a square root of u/v. If so, x or −x becomes the point's.
// As in ZIP-215, an x of zero goes with either bit.
func (c *compressed) takeRoot(x *fp.Elt) bool {
	var product fp.Elt
	square(&product, x)
	multiply(&product, &product, &c.v)
	if !equal(&product, &c.u) {
		return false
	}
	c.x = *x
	if fp.Modp(&c.x); c.x[0]&1 != c.lowBit {
		fp.Neg(&c.x, &c.x)
	}
	return true
}

// takeHint is takeRoot for a hint, which may be nil.
func (c *compressed) takeHint(h *Hint) bool {
	return h != nil && *h != (Hint{}) && c.takeRoot((*fp.Elt)(h))
}

// isReduced reports whether y was spelt in the canonical way.
func (c *compressed) isReduced() bool {
	y := c.y
	fp.Modp(&y)
	return y == c.y
}

var rootOfMinusOne = func() (root fp.Elt) {
	fp.InvSqrt(&root, new(quotient(-1, 1)), &one)
	return root
}()

// mostLanes is how many square roots are taken side by side. Each is a chain of 250 squarings, and
// the processor does two of different chains in the time that it takes for one.
const mostLanes = 16

// decompress finds each point's x, and reports whether all are on the curve.
func decompress(points []*compressed) bool {
	for some := range slices.Chunk(points, mostLanes) {
		var roots lanes
		for i, c := range some {
			multiply(&roots[i], &c.u, &c.v)
		}
		roots.raise(len(some))
		for i, c := range some {
			// If u/v is a square, x² is now either u/v or −u/v.
			x := &roots[i]
			if multiply(x, x, &c.u); c.takeRoot(x) {
				continue
			}
			if multiply(x, x, &rootOfMinusOne); !c.takeRoot(x) {
				return false
			}
		}
	}
	return true
}

// lanes are field elements that go through the same steps.
type lanes [mostLanes]fp.Elt

// raise raises the first count lanes to the power (p−5)/8. In binary that is 250 ones, and then 01.
func (l *lanes) raise(count int) {
	// extend appends so many bits to the exponent that l has been raised to. They spell that of factor.
	extend := func(bits int, factor lanes) {
		for range bits {
			for i := range l[:count] {
				square(&l[i], &l[i])
			}
		}
		for i := range l[:count] {
			multiply(&l[i], &l[i], &factor[i])
		}
	}
	base := *l
	extend(1, *l)
	extend(2, *l)
	extend(1, base)
	extend(5, *l)
	tenOnes := *l
	extend(10, *l)
	extend(20, *l)
	extend(10, tenOnes)
	fiftyOnes := *l
	extend(50, *l)
	extend(100, *l)
	extend(50, fiftyOnes)
	extend(2, base)
}

// A rootCache has the x of usable keys that were met lately, which saves a square root for each signature.
// It need not keep the keys, since the curve's equation says whether an x is a key's.
type rootCache struct {
	mu sync.Mutex
	// sets has two megabytes, of which only the pages in use take memory. Each set has its newest first.
	sets [1 << 14][4]fp.Elt
}

// keyRoots serves the whole process.
var keyRoots rootCache

func (r *rootCache) setOf(key *compressed) *[4]fp.Elt {
	return &r.sets[int(binary.LittleEndian.Uint16(key.y[:]))%len(r.sets)]
}

// find reports whether the key is usable and cached, and if so gives it its x. The points that share
// an x² differ only by their sign and by a point of order 2, so all have a small order or none has.
func (r *rootCache) find(key *compressed) bool {
	r.mu.Lock()
	set := *r.setOf(key)
	r.mu.Unlock()
	for i := range set {
		if isEmpty := set[i] == (fp.Elt{}); !isEmpty && key.takeRoot(&set[i]) {
			return true
		}
	}
	return false
}

func (r *rootCache) add(key *compressed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	set := r.setOf(key)
	copy(set[1:], set[:])
	set[0] = key.x
}
