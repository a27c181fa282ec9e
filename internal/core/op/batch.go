package op

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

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
	baseWeight scalar.Scalar // Σ z·S
	keyTerms   map[Key]int   // in terms; the signatures of one key share its term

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
	var sum curve.EdwardsPoint
	return sum.MultiscalarMulVartime(b.weights, b.points).IsSmallOrder()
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

	// Neither call on a scalar can fail, since the lengths are right.
	var z [scalar.ScalarSize]byte
	rand.Read(z[:16])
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
// each signature. It holds no pointers, so the collector never walks it.
type keyCache struct {
	mu     sync.Mutex
	places map[uint32]uint32 // in keys, by a key's first four bytes
	keys   []cachedKey
	next   uint32 // the place that the next key takes, once keys is full
}

type cachedKey struct {
	key   Key
	point curve.EdwardsPoint
}

func (k *Key) prefix() uint32 { return uint32((*ID)(k).Word() >> 32) }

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
	place, found := c.places[k.prefix()]
	if !found || c.keys[place].key != *k {
		return false
	}
	p.Set(&c.keys[place].point)
	return true
}

func (c *keyCache) put(k *Key, p *curve.EdwardsPoint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.places == nil {
		c.places = map[uint32]uint32{}
	}
	place, found := c.places[k.prefix()]
	switch {
	case found: // The key replaces another with the same prefix.
	case len(c.keys) < limit.CachedKeys:
		place = uint32(len(c.keys))
		c.keys = append(c.keys, cachedKey{})
	default:
		place = c.next
		c.next = (c.next + 1) % limit.CachedKeys
		delete(c.places, c.keys[place].key.prefix())
	}
	c.places[k.prefix()] = place
	c.keys[place] = cachedKey{*k, *p}
}
