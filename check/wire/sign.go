package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
)

// A Key is a private key.
type Key struct{ ed25519.PrivateKey }

// DeriveKey makes the key that goes by these names. It is no secret.
func DeriveKey(names ...any) Key {
	seed := sha256.Sum256(fmt.Appendln(nil, names...))
	return Key{ed25519.NewKeyFromSeed(seed[:])}
}

// ID is the public key.
func (k Key) ID() ID { return ID(k.PrivateKey[32:]) }

// Sign signs an operation's id.
func (k Key) Sign(id ID) [64]byte { return [64]byte(ed25519.Sign(k.PrivateKey, message(id))) }

func message(id ID) []byte { return Buffer("tidewatch op\x00").ID(id) }

// Challenge is the k of the verification equation.
func Challenge(r []byte, key, id ID) *edwards25519.Scalar {
	sum := sha512.Sum512(slices.Concat(r, key[:], message(id)))
	k, _ := edwards25519.NewScalar().SetUniformBytes(sum[:]) // the length is right
	return k
}

// WellSigned reports whether all of o's signatures are good.
func (o *Op) WellSigned() bool {
	if o.Kind == Proof {
		return !slices.ContainsFunc(o.Evidence, func(h SignedHeader) bool { return !good(h.Author, h.ID(), h.Signature) })
	}
	id := o.ID()
	return good(o.Author, id, o.Signature) &&
		!slices.ContainsFunc(o.CoSignatures, func(co CoSignature) bool { return !good(co.Key, id, co.Signature) })
}

// good applies the protocol's four rules for a signature.
func good(key, id ID, signature [64]byte) bool {
	a, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil || !bytes.Equal(a.Bytes(), key[:]) || smallOrder(a) {
		return false
	}
	r, err := new(edwards25519.Point).SetBytes(signature[:32])
	if err != nil {
		return false
	}
	s, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	rest := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(Challenge(signature[:32], key, id), a.Negate(a), s)
	return smallOrder(rest.Subtract(rest, r))
}

func smallOrder(p *edwards25519.Point) bool {
	return new(edwards25519.Point).MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1
}
