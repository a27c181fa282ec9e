// Package syncnet tests the sync protocol by itself: engines over light histories, on a simulated
// network. A light history is a few slices in memory. It has no disk, ledger or tables, and its
// idea of authority is whatever a test says. The package is never linked into the product.
package syncnet

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/dag"
)

// A History is a light history. It has the methods that an engine needs, as history.History does.
type History struct {
	// Reaches is what Reach returns.
	Reaches dag.Index
	// Lags is what Lag returns.
	Lags time.Duration
	// Unsaved is how many of the last operations are not durable.
	Unsaved int
	// Later makes Admit put everything off.
	Later bool
	// Paced has the keys whose operations Admit paces, unless another key has listed them.
	Paced map[op.Key]bool
	// Invalid has the operations that Admit refuses.
	Invalid map[op.ID]bool
	// DoubtsSigners makes CheckSigners leave it open whether a co-signature is wrong.
	DoubtsSigners bool
	// Shown has what Credentials returns.
	Shown [][]byte
	// Loans is what its replica's engine has given to be saved.
	Loans []byte
	// OnAdmit, if set, is told of each operation that Admit takes.
	OnAdmit func(o *op.Op, how history.Arrival)

	db      op.ID
	entries []entry
	byID    map[op.ID]dag.Index
	chains  []chain
	byChain map[chainName]dag.Chain
	heads   map[dag.Index]bool

	cancelled            map[op.Key]bool
	access               map[op.Key]history.Access
	follows              []string
	generation, revivals uint64
}

type entry struct {
	op       op.Verified
	chain    dag.Chain
	prev     dag.Index
	parents  []dag.Index
	leftover bool
}

type chainName struct {
	key       op.Key
	partition string
}

type chain struct {
	chainName
	bySeq []dag.Index // the first to be admitted with each seq, from 1
	tips  []dag.Index
}

// NewHistory makes a history of that database, with some operations in causal order.
func NewHistory(db op.ID, ops ...op.Verified) *History {
	h := &History{
		db: db, byID: map[op.ID]dag.Index{}, byChain: map[chainName]dag.Chain{}, heads: map[dag.Index]bool{},
		cancelled: map[op.Key]bool{}, access: map[op.Key]history.Access{}, Invalid: map[op.ID]bool{},
	}
	h.Add(ops...)
	return h
}

// Clone returns a history with the same operations, which changes apart from h. It has none of h's settings.
func (h *History) Clone() *History {
	clone := NewHistory(h.db)
	clone.entries, clone.chains = slices.Clone(h.entries), slices.Clone(h.chains)
	clone.byID, clone.byChain, clone.heads = maps.Clone(h.byID), maps.Clone(h.byChain), maps.Clone(h.heads)
	for i := range clone.chains {
		c := &clone.chains[i]
		c.bySeq, c.tips = slices.Clip(c.bySeq), slices.Clone(c.tips)
	}
	return clone
}

// Add adds operations as an import would. Their parents must be held, and named in them.
func (h *History) Add(ops ...op.Verified) {
	for _, v := range ops {
		var parents []dag.Index
		for _, id := range v.Op().Parents {
			parents = append(parents, h.byID[id])
		}
		h.add(v, parents)
	}
}

// Has reports whether every one of some operations is held.
func (h *History) Has(ops ...op.Verified) bool {
	return !slices.ContainsFunc(ops, func(v op.Verified) bool { return h.byID[v.Op().ID] == 0 })
}

func (h *History) add(v op.Verified, parents []dag.Index) dag.Index {
	o := v.Op()
	if i := h.byID[o.ID]; i != 0 {
		return i
	}
	var sum uint64
	for _, parent := range parents {
		sum += h.op(parent).ID.Word()
	}
	if sum != o.ParentsSum() {
		panic("an operation was admitted with parents that are not its own")
	}
	name := chainName{o.Author, o.Partition}
	if _, known := h.byChain[name]; !known {
		h.byChain[name] = dag.Chain(len(h.chains))
		h.chains = append(h.chains, chain{chainName: name})
	}
	e := entry{op: v, chain: h.byChain[name], prev: h.byID[o.Prev], parents: slices.Clone(parents), leftover: true}
	slices.Sort(e.parents)
	h.entries = append(h.entries, e)
	i := h.Len()
	h.byID[o.ID] = i
	c := &h.chains[e.chain]
	if int(o.Seq) > len(c.bySeq) {
		c.bySeq = append(c.bySeq, i)
	}
	c.tips = append(slices.DeleteFunc(c.tips, func(tip dag.Index) bool { return tip == e.prev }), i)
	if h.Wanted(o) {
		h.keep(i)
	}
	if i == 1 {
		h.generation++
	}
	return i
}

// keep brings an operation and its ancestors into the history.
func (h *History) keep(wanted dag.Index) {
	var kept []dag.Index
	for next := []dag.Index{wanted}; len(next) > 0; {
		i := next[len(next)-1]
		next = next[:len(next)-1]
		if e := &h.entries[i-1]; e.leftover {
			e.leftover, h.heads[i] = false, true
			kept = append(kept, i)
			next = append(next, e.parents...)
		}
	}
	for _, i := range kept {
		for _, parent := range h.entries[i-1].parents {
			if h.op(parent).Partition == h.op(i).Partition {
				delete(h.heads, parent)
			}
		}
	}
	if len(kept) > 1 {
		h.revivals++
	}
}

// Cancel says whether a key's operations are cancelled, as a revocation or its withdrawal would.
func (h *History) Cancel(key op.Key, cancelled bool) {
	h.cancelled[key] = cancelled
	clear(h.heads)
	for i := range h.entries {
		h.entries[i].leftover = true
	}
	revivals := h.revivals
	for i := range h.Len() {
		if h.Live(i + 1) {
			h.keep(i + 1)
		}
	}
	h.revivals = revivals
	if !cancelled {
		h.revivals++
	}
	h.generation++
}

// Allow says what a key may read. Any other may read everything.
func (h *History) Allow(key op.Key, access history.Access) {
	h.access[key] = access
	h.generation++
}

// Follow narrows the replica to some groups.
func (h *History) Follow(groups ...string) {
	h.follows = append([]string{}, groups...)
	h.generation++
}

// Horizon is the first revocation that is not saved, or else the last operation.
func (h *History) Horizon() dag.Index {
	for i := h.Saved() + 1; i < h.Len(); i++ {
		if h.op(i).Body.Kind() == op.KindRevocation {
			return i
		}
	}
	return h.Len()
}

func (h *History) op(i dag.Index) *op.Op { return h.entries[i-1].op.Op() }

func (h *History) DB() op.ID                      { return h.db }
func (h *History) Len() dag.Index                 { return dag.Index(len(h.entries)) }
func (h *History) Lag(time.Time) time.Duration    { return h.Lags }
func (h *History) Reach() dag.Index               { return h.Reaches }
func (h *History) Saved() dag.Index               { return h.Len() - min(dag.Index(h.Unsaved), h.Len()) }
func (h *History) ID(i dag.Index) op.ID           { return h.op(i).ID }
func (h *History) Live(i dag.Index) bool          { return h.Wanted(h.op(i)) }
func (h *History) Find(id op.ID) dag.Index        { return h.byID[id] }
func (h *History) Heads() []dag.Index             { return slices.Sorted(maps.Keys(h.heads)) }
func (h *History) Authors() int                   { return len(h.chains) }
func (h *History) KeyOf(c dag.Chain) op.Key       { return h.chains[c].key }
func (h *History) PartitionOf(c dag.Chain) string { return h.chains[c].partition }
func (h *History) Top(c dag.Chain) uint32         { return uint32(len(h.chains[c].bySeq)) }
func (h *History) Forked(c dag.Chain) bool        { return len(h.chains[c].tips) > 1 }
func (h *History) Tips(c dag.Chain) []dag.Index   { return h.chains[c].tips }
func (h *History) WarmChains([]uint32)            {}
func (h *History) Warm([]*op.Op)                  {}
func (h *History) Wanted(o *op.Op) bool           { return !h.cancelled[o.Author] }
func (h *History) Generation() uint64             { return h.generation }
func (h *History) Revivals() uint64               { return h.revivals }
func (h *History) Accepting() bool                { return true }
func (h *History) Follows() ([]string, bool)      { return h.follows, h.follows == nil }
func (h *History) Credentials() [][][]byte        { return [][][]byte{h.Shown} }
func (h *History) CredentialsIn(string) [][]byte  { return nil }
func (h *History) Nonce() [16]byte                { return h.op(1).Body.(op.Genesis).Nonce }

// This history knows of no marks, and of no roles.
func (h *History) HasMarkOf(*op.Op) bool                { return false }
func (h *History) CanRevoke(op.Key, []op.GrantRef) bool { return false }
func (h *History) SponsorOf(o *op.Op) op.Key            { return o.Author }

// This history takes every proof.
func (h *History) IsStray(*op.Op) bool { return false }
func (h *History) Partitions() int     { return 1 }

// CheckSigners refuses any co-signature.
func (h *History) CheckSigners(o *op.Op) error {
	if len(o.Cosigs) > 0 && h.DoubtsSigners {
		return ledger.ErrSignersInDoubt
	}
	if len(o.Cosigs) > 0 {
		return fmt.Errorf("%w: it is co-signed", op.ErrSignature)
	}
	return nil
}

func (h *History) Entry(i dag.Index) dag.Entry {
	if i == 0 {
		return dag.Entry{}
	}
	e, o := &h.entries[i-1], h.op(i)
	return dag.Entry{ID: o.ID, Author: e.chain, Seq: o.Seq, Depth: o.Depth, Kind: o.Body.Kind(), Size: len(o.Rest()), Leftover: e.leftover}
}

func (h *History) AppendIDs(ids []op.ID, of []dag.Index) []op.ID {
	for _, i := range of {
		ids = append(ids, h.op(i).ID)
	}
	return ids
}

func (h *History) Record(i dag.Index) (history.Record, error) {
	if i == 0 {
		return history.Record{}, errors.New("no such operation")
	}
	e, o := &h.entries[i-1], h.op(i)
	var parents bitmap.Sparse[dag.Index]
	for _, parent := range e.parents {
		parents = parents.AppendBits(parent, 1)
	}
	return history.Record{
		Author: e.chain, Seq: o.Seq, Depth: o.Depth, Catalog: o.Catalog,
		Prev: e.prev, Parents: parents, Rest: o.Rest(),
	}, nil
}

func (h *History) Op(i dag.Index) (*op.Op, error) {
	return h.op(i).WithParents(op.AppendSorted(nil, h.AppendIDs(nil, h.entries[i-1].parents))), nil
}

func (h *History) AuthorIn(key op.Key, partition string) (dag.Chain, bool) {
	c, found := h.byChain[chainName{key, partition}]
	return c, found
}

func (h *History) At(c dag.Chain, seq uint32) dag.Index {
	if seq == 0 || seq > h.Top(c) {
		return 0
	}
	return h.chains[c].bySeq[seq-1]
}

func (h *History) Ancestor(i dag.Index, seq uint32) dag.Index {
	for i != 0 && h.op(i).Seq > seq {
		i = h.entries[i-1].prev
	}
	if i == 0 || h.op(i).Seq != seq {
		return 0
	}
	return i
}

// Access takes any credentials at all as proof of membership.
// Granted and Expect have nothing to do, since this history wants every group that it is offered.
func (h *History) Granted(op.Key, string, dag.Index) [][]byte { return nil }
func (h *History) Expect([]op.Verified)                       {}

func (h *History) Access(peer op.Key, _ uint64, credentials []op.Verified) history.Access {
	if h.Len() == 0 {
		return history.Access{Reason: "there is no database here yet"}
	}
	if access, limited := h.access[peer]; limited && len(credentials) == 0 {
		return access
	}
	return history.Access{Member: true, All: true}
}

func (h *History) Admit(_ time.Time, v op.Verified, parents []dag.Index, how history.Arrival) (dag.Index, error) {
	author := v.Op().Author
	switch before := h.Len(); {
	case h.Later:
		return 0, history.ErrLater
	case h.Paced[author] && !how.Listers.Any(func(k op.Key) bool { return k != author }):
		return 0, history.ErrPaced
	case h.Invalid[v.Op().ID] || h.CheckSigners(v.Op()) != nil:
		return 0, ledger.ErrInvalid
	default:
		i := h.add(v, parents)
		if i > before && h.OnAdmit != nil {
			h.OnAdmit(v.Op(), how)
		}
		return i, nil
	}
}

// Narrowed is the groups that are followed, unless all are.
func (h *History) Narrowed() []string { return h.follows }

// Keeps reports whether a group is followed. This history never lingers in one.
func (h *History) Keeps(group string) bool {
	groups, all := h.Follows()
	return all || slices.Contains(groups, group)
}
