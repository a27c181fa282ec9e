package ledger

import (
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A grant that was made in a group is revoked there, but it also lets its holder read the root from
// devices that do not follow that group. So those keep a revocation list, as a verifier of certificates
// does. Its entries are notices. They decide only who may read, and bear on no verdict.
//
// A group's operations must not leave it, so a notice is a separate statement, with aliases in place of
// ids. A follower of the group issues one when the list does not say what its log does. It counts only
// against a grant that its issuer may revoke, and only while the issuer's own grant, which is in the
// root, is live, or its revokers vouch for the notice: see keptnotices.go. So nobody can lock out with
// it anyone whom they could not lock out anyway.

// A Notice is an entry of the list.
type Notice struct {
	op.Notice
	// Serial is greater for a notice that was taken later.
	Serial uint64

	id        op.ID
	statement op.Alias
	size      int
	grant     authority.Grant // its issuer's
	sponsors  []op.Key        // from the top of the tree of grants down to its issuer
}

// Notices is a ledger's revocation list. It is used under the same lock as the ledger.
type Notices struct {
	noticeBook
	ledger *Ledger
	view   View                 // as of the last Update
	logged map[op.Alias]Pos     // the revocations in groups that are in that view
	listed map[op.ID][]op.Alias // the answers of listedBy since the last sweep
	signer *op.Signer           // nil until IssueAs is called

	// These are by group: see noticequota.go.
	accounts map[string]*noticeAccount
	crowded  map[string]bool
}

// spareRounds is how many rounds an issuer answers beyond one for each operation in its log.
const spareRounds = 1 << 20

// NewNotices makes an empty list, which the ledger consults from now on when it plans a revocation.
func NewNotices(l *Ledger) *Notices {
	l.notices = &Notices{
		noticeBook: newNoticeBook(), ledger: l, logged: map[op.Alias]Pos{}, listed: map[op.ID][]op.Alias{},
		accounts: map[string]*noticeAccount{}, crowded: map[string]bool{},
	}
	return l.notices
}

// InUse reports whether the database has groups.
func (ns *Notices) InUse() bool { return ns.ledger.view.Len > 0 && ns.ledger.Partitioned() }

// IssueAs has this device issue notices from now on. Those of earlier runs should have been taken first.
func (ns *Notices) IssueAs(s *op.Signer) {
	ns.signer = s
	ns.reviewAll()
}

// Update takes in what has been saved since the last call.
func (ns *Notices) Update() {
	l := ns.ledger
	if !ns.InUse() {
		return
	}
	before := ns.view
	ns.view = l.view
	var changed []Pos
	isAnyEnded, isOwnGranted := false, false
	for p, e := range l.source.entries(slices.Values(ns.view.changedActs(&before))) {
		isNew := p > before.Len
		isAnyEnded = isAnyEnded || !isNew || e.Kind != op.KindGrants
		switch isInRoot := l.source.partitionAt(p) == schema.Root; {
		case e.Kind == op.KindGrants && isInRoot:
			isOwnGranted = isOwnGranted || ns.grantsIssuer(p)
		case e.Kind == op.KindRevocation && !isInRoot && (isNew || before.stands(p) != ns.view.stands(p)):
			ns.logged[op.AliasOf(l.log.ID(p))] = p
			changed = append(changed, p)
		}
	}
	hasSwept := isAnyEnded && ns.sweep()
	for _, p := range changed {
		ns.review(p, true)
	}
	if hasSwept || isOwnGranted || !ns.view.Following.Equal(before.Following) {
		ns.reviewAll()
	}
}

// grantsIssuer reports whether the operation at p makes a grant to this device.
func (ns *Notices) grantsIssuer(p Pos) bool {
	isOwn := func(g authority.Grant) bool { return g.Key == ns.signer.Key() }
	return ns.signer != nil && slices.ContainsFunc(ns.ledger.source.act(p).Makes, isOwn)
}

// sweep forgets the notices that no longer count, and reports whether there were any.
func (ns *Notices) sweep() bool {
	before := len(ns.byID)
	clear(ns.listed)
	for _, n := range slices.Backward(ns.all()) {
		if !ns.counts(n.statement, n.grant) {
			ns.remove(n)
		}
	}
	return len(ns.byID) < before
}

// mayIssue reports whether a key may issue notices under a grant, while that is live. One of several founders
// may not, since it could not revoke alone, and cannot be revoked.
func (ns *Notices) mayIssue(k op.Key, g authority.Grant) bool {
	l := ns.ledger
	if g.ID == authority.Founders {
		return l.isFounder(k) && l.source.schemas.genesis.Threshold == 1
	}
	return g.Key == k && g.Partition == schema.Root
}

// mayRevoke reports whether one grant lets its holder revoke another in a group.
func (ns *Notices) mayRevoke(g authority.Grant, target schema.Held, group string) bool {
	return g.WorksIn(group) && authority.MayManage(ns.ledger.catalog(), []schema.Held{g.Held}, target) == nil
}

// Take adds a notice that a peer has sent, or that was kept from an earlier run. If it is not
// taken, it may be once the grants have changed, or there is room.
func (ns *Notices) Take(notice op.Notice) (isTaken bool, err error) {
	l := ns.ledger
	if !ns.InUse() {
		return false, nil
	}
	id := notice.ID(l.DB())
	if ns.byID[id] != nil {
		return true, nil
	}
	if !notice.IsSigned(l.DB()) {
		return false, op.ErrSignature
	}
	g, isKnown := l.grantByRef(notice.Uses)
	isAbove := func(r *schema.Role) bool {
		return ns.mayRevoke(g, schema.Held{Role: r.ID, Scope: notice.Group}, notice.Group)
	}
	if !isKnown || !ns.mayIssue(notice.Issuer, g) || !slices.ContainsFunc(l.catalog().Roles, isAbove) {
		return false, nil
	}
	if !ns.counts(notice.Statement(l.DB()), g) || !ns.add(ns.entryFor(notice, g)) {
		return false, nil
	}
	if p, isLogged := ns.logged[notice.Revocation]; isLogged {
		ns.review(p, false)
	}
	return true, nil
}

func (ns *Notices) entryFor(notice op.Notice, g authority.Grant) *Notice {
	db := ns.ledger.DB()
	n := &Notice{Notice: notice, id: notice.ID(db), statement: notice.Statement(db), size: len(notice.Append(nil)), grant: g}
	for isKnown := true; isKnown && g.ID != authority.Founders; g, isKnown = ns.ledger.madeUnder(g) {
		n.sponsors = append(n.sponsors, g.Key)
	}
	slices.Reverse(n.sponsors)
	return n
}

// lastWords has the notice that counts for each revocation of a grant: the one of the latest round,
// among those whose issuers may revoke it. Within a round, one that stands counts.
func (ns *Notices) lastWords(alias op.Alias, g authority.Grant) (last []*Notice) {
	placeOf := map[op.Alias]int{}
	for _, n := range ns.byGrant[alias] {
		if n.Group != g.Partition || !ns.mayRevoke(n.grant, g.Held, n.Group) {
			continue
		}
		i, isSeen := placeOf[n.Revocation]
		if !isSeen {
			placeOf[n.Revocation] = len(last)
			last = append(last, n)
		} else if n.overrides(last[i]) {
			last[i] = n
		}
	}
	return last
}

func (n *Notice) overrides(other *Notice) bool {
	return other == nil || n.Round > other.Round || n.Round == other.Round && n.Stands
}

func (ns *Notices) reviewAll() {
	for _, p := range slices.Sorted(maps.Values(ns.logged)) {
		ns.review(p, false)
	}
}

// review issues what notices it can and must about the revocation at p. Unless the verdict on that is
// news, it does not repeat itself, or two issuers whose logs differ would answer each other without end.
func (ns *Notices) review(p Pos, isNews bool) {
	l := ns.ledger
	if ns.signer == nil {
		return
	}
	group := l.source.partitionAt(p)
	own := ns.issuingGrants()
	if len(own) == 0 || !ns.view.Following.Has(group) {
		return
	}
	revocation := l.source.act(p)
	about := op.Notice{Issuer: ns.signer.Key(), Group: group, Revocation: op.AliasOf(l.log.ID(p)), Stands: ns.view.stands(p)}
	if about.Stands {
		about.Kept = l.keptInNotice(revocation)
	}
	drafts := make([]op.Notice, len(own))
	for i := range drafts {
		drafts[i] = about
	}
	for _, id := range revokedBy(revocation) {
		g, isKnown := l.grant(id)
		i := slices.IndexFunc(own, func(above authority.Grant) bool { return ns.mayRevoke(above, g.Held, group) })
		if !isKnown || g.Partition != group || i < 0 {
			continue
		}
		alias := op.AliasOf(l.ref(id).ID())
		last, ours := ns.wordsOn(about, alias, g)
		isSaid := about.Stands == (last != nil && last.Stands)
		isRepeat := !isNews && ours != nil && ours.Stands == about.Stands
		if isSaid || isRepeat || !ns.mayAnswer(last) {
			continue
		}
		if !ns.hasRoomFor(about, revocation.author, ours) {
			ns.crowded[group] = true
			continue
		}
		drafts[i].Grants = append(drafts[i].Grants, alias)
		if last != nil {
			drafts[i].Round = max(drafts[i].Round, last.Round+1)
		}
	}
	for i, draft := range drafts {
		if len(draft.Grants) > 0 {
			ns.issue(draft, own[i], revocation.author)
		}
	}
}

// keptInNotice is as much of a revocation's list as a notice repeats. With that, an outsider
// can tell those whom the revoked key had enrolled from the puppets that it makes afterwards.
//
// A thief can make a list up, so the notice has no more entries than the cut could keep grants and withdrawals.
func (l *Ledger) keptInNotice(revocation *act) []op.Alias {
	r, _ := revocation.body.(op.Revocation)
	if len(r.Notices) == 0 {
		return nil
	}
	canManage := func(id authority.GrantID) bool {
		g, _ := l.grant(id)
		return slices.ContainsFunc(l.catalog().Roles, func(below *schema.Role) bool { return l.catalog().Outranks(g.Role, below.ID) })
	}
	var most uint64
	for _, target := range revocation.Revokes {
		if !slices.ContainsFunc(target.Grants, canManage) {
			continue
		}
		for _, tip := range target.Cut {
			most += uint64(l.source.Seq(tip))
		}
	}
	return slices.Clone(r.Notices[:min(uint64(len(r.Notices)), most, limit.Grants)])
}

// mayAnswer reports whether this device may override a notice, which can be nil. A liar could pick the last round
// but one, and the answer to that would outlast the liar and be final. So the rounds that are answered grow only
// with the log, and whatever changes a verdict also makes room to say so.
func (ns *Notices) mayAnswer(n *Notice) bool {
	if n == nil {
		return true
	}
	isInReach := n.Issuer == ns.signer.Key() || uint64(n.Round) < spareRounds+uint64(ns.view.Len)
	return isInReach && n.Round < math.MaxUint32
}

// wordsOn finds the notice that counts for a draft's revocation and one grant, and the latest by the draft's issuer.
func (ns *Notices) wordsOn(draft op.Notice, alias op.Alias, g authority.Grant) (last, ours *Notice) {
	for _, n := range ns.byGrant[alias] {
		if n.Revocation != draft.Revocation || n.Group != draft.Group || !ns.mayRevoke(n.grant, g.Held, n.Group) {
			continue
		}
		if n.overrides(last) {
			last = n
		}
		if n.Issuer == draft.Issuer && n.overrides(ours) {
			ours = n
		}
	}
	return last, ours
}

// issuingGrants lists the grants under which this device may issue notices.
func (ns *Notices) issuingGrants() (grants []authority.Grant) {
	l, k := ns.ledger, ns.signer.Key()
	if ns.mayIssue(k, foundersGrant) {
		return []authority.Grant{foundersGrant}
	}
	for id := range atMost(limit.ReadableGroups, l.authority.LiveGrants(k)) {
		if g, _ := l.authority.Grant(id); ns.mayIssue(k, g) {
			grants = append(grants, g)
		}
	}
	return grants
}
