// Package model is a slow, obvious second implementation of what a set of
// operations means: which are valid, which are live, and what the tables show.
// Tests compare the engine with it. It is never linked into the product.
//
// It follows docs/protocol/README.md sentence by sentence, keeps nothing between one
// view and the next, and shares only the codec (op) and the schema language
// (schema) with the engine. Keep it that way: it is useful only for as long as
// it can be checked by reading.
package model

import (
	"errors"
	"fmt"
	"math/big"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

var (
	// ErrInvalid marks an operation that no replica may ever hold.
	ErrInvalid = errors.New("invalid")
	// ErrOrphan marks an operation that cannot be judged, for want of a parent.
	ErrOrphan = errors.New("a parent is missing")
)

// A History is a set of valid operations that is closed under ancestry. The
// zero History is empty, and adopts the first genesis that it is given.
type History struct {
	nodes     []*node // as added, so parents come first
	byID      map[op.ID]*node
	barriers  []*node // revocations, withdrawals, proofs and schema versions; a barrierSet counts in this
	catalogs  map[string]*schema.Catalog
	chains    map[chain][]*node
	forks     map[chain]int  // 1 less than each chain's branches
	continued map[op.ID]bool // the operations that are another's prev
}

// A chain is one key's operations in one partition.
type chain struct {
	key       op.Key
	partition string
}

func chainOf(n *node) chain { return chain{n.Author, n.Partition} }

// A node is an operation, and facts about its past that can never change.
type node struct {
	*op.Op
	parents []*node
	depth   uint32
	past    barrierSet      // the barriers among its ancestors
	catalog *schema.Catalog // of its past, and of itself too if it is a schema change with rows

	spent map[op.GrantRef]uint64 // its spending under each grant that it uses
	// isMembership is set for a membership operation, whose spending is counted apart.
	isMembership bool

	barrier   int             // its place in History.barriers, or -1
	version   *schema.Version // of a genesis or a schema change
	ancestors map[op.ID]bool  // of a schema change
}

// A barrierSet has a bit for each of History.barriers.
type barrierSet struct{ big.Int }

func (s *barrierSet) has(n *node) bool { return s.Bit(n.barrier) == 1 }

// include adds the barriers among n and its ancestors.
func (s *barrierSet) include(n *node) {
	s.Or(&s.Int, &n.past.Int)
	if n.barrier >= 0 {
		s.SetBit(&s.Int, n.barrier, 1)
	}
}

// Of is the history of ops, which must be valid and closed under ancestry, and
// may come in any order.
func Of(ops []*op.Op) (*History, error) {
	h := new(History)
	for len(ops) > 0 {
		var orphans []*op.Op
		for _, o := range ops {
			if err := h.Add(o); errors.Is(err, ErrOrphan) {
				orphans = append(orphans, o)
			} else if err != nil {
				return nil, err
			}
		}
		if len(orphans) == len(ops) {
			return nil, h.Add(ops[0])
		}
		ops = orphans
	}
	return h, nil
}

// Add judges o, and adds it if it is valid and new. Errors wrap ErrInvalid or
// ErrOrphan.
func (h *History) Add(o *op.Op) error {
	n := &node{Op: o, depth: 1, barrier: -1}
	for _, id := range o.Parents {
		p := h.byID[id]
		if p == nil {
			return fmt.Errorf("operation %s: %w: %s", o.ID.Short(), ErrOrphan, id.Short())
		}
		n.parents = append(n.parents, p)
		n.depth = max(n.depth, p.depth+1)
		n.past.include(p)
	}
	n.catalog = h.catalog(&n.past)
	if err := h.validate(n); err != nil {
		return fmt.Errorf("operation %s is %w: %w", o.ID.Short(), ErrInvalid, err)
	}
	if !h.Has(o.ID) {
		h.insert(n)
	}
	return nil
}

func (h *History) insert(n *node) {
	switch n.Body.(type) {
	case op.Schema:
		n.ancestors = closure(n.parents)
	case op.Genesis:
		h.byID, h.chains = map[op.ID]*node{}, map[chain][]*node{}
		h.forks, h.continued = map[chain]int{}, map[op.ID]bool{}
	}
	switch n.Body.(type) {
	case op.Revocation, op.Withdrawal, op.Proof, op.Schema, op.Genesis:
		n.barrier = len(h.barriers)
		h.barriers = append(h.barriers, n)
	}
	h.nodes = append(h.nodes, n)
	h.byID[n.ID] = n
	if n.Seq == 1 && h.chains[chainOf(n)] != nil || n.Seq > 1 && h.continued[n.Prev] {
		h.forks[chainOf(n)]++
	}
	h.continued[n.Prev] = true
	h.chains[chainOf(n)] = append(h.chains[chainOf(n)], n)
}

// Len counts the operations.
func (h *History) Len() int { return len(h.nodes) }

// Has reports whether the history holds an operation.
func (h *History) Has(id op.ID) bool { return h.byID[id] != nil }

// Ops is every operation, in the order added.
func (h *History) Ops() []*op.Op {
	ops := make([]*op.Op, len(h.nodes))
	for i, n := range h.nodes {
		ops[i] = n.Op
	}
	return ops
}

// Catalog is the schema for a new operation with these parents.
func (h *History) Catalog(parents []op.ID) *schema.Catalog {
	return h.catalog(barriersOf(h.lookup(parents)))
}

// Version is these operations and all their ancestors.
func (h *History) Version(heads []op.ID) map[op.ID]bool { return closure(h.lookup(heads)) }

// lookup panics on an operation that is not held: the test asking is wrong.
func (h *History) lookup(ids []op.ID) []*node {
	nodes := make([]*node, len(ids))
	for i, id := range ids {
		nodes[i] = h.byID[id]
		if nodes[i] == nil {
			panic("model: the history does not hold operation " + id.Short())
		}
	}
	return nodes
}

// catalog merges the schema versions in b. It is nil if there are none.
func (h *History) catalog(b *barrierSet) *schema.Catalog {
	var versions []*schema.Version
	var name []byte
	for _, n := range h.barriers {
		if n.version != nil && b.has(n) {
			versions = append(versions, n.version)
			name = append(name, n.ID[:]...)
		}
	}
	if len(versions) == 0 {
		return nil
	}
	if h.catalogs == nil {
		h.catalogs = map[string]*schema.Catalog{}
	}
	if h.catalogs[string(name)] == nil {
		h.catalogs[string(name)] = schema.Merge(versions)
	}
	return h.catalogs[string(name)]
}

func barriersOf(heads []*node) *barrierSet {
	b := new(barrierSet)
	for _, n := range heads {
		b.include(n)
	}
	return b
}

// closure is heads and all their ancestors.
func closure(heads []*node) map[op.ID]bool {
	seen := map[op.ID]bool{}
	for todo := append([]*node(nil), heads...); len(todo) > 0; todo = todo[1:] {
		if n := todo[0]; !seen[n.ID] {
			seen[n.ID] = true
			todo = append(todo, n.parents...)
		}
	}
	return seen
}
