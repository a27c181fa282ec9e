package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A Keep says which of a revoked key's operations stay live. At most one field
// may be set. With none, all that is here stays, unless the key is suspended.
type Keep struct {
	Through []Pos  // these, and what precedes them on the key's chains
	None    bool   // nothing
	SinceMs *int64 // what this replica had received by then, on its own clock
}

// revocationRoom is how many parents a revocation has for its cut and for the operations that
// made the revoked grants. The rest are for the grants that it uses, its prev and a head.
const revocationRoom = limit.Parents - limit.Uses - 2

// A Plan is the revocations that carry out one decision, in the order to write them.
type Plan struct {
	Revocations []op.Revocation
	Warning     string // if they keep less than was asked
}

// PlanRevocation returns the revocations that end every grant of target's which
// by could have made. That includes grants that are dead already: the new cut
// may be tighter, and what killed them may be undone. A founder's plan covers
// all that the founders together could revoke.
//
// There is more than one only if the grants were made in several partitions, or do not fit
// in one operation, or no set of by's grants is above them all.
func (l *Ledger) PlanRevocation(by, target op.Key, keep Keep) (Plan, error) {
	switch {
	case l.log.Len() == 0:
		return Plan{}, ErrNoDatabase
	case by == target:
		return Plan{}, fmt.Errorf("%w: a device cannot revoke itself; ask someone of higher rank", schema.ErrForbidden)
	}
	l.settle()
	p := planner{l: l, target: target, keep: keep, kept: map[string][]Pos{}}
	err := p.plan(by)
	if err := cmp.Or(l.failure(), err); err != nil {
		return Plan{}, err
	}
	return p.Plan, nil
}

type planner struct {
	Plan
	l      *Ledger
	target op.Key
	keep   Keep
	kept   map[string][]Pos // the last operations to keep, by partition

	// skipsChain is set if a suspended chain is left out of kept, though nobody asked to keep less.
	skipsChain bool
}

func (p *planner) plan(by op.Key) error {
	l := p.l
	theirs := l.grantsEverMade(p.target)
	if len(theirs) == 0 && !l.isFounder(p.target) {
		return fmt.Errorf("%w: key %s has never been granted a role", ErrNotFound, p.target.Short())
	}
	mine := l.liveGrants(by)
	if l.isFounder(by) {
		mine = []authority.Grant{foundersGrant}
	}
	theirs = slices.DeleteFunc(theirs, func(g authority.Grant) bool { return l.firstAble(mine, g) < 0 })
	if len(theirs) == 0 {
		return fmt.Errorf("%w: this device holds no live grant above any of key %s's, in its scope; ask someone of higher rank",
			schema.ErrForbidden, p.target.Short())
	}
	if err := p.chooseKept(theirs); err != nil {
		return err
	}
	if p.skipsChain { // Revoking a grant again would cancel what its first revocation has kept there.
		theirs = slices.DeleteFunc(theirs, func(g authority.Grant) bool { return l.now.verdicts.IsRevoked(g.ID) })
	}
	var partitions []string
	byPartition := map[string][]authority.Grant{}
	for _, g := range p.withoutDoomed(theirs) {
		if byPartition[g.Partition] == nil {
			partitions = append(partitions, g.Partition)
		}
		byPartition[g.Partition] = append(byPartition[g.Partition], g)
	}
	for _, partition := range partitions {
		for _, grants := range l.groupByRevoker(mine, byPartition[partition]) {
			p.pack(grants, partition)
		}
	}
	return nil
}

// grantsEverMade is a key's grants: first the live ones, so that the first revocation of a
// plan ends some that are in force, then the revoked, and then the cancelled.
func (l *Ledger) grantsEverMade(k op.Key) []authority.Grant {
	grants := l.liveGrants(k)
	for _, id := range slices.Sorted(l.authority.RevokedGrants(k)) {
		g, _ := l.authority.Grant(id)
		grants = append(grants, g)
	}
	cancelled := l.cancelledGrants(k)
	for _, id := range slices.Sorted(maps.Keys(cancelled)) {
		grants = append(grants, cancelled[id])
	}
	return grants
}

// cancelledGrants finds a key's grants that are not in memory. It has those that the key last
// used, and those of as many of the latest cancelled operations as can be read quickly.
func (l *Ledger) cancelledGrants(k op.Key) map[authority.GrantID]authority.Grant {
	found := map[authority.GrantID]authority.Grant{}
	for _, id := range l.lastUsed(k) {
		if l.now.Cancelled.Has(id.Pos()) {
			found[id], _ = l.grant(id)
		}
	}
	budget := limit.CancelledSearchBytes
	for _, p := range slices.Backward(l.log.ControlOps()) {
		if budget <= 0 || len(found) >= limit.Grants {
			break
		}
		if !l.now.Cancelled.Has(p) {
			continue
		}
		const leastRead = 4096
		record := l.source.read(p)
		budget -= max(len(record.Rest), leastRead)
		if !bytes.Contains(record.Rest, k[:]) {
			continue
		}
		for _, g := range l.source.decodeAct(p, &record).Makes {
			if g.Key == k {
				found[g.ID] = g
			}
		}
	}
	return found
}

// firstAble is the index of the first of mine that could revoke g, or -1.
func (l *Ledger) firstAble(mine []authority.Grant, g authority.Grant) int {
	c := l.catalog()
	return slices.IndexFunc(mine, func(own authority.Grant) bool {
		return own.WorksIn(g.Partition) && c.Outranks(own.Role, g.Role) && c.Covers(own.Scope, g.Scope)
	})
}

// groupByRevoker groups some grants of one partition so that one operation may revoke each group.
func (l *Ledger) groupByRevoker(mine, theirs []authority.Grant) [][]authority.Grant {
	groups := make([][]authority.Grant, len(mine))
	var needed []schema.Held
	for _, g := range theirs {
		i := l.firstAble(mine, g)
		if groups[i] == nil {
			needed = append(needed, mine[i].Held)
		}
		groups[i] = append(groups[i], g)
	}
	// One operation will do if each of the grants that are needed is above them all.
	managed := slices.Compact(appendHeld(nil, theirs))
	if len(needed) <= limit.Uses && allowAct(l.catalog(), op.KindRevocation, managed, needed) == nil {
		return [][]authority.Grant{theirs}
	}
	return groups
}

// withoutDoomed leaves out the grants that the key made for itself beyond the cut, under one
// of the others. The plan cancels those without naming them, and a thief may have made millions.
func (p *planner) withoutDoomed(grants []authority.Grant) []authority.Grant {
	l := p.l
	planned := map[authority.GrantID]bool{} // those that have been used
	for _, g := range grants {
		for range l.authority.Accounts(g.ID) {
			planned[g.ID] = true
		}
	}
	var maker Pos
	var doomed bool
	return slices.DeleteFunc(grants, func(g authority.Grant) bool {
		if maker != g.ID.Pos() {
			maker = g.ID.Pos()
			o := l.source.Op(maker)
			kept := slices.ContainsFunc(p.kept[g.Partition], func(tip Pos) bool { return l.log.Ancestor(tip, o.Seq) == maker })
			doomed = !kept && slices.ContainsFunc(o.Uses, func(id authority.GrantID) bool { return planned[id] })
		}
		return doomed
	})
}

// pack spreads grants over as few revocations as hold them. A thief can give
// itself more grants than one can name.
func (p *planner) pack(grants []authority.Grant, partition string) {
	var keeps op.Revocation
	for _, tip := range p.kept[partition] {
		keeps.Cut = append(keeps.Cut, p.l.log.ID(tip))
	}
	for group, tips := range p.kept {
		for _, tip := range tips {
			if partition == schema.Root && group != schema.Root {
				keeps.Marks = append(keeps.Marks, p.l.markAt(tip))
			}
		}
	}
	slices.SortFunc(keeps.Marks, op.Mark.Compare)
	for len(grants) > 0 {
		r, parents, count := keeps, len(keeps.Cut), 0
		for ; count < min(len(grants), limit.Grants); count++ {
			if count == 0 || grants[count].ID.Pos() != grants[count-1].ID.Pos() {
				parents++
			}
			if parents > revocationRoom {
				break
			}
			r.Grants = append(r.Grants, p.l.ref(grants[count].ID))
		}
		p.Revocations = append(p.Revocations, r)
		grants = grants[count:]
	}
}

// chooseKept fills in kept, for every partition in which one of the grants has been used.
func (p *planner) chooseKept(grants []authority.Grant) error {
	through, since := len(p.keep.Through) > 0, p.keep.SinceMs != nil
	switch {
	case through && since || p.keep.None && (through || since):
		return fmt.Errorf("%w: say what to keep in one way only", schema.ErrConstraint)
	case through:
		return p.keepThrough()
	case p.keep.None:
		return nil
	}
	suspended := map[authority.Chain]bool{}
	for _, g := range grants {
		for chain := range p.l.authority.Accounts(g.ID) {
			proof := p.l.authority.Proof(g.ID, p.l.source.Partition(chain))
			suspended[chain] = suspended[chain] || proof != 0 && p.l.now.InForce(proof)
		}
	}
	for _, chain := range slices.Sorted(maps.Keys(suspended)) {
		if suspended[chain] && !since {
			p.Warning = fmt.Sprintf("key %s is suspended, so its work stays cancelled; to bring some back, name the operations to keep, or a time", p.target.Short())
			p.skipsChain = true
			continue
		}
		p.keepChain(oplog.Author(chain))
	}
	return nil
}

func (p *planner) keepThrough() error {
	for _, tip := range slices.Compact(slices.Sorted(slices.Values(p.keep.Through))) {
		if tip == 0 || tip > p.l.log.Len() {
			return fmt.Errorf("%w: there is no operation at position %d", ErrNotFound, tip)
		}
		m := p.l.markAt(tip)
		if m.Author != p.target {
			return errForeignCut(m)
		}
		precedes := func(earlier Pos) bool { return p.l.log.Ancestor(tip, p.l.source.Seq(earlier)) == earlier }
		p.kept[m.Partition] = append(slices.DeleteFunc(p.kept[m.Partition], precedes), tip)
		if len(p.kept[m.Partition]) > limit.KeyBranches {
			return fmt.Errorf("%w: those operations are on more than %d branches, which is all that a revocation can keep; name fewer, or give a time",
				op.ErrTooLarge, limit.KeyBranches)
		}
	}
	return nil
}

// keepChain keeps what is here of a chain, or what was here at the time asked for. If that
// has too many branches, it keeps those that began to arrive first: a thief chooses its
// branches' lengths, but cannot arrive before the theft.
func (p *planner) keepChain(chain oplog.Author) {
	l := p.l
	end := l.log.Len()
	if p.keep.SinceMs != nil {
		end = 0
		for _, tip := range l.log.Tips(chain) {
			end = max(end, l.receivedBy(tip, *p.keep.SinceMs))
		}
	}
	var tips []Pos
	for _, tip := range l.log.Tips(chain) {
		tip = l.source.lastThrough(tip, end)
		for p.keep.SinceMs == nil && l.now.Leftover.Has(tip) { // Naming a leftover would carry it to everyone.
			tip = l.log.Entry(tip).Prev
		}
		if tip != 0 {
			tips = append(tips, tip)
		}
	}
	if len(tips) > 1 {
		tips = p.firstBranches(tips)
	}
	p.kept[l.log.PartitionOf(chain)] = tips
}

// receivedBy is the last operation on a branch that was saved here by that time, or zero.
func (l *Ledger) receivedBy(tip Pos, timeMs int64) Pos {
	for o := range l.walkBack([]Pos{tip}) {
		if o.Pos <= l.view.Len && l.source.read(o.Pos).Received <= timeMs {
			return o.Pos
		}
	}
	return 0
}

func (p *planner) firstBranches(tips []Pos) (kept []Pos) {
	var links [][2]Pos
	for o := range p.l.walkBack(slices.Compact(slices.Sorted(slices.Values(tips)))) {
		links = append(links, [2]Pos{o.Prev, o.Pos})
	}
	for _, link := range slices.Backward(links) {
		prev, next := link[0], link[1]
		if i := slices.Index(kept, prev); i >= 0 {
			kept[i] = next
		} else if len(kept) < limit.KeyBranches {
			kept = append(kept, next)
		} else {
			p.Warning = fmt.Sprintf("key %s has forked into more branches than the %d that a revocation can keep; those that reached this replica first are kept, and the rest cancelled",
				p.target.Short(), limit.KeyBranches)
		}
	}
	return kept
}

// An Effect is what some revocations or withdrawals would change.
type Effect struct {
	// Revocations would begin or cease to stand. Each has the status that it
	// would have. These deserve a look first: one that falls lets a key back in.
	// Like Grants, the list stops at limit.Listed.
	Revocations []Revocation
	// Grants would change status, to the one that they have here.
	Grants             []Grant
	Cancelled, Revived []Pos // ascending
}

// Preview says what would change if the bodies were written now, by someone
// entitled to. Only revocations and withdrawals change anything: a new policy
// bars nothing that it descends from.
func (l *Ledger) Preview(bodies ...op.Body) (e Effect, _ error) {
	if l.log.Len() == 0 {
		return Effect{}, ErrNoDatabase
	}
	var acts []*act
	var named []authority.GrantID
	for _, body := range bodies {
		if body.Kind() != op.KindRevocation && body.Kind() != op.KindWithdrawal {
			continue
		}
		_, n, err := l.draft(0, body)
		if err == nil {
			err = allowAct(l.catalog(), n.act.Kind, n.managed, []schema.Held{foundersGrant.Held})
		}
		if err != nil {
			return Effect{}, err
		}
		acts, named = append(acts, n.act), append(named, revokedBy(n.act)...)
	}
	after := l.foresee(acts)
	before := l.now
	e.Cancelled, e.Revived = bitmap.Diff(before.Cancelled, after.Cancelled)
	e.Revocations = slices.Collect(atMost(limit.Listed, after.ChangedRevocations(before)))
	e.Grants = slices.Collect(atMost(limit.Listed, after.toggledGrants(&before, named)))
	e.Grants = slices.AppendSeq(e.Grants, atMost(limit.Listed, after.ChangedGrants(before)))
	slices.SortFunc(e.Grants, func(a, b Grant) int { return cmp.Compare(a.Local, b.Local) })
	e.Grants = slices.Compact(e.Grants)
	e.Grants = e.Grants[:min(len(e.Grants), limit.Listed)]
	return e, l.failure()
}
