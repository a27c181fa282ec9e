package liar

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Store is the operations that a liar can name as parents, and produce when it is
// asked for ancestors.
type Store map[op.ID]*op.Op

// Add keeps ops, and returns them.
func (s Store) Add(ops ...*op.Op) []*op.Op {
	for _, o := range ops {
		s[o.ID] = o
	}
	return ops
}

// nameOf gives an operation's longest name, which no fork or other chain makes ambiguous.
func nameOf(o *op.Op) wire.Name {
	return wire.Name{Prefix: wire.TagOf(o.Author, o.Partition), Length: wire.MaxPrefix, Seq: o.Seq, ID: &o.ID}
}

// record is an operation's short form. A parent that the store lacks gets its true id
// under a chain that does not exist.
func (s Store) record(o *op.Op) []byte {
	r := wire.Record{Author: o.Author, Partition: o.Partition, Depth: o.Depth, Rest: o.Rest()}
	if o.Seq > 1 {
		r.PrevID = &o.Prev
	}
	for i, id := range o.Parents {
		switch parent := s[id]; {
		case id == o.Prev:
		case parent != nil:
			r.Far = append(r.Far, nameOf(parent))
		default:
			r.Far = append(r.Far, wire.Name{Length: wire.MaxPrefix, Seq: 1, ID: &o.Parents[i]})
		}
	}
	return r.Append(nil, o.Seq)
}

// ancestors answers a request with as much as is allowed, nearest first.
func (s Store) ancestors(ids []op.ID) *wire.Ancestors {
	const lengthBytes = 3
	reply := new(wire.Ancestors)
	seen := map[op.ID]bool{}
	size := 0
	for next := slices.Clone(ids); len(next) > 0 && len(reply.Ops) < wire.MaxAncestors; next = next[1:] {
		o := s[next[0]]
		if o == nil || seen[o.ID] {
			continue
		}
		size += lengthBytes + o.Size()
		if size > wire.AncestorsBytes && len(reply.Ops) > 0 {
			break
		}
		seen[o.ID] = true
		reply.Ops = append(reply.Ops, o.Encode())
		next = append(next, o.Parents...)
	}
	return reply
}

// Spoiled returns a copy of an operation that has its id, and a bad signature.
func Spoiled(o *op.Op) *op.Op {
	spoiled, err := op.Parse(spoil(o.Encode()))
	if err != nil {
		panic("liar: " + err.Error())
	}
	return spoiled
}

// spoil returns a copy of a full form or a record with one bit of its signature flipped.
func spoil(encoded []byte) []byte {
	const inSignature = 16 // bytes from the end
	b := slices.Clone(encoded)
	b[len(b)-inSignature] ^= 1
	return b
}
