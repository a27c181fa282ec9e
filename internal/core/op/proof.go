package op

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Proof suspends a grant in one partition, because the grant's key has signed
// too many branches there. Nobody signs a proof. Its Op carries Evidence instead,
// outside the id, so that everyone who makes it makes the same operation.
type Proof struct{ Grant GrantRef }

func (Proof) Kind() Kind { return KindProof }

func (p Proof) appendTo(b []byte, parents []ID) []byte { return appendGrantRef(b, p.Grant, parents) }

// author stands in the proof's author field. Each grant has its own, or else five
// proofs would be five branches of one key.
func (p Proof) author() Key {
	grant := p.Grant.ID()
	return sha256.Sum256(append([]byte("tidewatch proof\x00"), grant[:]...))
}

// NewProof makes the proof against a grant, in the partition that the evidence is
// from. Maker is the header of the operation that made the grant.
func NewProof(grant GrantRef, maker Header, evidence []SignedHeader) (*Op, error) {
	body := Proof{grant}
	d := Draft{DB: maker.DB, Author: body.author(), Seq: 1, Depth: maker.Depth + 1, Catalog: maker.Catalog, Parents: []ID{grant.Op}, Body: body}
	if len(evidence) > 0 {
		d.Partition = evidence[0].Partition
	}
	evidence = slices.Clone(evidence)
	slices.SortFunc(evidence, func(a, b SignedHeader) int { return a.ID().Compare(b.ID()) })
	return Assemble(d.Header(), d.Parents, appendEvidence(d.appendTail(nil), evidence))
}

// Branches is the least number of branches that a key has, if it signed those
// distinct headers in one partition. A tree has one leaf, and one more for each
// child that is not its parent's first.
func Branches(headers []SignedHeader) int {
	prevs := map[ID]bool{}
	for i := range headers {
		prevs[headers[i].Prev] = true
	}
	return 1 + len(headers) - len(prevs)
}

func appendEvidence(b []byte, evidence []SignedHeader) []byte {
	b = codec.AppendInt(b, len(evidence))
	for i := range evidence {
		b = evidence[i].Append(b)
	}
	return b
}

// proofSeal reads a proof's evidence, and checks what is special in its form.
func (d *decoder) proofSeal(o *Op, body Proof) {
	if d.parents != 1 || o.Seq != 1 || o.Time != 0 || len(o.Uses) != 0 || o.Author != body.author() {
		d.Failf("a proof has one parent, seq 1, time 0, no uses, and the hash of its grant as its author")
	}
	o.Evidence = make([]SignedHeader, d.Count(limit.ProofHeaders, len(Signature{}), "the number of signed headers"))
	var last ID
	for i := range o.Evidence {
		s := &o.Evidence[i]
		*s = ReadSignedHeader(&d.Reader)
		id := s.ID()
		if cmp.Or(s.DB, id) != o.DB || s.Partition != o.Partition || s.Author != o.Evidence[0].Author {
			d.Failf("a proof's signed headers must have one author, and its database and partition")
		}
		if i > 0 && last.Compare(id) >= 0 {
			d.Failf("signed headers out of order")
		}
		last = id
	}
	if branches := Branches(o.Evidence); branches <= limit.KeyBranches {
		d.Failf("the evidence shows %d branches, and a key may have %d", branches, limit.KeyBranches)
	}
}

// A Signing says that a key made a signature of an id.
type Signing struct {
	Key *Key
	ID  *ID
	Sig *Signature
}

// Signatures yields all that must be true for the operation to be well signed.
func (o *Op) Signatures(yield func(Signing) bool) {
	for i := range o.Evidence {
		s := &o.Evidence[i]
		if !yield(Signing{&s.Author, new(s.ID()), &s.Sig}) {
			return
		}
	}
	if len(o.Evidence) > 0 || !yield(Signing{&o.Author, &o.ID, &o.Sig}) {
		return
	}
	for i := range o.Cosigs {
		if !yield(Signing{&o.Cosigs[i].Key, &o.ID, &o.Cosigs[i].Sig}) {
			return
		}
	}
}

// Accuses reports whether o is a proof against the chain that other is on.
func (o *Op) Accuses(other *Op) bool {
	return len(o.Evidence) > 0 && o.Evidence[0].Author == other.Author && o.Partition == other.Partition
}
