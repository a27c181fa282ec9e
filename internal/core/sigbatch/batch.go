// Package sigbatch checks many Ed25519 signatures with one equation, as in Bernstein and others,
// "High-speed high-security signatures". With a secret random weight z for each signature (R, S) by a
// key A, and the hash k of a single check,
//
//	[8] ( Σ [z]R + Σ [z·k]A − [Σ z·S]B )
//
// is the identity if all are good, and otherwise with a chance of at most 2^-128. Good means valid under
// ZIP-215, by a key that is canonical and not of small order.
//
// The arithmetic of the field and of scalars is libraries'. That of points is here, since no library
// lets its caller cache a key in 32 bytes, or sum without allocating: see journal/intake.md. Nothing here
// runs in constant time, so it must never be given a private key.
package sigbatch

import (
	"crypto/rand"
	"crypto/sha512"
	"math/bits"
	mathrand "math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A Batch gathers signatures, and keeps its memory from one use to the next. The zero Batch is empty.
type Batch struct {
	signatures []signature
	signers    []signer
	places     map[[32]byte]int // of each key in signers
	isSpoilt   bool             // some S is not reduced

	// The rest is scratch space.
	unsolved []*compressed
	sum      sum
	buckets  bucketSum
	random   mathrand.ChaCha8
}

type signature struct {
	nonce               compressed    // R
	response, challenge scalar.Scalar // S and k
	signer              int
	hint                *Hint
	hasRoot             bool // its hint has given the x of R
}

// A signer is a key, and the weight that all its signatures give it.
type signer struct {
	encoded   [32]byte
	weight    scalar.Scalar
	multiples multiples

	// These are set only if the key has no table.
	key     compressed
	hasRoot bool       // keyRoots knew the key
	vacant  *tableSlot // where the key's table is to go, or nil
}

// Add takes in a signature, with its hint or nil. It keeps only the hint, which Verify mends if it must.
func (b *Batch) Add(key *[32]byte, sig *[64]byte, message []byte, hint *Hint) {
	b.signatures = append(b.signatures, signature{signer: b.placeOf(key)})
	s := &b.signatures[len(b.signatures)-1]
	s.nonce.set((*[32]byte)(sig[:32]))
	s.hint, s.hasRoot = hint, s.nonce.takeHint(hint)
	b.isSpoilt = b.isSpoilt || !scalar.ScMinimalVartime(sig[32:])

	hashed := append(make([]byte, 0, 128), sig[:32]...)
	challenge := sha512.Sum512(append(append(hashed, key[:]...), message...))
	// Neither call can fail, since the lengths are right.
	_, _ = s.response.SetBits(sig[32:])
	_, _ = s.challenge.SetBytesModOrderWide(challenge[:])
}

func (b *Batch) placeOf(key *[32]byte) int {
	place, isKnown := b.places[*key]
	if isKnown {
		return place
	}
	if b.places == nil {
		b.places = map[[32]byte]int{}
	}
	place = len(b.signers)
	b.signers, b.places[*key] = append(b.signers, signer{encoded: *key}), place
	return place
}

// base is the point B.
var base = func() point {
	var c compressed
	c.set((*[32]byte)(&baseY))
	decompress([]*compressed{&c})
	return c.point()
}()

var baseTable = newTable(base)

// Verify reports whether every signature is good, and empties the Batch.
func (b *Batch) Verify() bool {
	defer b.reset()
	if !b.isLarge() {
		b.sum.reserve(len(b.signatures), len(b.signers)+1)
	}
	if b.isSpoilt || !b.findPoints() {
		return false
	}
	var seed [32]byte
	rand.Read(seed[:])
	b.random.Seed(seed)

	addNonce := b.addRandomMultiple
	if b.isLarge() {
		addNonce = b.addRandomTerm
		b.buckets.terms = slices.Grow(b.buckets.terms, len(b.signatures)+len(b.signers)+1)
	}
	var baseWeight, product scalar.Scalar
	for i := range b.signatures {
		s := &b.signatures[i]
		if s.hint != nil {
			*s.hint = Hint(s.nonce.x)
		}
		weight, keyWeight := addNonce(s.nonce.point()), &b.signers[s.signer].weight
		keyWeight.Add(keyWeight, product.Mul(&weight, &s.challenge))
		baseWeight.Add(&baseWeight, product.Mul(&weight, &s.response))
	}
	return b.total(baseWeight.Neg(&baseWeight)).hasSmallOrder()
}

// largeBatch is the fewest signatures for which a bucketSum is quicker than a sum, if half of the keys have tables.
const largeBatch = 256

func (b *Batch) isLarge() bool { return len(b.signatures) >= largeBatch }

// total adds the multiples of the keys and of B to those of each R.
func (b *Batch) total(baseWeight *scalar.Scalar) point {
	if b.isLarge() {
		for i := range b.signers {
			b.buckets.add(b.signers[i].key.point(), &b.signers[i].weight)
		}
		b.buckets.add(base, baseWeight)
		return b.buckets.total()
	}
	for i := range b.signers {
		b.sum.addMultiple(b.signers[i].multiples, &b.signers[i].weight)
	}
	b.sum.addMultiple(b.sum.keepTable(&baseTable), baseWeight)
	return b.sum.total()
}

func (b *Batch) reset() {
	clear(b.signatures)
	b.signatures, b.signers, b.unsolved, b.isSpoilt = b.signatures[:0], b.signers[:0], b.unsolved[:0], false
	clear(b.places)
	b.sum.reset()
	b.buckets.terms = b.buckets.terms[:0]
}

// findPoints decompresses every R, and every key that has no table. A small batch also finds the keys' multiples.
// It reports whether all are points, and the keys usable.
func (b *Batch) findPoints() bool {
	for i := range b.signatures {
		if s := &b.signatures[i]; !s.hasRoot {
			b.unsolved = append(b.unsolved, &s.nonce)
		}
	}
	for i := range b.signers {
		s := &b.signers[i]
		if !b.isLarge() {
			s.vacant = keyTables.lend(s, &b.sum)
		}
		if s.multiples != (multiples{}) {
			continue
		}
		if s.key.set(&s.encoded); !s.key.isReduced() {
			return false
		}
		if s.hasRoot = keyRoots.find(&s.key); !s.hasRoot {
			b.unsolved = append(b.unsolved, &s.key)
		}
	}
	if !decompress(b.unsolved) {
		return false
	}
	for i := range b.signers {
		if s := &b.signers[i]; s.multiples == (multiples{}) && !b.takeKey(s) {
			return false
		}
	}
	return true
}

// takeKey takes a key that has been decompressed, and reports whether the key is usable.
func (b *Batch) takeKey(s *signer) bool {
	if !s.hasRoot {
		if s.key.point().hasSmallOrder() {
			return false
		}
		keyRoots.add(&s.key)
	}
	if s.vacant != nil {
		keyTables.fill(s.vacant, s)
	}
	if !b.isLarge() {
		s.multiples = b.sum.keepMultiples(s.key.point())
	}
	return true
}

// addRandomTerm is addRandomMultiple for a large batch, in which a plain number of 128 bits is the cheaper weight.
func (b *Batch) addRandomTerm(p point) (weight scalar.Scalar) {
	var drawn [scalar.ScalarSize]byte
	_, _ = b.random.Read(drawn[:16]) // Neither call can fail.
	_, _ = weight.SetBits(drawn[:])
	b.buckets.add(p, &weight)
	return weight
}

// A random weight is a sum of weightDigits powers of two, each with a sign, of which no two are
// neighbours. No two such sums are equal, and all lie within ±2^251, so they also differ modulo the
// group's order. There are 2^24 · C(228, 24) of them, which is 2^131. A plain number of 128 bits would
// need a table of multiples, and half as much work again.
const weightDigits, weightPlaces = 24, 228

// addRandomMultiple adds a random multiple of p to the sum, and returns its weight.
func (b *Batch) addRandomMultiple(p point) (weight scalar.Scalar) {
	var places [4]uint64 // a set, with each choice of weightDigits places as likely as any other
	var unused uint64
	for count, drawn := 0, 0; count < weightDigits; drawn, unused = drawn+1, unused>>8 {
		if drawn%8 == 0 {
			unused = b.random.Uint64()
		}
		if place := uint8(unused); place < weightPlaces {
			count += int(^places[place/64] >> (place % 64) & 1)
			places[place/64] |= 1 << (place % 64)
		}
	}
	var bySign [2][scalar.ScalarSize]byte
	addend, signs, gaps := b.sum.keep(&p), b.random.Uint64(), 0
	for i, word := range places {
		for ; word != 0; word &= word - 1 {
			power, sign := 64*i+bits.TrailingZeros64(word)+gaps, sign(signs>>gaps&1)
			b.sum.addDigit(addend, 0, power, sign)
			bySign[sign][power/8] |= 1 << (power % 8)
			gaps++
		}
	}
	var negative scalar.Scalar
	_, _ = weight.SetBits(bySign[0][:])
	_, _ = negative.SetBits(bySign[1][:])
	return *weight.Sub(&weight, &negative)
}
