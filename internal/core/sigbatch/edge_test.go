package sigbatch

import (
	"bytes"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// A knownPoint is the encoding of [secret]B, perhaps plus a point of small order.
type knownPoint struct {
	encoded [32]byte
	secret  *scalar.Scalar
}

func mixedPoint(secret *scalar.Scalar, torsion int) knownPoint {
	p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	return knownPoint{encodeTheirs(p.Add(p, curve.EIGHT_TORSION[torsion])), secret}
}

// edgePoints has every spelling of each point of small order, every y that is not reduced, and points of mixed order.
func edgePoints(random *rand.Rand) (points []knownPoint) {
	addBothSigns := func(y [32]byte) {
		for range 2 {
			y[31] ^= 0x80
			points = append(points, knownPoint{y, scalar.New()})
		}
	}
	secret := edgyScalar(random)
	for torsion, p := range curve.EIGHT_TORSION {
		addBothSigns(encodeTheirs(p))
		points = append(points, mixedPoint(secret, torsion))
	}
	for low := 0xed; low <= 0xff; low++ {
		y := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		y[0] = byte(low)
		addBothSigns(y)
	}
	return points
}

func signWith(key, nonce knownPoint) signed {
	s := signed{key: key.encoded, message: []byte("edge")}
	copy(s.sig[:], nonce.encoded[:])
	hash := sha512.Sum512(slices.Concat(s.sig[:32], s.key[:], s.message))
	response, _ := scalar.NewFromBytesModOrderWide(hash[:])
	response.Mul(response, key.secret).Add(response, nonce.secret).ToBytes(s.sig[32:])
	return s
}

// plus adds a number to S, and does not reduce the sum.
func (s signed) plus(n *big.Int) signed {
	response := s.sig[32:]
	slices.Reverse(response)
	sum := new(big.Int).SetBytes(response)
	sum.Add(sum, n).FillBytes(response)
	slices.Reverse(response)
	return s
}

// anyHint is none, the right one, its negative, or a wrong one.
func (s signed) anyHint() *Hint {
	var hint Hint
	switch sig := s.sig; sig[40] % 4 {
	case 0:
		return nil
	case 1:
		hint.Set(&sig)
	case 2:
		sig[31] ^= 0x80
		hint.Set(&sig)
	case 3:
		hint.Set(&sig)
		hint[sig[41]%32] ^= 1 << (sig[42] % 8)
	}
	return &hint
}

// wantLibrarysVerdict returns that verdict.
func wantLibrarysVerdict(t *testing.T, b *Batch, all ...signed) bool {
	t.Helper()
	rules := &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true, AllowNonCanonicalR: true}}
	want := true
	for _, s := range all {
		b.Add(&s.key, &s.sig, s.message, s.anyHint())
		want = want && ed25519.VerifyWithOptions(s.key[:], s.message, s.sig[:], rules)
	}
	if b.Verify() != want {
		t.Fatalf("the verdict should be %v on %x", want, all)
	}
	return want
}

func TestEveryPairOfEdgePointsGetsTheLibrarysVerdict(t *testing.T) {
	random, accepted := rand.New(rand.NewPCG(7, 8)), 0
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	honest := signWith(mixedPoint(edgyScalar(random), 0), mixedPoint(edgyScalar(random), 0))
	points := edgePoints(random)
	var b Batch
	for _, key := range points {
		for _, nonce := range points {
			s := signWith(key, nonce)
			if !wantLibrarysVerdict(t, &b, honest, s, s) {
				continue
			}
			accepted++
			for _, times := range []int64{1, 7, 8, 14} {
				wantLibrarysVerdict(t, &b, s.plus(new(big.Int).Mul(order, big.NewInt(times))), honest)
			}
			wantLibrarysVerdict(t, &b, s.plus(new(big.Int).Lsh(big.NewInt(1), 255)), honest)
		}
	}
	if accepted < 100 {
		t.Errorf("only %d were accepted, so the test shows little", accepted)
	}
}

// Equal weights would let these pass.
func TestErrorsThatCancelEachOtherAreRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	key := mixedPoint(edgyScalar(random), 0)
	var b Batch
	var good []signed
	for range 2*mostLanes + 2 {
		s := signWith(key, mixedPoint(edgyScalar(random), 0))
		good = append(good, s)
		if !wantLibrarysVerdict(t, &b, good...) {
			t.Fatal("honest signatures were refused")
		}
		wantLibrarysVerdict(t, &b, slices.Concat(good, []signed{s.plus(big.NewInt(1)), s.plus(big.NewInt(-1))})...)
	}
}

func TestATableServesOnlyItsOwnKey(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	key := mixedPoint(edgyScalar(random), 0)
	var b Batch
	good := signWith(key, mixedPoint(edgyScalar(random), 0))
	for range mostScore * slotsPerSet * worthyScore {
		wantLibrarysVerdict(t, &b, good)
	}
	if slot := keyTables.count(&good.key); slot == nil || slot.key != good.key {
		t.Fatal("a key that signs in every batch has no table")
	}
	wantLibrarysVerdict(t, &b, good.plus(big.NewInt(1)))

	// This key claims the same slot, and its signature would pass by the first key's table.
	key.encoded[20]++
	if wantLibrarysVerdict(t, &b, signWith(key, mixedPoint(edgyScalar(random), 0))) {
		t.Error("a signature passed under another key")
	}
}
