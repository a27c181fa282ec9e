package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A Desk is all that package author sees of a ledger: its Roster, what the rules ask of a new operation
// (draft.go, draftparents.go), and Stage, by which alone an author changes it. It is used under the same lock as its ledger.
type Desk struct{ Roster }

// Desk returns the ledger's.
func (l *Ledger) Desk() Desk { return Desk{l.Roster()} }

// Settle judges all that is staged, and so brings Now up to date.
func (desk Desk) Settle() { desk.l.settle() }

// Now is the state as of the last Settle, which changes it in place.
func (desk Desk) Now() *View { return &desk.l.now }

// Catalog is the schema with all that is staged.
func (desk Desk) Catalog() *schema.Catalog { return desk.l.catalog() }

// Aborts counts the times that staged operations were forgotten. A position may mean something else after each.
func (desk Desk) Aborts() uint64 { return desk.l.aborts }

// Threshold is how many founders must sign.
func (desk Desk) Threshold() int { return desk.l.source.schemas.genesis.Threshold }

// FoundersGrant is the grant that the founders hold together.
func FoundersGrant() authority.Grant { return foundersGrant }

// IsRevoked reports whether a revocation of a grant stands in Now.
func (desk Desk) IsRevoked(id authority.GrantID) bool { return desk.l.now.verdicts.IsRevoked(id) }

// HasLostItsGrant reports whether a revocation or a proof cancels the operation at p in Now, as opposed to a policy change.
func (desk Desk) HasLostItsGrant(p Pos) bool { return desk.l.now.verdicts.Cancelled.Has(p) }

// IsMember reports whether a key is a founder's, or holds a live grant.
func (r Roster) IsMember(k op.Key) bool { return r.l.Membership(k).Member }

// IsFlagged reports whether a chain has too many branches.
func (desk Desk) IsFlagged(chain oplog.Author) bool { return desk.l.forks.isFlagged(chain) }

// Ref is how an operation names a grant.
func (desk Desk) Ref(id authority.GrantID) op.GrantRef { return desk.l.ref(id) }

// Mark is how an operation in the root names the one at p.
func (desk Desk) Mark(p Pos) op.Mark { return desk.l.markAt(p) }

// DescribeGrant describes a grant as it stands in Now.
func (desk Desk) DescribeGrant(id authority.GrantID) Grant {
	return desk.l.now.grantAt(id, &desk.l.acts)
}

// Uses is the grants that the operation at p uses. It remembers its answers, and so suits the makers of grants.
func (desk Desk) Uses(p Pos) []authority.GrantID { return desk.l.cachedOp(p).Uses }

// FirstUse is the first grant that a chain's first operation uses.
func (desk Desk) FirstUse(chain oplog.Author) authority.GrantID {
	return desk.l.source.usualUses(chain)[0]
}

// LastThrough is the last operation at or before a position on the branch that ends at tip, or zero.
func (desk Desk) LastThrough(tip, end Pos) Pos { return desk.l.source.lastThrough(tip, end) }

// LastLocal is the last operation that has begun on this device since the last Abort, or zero.
func (desk Desk) LastLocal() Pos { return desk.l.lastLocalOp }

// Received is when this log saved the operation at p.
func (desk Desk) Received(p Pos) int64 { return desk.l.source.read(p).Received }

// Opening is the time that the operation at p claims, and what it says of its author's earlier ones.
func (desk Desk) Opening(p Pos) (time int64, lineage op.Lineage) {
	record := desk.l.source.read(p)
	time, lineage, err := op.ReadOpening(record.Seq, record.Rest)
	desk.l.source.fail(p, err)
	return time, lineage
}

// Receipt is the receipt that the operation at p carries, if any.
func (desk Desk) Receipt(p Pos) op.Receipt {
	record := desk.l.source.read(p)
	receipt, err := op.ReadReceipt(record.Seq, record.Rest)
	desk.l.source.fail(p, err)
	return receipt
}

// Unseen is the operations up to last that are in the past of some heads, or are among them, and are not in the past of others.
func (desk Desk) Unseen(last Pos, heads, from []Pos) bitmap.Set {
	unseen, err := span{log: desk.l.source.log, last: last, heads: heads}.outside(context.Background(), from)
	desk.l.source.fail(last, err)
	return unseen
}

// Heads is the ledger's.
func (desk Desk) Heads() []Pos { return desk.l.Heads() }

// HeadsIn is the ledger's.
func (desk Desk) HeadsIn(partitions ...string) []Pos { return desk.l.HeadsIn(partitions...) }

// Versions is how many versions of the schema the log holds.
func (desk Desk) Versions() int { return len(desk.l.source.schemas.all) }

// Successions is the changes of the founders.
func (desk Desk) Successions() []Pos { return desk.l.source.schemas.successions() }

// NeedsUpgrade reports whether the log holds a raise to rules that this build lacks.
func (desk Desk) NeedsUpgrade() bool { return desk.l.UpgradeNeeded() != 0 }

// Endangered is the leftovers that a new version of the schema would bar unless it spared them.
func (desk Desk) Endangered(v *schema.Version) bitmap.Set {
	l := desk.l
	return l.endangeredAmong(l.now.Leftover.Minus(l.now.barredForGood()), v, versionSet{first: desk.Versions()})
}

// EndangeredAmong is those of some operations that a version would bar, if it were concurrent with them and nothing spared them.
func (desk Desk) EndangeredAmong(ps bitmap.Set, v *schema.Version) bitmap.Set {
	return desk.l.endangeredAmong(ps, v, versionSet{})
}

// AwaitingRaise is the operations that a new version must list, so that its raises of allowances reach every grant.
func (desk Desk) AwaitingRaise(v *schema.Version) bitmap.Set {
	return desk.l.awaitingRaise(v, versionSet{first: desk.Versions()})
}

// CheckEarlierMarks refuses a policy change while the log lacks something that the last one has marked.
// A change judges by all the policies in its past, and keeps only what it marks itself. So it would
// cancel work that the last one has kept. That one has answered in the same way for those in its own past.
// The marks of the first few versions may be waived.
func (desk Desk) CheckEarlierMarks(waived int) error {
	l := desk.l
	var followed versionSet
	for _, change := range slices.Backward(l.source.schemas.all) {
		if !change.version.IsBarrier() || followed.has(change.number) {
			continue
		}
		followed = followed.union(change.past)
		if change.number < waived {
			continue
		}
		for _, group := range slices.Sorted(maps.Keys(change.marks)) {
			if _, come := l.locateAll(change.marks[group]); !come {
				return fmt.Errorf("%w: this device lacks work in the group %q that an earlier change of a policy has kept, and this change could cancel it; "+
					"sync with a hub or a member of that group first. If that work is lost for good, restart this device with --give-up-lost-work", schema.ErrConstraint, group)
			}
		}
	}
	return nil
}

// FollowsAllOf reports whether this device has all the groups of a scope.
func (desk Desk) FollowsAllOf(scope string) bool { return desk.l.followsAllOf(scope) }
