package op

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A Stub is what must stay in memory of verified row changes, or a merge, whose bytes are kept elsewhere.
// With it, the signatures need not be checked again, and the parents' ids need not be found and hashed again.
type Stub struct{ sum [sha256.Size]byte }

// Stub covers all of the operation, its seal included.
func (v Verified) Stub() Stub {
	var room [512]byte
	return Stub{sha256.Sum256(append(v.AppendGist(append(room[:0], v.op.ID[:]...)), v.op.rest...))}
}

// AppendGist appends all that the operation has taken from its parents' ids, but for Prev.
func (v Verified) AppendGist(b []byte) []byte {
	o := v.op
	b = codec.AppendInt(append(b, o.content[:]...), o.parents)
	b = binary.LittleEndian.AppendUint64(b, o.parentsSum)
	for _, use := range o.Uses {
		b = append(b, use.Op[:]...)
	}
	return b
}

// Restore puts together the operation that the Stub was made of, as SkimParts does. It fails if the parts are another's.
func (s Stub) Restore(h Header, gist, rest []byte) (Verified, error) {
	o, r := &Op{Draft: h.draft(), rest: rest}, codec.NewReader(gist)
	r.Fill(o.content[:])
	o.parents, o.parentsSum = int(r.Uvarint()), r.Uint64()
	d := decoder{Reader: codec.NewReader(rest), parents: o.parents, skim: true, isFixed: true}
	d.tail(&o.Draft)
	d.seal(o)
	o.Prev, o.bodySize, o.changes = h.Prev, int32(d.bodySize), int32(d.changes)
	for i := range o.Uses {
		r.Fill(o.Uses[i].Op[:])
	}
	o.ID = h.id(&o.content)
	if v := (Verified{o}); d.Finish() == nil && v.Stub() == s {
		return v, nil
	}
	return Verified{}, errors.New("it is not the operation that was verified")
}
