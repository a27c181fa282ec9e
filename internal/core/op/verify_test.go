package op

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// point is n times the base point, plus the torsion-th point of small order.
func point(n uint64, torsion int) [32]byte {
	p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(n))
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[torsion]))
}

var (
	fieldOrder = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	groupOrder = fromLittle(must(hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")))
)

func fromLittle(b []byte) *big.Int {
	b = slices.Clone(b)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

func toLittle(n *big.Int) (b [32]byte) {
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

// unreduced encodes y as y + p, and negative sets an encoding's sign bit.
func unreduced(y int64) [32]byte { return toLittle(new(big.Int).Add(fieldOrder, big.NewInt(y))) }

func negative(p [32]byte) [32]byte {
	p[31] |= 0x80
	return p
}

// craft signs a merge with S = r + ka + extra, where a and r are the discrete
// logarithms of the key and of R, leaving aside their parts of small order.
func craft(key Key, a int64, R [32]byte, r int64, extra *big.Int) []byte {
	d := draft(Merge{}).normalized()
	d.Author = key
	sealed := func(sig Signature) *Op {
		return must(Assemble(d.Header(), d.Parents, appendSeal(d.appendTail(nil), sig, nil)))
	}
	id := sealed(Signature{}).ID
	k := sha512.Sum512(slices.Concat(R[:], key[:], message(id)))
	s := fromLittle(k[:])
	s.Mul(s, big.NewInt(a)).Add(s, big.NewInt(r)).Mod(s, groupOrder).Add(s, extra)
	S := toLittle(s)
	return sealed(Signature(slices.Concat(R[:], S[:]))).Encode()
}

// oddSamples are accepted under ZIP-215, though no honest signer makes them.
func oddSamples() []sample {
	key, none := point(77, 0), new(big.Int)
	samples := []sample{
		{"R is the identity with y unreduced", craft(key, 77, unreduced(1), 0, none)},
		{"R is the identity with x = -0", craft(key, 77, negative(point(0, 0)), 0, none)},
		{"R has order 4 with y unreduced", craft(key, 77, unreduced(0), 0, none)},
	}
	for _, torsion := range []int{1, 2, 4} {
		order := 8 / torsion
		samples = append(samples,
			sample{fmt.Sprint("R has order ", order), craft(key, 77, point(0, torsion), 0, none)},
			sample{fmt.Sprint("R has a component of order ", order), craft(key, 77, point(5, torsion), 5, none)},
			sample{fmt.Sprint("the key has a component of order ", order), craft(point(77, torsion), 77, point(5, 0), 5, none)})
	}
	return samples
}

func badlySignedSamples() []sample {
	key, R, none := point(77, 0), point(5, 0), new(big.Int)
	cosigned := must(bob.Cosign(must(alice.Sign(draft(Merge{}))))).Op().Encode()
	cosigned[len(cosigned)-20] ^= 1
	offCurve := [32]byte{2}
	spoilt := forks(1, 5)
	spoilt[2].Sig[40] ^= 1
	samples := []sample{
		{"S is one too great", craft(key, 77, R, 5, big.NewInt(1))},
		{"S is one too small, so that the last two cancel in an unweighted batch", craft(key, 77, R, 5, big.NewInt(-1))},
		{"S is not reduced", craft(key, 77, R, 5, groupOrder)},
		{"S has its top bit set", craft(key, 77, R, 5, new(big.Int).Lsh(groupOrder, 3))},
		{"R is not on the curve", craft(key, 77, offCurve, 0, none)},
		{"the key is not on the curve", craft(offCurve, 0, R, 5, none)},
		{"the key is the identity with y unreduced", craft(unreduced(1), 0, R, 5, none)},
		{"the key is the identity with x = -0", craft(negative(point(0, 0)), 0, R, 5, none)},
		{"a good signature with a bad co-signature", cosigned},
		{"a proof with one bad signature", proof(spoilt...).Encode()},
		{"a co-signer of small order", byHand{cosigs: "\x01" + raw(point(0, 1)) + raw(R) + raw([32]byte{5})}.bytes()},
	}
	for torsion := range 8 {
		samples = append(samples, sample{fmt.Sprintf("the key is small-order point %d of 8", torsion+1), craft(point(0, torsion), 0, R, 5, none)})
	}
	return samples
}

func TestNonCanonicalKeysAreUnusable(t *testing.T) {
	usable := 0
	for y := range int64(19) {
		if Key(unreduced(y)).Usable() || Key(negative(unreduced(y))).Usable() {
			t.Errorf("y = p + %d is usable", y)
		}
		if (Key{byte(y)}).Usable() {
			usable++
		}
	}
	if usable == 0 {
		t.Error("none of these points is usable when reduced, so the test shows nothing")
	}
}

// The standard library would split replicas on these: that is why it is not used.
func TestTheStandardLibraryDisagrees(t *testing.T) {
	accepts := func(s sample) bool {
		o := must(Parse(s.bytes))
		return ed25519.Verify(o.Author[:], message(o.ID), o.Sig[:])
	}
	if !accepts(sample{bytes: craft(point(77, 0), 77, point(5, 0), 5, new(big.Int))}) {
		t.Error("craft makes no ordinary signature")
	}
	if accepts(oddSamples()[0]) {
		t.Error("it accepts a non-canonical R")
	}
}

func TestBatchesAgreeWithSingleChecks(t *testing.T) {
	good, bad := parseAll(slices.Concat(goodSamples(), oddSamples())), parseAll(badlySignedSamples())
	check := func(ops []*Op) {
		t.Helper()
		for i, got := range VerifyAll(ops) {
			if refused := slices.Contains(bad, ops[i]); refused != (got.Op() == nil) || !refused && got.Op() != ops[i] {
				t.Fatalf("wrong answer for %d of %d: %x", i, len(ops), ops[i].Encode())
			}
		}
	}
	check(nil)
	check(good)
	check(bad)
	check(append(slices.Clone(good), bad[:2]...))
	rng := rand.New(rand.NewPCG(1, 2))
	for _, o := range slices.Concat(good, bad) {
		check([]*Op{o})
		check(append(slices.Repeat(good[:1], smallBatch-1), o))
		check(slices.Insert(slices.Clone(good), rng.IntN(len(good)+1), o))
	}
	for _, size := range []int{2, smallBatch - 1, smallBatch, smallBatch + 1, 4*smallBatch + 3, largestBatch + 1} {
		ops := make([]*Op, size)
		for i := range ops {
			ops[i] = good[rng.IntN(len(good))]
		}
		check(ops)
		ops[rng.IntN(size)], ops[size-1] = bad[rng.IntN(len(bad))], bad[0]
		check(ops)
	}
}

// VerifyAll hides a batch that wrongly fails, by checking its operations one by one.
func TestGoodBatchesPassWhole(t *testing.T) {
	good := parseAll(slices.Concat(goodSamples(), oddSamples()))
	for copies := 1; copies*len(good) < 3*smallBatch; copies++ {
		if !areAllGood(slices.Repeat(good, copies)) {
			t.Error("a batch of good signatures failed")
		}
	}
}

func parseAll(samples []sample) (ops []*Op) {
	for _, s := range samples {
		ops = append(ops, must(Parse(s.bytes)))
	}
	return ops
}
