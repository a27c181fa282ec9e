package op

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"tidewatch.example/tidewatch/internal/core/ifma"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A batch checks many signatures with one multi-scalar multiplication, as in
// Bernstein and others, "High-speed high-security signatures". With a random
// 128-bit z for each signature (R, S) by a key A, and k as in a single check,
//
//	[8] ( Σ [z]R + Σ [z·k]A − [Σ z·S]B )
//
// is the identity if all are good, and otherwise with a chance of 2^-128.
type batch struct {
	nonces   []term      // each R, with z
	keys     []term      // each A, with the sum of its z·k; and last B, with −Σ z·S
	keyTerms map[Key]int // the place of each key in keys

	// These are kept only for their memory.
	vectorSum *ifma.Sum
	encoded   []ifma.Term
	decoded   []curve.EdwardsPoint
	weights   []*scalar.Scalar
	points    []*curve.EdwardsPoint
}

type term struct {
	weight scalar.Scalar
	point  curve.CompressedEdwardsY
}

// verify reports whether every signature of every operation is good.
func (b *batch) verify(ops []*Op, keys *keyCache) bool {
	if !b.setTerms(ops) {
		return false
	}
	// A lone signature would leave most of a vector's lanes idle.
	if ifma.Supported && len(b.nonces) > 1 {
		return b.sumInVectors()
	}
	return b.sumPortably(keys)
}

// setTerms states the equation. It reports false if some S or key is not in its canonical form.
func (b *batch) setTerms(ops []*Op) bool {
	b.nonces, b.keys = b.nonces[:0], b.keys[:0]
	if b.keyTerms == nil {
		b.keyTerms = map[Key]int{}
	}
	clear(b.keyTerms)
	base := term{point: *curve.ED25519_BASEPOINT_COMPRESSED}
	for _, o := range ops {
		for s := range o.Signatures {
			key := b.termOf(s.Key)
			var response scalar.Scalar
			_, err := response.SetCanonicalBytes(s.Sig[32:])
			if err != nil || !key.point.IsCanonicalVartime() {
				return false
			}
			z, k := randomWeight(), challenge(s)
			b.nonces = append(b.nonces, term{z, curve.CompressedEdwardsY(s.Sig[:32])})
			key.weight.Add(&key.weight, k.Mul(&k, &z))
			base.weight.Sub(&base.weight, response.Mul(&response, &z))
		}
	}
	b.keys = append(b.keys, base)
	return true
}

// termOf returns the term that the signatures of one key share.
func (b *batch) termOf(key *Key) *term {
	place, seen := b.keyTerms[*key]
	if !seen {
		place = len(b.keys)
		b.keyTerms[*key] = place
		b.keys = append(b.keys, term{point: curve.CompressedEdwardsY(*key)})
	}
	return &b.keys[place]
}

func randomWeight() (z scalar.Scalar) {
	var bytes [scalar.ScalarSize]byte
	rand.Read(bytes[:16])
	_, _ = z.SetBits(bytes[:]) // It fails only on a wrong length.
	return z
}

// challenge is the k of RFC 8032.
func challenge(s Signing) (k scalar.Scalar) {
	hashed := make([]byte, 0, 128)
	hashed = append(append(hashed, s.Sig[:32]...), s.Key[:]...)
	hash := sha512.Sum512(append(hashed, message(*s.ID)...))
	_, _ = k.SetBytesModOrderWide(hash[:]) // It fails only on a wrong length.
	return k
}

// sumInVectors checks the equation with AVX-512. That decompresses a key in
// about the time that it takes to find one in a cache, so it uses none.
func (b *batch) sumInVectors() bool {
	if b.vectorSum == nil {
		b.vectorSum = new(ifma.Sum)
	}
	sum := b.vectorSum
	sum.Reset()
	return sum.Add(b.encode(b.nonces), true) && sum.Add(b.encode(b.keys), false) && sum.IsSmallOrder()
}

// encode returns the terms as package ifma wants them, until it is called again.
func (b *batch) encode(terms []term) []ifma.Term {
	b.encoded = slices.Grow(b.encoded[:0], len(terms))[:len(terms)]
	for i := range terms {
		b.encoded[i].Point = terms[i].point
		_ = terms[i].weight.ToBytes(b.encoded[i].Weight[:]) // It fails only on a wrong length.
	}
	return b.encoded
}

// sumPortably checks the equation with the library's curve arithmetic. The library's own batch
// takes keys only as bytes, which it decompresses every time, or as tables of 1.5 KB each, which
// are too large for 40,000 authors.
func (b *batch) sumPortably(cache *keyCache) bool {
	count := len(b.nonces) + len(b.keys)
	b.decoded = slices.Grow(b.decoded[:0], count)[:count]
	b.weights, b.points = b.weights[:0], b.points[:0]
	next := func(t *term) *curve.EdwardsPoint {
		point := &b.decoded[len(b.points)]
		b.weights, b.points = append(b.weights, &t.weight), append(b.points, point)
		return point
	}
	for i := range b.nonces {
		nonce := &b.nonces[i]
		if _, err := next(nonce).SetCompressedY(&nonce.point); err != nil {
			return false
		}
	}
	for i := range b.keys {
		key := &b.keys[i]
		if !cache.decompress((*Key)(&key.point), next(key)) {
			return false
		}
	}
	var sum curve.EdwardsPoint
	return sum.MultiscalarMulVartime(b.weights, b.points).IsSmallOrder()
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
