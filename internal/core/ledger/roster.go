package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A Roster is what a ledger knows of who holds which grants. Package access decides who may read from this alone.
// It takes staged grants and proofs into account, and other barriers from the next Commit. It changes nothing,
// and is used under the same lock as its ledger.
type Roster struct{ l *Ledger }

// Roster returns the ledger's.
func (l *Ledger) Roster() Roster { return Roster{l} }

// Log is the ledger's log.
func (r Roster) Log() *oplog.Log { return r.l.log }

// Saved is the state as of the last Commit. The next Commit changes it in place.
func (r Roster) Saved() *View { return &r.l.view }

// Authority is the verdicts on grants, which the caller may only query. A Commit or an Abort may replace it.
func (r Roster) Authority() *authority.State { return r.l.authority }

// Partitioned reports whether the database has groups.
func (r Roster) Partitioned() bool { return r.l.Partitioned() }

// MayHaveGrantsInGroups reports whether honest devices may have made grants in groups, as they did under rules 1.
func (r Roster) MayHaveGrantsInGroups() bool {
	return r.Partitioned() && r.l.source.schemas.genesis.Rules < 2
}

// Err is the read that has failed, if any has. A failed read answers with zeros.
func (r Roster) Err() error { return r.l.failure() }

// Op describes the operation at p.
func (r Roster) Op(p Pos) authority.Op { return r.l.source.Op(p) }

// Act reads the act at p.
func (r Roster) Act(p Pos) *authority.Act { return &r.l.acts.act(&r.l.source, p).Act }

// PartitionAt is the partition of the operation at p.
func (r Roster) PartitionAt(p Pos) string { return r.l.source.partitionAt(p) }

// RulesAt is the rules number under which the operation at p was made.
func (r Roster) RulesAt(p Pos) uint32 { return r.l.source.catalogAt(r.l.log.Entry(p)).Rules() }

// Find is the position of an operation, or zero.
func (r Roster) Find(id op.ID) Pos { return r.l.find(id) }

// Grant finds a grant, which may be cancelled, and reports whether there is such a grant.
func (r Roster) Grant(id authority.GrantID) (authority.Grant, bool) { return r.l.grant(id) }

// IsFounder reports whether a key is a founder's.
func (r Roster) IsFounder(k op.Key) bool { return r.l.isFounder(k) }

// RetiredAt is the position of the first succession that retired a founder's key, or zero.
func (r Roster) RetiredAt(k op.Key) Pos { return r.l.source.schemas.retirementOf(k) }

// IsOwn reports whether a key is that of the device whose ledger this is.
func (r Roster) IsOwn(k op.Key) bool { return r.l.follower != nil && r.l.follower.key == k }

// OwnGrantMadeIn is the position of this device's earliest live grant for a group, if that grant was made in the group, or else zero.
func (r Roster) OwnGrantMadeIn(group string) Pos {
	if r.l.follower == nil {
		return 0
	}
	if g, _ := r.l.authority.Grant(r.l.authority.LiveGrantIn(r.l.follower.key, group)); g.Partition == group {
		return g.ID.Pos()
	}
	return 0
}

// KeepsUpWith reports whether the device syncs a partition, and so hears of the revocations there.
func (r Roster) KeepsUpWith(partition string) bool {
	l := r.l
	if l.view.Following.Has(partition) {
		return true
	}
	return slices.Contains(l.Lingering(), partition) && l.Membership(l.follower.key).Has(partition)
}

// IsTentative reports whether a live grant may owe that to a staged operation which began on this device.
// If the save fails, that operation will exist nowhere.
func (r Roster) IsTentative(id authority.GrantID) bool {
	l := r.l
	return l.lastLocalAct > l.view.Len && id != authority.Founders && l.view.grantStatus(id) != authority.Live
}

// SavedActs yields the position and the kind of the saved operations other than row changes and merges, but for the first so many.
func (r Roster) SavedActs(skip int) iter.Seq2[Pos, op.Kind] {
	return func(yield func(Pos, op.Kind) bool) {
		saved := through(r.l.view.controlOps, r.l.view.Len)
		for p, e := range r.l.source.entries(slices.Values(saved[skip:])) {
			if !yield(p, e.Kind) {
				return
			}
		}
	}
}

// CheckShown checks a grants operation, a revocation or a withdrawal whose ancestors may be missing, and that
// uses those grants. It goes by the latest catalog and those founders, and returns what the operation would do.
func (r Roster) CheckShown(o *op.Op, uses []authority.Grant, founders schema.Founders) (*authority.Act, error) {
	l, kind := r.l, o.Body.Kind()
	isAct := kind == op.KindGrants || kind == op.KindWithdrawal || kind == op.KindRevocation
	if !isAct || o.DB != l.DB() {
		return nil, errors.New("it makes no grants in this database")
	}
	if err := founders.CheckSeal(o); err != nil {
		return nil, err
	}
	a := newAct(o)
	managed, err := l.resolveAct(a, l.catalog())
	if err != nil {
		return nil, err
	}
	return &a.Act, allowAct(l.catalog(), kind, managed, AppendHeld(nil, uses))
}

// A Membership is the partitions that a key may follow.
type Membership struct {
	// A member may follow the root, which is all of a database without groups.
	Member bool
	// A member may also follow every group if All is set, and otherwise those in Groups, ascending.
	All    bool
	Groups []string
}

// Has reports whether the key may follow a group.
func (m Membership) Has(group string) bool {
	_, isListed := slices.BinarySearch(m.Groups, group)
	return m.All || isListed
}

// Membership says whether k is a founder or holds a live grant, and what that lets it follow.
func (l *Ledger) Membership(k op.Key) Membership {
	return l.Roster().MembershipWithout(k, func(authority.Grant) bool { return false })
}

// MembershipWithout is the ledger's Membership as if some live grants had not been made.
// It looks only at the earliest grant for each scope.
func (r Roster) MembershipWithout(k op.Key, isLeftOut func(authority.Grant) bool) (m Membership) {
	l := r.l
	everywhere, isHub := l.authority.Grant(l.authority.LiveGrantIn(k, schema.EveryScope))
	if l.isFounder(k) || isHub && !isLeftOut(everywhere) {
		return Membership{Member: true, All: true}
	}
	for _, id := range slices.Sorted(l.authority.LiveScopes(k)) {
		if g, _ := l.authority.Grant(id); len(m.Groups) < limit.ReadableGroups && !isLeftOut(g) {
			m.Member, m.Groups = true, append(m.Groups, g.Scope)
		}
	}
	if m.Member && !l.Partitioned() {
		return Membership{Member: true, All: true}
	}
	slices.Sort(m.Groups)
	return m
}

// EndedGrants lists a key's grants that were revoked last, and the grants that the key's latest operation in the root used. These show
// how a former member's membership ended. No other cancelled grant is read.
func (r Roster) EndedGrants(k op.Key) []authority.GrantID {
	l := r.l
	ended := slices.Collect(atMost(limit.Uses, l.authority.RevokedGrants(k)))
	if chain, hasWritten := l.log.AuthorOf(k); hasWritten {
		ended = append(ended, l.source.Op(l.log.At(chain, l.log.Top(chain))).Uses...)
	}
	return ended
}

// CancelledGrants yields a key's cancelled grants, ascending. It reads every cancelled operation that makes grants.
func (r Roster) CancelledGrants(k op.Key) iter.Seq[authority.Grant] {
	return r.CancelledGrantsBut(k, func(Pos) bool { return false })
}

// lastEnd is the latest cause among a key's EndedGrants, or the zero Cause.
func (r Roster) lastEnd(k op.Key) (last authority.Cause) {
	for _, id := range r.EndedGrants(k) {
		if cause := r.l.authority.BlameGrant(id); cause.By > last.By {
			last = cause
		}
	}
	return last
}

// IsFormerMember reports whether a key is no member, and is known to have been one.
func (r Roster) IsFormerMember(k op.Key) bool {
	return !r.l.Membership(k).Member && (r.lastEnd(k).By != 0 || r.RetiredAt(k) != 0)
}

// WhyNoMember says in words why a key is no member.
func (r Roster) WhyNoMember(k op.Key) string {
	switch cause, retired := r.lastEnd(k), r.RetiredAt(k); {
	case retired > cause.By:
		return fmt.Sprintf("the founder %s was retired by operation %s", k.Short(), r.l.log.ID(retired).Short())
	case cause.By != 0:
		return r.Describe(cause)
	}
	return fmt.Sprintf("no grant to key %s is known here", k.Short())
}

// WasRevoked reports whether a key is no member, and a revocation names one of its grants or a succession
// has retired it. A key whose grant has only fallen with its granter's is under no such suspicion.
func (r Roster) WasRevoked(k op.Key) bool {
	for range r.l.authority.RevokedGrants(k) {
		return !r.l.Membership(k).Member
	}
	return r.RetiredAt(k) != 0 && !r.l.Membership(k).Member
}

// Scope is the scope of the earliest of k's live grants, or "" if it has none. A grant that has been
// dead for a time may count as later than it is.
func (r Roster) Scope(k op.Key) string {
	if r.IsFounder(k) {
		return schema.EveryScope
	}
	g, _ := r.l.authority.Grant(r.earliestGrant(k))
	return g.Scope
}

func (r Roster) earliestGrant(k op.Key) (earliest authority.GrantID) {
	for id := range r.l.authority.LiveScopes(k) {
		earliest = min(cmp.Or(earliest, id), id)
	}
	return earliest
}

// LiveGrants is k's live grants, in order of arrival, without the founders'.
func (r Roster) LiveGrants(k op.Key) []authority.Grant {
	ids := slices.Sorted(r.l.authority.LiveGrants(k))
	grants := make([]authority.Grant, len(ids))
	for i, id := range ids {
		grants[i], _ = r.l.authority.Grant(id)
	}
	return grants
}

// CancelledGrantsBut is CancelledGrants without those of some operations. It reads every cancelled
// operation that makes grants, since a thief would hide one beyond any bound.
func (r Roster) CancelledGrantsBut(k op.Key, omits func(maker Pos) bool) iter.Seq[authority.Grant] {
	l := r.l
	makers := func(yield func(Pos) bool) {
		for _, p := range l.log.ControlOps() {
			if l.now.Cancelled.Has(p) && l.log.Entry(p).Kind == op.KindGrants && !yield(p) {
				return
			}
		}
	}
	return func(yield func(authority.Grant) bool) {
		for p, record := range l.source.records(makers) {
			if !bytes.Contains(record.Rest, k[:]) || omits(p) {
				continue
			}
			for _, g := range l.source.decodeAct(p, &record).Makes {
				if g.Key == k && !yield(g) {
					return
				}
			}
		}
	}
}
