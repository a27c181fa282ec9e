package sigbatch

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	fp "github.com/cloudflare/circl/math/fp25519"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// craftedHints are a signature's hint, its negative, its product with √−1, zero and one, each in every spelling.
func craftedHints(s signed) (hints []Hint) {
	number := func(e fp.Elt) *big.Int {
		slices.Reverse(e[:])
		return new(big.Int).SetBytes(e[:])
	}
	var right, negative, turned fp.Elt
	(*Hint)(&right).Set(&s.sig)
	fp.Neg(&negative, &right)
	fp.Mul(&turned, &right, &rootOfMinusOne)
	for _, x := range []fp.Elt{right, negative, turned, {}, one} {
		fp.Modp(&x)
		for n := number(x); n.BitLen() <= 256; n.Add(n, number(fp.P())) {
			var hint Hint
			slices.Reverse(n.FillBytes(hint[:]))
			hints = append(hints, hint)
		}
	}
	return hints
}

func TestNoHintChangesAVerdict(t *testing.T) {
	random, verdicts := rand.New(rand.NewPCG(13, 14)), map[bool]int{}
	key := mixedPoint(edgyScalar(random), 3)
	var b Batch
	for _, nonce := range edgePoints(random) {
		// The second would pass if a hint could choose between R and −R.
		for _, s := range []signed{signWith(key, nonce), signWith(key, nonce.withOtherSign())} {
			want := wantLibrarysVerdict(t, &b, s)
			verdicts[want]++
			for _, hint := range craftedHints(s) {
				if b.Add(&s.key, &s.sig, s.message, &hint); b.Verify() != want {
					t.Fatalf("with the hint %x, the verdict on %x is not %v", hint, s, want)
				}
			}
		}
	}
	if min(verdicts[true], verdicts[false]) < 20 {
		t.Errorf("the verdicts were %v, so the test shows little", verdicts)
	}
}

// withOtherSign spells the point's negative, but keeps the secret.
func (p knownPoint) withOtherSign() knownPoint {
	p.encoded[31] ^= 0x80
	return p
}

// rivalKeys all belong to one set of tables. Each comes with its negative, which also shares its tag and its x².
func rivalKeys(count int) (keys []knownPoint) {
	for n := uint64(1); len(keys) < count; n++ {
		if key := mixedPoint(scalar.NewFromUint64(n), int(n%8)); key.encoded[0] == 0 {
			keys = append(keys, key, knownPoint{key.withOtherSign().encoded, scalar.New().Neg(key.secret)})
		}
	}
	return keys
}

func TestKeysThatFightOverTablesKeepTheirVerdicts(t *testing.T) {
	keys := rivalKeys(4 * slotsPerSet)
	for worker := range 4 {
		t.Run(strconv.Itoa(worker), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(15, uint64(worker)))
			var b Batch
			for round := range 500 {
				// A few keys are busy at a time, so that they earn tables and later lose them.
				key := keys[(round/10+random.IntN(4))%len(keys)]
				nonce := mixedPoint(edgyScalar(random), random.IntN(8))
				good, forged := signWith(key, nonce), signWith(key.withOtherSign(), nonce)
				if !wantLibrarysVerdict(t, &b, good) || wantLibrarysVerdict(t, &b, forged) || wantLibrarysVerdict(t, &b, good, forged) {
					t.Fatal("the library's verdict is not the one that the test needs")
				}
			}
		})
	}
}
