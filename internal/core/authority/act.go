package authority

import (
	"fmt"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Pos is an operation's place in the log.
type Pos = bitmap.Pos

// A Chain numbers one key's operations in one partition.
type Chain uint32

// A GrantID names a grant in this log, by the position of the operation that made it and
// its place there. So grants sort in order of arrival. Zero means none.
type GrantID uint64

// Founders is the founders' grant, which the genesis makes. Nothing can end it.
const Founders = GrantID(limit.Grants)

// GrantAt names the grant at that place in the operation at p.
func GrantAt(p Pos, index int) GrantID { return GrantID(p)*limit.Grants + GrantID(index) }

// Pos is the position of the operation that made the grant.
func (g GrantID) Pos() Pos { return Pos(g / limit.Grants) }

// Index is the grant's place in that operation.
func (g GrantID) Index() int { return int(g % limit.Grants) }

// A Grant gives a key a role within a scope. The founders' grant has no key.
type Grant struct {
	ID  GrantID
	Key op.Key
	Terms
	// Under is the grant that was used to make it, or zero if several were.
	Under GrantID
	// Base is the grant that it tops up, or zero: see topups.go.
	Base GrantID
}

// Terms is all that a grant says but its key. Many grants have the same.
type Terms struct {
	schema.Held
	Partition string // in which the grant was made
	Rank      int    // the length of the longest path from "founder" to its role
}

// WorksIn reports whether an operation in that partition may use the grant.
func (t Terms) WorksIn(partition string) bool {
	if t.Partition == partition {
		return true
	}
	return t.Partition == schema.Root && (t.Scope == schema.EveryScope || t.Scope == partition)
}

// An Op is what liveness needs to know of any operation.
type Op struct {
	Pos   Pos
	Prev  Pos // zero if Seq is 1
	Chain Chain
	Seq   uint32
	Kind  op.Kind
	Cost  uint64
	Uses  []GrantID

	Counter Counter // that pays Cost
}

// FirstUse is the first grant that the operation uses. It is zero, which is no grant, for a proof, the genesis,
// and an operation that could not be read.
func (o Op) FirstUse() GrantID {
	if len(o.Uses) == 0 {
		return 0
	}
	return o.Uses[0]
}

// A Counter is one of the sums that a grant's operations on one chain are charged to.
type Counter uint8

const (
	// Ordinary pays for whatever Membership does not.
	Ordinary Counter = iota
	// Membership pays for operations in the root that manage the members of groups.
	Membership

	counters
)

// IsAct reports whether operations of a kind bear on authority, which all do but row
// changes and merges.
func IsAct(kind op.Kind) bool { return kind != op.KindRows && kind != op.KindMerge }

// IsBarrier reports whether operations of a kind can change the verdicts on others.
func IsBarrier(kind op.Kind) bool {
	return IsAct(kind) && kind != op.KindGrants && kind != op.KindGenesis
}

// An Act is the body of an operation that bears on authority, with all that it mentions
// found in the log.
type Act struct {
	Pos       Pos
	ID        op.ID
	Kind      op.Kind
	Partition string

	Makes     []Grant   // for the genesis and a grants operation
	Revokes   []Target  // for a revocation
	Marks     []op.Mark // for a revocation or a schema change, ascending
	Withdraws Pos       // for a withdrawal
	Suspends  GrantID   // for a proof
	// Unhashed is set for a proof in a group against a grant for every group. A replica that knows
	// nothing of the group does not take such a proof, so it is in no authority sum.
	Unhashed bool
}

// A Target is a revocation as it bears on one key.
type Target struct {
	Key    op.Key
	Grants []GrantID
	Cut    []Pos
}

// Log is the log as a State sees it. After a failure to read, its methods return zeros,
// and the State's owner must throw the State away.
type Log interface {
	// Op describes the operation at p.
	Op(p Pos) Op
	// Act reads the act at p.
	Act(p Pos) *Act
	// ID is the id of the operation at p.
	ID(p Pos) op.ID
	// Locate is the position of the operation that fits a mark, or zero.
	Locate(op.Mark) Pos
	// Partition is a chain's partition.
	Partition(Chain) string
	// Tips is the last operation of each of a chain's branches.
	Tips(Chain) []Pos
	// Forked reports whether a chain has more than one branch.
	Forked(Chain) bool
	// Seq is the seq of the operation at p.
	Seq(p Pos) uint32
	// Ancestor is the operation with that seq on the branch that ends at tip, or zero.
	Ancestor(tip Pos, seq uint32) Pos
}

// MayManage checks that an operation which uses those grants may make or revoke
// a grant of target, or withdraw a revocation of it: all of them must outrank
// it, and one must cover its scope.
func MayManage(c *schema.Catalog, uses []schema.Held, target schema.Held) error {
	covered := false
	for _, h := range uses {
		if !c.Outranks(h.Role, target.Role) {
			return fmt.Errorf("%w: the role %s is not above %s", schema.ErrForbidden, c.RoleName(h.Role), c.RoleName(target.Role))
		}
		covered = covered || c.Covers(h.Scope, target.Scope)
	}
	if !covered {
		return fmt.Errorf("%w: the author holds no role above %s in scope %q", schema.ErrForbidden, c.RoleName(target.Role), target.Scope)
	}
	return nil
}
