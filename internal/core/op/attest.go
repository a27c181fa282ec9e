package op

import (
	"crypto/sha256"
	"slices"
)

// An Attestation is something that a key says of one database, and that is no operation.
type Attestation struct {
	// Purpose names the kind of thing that is said, so that no signature can be used for another. It has no zero byte.
	Purpose string
	DB      ID
	Content []byte
}

// id begins with a text that no operation's header can, so no attestation passes for an operation.
func (a Attestation) id() *ID {
	return new(ID(sha256.Sum256(slices.Concat([]byte("tidewatch "+a.Purpose+"\x00"), a.DB[:], a.Content))))
}

// Attest signs an attestation.
func (s *Signer) Attest(a Attestation) Signature { return s.sign(*a.id()) }

// IsSignedBy reports whether a signature of the attestation verifies.
func (a Attestation) IsSignedBy(k Key, sig Signature) bool { return Signing{&k, a.id(), &sig}.IsGood() }
