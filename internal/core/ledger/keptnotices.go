package ledger

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// When the issuer of a notice is revoked, an outsider cannot tell whether the notice is true. The revoker
// can, if it follows the group. So its revocation lists the notices that it keeps, as its cut does the
// operations. Like cuts, the lists intersect: a notice outlasts its issuer's grant only if all that end the grant list it.

// counts reports whether a notice that was issued under a grant is to be believed. A suspension
// has no bearing on that, since a key that is suspended in the root can still revoke in a group.
func (ns *Notices) counts(id op.ID, g authority.Grant) bool {
	l := ns.ledger
	if g.ID == authority.Founders || l.authority.WouldAllow(g.ID, schema.Root, math.MaxUint32) {
		return true
	}
	causes := l.authority.GrantCauses(g.ID, mostEnds+1)
	if len(causes) == 0 {
		_, isMade := l.authority.Grant(g.ID)
		return isMade
	}
	alias := op.AliasOf(id)
	omits := func(cause authority.Cause) bool {
		_, isListed := slices.BinarySearchFunc(ns.listedBy(cause.By), alias, op.Alias.Compare)
		return !isListed
	}
	return len(causes) <= mostEnds && !slices.ContainsFunc(causes, omits)
}

// listedBy is the notices that the barrier at p keeps, ascending.
func (ns *Notices) listedBy(p Pos) []op.Alias {
	id := ns.ledger.log.ID(p)
	listed, isKnown := ns.listed[id]
	if !isKnown {
		revocation, _ := ns.ledger.source.act(p).body.(op.Revocation)
		listed = revocation.Notices
		ns.listed[id] = listed
	}
	return listed
}

// keepNotices has each revocation of a plan list the true notices that would otherwise fall with it.
// If the revoker cannot pay for that, it lists none, so that a thief cannot put off its revocation with notices.
func (p *planner) keepNotices() error {
	l := p.l
	if l.notices == nil || !l.Partitioned() {
		return nil
	}
	var planned lifts
	for _, r := range p.revocations {
		barrier, err := l.asBarrier(r)
		if err != nil {
			return err
		}
		planned = append(planned, barrier)
	}
	keeper := l.notices.newKeeper(planned)
	bare := slices.Clone(p.revocations)
	for i, barrier := range planned {
		kept := keeper.keptBy(barrier)
		p.revocations[i].Notices = kept[:min(len(kept), limit.KeptNotices)]
	}
	if !p.canPayForNotices() {
		p.revocations = bare
		p.warn("this device's allowance is too small to list the notices that key %s has given of revocations in groups, "+
			"so those whom they concern can read the root from other groups' devices until new notices reach those", p.target.Short())
	}
	return nil
}

// canPayForNotices reports whether each revocation that lists notices has one grant that could pay for all of the plan in the root.
func (p *planner) canPayForNotices() bool {
	l, cost := p.l, p.costs()[schema.Root]
	for _, r := range p.revocations {
		if len(r.Notices) == 0 {
			continue
		}
		revoked, _ := l.grantByRef(r.Grants[0])
		canPay := func(own authority.Grant) bool {
			return l.firstAble([]authority.Grant{own}, revoked) == 0 && p.leftIn(own, schema.Root) >= cost
		}
		if !slices.ContainsFunc(p.mine, canPay) {
			return false
		}
	}
	return true
}

// asBarrier is what a revocation that is not in the log would do. Its marks become part of
// its cut, so that they keep only their own branches. One that has not come keeps nothing.
func (l *Ledger) asBarrier(r op.Revocation) (undoneBarrier, error) {
	a := &act{Act: authority.Act{Kind: op.KindRevocation, Marks: r.Marks}, body: r}
	a.Partition = l.source.partitionAt(l.find(r.Grants[0].Op))
	if _, err := l.resolveAct(a, l.catalog()); err != nil {
		return undoneBarrier{}, err
	}
	for i := range a.Revokes {
		target := &a.Revokes[i]
		for _, m := range r.Marks {
			if at := l.source.Locate(m); at != 0 && m.Author == target.Key {
				target.Cut = append(target.Cut, at)
			}
		}
	}
	return undoneBarrier{revokes: a.Revokes}, nil
}

// unconfirmedNotices warns of the notices that a proposal lists, and that this replica would not.
func (l *Ledger) unconfirmedNotices(o *op.Op) []string {
	r, _ := o.Body.(op.Revocation)
	unconfirmed := len(r.Notices)
	if unconfirmed == 0 {
		return nil
	}
	if barrier, err := l.asBarrier(r); err == nil && l.notices != nil {
		for _, alias := range l.notices.newKeeper(lifts{barrier}).keptBy(barrier) {
			if _, isListed := slices.BinarySearchFunc(r.Notices, alias, op.Alias.Compare); isListed {
				unconfirmed--
			}
		}
	}
	if unconfirmed == 0 {
		return nil
	}
	return []string{fmt.Sprintf("this replica cannot confirm %d of the notices of revocations that it keeps, and a false one would keep a member from reading", unconfirmed)}
}

// A noticeKeeper finds the notices that will still be true once some revocations have been written.
type noticeKeeper struct {
	*Notices
	planned lifts
	ended   map[Pos]map[op.Alias]bool // the answers of endedBy so far
}

func (ns *Notices) newKeeper(planned lifts) *noticeKeeper {
	return &noticeKeeper{Notices: ns, planned: planned, ended: map[Pos]map[op.Alias]bool{}}
}

// keptBy lists the true notices whose issuers' grants a revocation would end. Those that are held here come first.
func (k *noticeKeeper) keptBy(barrier undoneBarrier) (kept []op.Alias) {
	isKept := map[op.Alias]bool{}
	keep := func(id op.ID) {
		if alias := op.AliasOf(id); !isKept[alias] {
			isKept[alias] = true
			kept = append(kept, alias)
		}
	}
	falls := map[authority.GrantID]bool{authority.Founders: false}
	for _, n := range k.all() {
		g := n.grant.ID
		if _, isKnown := falls[g]; !isKnown {
			falls[g] = barrier.ends(g) || k.ledger.wouldUndo(lifts{barrier}, g.Pos())
		}
		if falls[g] && k.isTrue(n) {
			keep(n.id)
		}
	}
	for _, target := range barrier.revokes {
		for _, id := range k.firstNoticesOf(target) {
			keep(id)
		}
	}
	return kept
}

// isTrue reports whether a notice tells of a revocation that will stand, and of no grant that this does not end.
// One in a round that cannot be answered does not qualify, since it could never be taken back.
func (k *noticeKeeper) isTrue(n *Notice) bool {
	p, isLogged := k.logged[n.Revocation]
	if !isLogged || !n.Stands || !k.mayAnswer(n) || k.ledger.source.partitionAt(p) != n.Group {
		return false
	}
	ended := k.endedBy(p)
	return len(ended) > 0 && !slices.ContainsFunc(n.Grants, func(g op.Alias) bool { return !ended[g] })
}

// endedBy is the grants that the revocation at p ends, or nil if it will not stand.
func (k *noticeKeeper) endedBy(p Pos) map[op.Alias]bool {
	l := k.ledger
	ended, isKnown := k.ended[p]
	if isKnown {
		return ended
	}
	lasts := func(undoer Pos) bool { return !l.wouldUndo(k.planned, undoer) }
	if !l.wouldUndo(k.planned, p) && !slices.ContainsFunc(l.undoersOf(p), lasts) {
		ended = map[op.Alias]bool{}
		for _, g := range revokedBy(l.source.act(p)) {
			ended[op.AliasOf(l.ref(g).ID())] = true
		}
	}
	k.ended[p] = ended
	return ended
}

// firstNoticesOf works out the ids of the notices that a key gives as it makes its own revocations, for those that
// will stand. Other devices may hold such a notice although this one does not, as when the revocation came in a file.
func (k *noticeKeeper) firstNoticesOf(target authority.Target) (ids []op.ID) {
	l := k.ledger
	var issuing []authority.Grant
	for _, id := range target.Grants[:min(len(target.Grants), limit.Uses)] {
		if g, _ := l.grant(id); g.Partition == schema.Root {
			issuing = append(issuing, g)
		}
	}
	if len(issuing) == 0 {
		return nil
	}
	for _, p := range slices.Sorted(maps.Values(k.logged)) {
		isOwn := l.log.KeyOf(l.log.Entry(p).Author) == target.Key
		if !isOwn || len(ids) >= limit.KeptNotices || k.endedBy(p) == nil {
			continue
		}
		for _, own := range issuing {
			if n := k.firstNotice(p, own); len(n.Grants) > 0 {
				ids = append(ids, n.ID(l.DB()))
			}
		}
	}
	return ids
}

// firstNotice is what review would first say of the revocation at p under a grant, without a signature.
func (ns *Notices) firstNotice(p Pos, own authority.Grant) op.Notice {
	l, group := ns.ledger, ns.ledger.source.partitionAt(p)
	n := op.Notice{Issuer: own.Key, Uses: l.ref(own.ID), Group: group, Revocation: op.AliasOf(l.log.ID(p)), Stands: true}
	for _, id := range revokedBy(l.acts.act(&l.source, p)) {
		if g, isKnown := l.grant(id); isKnown && ns.mayRevoke(own, g.Held, group) {
			n.Grants = append(n.Grants, op.AliasOf(l.ref(id).ID()))
		}
	}
	slices.SortFunc(n.Grants, op.Alias.Compare)
	return n
}
