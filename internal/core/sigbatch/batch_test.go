package sigbatch

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	fp "github.com/cloudflare/circl/math/fp25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// These tests hold each layer to curve25519-voi, whose arithmetic of points shares no code with this package's.

func encode(p point) (encoded [32]byte) {
	fp.Inv(&p.z, &p.z)
	fp.Mul(&p.x, &p.x, &p.z)
	fp.Mul(&p.y, &p.y, &p.z)
	fp.Modp(&p.x)
	fp.Modp(&p.y)
	p.y[31] |= p.x[0] << 7
	return p.y
}

func encodeTheirs(p *curve.EdwardsPoint) [32]byte {
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(p)
}

// edgyBytes are random, or else have long runs of zeros or of ones, where carries go wrong.
func edgyBytes(random *rand.Rand) (b [32]byte) {
	fill, randomOneIn := byte(0xff*random.IntN(2)), 1<<random.IntN(7)
	for i := range b {
		if b[i] = fill; i == 0 || random.IntN(randomOneIn) == 0 {
			b[i] = byte(random.Uint32())
		}
	}
	b[31] ^= byte(random.IntN(2)) << 7
	return b
}

func edgyScalar(random *rand.Rand) *scalar.Scalar {
	b := edgyBytes(random)
	b[31] >>= 3 + random.IntN(2)
	s, _ := scalar.NewFromBytesModOrder(b[:])
	if random.IntN(4) == 0 {
		s.Neg(s)
	}
	return s
}

func TestAnyBytesDecompressAndMultiplyAsInTheLibrary(t *testing.T) {
	random, points := rand.New(rand.NewPCG(1, 2)), 0
	var s sum
	for range 10_000 {
		encoded := edgyBytes(random)
		var c compressed
		c.set(&encoded)
		theirs, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
		if decompress([]*compressed{&c}) != (err == nil) {
			t.Fatalf("the library answers otherwise for %x: %v", encoded, err)
		}
		if err != nil {
			continue
		}
		points++
		ours, weight := c.point(), edgyScalar(random)
		if ours.hasSmallOrder() != theirs.IsSmallOrder() {
			t.Fatalf("%x has a small order: %v", encoded, ours.hasSmallOrder())
		}
		want := encodeTheirs(theirs.Mul(theirs, weight))
		s.reset()
		s.addMultiple(s.keepMultiples(ours), weight)
		if encode(s.total()) != want {
			t.Fatalf("%x times %v is wrong", encoded, weight)
		}
		s.reset()
		s.addMultiple(s.keepTable(new(newTable(ours))), weight)
		if encode(s.total()) != want {
			t.Fatalf("%x times %v is wrong by its table", encoded, weight)
		}
	}
	if points < 1000 {
		t.Errorf("only %d were points", points)
	}
}

func TestRandomWeightsUseEveryPowerAndNoNeighbours(t *testing.T) {
	const draws = 2000
	var b Batch
	b.random.Seed([32]byte{1})
	var used [256][2]int
	for range draws {
		weight, digits := b.addRandomMultiple(base), 0
		for power, lists := range b.sum.lists {
			if lists[0] != 0 {
				step := b.sum.steps[lists[0]-1]
				if power > 250 || step.next != 0 || b.sum.lists[power+1][0] != 0 {
					t.Fatalf("the digit at %d is too high, or has a neighbour", power)
				}
				used[power][step.sign]++
				digits++
			}
		}
		want := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &weight)
		if digits != weightDigits || encode(b.sum.total()) != encodeTheirs(want) {
			t.Fatalf("the weight %v has %d digits, or is not what was added", weight, digits)
		}
		b.sum.reset()
	}
	const expected = draws * weightDigits / 251 / 2
	for power, counts := range used[:251] {
		if min(counts[0], counts[1]) < expected/2 || max(counts[0], counts[1]) > 2*expected {
			t.Errorf("power %d had each sign %v times, and should have about %d", power, counts, expected)
		}
	}
}

type signed struct {
	key     [32]byte
	sig     [64]byte
	message []byte
}

// oddSignature is by one of a few secrets, and its key and its R may each have a component of small order.
// So keys recur, and some share an x² and a set of the cache. A secret of zero gives a key of small order.
func oddSignature(random *rand.Rand) (s signed) {
	pointOf := func(n *scalar.Scalar) [32]byte {
		p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, n)
		return encodeTheirs(p.Add(p, curve.EIGHT_TORSION[random.IntN(8)]))
	}
	secret, nonce := scalar.NewFromUint64(random.Uint64N(40)), edgyScalar(random)
	if random.IntN(2) == 0 {
		secret.Neg(secret)
	}
	s.key, s.message = pointOf(secret), make([]byte, random.IntN(100))
	*(*[32]byte)(s.sig[:]) = pointOf(nonce)
	hash := sha512.Sum512(slices.Concat(s.sig[:32], s.key[:], s.message))
	response, _ := scalar.NewFromBytesModOrderWide(hash[:])
	response.Mul(response, secret).Add(response, nonce).ToBytes(s.sig[32:])
	switch bit := byte(1) << random.IntN(8); random.IntN(60) {
	case 0:
		s.key[random.IntN(32)] ^= bit
	case 1, 2:
		s.sig[random.IntN(64)] ^= bit
	}
	return s
}

func TestABatchPassesJustIfTheLibraryPassesEachSignature(t *testing.T) {
	random, verdicts := rand.New(rand.NewPCG(3, 4)), map[bool]int{}
	var b Batch
	for range 600 {
		var all []signed
		for range random.IntN(20) {
			all = append(all, oddSignature(random))
		}
		verdicts[wantLibrarysVerdict(t, &b, all...)]++
	}
	if min(verdicts[true], verdicts[false]) < 100 {
		t.Errorf("the verdicts were %v, so the test shows little", verdicts)
	}
}

// The field's elements are seldom reduced, and a liar chooses some of them.
func TestTheFieldIsRightOnUnreducedElements(t *testing.T) {
	number := func(e fp.Elt) *big.Int {
		slices.Reverse(e[:])
		return new(big.Int).SetBytes(e[:])
	}
	random, prime := rand.New(rand.NewPCG(5, 6)), number(fp.P())
	for range 50_000 {
		a, b := fp.Elt(edgyBytes(random)), fp.Elt(edgyBytes(random))
		check := func(name string, got fp.Elt, operation func(z, x, y *big.Int) *big.Int, x, y fp.Elt) {
			want := operation(new(big.Int), number(x), number(y))
			if fp.Modp(&got); number(got).Cmp(want.Mod(want, prime)) != 0 {
				t.Fatalf("%s is wrong on %v and %v", name, x, y)
			}
		}
		var got fp.Elt
		fp.Add(&got, &a, &b)
		check("Add", got, (*big.Int).Add, a, b)
		fp.Sub(&got, &a, &b)
		check("Sub", got, (*big.Int).Sub, a, b)
		fp.Neg(&got, &a)
		check("Neg", got, (*big.Int).Sub, fp.Elt{}, a)
		fp.Mul(&got, &a, &b)
		check("Mul", got, (*big.Int).Mul, a, b)
		fp.Sqr(&got, &a)
		check("Sqr", got, (*big.Int).Mul, a, a)
		sum, difference := a, b
		fp.AddSub(&sum, &difference)
		check("AddSub", sum, (*big.Int).Add, a, b)
		check("AddSub", difference, (*big.Int).Sub, a, b)
	}
}
