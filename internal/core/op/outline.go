package op

import (
	"bytes"
	"crypto/sha256"
	"errors"
)

// An outline is an operation whose parents are known only by their hash. That is enough to work out
// its id and to check its signature, but not to read its body, which refers to parents by their places.

// ParentsHash is the hash of a sorted list of parents.
func ParentsHash(parents []ID) [32]byte { return sha256.Sum256(idBytes(parents)) }

// ParentsHash is the hash of the operation's parents.
func (o *Op) ParentsHash() [32]byte { return o.parentsHash }

// Outline makes the outline of an operation that has no co-signatures. The header must have its Prev.
func Outline(h Header, parentsHash [32]byte, rest []byte) (*Op, error) {
	const sealBytes = len(Signature{}) + 1
	if len(rest) <= sealBytes || rest[len(rest)-1] != 0 {
		return nil, errors.New("an outline must end with one signature")
	}
	signed := rest[:len(rest)-sealBytes]
	o := &Op{Draft: h.draft(), Sig: Signature(rest[len(signed):]), rest: rest, parentsHash: parentsHash, outline: true}
	o.Body = Merge{}
	o.content = contentHashOver(&parentsHash, signed)
	o.ID = h.id(&o.content)
	return o, nil
}

// IsOutline reports whether o was made by Outline.
func (o *Op) IsOutline() bool { return o.outline }

// Complete returns the operation of which v is the outline, as SkimParts would, given its sorted parents.
func (v Verified) Complete(parents []ID) (Verified, error) {
	o, err := SkimParts(v.op.Header(), parents, v.op.rest)
	if err != nil {
		return Verified{}, err
	}
	if o.ID != v.op.ID || !bytes.Equal(o.Sig[:], v.op.Sig[:]) || len(o.Cosigs) > 0 {
		return Verified{}, errors.New("those are not the parents that were signed")
	}
	return Verified{o}, nil
}
