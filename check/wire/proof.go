package wire

import (
	"crypto/sha256"
	"slices"
)

// A SignedHeader shows that a key signed an operation, without that operation's parents or body.
type SignedHeader struct {
	Header
	Content   ID
	Signature [64]byte
}

// ID is the id of the operation that it stands for.
func (h SignedHeader) ID() ID { return sha256.Sum256(h.Header.Bytes().ID(h.Content)) }

// SignedHeader is o as evidence.
func (o *Op) SignedHeader() SignedHeader {
	return SignedHeader{Header: o.Header, Content: o.Parts().Content(), Signature: o.Signature}
}

// NewProof is the proof against a grant, with some branches of its key as the evidence.
// The caller fills in its depth and catalog.
func NewProof(db ID, partition string, grant Ref, branches []*Op) *Op {
	proof := &Op{Kind: Proof, Parents: []ID{grant.Op}, Suspends: grant}
	proof.Header = Header{Version: Version, DB: db, Partition: partition, Author: ProofAuthor(grant), Seq: 1}
	for _, op := range branches {
		proof.Evidence = append(proof.Evidence, op.SignedHeader())
	}
	slices.SortFunc(proof.Evidence, func(a, b SignedHeader) int { return Compare(a.ID(), b.ID()) })
	return proof
}

// ProofAuthor is the author of the proofs against a grant.
func ProofAuthor(grant Ref) ID {
	id := grant.ID()
	return Hash("proof", id[:])
}

// ProvenBranches is how many branches the evidence of a proof shows.
func (o *Op) ProvenBranches() int {
	prevs := map[ID]bool{}
	for _, h := range o.Evidence {
		prevs[h.Prev] = true
	}
	return 1 + len(o.Evidence) - len(prevs)
}
