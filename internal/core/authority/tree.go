// Package authority says who may act, and whose acts are live.
//
// A Tree holds facts that never change: the grants, revocations and
// withdrawals in a log, and how they refer to each other. A Judge reads them
// under one set of Barriers, by the definition in docs/protocol.md. Verdicts are
// a judge's answers for the whole tree, kept up to date at a cost that follows
// what changed.
//
// Everything here rests on one rule, which MayManage states: an operation that
// makes or revokes grants, or withdraws a revocation, uses only grants that
// outrank all of those. So a verdict depends only on verdicts of higher rank.
//
// The package does no I/O. A Tree and its judges belong to one goroutine;
// Verdicts, and the exported fields of acts and grants, may be read from any.
package authority

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Pos is an operation's place in the log.
type Pos = bitmap.Pos

// An Act is any operation other than row changes and merges.
type Act struct {
	Pos    Pos
	ID     op.ID
	Kind   op.Kind
	Author op.Key
	Time   int64
	Uses   []*Grant

	Made      []Grant  // by the genesis or a grants operation
	Revokes   []*Grant // by a revocation
	Cut       []Tip    // of a revocation
	Withdraws *Act     // by a withdrawal

	number      int // among the barriers
	withdrawals []*Act
	judged      stamp // which barriers live was worked out under
	live        bool
}

// IsBarrier reports whether the act has a number in sets of Barriers. Every
// schema change has one, since an operation's rules depend on which it has seen.
func (a *Act) IsBarrier() bool {
	return a.Kind == op.KindRevocation || a.Kind == op.KindWithdrawal || a.Kind == op.KindSchema
}

// A Tip is the last operation that a revocation keeps on one branch.
type Tip struct {
	Pos    Pos
	ID     op.ID
	Author op.Key
}

// A Grant gives a key a role within a scope. The founders' grant has no key.
type Grant struct {
	Key op.Key
	schema.Held

	// Tree.Add sets these.
	Act    *Act
	Index  uint32 // in Act.Made
	Number uint32 // in order of arrival; the founders' is 0
	First  bool   // its key had no grant before it

	usedBy  []*Act
	endings []ending

	judged   stamp // which barriers the rest was worked out under
	made     bool  // its act is live
	standing []ending
}

// An ending is a revocation as it bears on one grant.
type ending struct {
	by  *Act
	cut []Pos // by the grant's key
}

// Ref is how operations name the grant.
func (g *Grant) Ref() op.GrantRef { return op.GrantRef{Op: g.Act.ID, Index: g.Index} }

// Chains tells how one author's operations follow each other.
type Chains interface {
	// Precedes reports whether p is on the prev-chain that ends at tip. Both
	// have one author, and p is the earlier in the log.
	Precedes(p, tip Pos) bool
}

// A Tree is every act in a log, in the log's order.
type Tree struct {
	chains    Chains
	founders  []op.Key
	threshold int

	// Verdicts share the fronts of acts and grants.
	acts     []*Act
	grants   []*Grant
	barriers []*Act
	byID     map[op.ID]*Act
	byKey    map[op.Key][]*Grant

	stamps stamps
}

// NewTree returns a tree that awaits its genesis.
func NewTree(chains Chains) *Tree {
	return &Tree{chains: chains, byID: map[op.ID]*Act{}, byKey: map[op.Key][]*Grant{}, stamps: stamps{epoch: 1}}
}

// Found adds the genesis, which makes the founders' grant.
func (t *Tree) Found(a *Act, g op.Genesis) {
	t.founders, t.threshold = g.Founders, g.Threshold
	a.Made = []Grant{{Held: schema.Held{Role: schema.Founder, Scope: schema.EveryScope}}}
	t.Add(a)
}

// Add records a valid act that is later in the log than all before it.
func (t *Tree) Add(a *Act) {
	t.acts = append(t.acts, a)
	t.byID[a.ID] = a
	if a.IsBarrier() {
		a.number = len(t.barriers)
		t.barriers = append(t.barriers, a)
	}
	for _, g := range a.Uses {
		g.usedBy = append(g.usedBy, a)
	}
	for i := range a.Made {
		g := &a.Made[i]
		g.Act, g.Index, g.Number = a, uint32(i), uint32(len(t.grants))
		t.grants, g.First = append(t.grants, g), g.Number != 0 && len(t.byKey[g.Key]) == 0
		for _, k := range t.holders(g) {
			t.byKey[k] = append(t.byKey[k], g)
		}
	}
	cuts := map[op.Key][]Pos{}
	for _, tip := range a.Cut {
		cuts[tip.Author] = append(cuts[tip.Author], tip.Pos)
	}
	for _, g := range a.Revokes {
		g.endings = append(g.endings, ending{a, cuts[g.Key]})
	}
	if r := a.Withdraws; r != nil {
		r.withdrawals = append(r.withdrawals, a)
	}
}

func (t *Tree) holders(g *Grant) []op.Key {
	if g.Number == 0 {
		return t.founders
	}
	return []op.Key{g.Key}
}

// Truncate forgets the acts after that position. Verdicts that judged any of
// them must not be used again.
func (t *Tree) Truncate(last Pos) {
	for len(t.acts) > 0 && t.acts[len(t.acts)-1].Pos > last {
		t.remove(t.acts[len(t.acts)-1])
	}
}

// remove undoes Add for the latest act, which is last in every list it is in.
func (t *Tree) remove(a *Act) {
	drop(&t.acts)
	delete(t.byID, a.ID)
	if a.IsBarrier() {
		drop(&t.barriers)
		t.stamps.forget()
	}
	for _, g := range a.Uses {
		drop(&g.usedBy)
	}
	for i := range a.Made {
		drop(&t.grants)
		for _, k := range t.holders(&a.Made[i]) {
			held := t.byKey[k]
			drop(&held)
			if t.byKey[k] = held; len(held) == 0 {
				delete(t.byKey, k)
			}
		}
	}
	for _, g := range a.Revokes {
		drop(&g.endings)
	}
	if a.Withdraws != nil {
		drop(&a.Withdraws.withdrawals)
	}
	if a.Kind == op.KindGenesis {
		t.founders, t.threshold = nil, 0
	}
}

func drop[T any](s *[]T) { *s = slices.Delete(*s, len(*s)-1, len(*s)) }

// Founders is the founders' keys, sorted, and how many must sign to act as one.
func (t *Tree) Founders() (keys []op.Key, threshold int) { return t.founders, t.threshold }

// Act finds an act by id, or returns nil.
func (t *Tree) Act(id op.ID) *Act { return t.byID[id] }

// ActAt finds an act by position, or returns nil.
func (t *Tree) ActAt(p Pos) *Act { return actAt(t.acts, p) }

func actAt(acts []*Act, p Pos) *Act {
	if i, ok := slices.BinarySearchFunc(acts, p, func(a *Act, p Pos) int { return cmp.Compare(a.Pos, p) }); ok {
		return acts[i]
	}
	return nil
}

// Grant finds a grant, or returns nil.
func (t *Tree) Grant(ref op.GrantRef) *Grant {
	if a := t.byID[ref.Op]; a != nil && int(ref.Index) < len(a.Made) {
		return &a.Made[ref.Index]
	}
	return nil
}

// Numbered finds a grant by its Number, or returns nil.
func (t *Tree) Numbered(n uint64) *Grant {
	if n >= uint64(len(t.grants)) {
		return nil
	}
	return t.grants[n]
}

// GrantsOf is every grant ever made to k, in order of arrival. A founder's
// begin with the founders' grant. The caller must not modify it.
func (t *Tree) GrantsOf(k op.Key) []*Grant { return slices.Clip(t.byKey[k]) }

// All is the set of every barrier in the tree.
func (t *Tree) All() Barriers { return First(len(t.barriers)) }
