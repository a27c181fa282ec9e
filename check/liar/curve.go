package liar

import (
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"strings"

	"filippo.io/edwards25519"

	"tidewatch.example/tidewatch/check/wire"
)

// Encodings on which Ed25519 libraries disagree.
var (
	order8            = unhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	identityUnreduced = unhex("ee" + strings.Repeat("ff", 30) + "7f")
	identityNegativeX = unhex("01" + strings.Repeat("00", 30) + "80")
	offTheCurve       = unhex("02" + strings.Repeat("00", 31))
	orderOfBase, _    = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	pointOfOrder8, _  = new(edwards25519.Point).SetBytes(order8[:])
	zero              = edwards25519.NewScalar()
)

func unhex(s string) (id wire.ID) {
	hex.Decode(id[:], []byte(s))
	return id
}

func withTorsion(point wire.ID) wire.ID {
	p, _ := new(edwards25519.Point).SetBytes(point[:]) // the liar's own points decode
	return wire.ID(p.Add(p, pointOfOrder8).Bytes())
}

func scalar(seed []byte) *edwards25519.Scalar {
	sum := sha512.Sum512(seed)
	s, _ := edwards25519.NewScalar().SetBytesWithClamping(sum[:32]) // the length is right
	return s
}

func base(s *edwards25519.Scalar) *edwards25519.Point {
	return new(edwards25519.Point).ScalarBaseMult(s)
}

// signWith signs with a chosen nonce, and whatever is to be sent as its point.
func signWith(m *member, id wire.ID, nonce *edwards25519.Scalar, r []byte) [64]byte {
	s := edwards25519.NewScalar().MultiplyAdd(wire.Challenge(r, m.id, id), scalar(m.key.Seed()), nonce)
	return [64]byte(slices.Concat(r, s.Bytes()))
}

// shifted is a copy of op whose S is greater by n.
func shifted(op *wire.Op, n *big.Int) *wire.Op {
	spoilt := *op
	s := spoilt.Signature[32:]
	slices.Reverse(s)
	sum := new(big.Int).SetBytes(s)
	sum.Add(sum, n).FillBytes(s)
	slices.Reverse(s)
	return &spoilt
}
