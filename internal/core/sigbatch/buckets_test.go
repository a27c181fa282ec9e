package sigbatch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func TestBucketsOfEveryWidthSumAsTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(21, 22))
	var s bucketSum
	for _, count := range []int{1, 2, 3, 100, 200, 400, 800, 1600, 3200, 6400} {
		var points []*curve.EdwardsPoint
		var weights []*scalar.Scalar
		s.terms = s.terms[:0]
		// Points recur and have small components, so a bucket may be doubled or come to nothing.
		for range count {
			encoded := mixedPoint(scalar.NewFromUint64(random.Uint64N(20)), random.IntN(8)).encoded
			theirs, _ := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
			var ours compressed
			ours.set(&encoded)
			decompress([]*compressed{&ours})
			points, weights = append(points, theirs), append(weights, edgyScalar(random))
			s.add(ours.point(), weights[len(weights)-1])
		}
		if encode(s.total()) != encodeTheirs(new(curve.EdwardsPoint).MultiscalarMulVartime(weights, points)) {
			t.Errorf("the sum of %d points is wrong", count)
		}
	}
}

func TestALargeBatchPassesJustIfTheLibraryPassesEachSignature(t *testing.T) {
	random := rand.New(rand.NewPCG(23, 24))
	var b Batch
	var good, bad []signed
	for len(good) < largeBatch+40 || len(bad) < 40 {
		if s := oddSignature(random); wantLibrarysVerdict(t, &b, s) {
			good = append(good, s)
		} else {
			bad = append(bad, s)
		}
	}
	for i, spoiler := range bad[:40] {
		some := slices.Clone(good[:largeBatch+i])
		if !wantLibrarysVerdict(t, &b, some...) || wantLibrarysVerdict(t, &b, slices.Insert(some, random.IntN(len(some)), spoiler)...) {
			t.Fatal("the library's verdict is not the one that the test needs")
		}
	}
}

// Under equal weights, one S that is too great and one that is too small would cancel out.
func TestErrorsDoNotCancelOutInALargeBatch(t *testing.T) {
	random := rand.New(rand.NewPCG(25, 26))
	var all []signed
	for range largeBatch {
		all = append(all, signWith(mixedPoint(edgyScalar(random), 0), mixedPoint(edgyScalar(random), 0)))
	}
	for i, change := range []*scalar.Scalar{scalar.One(), scalar.New().Neg(scalar.One())} {
		response, _ := scalar.NewFromBytesModOrder(all[i].sig[32:])
		response.Add(response, change).ToBytes(all[i].sig[32:])
	}
	if wantLibrarysVerdict(t, new(Batch), all...) {
		t.Error("the library's verdict is not the one that the test needs")
	}
}
