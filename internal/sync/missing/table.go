// Package missing keeps track of the operations that peers have listed and this replica lacks.
// It is the one thing that the links share as readers: an operation that many list has one Op,
// so it is fetched once.
package missing

import (
	"iter"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Stage says how far an operation has come. Only Assembled can go back, to Lacking.
type Stage uint8

const (
	// Lacking is an operation of which no copy has been put together yet.
	Lacking Stage = iota
	// Assembled is one of which a copy has been put together, and is being checked.
	Assembled
	// Aside is one that is well signed and unwanted. Its copy is kept for a descendant's sake.
	Aside
	// Dropped is an unwanted one of which only the id is left.
	Dropped
	// Held is one that has been admitted.
	Held
)

// An Op is what is known of one listed operation.
type Op struct {
	Stage Stage
	// Paced is set while it is Assembled, and waits for its sponsor's turn.
	Paced bool
	// IsStray is set if it was Dropped as a proof in a group of which nothing is known.
	IsStray bool
	// From is the link whose copy was assembled last, or else the one for whose sake that was withdrawn.
	From Link
	// Queued counts the copies that have come and have not been looked at.
	Queued uint16
	// key is its name in the Table, or zero if it was listed by its id.
	key
	next *Op // see nameIndex

	// Index is set from Held on.
	Index dag.Index
	// ID is set once a copy has been verified, and from the start if the operation was listed by its id.
	ID op.ID
	// Copy is the one that was assembled, while the operation is Assembled or Aside.
	Copy *Copy

	Listed Links // have it on their lists
	Owed   Links // have been asked for it, and have not answered
	// parked is nil until a copy has had to wait. A liar can have thousands of Ops made by listing alone.
	parked *Links
}

// OpBytes is about the memory that an Op takes, with its place in the Table.
const OpBytes = 176

// A Copy is what the children of an Op need to know of one link's copy of it.
type Copy struct {
	Of        *Op
	Author    op.Key
	Partition string
	Tag       wire.Tag // of the two
	// ID is set when the copy is built, which may be on another goroutine. It stays zero if the copy is malformed.
	ID op.ID
}

// Parked is the links that have sent a copy which waits for a parent.
func (o *Op) Parked() Links {
	if o.parked == nil {
		return Links{}
	}
	return *o.parked
}

// Park adds a link to Parked.
func (o *Op) Park(l Link) {
	if o.parked == nil {
		o.parked = new(Links)
	}
	o.parked.Add(l)
}

// Unpark takes a link out of Parked.
func (o *Op) Unpark(l Link) {
	if o.parked != nil {
		o.parked.Remove(l)
	}
}

// Settled reports whether a list has nothing more to do for the operation.
func (o *Op) Settled() bool { return o.Stage >= Aside }

// KnownByID reports whether the operation was listed by its id, so that no other can pass for it.
func (o *Op) KnownByID() bool { return o.seq == 0 }

// A Table has the Ops that are Lacking, Assembled or Aside.
type Table struct {
	// Held has the names of the operations that were admitted or found last.
	Held names.Cache

	byName nameIndex
	byID   map[op.ID]*Op
	// named counts the Ops in byName by the length of their prefix, which is nearly always the same.
	named [wire.MaxPrefix + 1]int
}

// NewTable makes an empty table.
func NewTable() *Table {
	const recentNames = 4096 // two seconds' worth at the peak rate
	return &Table{Held: names.NewCache(recentNames), byID: map[op.ID]*Op{}}
}

// Len is about how many Ops there are.
func (t *Table) Len() int { return t.byName.count + len(t.byID) }

// Find returns the Op with that name, or nil.
func (t *Table) Find(name wire.Name) *Op {
	if name.ID != nil {
		return t.byID[*name.ID]
	}
	return t.byName.find(keyOf(name))
}

// Warm warms what Held.Get and Find will read for the names of some entries.
func (t *Table) Warm(entries []wire.Entry) {
	t.Held.Warm(entries)
	t.byName.warm(entries)
}

// FindID returns the Op that was listed by that id or is Aside with it, or nil.
func (t *Table) FindID(id op.ID) *Op { return t.byID[id] }

// Add makes an Op for a name that has none.
func (t *Table) Add(name wire.Name) *Op {
	if name.ID != nil {
		o := &Op{ID: *name.ID}
		t.byID[o.ID] = o
		return o
	}
	o := &Op{key: keyOf(name)}
	t.byName.add(o)
	t.named[name.Length]++
	return o
}

// Unlist says that a link no longer lists an Op.
func (t *Table) Unlist(o *Op, l Link) {
	o.Listed.Remove(l)
	t.forgetIfUnlisted(o)
}

// Withdraw moves an Op from Assembled back to Lacking, so that another copy can be tried.
func (t *Table) Withdraw(o *Op) {
	o.Stage, o.Copy = Lacking, nil
	t.forgetIfUnlisted(o)
}

func (t *Table) forgetIfUnlisted(o *Op) {
	if o.Stage == Lacking && o.Listed.Empty() {
		t.remove(o)
	}
}

// SetAside moves an Op from Assembled to Aside.
func (t *Table) SetAside(o *Op) {
	o.Stage = Aside
	t.byID[o.ID] = o
}

// Drop moves an Op from Aside to Dropped. If it is listed again, it is fetched again.
func (t *Table) Drop(o *Op) {
	t.remove(o)
	o.Stage, o.Copy = Dropped, nil
}

// Hold says that an Op is in the history, at i.
func (t *Table) Hold(o *Op, i dag.Index) {
	t.remove(o)
	o.Stage, o.Copy, o.Index = Held, nil, i
	if !o.KnownByID() {
		t.Held.Put(&wire.Name{Prefix: o.prefix, Seq: o.seq, Length: o.length}, i, &o.ID)
	}
}

// MayHaveAlias reports whether any Op is listed in another way than o, which may be nil.
func (t *Table) MayHaveAlias(o *Op) bool {
	return o == nil || len(t.byID) > 0 || t.named[o.length] != t.byName.count
}

// Aliases yields the Ops that are Lacking or Aside and stand for the operation with that id. Links may
// list one operation by its id, and by prefixes of its chain's tag that are at least as long as
// shortest. The caller may Hold each.
func (t *Table) Aliases(id op.ID, tag wire.Tag, seq uint32, shortest uint8) iter.Seq[*Op] {
	return func(yield func(*Op) bool) {
		if o := t.byID[id]; o != nil && o.Stage != Assembled && !yield(o) {
			return
		}
		for length := shortest; length <= wire.MaxPrefix; length++ {
			if t.named[length] == 0 {
				continue
			}
			o := t.byName.find(key{tag.Prefix(length), seq, length})
			if o != nil && o.Stage == Lacking && !yield(o) {
				return
			}
		}
	}
}

func (t *Table) remove(o *Op) {
	if t.byName.remove(o) {
		t.named[o.length]--
	}
	if t.byID[o.ID] == o {
		delete(t.byID, o.ID)
	}
}
