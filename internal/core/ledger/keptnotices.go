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
// The list has what the notices say, and not who said it, since a revoker cannot know who has passed on what.
//
// Nor can an outsider follow a chain back from a mark or a cut, to tell whether the cut keeps a grant or a
// withdrawal that it is shown. So the list also has the aliases of those operations.

// counts reports whether a statement that was issued under a grant is to be believed. A suspension
// has no bearing on that, since a key that is suspended in the root can still revoke in a group.
func (ns *Notices) counts(statement op.Alias, g authority.Grant) bool {
	l := ns.ledger
	if g.ID == authority.Founders || l.authority.WouldAllow(g.ID, schema.Root, math.MaxUint32) {
		return true
	}
	causes := l.authority.GrantCauses(g.ID, mostEnds+1)
	if len(causes) == 0 {
		_, isMade := l.authority.Grant(g.ID)
		return isMade
	}
	omits := func(cause authority.Cause) bool {
		_, isListed := slices.BinarySearchFunc(ns.listedBy(cause.By), statement, op.Alias.Compare)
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

// keepsShown reports whether a grant has been revoked with cuts that all keep an operation which is not in the log.
// Its seq alone does not show that, since a thief can sign another with the same.
func (l *Ledger) keepsShown(o *op.Op, g authority.GrantID) bool {
	if !l.authority.WouldAllow(g, o.Partition, o.Seq) {
		return false
	}
	alias, mark := op.AliasOf(o.ID), o.Mark()
	omits := func(cause authority.Cause) bool {
		r, _ := l.acts.act(&l.source, cause.By).body.(op.Revocation)
		_, isListed := slices.BinarySearchFunc(r.Notices, alias, op.Alias.Compare)
		_, isMarked := slices.BinarySearchFunc(r.Marks, mark, op.Mark.Compare)
		return !isListed && !isMarked
	}
	causes := l.authority.GrantCauses(g, mostEnds+1)
	return len(causes) > 0 && len(causes) <= mostEnds && !slices.ContainsFunc(causes, omits)
}

// keepNotices has each revocation of a plan list the true notices that would otherwise fall with it, and then the
// operations that outsiders may be shown. It leaves out what the revoker cannot pay for, so that a thief cannot
// put off its revocation with either.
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
	var known, withWitnessed [][]op.Alias
	for _, barrier := range planned {
		kept, witnessed := keeper.keptBy(barrier)
		known = append(known, kept)
		withWitnessed = append(withWitnessed, slices.Concat(kept, witnessed))
	}
	canPay := p.listIfAffordable(withWitnessed)
	if !canPay {
		p.listIfAffordable(known)
		p.warn("this device's allowance is too small to list the notices that key %s has given of revocations in groups, "+
			"so those whom they concern can read the root from other groups' devices until new notices reach those", p.target.Short())
	}
	p.listKeptActs(planned, canPay)
	return nil
}

// listIfAffordable gives each revocation of a plan its list of notices, if the revoker can pay for them all.
func (p *planner) listIfAffordable(lists [][]op.Alias) bool {
	without := slices.Clone(p.revocations)
	for i, list := range lists {
		p.revocations[i].Notices = list[:min(len(list), limit.KeptNotices)]
	}
	canPay := p.canPayForNotices()
	if !canPay {
		p.revocations = without
	}
	return canPay
}

// listKeptActs adds to the list of each revocation of a plan the grants and withdrawals that it keeps in groups.
// It adds none unless the notices are listed, since those may say that one of the grants has ended.
func (p *planner) listKeptActs(planned lifts, hasNotices bool) {
	without, isWhole, hasActs := slices.Clone(p.revocations), true, false
	for i, acts := range p.l.actsKeptBy(planned) {
		listed := slices.Concat(p.revocations[i].Notices, acts)
		isWhole = isWhole && len(listed) <= limit.KeptNotices
		hasActs = hasActs || len(acts) > 0
		p.revocations[i].Notices = listed[:min(len(listed), limit.KeptNotices)]
	}
	if !hasNotices || !p.canPayForNotices() {
		p.revocations, isWhole = without, !hasActs
	}
	if !isWhole {
		p.warn("the revocation cannot list all the grants that key %s has made in groups, so other groups' devices may refuse "+
			"their holders, who are members all the same; grant those their roles again", p.target.Short())
	}
}

// actsKeptBy lists, for each revocation of a plan, the grants and withdrawals in groups that it keeps, and whose grants it ends.
// It includes those that are cancelled for now, since they may come back.
func (l *Ledger) actsKeptBy(planned lifts) [][]op.Alias {
	isTarget := map[op.Key]bool{}
	for _, barrier := range planned {
		for _, target := range barrier.revokes {
			isTarget[target.Key] = true
		}
	}
	kept, enders := make([][]op.Alias, len(planned)), indexByGrant(planned)
	for p, e := range l.source.entries(slices.Values(l.log.ControlOps())) {
		mayBeShown := e.Kind == op.KindGrants || e.Kind == op.KindWithdrawal
		if !mayBeShown || l.log.PartitionOf(e.Author) == schema.Root || !isTarget[l.log.KeyOf(e.Author)] {
			continue
		}
		o := l.source.Op(p)
		for _, i := range enders.of(o) {
			if !l.wouldCancel(planned[i], o) {
				kept[i] = append(kept[i], op.AliasOf(l.log.ID(p)))
			}
		}
	}
	return kept
}

// A planIndex has the places in a plan of the revocations that end each grant. A thief can make a plan long.
type planIndex map[authority.GrantID][]int

func indexByGrant(planned lifts) planIndex {
	index := planIndex{}
	for i, barrier := range planned {
		for _, target := range barrier.revokes {
			for _, g := range target.Grants {
				index[g] = append(index[g], i)
			}
		}
	}
	return index
}

// of is the places of the revocations that end a grant which an operation uses, ascending.
func (index planIndex) of(o authority.Op) (places []int) {
	for _, g := range o.Uses {
		places = append(places, index[g]...)
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// canPayForNotices reports whether each revocation that lists notices has one grant that could pay for all of the plan in its partition.
func (p *planner) canPayForNotices() bool {
	l, costs := p.l, p.costs()
	for _, r := range p.revocations {
		if len(r.Notices) == 0 {
			continue
		}
		revoked, _ := l.grantByRef(r.Grants[0])
		canPay := func(own authority.Grant) bool {
			return l.firstAble([]authority.Grant{own}, revoked) == 0 && p.leftIn(own, account{partition: revoked.Partition}) >= costs[account{partition: revoked.Partition}]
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

// unconfirmedNotices warns of the notices and operations that a proposal lists, and that this replica would not.
func (l *Ledger) unconfirmedNotices(o *op.Op) []string {
	r, _ := o.Body.(op.Revocation)
	unconfirmed := len(r.Notices)
	if unconfirmed == 0 {
		return nil
	}
	if barrier, err := l.asBarrier(r); err == nil && l.notices != nil {
		kept, witnessed := l.notices.newKeeper(lifts{barrier}).keptBy(barrier)
		for _, alias := range slices.Concat(kept, witnessed, l.actsKeptBy(lifts{barrier})[0]) {
			if _, isListed := slices.BinarySearchFunc(r.Notices, alias, op.Alias.Compare); isListed {
				unconfirmed--
			}
		}
	}
	if unconfirmed == 0 {
		return nil
	}
	return []string{fmt.Sprintf("this replica cannot confirm %d of the notices and grants that it lists as kept, and a false one would change who may read", unconfirmed)}
}

// A noticeKeeper finds the notices that will still be true once some revocations have been written.
type noticeKeeper struct {
	*Notices
	planned lifts
	enders  planIndex

	// These have the answers so far of the methods with like names.
	standing   map[Pos]bool
	terms      map[Pos]revocationTerms
	statements map[draftName]op.Alias
	revoked    map[authority.GrantID]revokedGrant
}

// A draftName determines the first notice that says of a revocation that it stands, or that it does not.
type draftName struct {
	revocation Pos
	role       schema.RoleID // the issuer's
	stands     bool
}

// A revocationTerms is what a notice may say of a revocation that stands.
type revocationTerms struct {
	ends map[op.Alias]bool
	kept []op.Alias
}

// A revokedGrant is what a notice's issuer needs to know of a grant.
type revokedGrant struct {
	alias op.Alias
	role  schema.RoleID
}

func (ns *Notices) newKeeper(planned lifts) *noticeKeeper {
	return &noticeKeeper{
		Notices: ns, planned: planned, enders: indexByGrant(planned),
		standing: map[Pos]bool{}, terms: map[Pos]revocationTerms{},
		statements: map[draftName]op.Alias{}, revoked: map[authority.GrantID]revokedGrant{},
	}
}

// isUndone reports whether the planned revocations would cancel an operation.
func (k *noticeKeeper) isUndone(p Pos) bool {
	l := k.ledger
	return slices.ContainsFunc(l.reliedOn(p), func(o authority.Op) bool {
		return slices.ContainsFunc(k.enders.of(o), func(i int) bool { return l.wouldCancel(k.planned[i], o) })
	})
}

// keptBy lists the statements of the true notices whose issuers' grants a revocation would end. Those that are held here come first.
// Witnessed has the further ones that those issuers may have made of others' revocations.
func (k *noticeKeeper) keptBy(barrier undoneBarrier) (kept, witnessed []op.Alias) {
	issuers := make([]rolesByScope, len(barrier.revokes))
	isAnyInRoot := false
	for i, target := range barrier.revokes {
		issuers[i] = k.issuingAmong(target)
		isAnyInRoot = isAnyInRoot || len(issuers[i]) > 0
	}
	if !isAnyInRoot {
		return nil, nil // Notices rest only on grants in the root.
	}
	isKept := map[op.Alias]bool{}
	keep := func(list *[]op.Alias, statements ...op.Alias) {
		for _, statement := range statements {
			if !isKept[statement] {
				isKept[statement] = true
				*list = append(*list, statement)
			}
		}
	}
	falls := map[authority.GrantID]bool{authority.Founders: false}
	for _, n := range k.all() {
		g := n.grant.ID
		if _, isKnown := falls[g]; !isKnown {
			falls[g] = barrier.ends(g) || k.ledger.wouldUndo(lifts{barrier}, g.Pos())
		}
		if falls[g] && k.isTrue(n) {
			keep(&kept, n.statement)
		}
	}
	logged := slices.Sorted(maps.Values(k.logged))
	for i, target := range barrier.revokes {
		for _, p := range logged {
			if len(kept) < limit.KeptNotices {
				keep(&kept, k.ownStatements(p, target.Key, issuers[i])...)
			}
			if len(witnessed) < limit.KeptNotices {
				keep(&witnessed, k.witnessStatements(p, issuers[i])...)
			}
		}
	}
	return kept, witnessed
}

// isTrue reports whether a notice says rightly whether a revocation will stand, and what it ends and keeps.
// One in a round that cannot be answered does not qualify, since it could never be taken back.
func (k *noticeKeeper) isTrue(n *Notice) bool {
	p, isLogged := k.logged[n.Revocation]
	if !isLogged || !k.mayAnswer(n) || k.ledger.source.partitionAt(p) != n.Group {
		return false
	}
	if stands := k.willStand(p); !stands || !n.Stands {
		return stands == n.Stands
	}
	terms := k.termsOf(p)
	isSpared := func(g op.Alias) bool { return !terms.ends[g] }
	return slices.Equal(n.Kept, terms.kept) && !slices.ContainsFunc(n.Grants, isSpared)
}

// willStand reports whether the revocation at p will stand.
func (k *noticeKeeper) willStand(p Pos) bool {
	stands, isKnown := k.standing[p]
	if !isKnown {
		lasts := func(undoer Pos) bool { return !k.isUndone(undoer) }
		stands = !k.isUndone(p) && !slices.ContainsFunc(k.ledger.undoersOf(p), lasts)
		k.standing[p] = stands
	}
	return stands
}

func (k *noticeKeeper) termsOf(p Pos) revocationTerms {
	terms, isKnown := k.terms[p]
	if !isKnown {
		revocation := k.ledger.source.act(p)
		terms = revocationTerms{ends: map[op.Alias]bool{}, kept: k.ledger.keptInNotice(revocation)}
		for _, g := range revokedBy(revocation) {
			terms.ends[k.revokedGrant(g).alias] = true
		}
		k.terms[p] = terms
	}
	return terms
}

func (k *noticeKeeper) revokedGrant(id authority.GrantID) revokedGrant {
	revoked, isKnown := k.revoked[id]
	if !isKnown {
		g, _ := k.ledger.grant(id)
		revoked = revokedGrant{op.AliasOf(k.ledger.ref(id).ID()), g.Role}
		k.revoked[id] = revoked
	}
	return revoked
}

// ownStatements works out what a key says as it makes the revocation at p or undoes it, if that will last.
// Other devices may hold such a notice although this one does not, as when the operation came in a file.
func (k *noticeKeeper) ownStatements(p Pos, key op.Key, issuer rolesByScope) []op.Alias {
	l := k.ledger
	roles := issuer.in(l.source.partitionAt(p))
	isOwn := func(p Pos) bool { return l.authorAt(p) == key }
	isOwnAndLasts := func(undoer Pos) bool { return isOwn(undoer) && !k.isUndone(undoer) }
	switch {
	case len(roles) == 0:
		return nil
	case slices.ContainsFunc(l.undoersOf(p), isOwnAndLasts):
		return k.firstStatements(p, roles, false)
	case isOwn(p) && k.willStand(p):
		return k.firstStatements(p, roles, true)
	}
	return nil
}

// witnessStatements works out what a key would say as the first to hear of the revocation at p, if that will stand.
// The revoker cannot know whether it has, and an outsider may hold no other notice. The same goes for
// those whom the key has enrolled, whose grants may fall with its own, and whose roles are below its own.
func (k *noticeKeeper) witnessStatements(p Pos, issuer rolesByScope) []op.Alias {
	own := issuer.in(k.ledger.source.partitionAt(p))
	if len(own) == 0 || !k.willStand(p) {
		return nil
	}
	c := k.ledger.catalog()
	var roles []schema.RoleID
	for _, r := range c.Roles {
		includes := func(role schema.RoleID) bool { return role == r.ID || c.Outranks(role, r.ID) }
		if slices.ContainsFunc(own, includes) {
			roles = append(roles, r.ID)
		}
	}
	return k.firstStatements(p, roles, true)
}

// firstStatements is what review would first say of the revocation at p, under each role that has something to say.
func (k *noticeKeeper) firstStatements(p Pos, roles []schema.RoleID, stands bool) (statements []op.Alias) {
	for _, role := range roles {
		name := draftName{p, role, stands}
		if _, isKnown := k.statements[name]; !isKnown {
			k.statements[name] = k.draft(name)
		}
		if statement := k.statements[name]; statement != (op.Alias{}) {
			statements = append(statements, statement)
		}
	}
	return statements
}

// draft is a notice's statement, or zero if its issuer may revoke none of the grants.
func (k *noticeKeeper) draft(name draftName) op.Alias {
	l, p := k.ledger, name.revocation
	n := op.Notice{Group: l.source.partitionAt(p), Revocation: op.AliasOf(l.log.ID(p)), Stands: name.stands}
	revocation := l.acts.act(&l.source, p)
	if name.stands {
		n.Kept = l.keptInNotice(revocation)
	} else {
		n.Round = 1 // It answers the notice that the revocation stood.
	}
	for _, id := range revokedBy(revocation) {
		if g := k.revokedGrant(id); l.catalog().Outranks(name.role, g.role) {
			n.Grants = append(n.Grants, g.alias)
		}
	}
	if len(n.Grants) == 0 {
		return op.Alias{}
	}
	slices.SortFunc(n.Grants, op.Alias.Compare)
	return n.Statement(l.DB())
}

// A rolesByScope has the distinct roles of some grants in the root.
type rolesByScope map[string][]schema.RoleID

// in is the roles that work in a group.
func (r rolesByScope) in(group string) []schema.RoleID {
	return slices.Concat(r[group], r[schema.EveryScope])
}

// issuingAmong describes those of a revocation's grants that are in the root, where those of issuers are.
func (k *noticeKeeper) issuingAmong(target authority.Target) rolesByScope {
	issuing := rolesByScope{}
	for _, id := range target.Grants {
		g, _ := k.ledger.grant(id)
		if g.Partition == schema.Root && !slices.Contains(issuing[g.Scope], g.Role) {
			issuing[g.Scope] = append(issuing[g.Scope], g.Role)
		}
	}
	return issuing
}
