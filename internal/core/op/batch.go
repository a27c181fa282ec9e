package op

import (
	"crypto/rand"
	"crypto/sha512"
	mathrand "math/rand/v2"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"golang.org/x/sys/cpu"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A batch checks many signatures with one multi-scalar multiplication, as in
// Bernstein and others, "High-speed high-security signatures". With a random
// 128-bit z for each signature (R, S) by a key A, and k as in a single check,
//
//	[8] ( Σ [z]R + Σ [z·k]A − [Σ z·S]B )
//
// is the identity if all are good, and otherwise with a chance of 2^-128.
//
// The library's own batch takes keys only as bytes, which it decompresses every
// time, or as tables of 1.5 KB each, which are too large for 40,000 authors.
type batch struct {
	terms      []term
	baseWeight scalar.Scalar    // Σ z·S
	keyTerms   map[Key]int      // in terms; the signatures of one key share its term
	random     mathrand.ChaCha8 // seeded afresh by the system for each batch

	// These slices are the terms as the library wants them. They are kept only
	// for their memory.
	weights []*scalar.Scalar
	points  []*curve.EdwardsPoint
}

type term struct {
	weight scalar.Scalar
	point  curve.EdwardsPoint
}

// verify reports whether every signature of every operation is good.
func (b *batch) verify(ops []*Op, keys *keyCache) bool {
	b.terms = b.terms[:0]
	b.baseWeight.Zero()
	var seed [32]byte
	rand.Read(seed[:])
	b.random.Seed(seed)
	if b.keyTerms == nil {
		b.keyTerms = map[Key]int{}
	}
	clear(b.keyTerms)
	for _, o := range ops {
		for s := range o.Signatures {
			if !b.add(s, keys) {
				return false
			}
		}
	}
	b.weights = append(b.weights[:0], b.baseWeight.Neg(&b.baseWeight))
	b.points = append(b.points[:0], curve.ED25519_BASEPOINT_POINT)
	for i := range b.terms {
		b.weights = append(b.weights, &b.terms[i].weight)
		b.points = append(b.points, &b.terms[i].point)
	}
	b.pad()
	var sum curve.EdwardsPoint
	return sum.MultiscalarMulVartime(b.weights, b.points).IsSmallOrder()
}

// The library sums by Straus's method below pippengerTerms, and by Pippenger's from there on. With
// AVX2 the second is already faster from leastPadded terms, and makes a seventh of the garbage.
const leastPadded, pippengerTerms = 120, 190

var noWeight = scalar.New()

// pad adds terms that have no weight, and so cost little, if that gets the faster method chosen.
func (b *batch) pad() {
	if !cpu.X86.HasAVX2 || len(b.points) < leastPadded {
		return
	}
	for len(b.points) < pippengerTerms {
		b.weights, b.points = append(b.weights, noWeight), append(b.points, curve.ED25519_BASEPOINT_POINT)
	}
}

// add takes in a signature. It reports false if the signature or its
// key does not even decode.
func (b *batch) add(s Signing, keys *keyCache) bool {
	keyTerm, seen := b.keyTerms[*s.Key]
	if !seen {
		keyTerm = len(b.terms)
		b.terms, b.keyTerms[*s.Key] = append(b.terms, term{}), keyTerm
		if !keys.decompress(s.Key, &b.terms[keyTerm].point) {
			return false
		}
	}
	b.terms = append(b.terms, term{})
	nonce, key := &b.terms[len(b.terms)-1], &b.terms[keyTerm]
	if _, err := nonce.point.SetCompressedY((*curve.CompressedEdwardsY)(s.Sig[:32])); err != nil {
		return false
	}
	var response scalar.Scalar
	if _, err := response.SetCanonicalBytes(s.Sig[32:]); err != nil {
		return false
	}

	// None of these calls can fail, since the lengths are right.
	var z [scalar.ScalarSize]byte
	_, _ = b.random.Read(z[:16])
	_, _ = nonce.weight.SetBits(z[:])
	hashed := make([]byte, 0, 128)
	hashed = append(append(hashed, s.Sig[:32]...), s.Key[:]...)
	challenge := sha512.Sum512(append(hashed, message(*s.ID)...))
	var k scalar.Scalar
	_, _ = k.SetBytesModOrderWide(challenge[:])

	key.weight.Add(&key.weight, k.Mul(&k, &nonce.weight))
	b.baseWeight.Add(&b.baseWeight, response.Mul(&response, &nonce.weight))
	return true
}

// A keyCache keeps usable keys as curve points, which saves a square root for
// each signature. It holds no pointers, so it can lie outside the heap.
type keyCache struct {
	mu     sync.Mutex
	keys   flat.Array[cachedKey]
	places flat.Index // of keys
	next   int        // the place that the next key takes, once keys is full
}

type cachedKey struct {
	key   Key
	point curve.EdwardsPoint
}

// decompress is Key.decompress.
func (c *keyCache) decompress(k *Key, p *curve.EdwardsPoint) bool {
	if c.get(k, p) {
		return true
	}
	if !k.decompress(p) {
		return false
	}
	c.put(k, p)
	return true
}

func (c *keyCache) get(k *Key, p *curve.EdwardsPoint) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for place := range c.places.Candidates(flat.Hash(*k)) {
		if cached := c.keys.At(place); cached.key == *k {
			p.Set(&cached.point)
			return true
		}
	}
	return false
}

// put may store a key twice, if two goroutines missed it at once. That only wastes a place.
func (c *keyCache) put(k *Key, p *curve.EdwardsPoint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place := c.keys.Len()
	if place < limit.CachedKeys {
		c.keys.Append(cachedKey{})
	} else {
		place, c.next = c.next, (c.next+1)%limit.CachedKeys
		c.places.Remove(flat.Hash(c.keys.Get(place).key), place)
	}
	c.places.Add(flat.Hash(*k), place)
	c.keys.Set(place, cachedKey{*k, *p})
}
