package op

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Signer holds a device's private key.
type Signer struct {
	private ed25519.PrivateKey
	key     Key
}

// NewSigner derives a key pair from an Ed25519 seed.
func NewSigner(seed [32]byte) *Signer {
	private := ed25519.NewKeyFromSeed(seed[:])
	return &Signer{private, Key(private[32:])}
}

// GenerateSigner makes a new key pair, whose key does not have a browser's mark.
func GenerateSigner() *Signer { return generateSigner(false) }

func generateSigner(hasBrowserMark bool) *Signer {
	for {
		var seed [32]byte
		rand.Read(seed[:])
		if s := NewSigner(seed); s.key.HasBrowserMark() == hasBrowserMark {
			return s
		}
	}
}

// Key is the public key.
func (s *Signer) Key() Key { return s.key }

// Seed is the secret that NewSigner takes.
func (s *Signer) Seed() [32]byte { return [32]byte(s.private[:32]) }

// message is what gets signed. The prefix keeps these signatures apart from
// those that the same key makes to authenticate links.
func message(id ID) []byte {
	return append(append(make([]byte, 0, 64), "tidewatch op\x00"...), id[:]...)
}

func (s *Signer) sign(id ID) Signature { return Signature(ed25519.Sign(s.private, message(id))) }

// Sign makes d an operation by s. It goes through the decoder, so it refuses
// exactly what a peer would refuse as malformed.
func (s *Signer) Sign(d Draft) (Verified, error) {
	u, err := s.Prepare(d)
	if err != nil {
		return Verified{}, err
	}
	return u.Sign(), nil
}

// An Unsigned is an operation whose id is known, and whose signature, the
// costly part, can be made later or on another core.
type Unsigned struct {
	op     *Op
	signer *Signer
	sigAt  int // in the operation's Rest
}

// Prepare is the first half of Sign.
func (s *Signer) Prepare(d Draft) (Unsigned, error) {
	d.Author = s.key
	d = d.normalized()
	if rows, ok := d.Body.(Rows); ok && len(rows) > limit.Changes {
		return Unsigned{}, fmt.Errorf("%w: the operation changes %d rows, and may change %d", ErrTooLarge, len(rows), limit.Changes)
	}
	tail := d.appendTail(nil)
	o, err := Assemble(d.Header(), d.Parents, appendSeal(tail, Signature{}, nil))
	return Unsigned{o, s, len(tail)}, err
}

// ID is the id that the operation will have.
func (u Unsigned) ID() ID { return u.op.ID }

// Sign is the second half of Signer.Sign. Call it once.
func (u Unsigned) Sign() Verified {
	u.op.Sig = u.signer.sign(u.op.ID)
	copy(u.op.rest[u.sigAt:], u.op.Sig[:])
	return Verified{u.op}
}

// WithCosigners returns v without the co-signatures of any other keys. The id stays the same.
func (v Verified) WithCosigners(keys []Key) (Verified, error) {
	o := v.op
	cosigs := slices.DeleteFunc(slices.Clone(o.Cosigs), func(c Cosignature) bool { return !slices.Contains(keys, c.Key) })
	if len(cosigs) == len(o.Cosigs) {
		return v, nil
	}
	o, err := Assemble(o.Header(), o.Parents, appendSeal(o.appendTail(nil), o.Sig, cosigs))
	return Verified{o}, err
}

// Cosign returns v with s's signature added. The id stays the same.
func (s *Signer) Cosign(v Verified) (Verified, error) {
	o := v.op
	at, signed := slices.BinarySearchFunc(o.Cosigs, s.key, func(c Cosignature, k Key) int { return c.Key.Compare(k) })
	if signed || o.Author == s.key {
		return Verified{}, errors.New("this key has already signed the operation")
	}
	cosigs := slices.Insert(slices.Clone(o.Cosigs), at, Cosignature{s.key, s.sign(o.ID)})
	o, err := Assemble(o.Header(), o.Parents, appendSeal(o.appendTail(nil), o.Sig, cosigs))
	return Verified{o}, err
}
