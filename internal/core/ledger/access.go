package ledger

import (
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

// The answers in this file decide whom to talk to and what to admit, and are never verdicts.
// They take staged grants and proofs into account, and other barriers from the next Commit.
// AccessBy is the exception, since what a peer has read cannot be taken back: see isTentative.

// Wanted reports whether an operation that is not in the log would be live here by its grants,
// or fits a mark. Of its parents it needs only the operations that made those grants.
func (l *Ledger) Wanted(o *op.Op) bool {
	if _, isGenesis := o.Body.(op.Genesis); isGenesis {
		return l.DB() == op.ID{} || l.DB() == o.ID
	}
	if o.DB != l.DB() || l.log.Len() == 0 || l.checkSigners(o) != nil {
		return false
	}
	if l.isMarked(o) {
		return true
	}
	if proof, isProof := o.Body.(op.Proof); isProof {
		g, made := l.madeGrant(proof.Grant)
		return made && g.ID != authority.Founders && g.Key == o.Evidence[0].Author
	}
	for _, ref := range o.Uses {
		g, made := l.madeGrant(ref)
		isOwn := g.ID == authority.Founders || g.Key == o.Author
		if !made || !isOwn || !l.authority.WouldAllow(g.ID, o.Partition, o.Seq) {
			return false
		}
	}
	return true
}

// isMarked reports whether an operation fits a mark of a standing revocation or of a schema change.
func (l *Ledger) isMarked(o *op.Op) bool {
	if o.Partition == schema.Root {
		return false
	}
	_, marked := l.authority.Mark(o.Mark())
	return marked
}

// HasMarkOf reports whether an operation fits a mark of any barrier in the log, live or not.
func (l *Ledger) HasMarkOf(o *op.Op) bool {
	return o.Partition != schema.Root && slices.ContainsFunc(l.marking, func(barrier Pos) bool {
		_, fits := slices.BinarySearchFunc(l.source.act(barrier).Marks, o.Mark(), op.Mark.Compare)
		return fits
	})
}

// CanRevoke reports whether one of some grants, live or not, is a key's, and is for a role above another.
func (l *Ledger) CanRevoke(k op.Key, uses []op.GrantRef) bool {
	return slices.ContainsFunc(uses, func(ref op.GrantRef) bool {
		g, made := l.grantByRef(ref)
		isAbove := func(r *schema.Role) bool { return slices.Contains(r.GrantedBy, g.Role) }
		return made && g.Key == k && slices.ContainsFunc(l.catalog().Roles, isAbove)
	})
}

// madeGrant finds a grant whose operation is live, without reading the log.
func (l *Ledger) madeGrant(ref op.GrantRef) (authority.Grant, bool) {
	id := authority.GrantAt(l.authority.Maker(ref.Op), int(ref.Index))
	if id == authority.Founders {
		return foundersGrant, true
	}
	return l.authority.Grant(id)
}

// Access is what a key may read.
type Access struct {
	// A member may read the root, which is all of a database without groups.
	Member bool
	// A member may also read every group if All is set, and otherwise those in Groups, ascending.
	All    bool
	Groups []string
	// Until is the position of the revocation that ended a former member's last
	// grant, and otherwise zero.
	Until  Pos
	Reason string // why it is not a member
	// Lost has each group in which one of the key's credentials was ended, and what ended it.
	Lost map[string]Pos
}

func (a *Access) admit(scope string) {
	a.Member, a.Until, a.Reason = true, 0, ""
	at, known := slices.BinarySearch(a.Groups, scope)
	if scope == schema.EveryScope {
		a.All, a.Groups = true, nil
	} else if !known && !a.All {
		a.Groups = slices.Insert(a.Groups, at, scope)
	}
}

// Access says whether k is a founder or holds a live grant, and what that lets it read.
func (l *Ledger) Access(k op.Key) Access {
	return l.accessWithout(k, func(authority.GrantID) bool { return false })
}

// isTentative reports whether a live grant may owe that to a staged operation which began on this device.
// If the save fails, that operation will exist nowhere.
func (l *Ledger) isTentative(id authority.GrantID) bool {
	return l.lastLocalAct > l.view.Len && id != authority.Founders && l.view.grantStatus(id) != authority.Live
}

// accessWithout is Access as if some live grants had not been made.
func (l *Ledger) accessWithout(k op.Key, isLeftOut func(authority.GrantID) bool) (a Access) {
	everywhere := l.authority.LiveGrantIn(k, schema.EveryScope)
	if l.isFounder(k) || everywhere != 0 && !isLeftOut(everywhere) {
		return Access{Member: true, All: true}
	}
	earliest := slices.DeleteFunc(slices.Sorted(l.authority.LiveScopes(k)), isLeftOut)
	if len(earliest) > 0 && !l.source.schemas.partitioned() {
		return Access{Member: true, All: true}
	}
	for _, id := range earliest[:min(len(earliest), limit.ReadableGroups)] {
		g, _ := l.authority.Grant(id)
		a.Member, a.Groups = true, append(a.Groups, g.Scope)
	}
	if a.Member {
		slices.Sort(a.Groups)
		return a
	}
	a.Reason = fmt.Sprintf("no grant to key %s is known here", k.Short())
	for id := range atMost(limit.Uses, l.authority.RevokedGrants(k)) {
		l.noteEnded(&a, id)
	}
	for _, id := range l.lastUsed(k) {
		l.noteEnded(&a, id)
	}
	return a
}

// WasRevoked reports whether a key is no member, and a revocation names one of its grants. One
// whose grant has only fallen with its granter's is under no such suspicion.
func (l *Ledger) WasRevoked(k op.Key) bool {
	for range l.authority.RevokedGrants(k) {
		return !l.Access(k).Member
	}
	return false
}

// noteEnded lets a key that is no member read up to the end of one of its grants. That is
// the earliest cause, so that revoking a key again shows it nothing more.
func (l *Ledger) noteEnded(a *Access, id authority.GrantID) {
	l.extendUntil(a, l.endOf(id))
}

func (l *Ledger) extendUntil(a *Access, e end) {
	if !a.Member && e.since > a.Until {
		a.Until, a.Reason = e.since, l.describe(e.cause)
	}
}

// LostGroups yields the group and the revocation of each grant of a key's that was revoked in a group.
// If a grant for such a group was revoked in the root, it yields that too, or the key could not read as far as that.
func (l *Ledger) LostGroups(k op.Key) iter.Seq2[string, Pos] {
	return func(yield func(string, Pos) bool) {
		lost, endedInRoot := []string(nil), map[string]Pos{}
		for id := range atMost(limit.Uses, l.authority.RevokedGrants(k)) {
			e := l.endOf(id)
			if e.since == 0 {
				continue
			}
			group := l.log.PartitionOf(l.log.Entry(e.cause.By).Author)
			if group == schema.Root {
				g, _ := l.authority.Grant(id)
				endedInRoot[g.Scope] = max(endedInRoot[g.Scope], e.since)
				continue
			}
			lost = append(lost, group)
			if !yield(group, e.since) {
				return
			}
		}
		for _, group := range lost {
			if at := endedInRoot[group]; at != 0 && !yield(group, at) {
				return
			}
		}
	}
}

// lastUsed is the grants of a key's latest operation in the root. They may be cancelled, and
// so not be in memory.
func (l *Ledger) lastUsed(k op.Key) []authority.GrantID {
	chain, ok := l.log.AuthorOf(k)
	if !ok {
		return nil
	}
	return l.source.Op(l.log.At(chain, l.log.Top(chain))).Uses
}

func atMost[T any](n int, all iter.Seq[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		left := n
		for item := range all {
			left--
			if !yield(item) || left == 0 {
				return
			}
		}
	}
}

func (l *Ledger) isFounder(k op.Key) bool {
	return slices.Contains(l.source.schemas.genesis.Founders, k)
}

// someGrant is the earliest of k's live grants, or false if it has none. A grant that has been
// dead for a time may count as later than it is.
func (l *Ledger) someGrant(k op.Key) (authority.Grant, bool) {
	if l.isFounder(k) {
		return foundersGrant, true
	}
	ids := slices.Collect(l.authority.LiveScopes(k))
	if len(ids) == 0 {
		return authority.Grant{}, false
	}
	return l.authority.Grant(slices.Min(ids))
}

// Scope is the scope of the earliest of k's live grants, or "" if it has none.
func (l *Ledger) Scope(k op.Key) string {
	g, _ := l.someGrant(k)
	return g.Scope
}

// GrantsBy lists the saved grants that a key has made, cancelled ones included.
func (l *Ledger) GrantsBy(k op.Key) (grants []Grant) {
	for chain := range oplog.Author(l.log.Authors()) {
		if l.log.KeyOf(chain) != k {
			continue
		}
		for o := range l.walkBack(l.log.Tips(chain)) {
			if o.Kind != op.KindGrants || o.Pos > l.view.Len {
				continue
			}
			maker := l.source.act(o.Pos)
			for _, g := range maker.Makes {
				grants = append(grants, l.view.describeGrant(g, maker))
			}
		}
	}
	slices.SortFunc(grants, func(a, b Grant) int { return cmp.Compare(a.Local, b.Local) })
	return grants
}

// madeUnder is the first grant used to make g that covers its scope. The founders' has none.
func (l *Ledger) madeUnder(g authority.Grant) (first authority.Grant, ok bool) {
	for _, id := range slices.Sorted(slices.Values(l.source.Op(g.ID.Pos()).Uses)) {
		if above, ok := l.grant(id); ok && l.catalog().Covers(above.Scope, g.Scope) {
			return above, true
		}
	}
	return authority.Grant{}, false
}

// Credentials is the operations that show k to be a member, in causal order,
// for a peer that holds the genesis. A founder needs none. They may include what lifted a revocation: see lifted.go.
func (l *Ledger) Credentials(k op.Key) []Pos {
	g, ok := l.someGrant(k)
	if !ok {
		return nil
	}
	return l.withLifters(g.ID)
}

// mostSpares leaves a link room for later credentials, since few may be shown before a list starts.
const mostSpares = 8

// SpareCredentials is Credentials for some of k's other live grants. The first may have been revoked where k cannot read of that.
// It takes one for each scope before any further one, and the latest first.
func (l *Ledger) SpareCredentials(k op.Key) (spares [][]Pos) {
	first, _ := l.someGrant(k)
	taken := map[authority.GrantID]bool{first.ID: true}
	for _, grants := range []iter.Seq[authority.GrantID]{l.authority.LiveScopes(k), l.authority.LiveGrants(k)} {
		for _, id := range slices.Backward(slices.Sorted(grants)) {
			if len(spares) < mostSpares && !taken[id] {
				taken[id] = true
				spares = append(spares, l.withLifters(id))
			}
		}
	}
	return spares
}

// CredentialsIn is the operations that made a live grant of k's whose scope is that group.
func (l *Ledger) CredentialsIn(k op.Key, group string) []Pos {
	id := l.authority.LiveGrantIn(k, group)
	if id == 0 {
		return nil
	}
	return l.credentialsOf(id)
}

func (l *Ledger) credentialsOf(grant authority.GrantID) []Pos {
	var chain []Pos
	var add func(authority.GrantID)
	add = func(g authority.GrantID) {
		if g != authority.Founders && !slices.Contains(chain, g.Pos()) {
			chain = append(chain, g.Pos())
			for _, above := range l.source.Op(g.Pos()).Uses {
				add(above)
			}
		}
	}
	add(grant)
	slices.Sort(chain)
	return chain
}

// AccessBy is Access, given grant operations in causal order that may not have arrived
// here. It changes nothing.
//
// Their ancestors are missing, so this cannot show them to be valid. It shows
// that someone who may read here vouches for k, which is as good: a reader
// could pass everything on anyway. An operation that is not here is beyond every
// cut that is, so it is cancelled unless each grant that it uses is live, or that grant's revocations mark or list it.
// Its grantee may then read up to the cause, as its maker may, which is how it learns of that.
func (l *Ledger) AccessBy(k op.Key, credentials []op.Verified) Access {
	a, lifters := l.accessBy(k, credentials, nil)
	if len(lifters) > 0 {
		a, _ = l.accessBy(k, credentials, lifters)
	}
	if l.log.Len() > 0 && l.failure() != nil {
		return Access{Reason: "this replica cannot read its log"}
	}
	return a
}

// accessBy takes some revocations as lifted. It also returns the credentials that would lift any.
func (l *Ledger) accessBy(k op.Key, credentials []op.Verified, by lifts) (a Access, lifters lifts) {
	a = l.accessWithout(k, l.isTentative)
	if l.log.Len() == 0 {
		return a, nil
	}
	shown := map[op.ID]shownGrants{}
	for _, v := range credentials {
		o := v.Op()
		grants, _ := o.Body.(op.Grants)
		if p := l.find(o.ID); p != 0 {
			if i := slices.IndexFunc(grants, func(g op.Grant) bool { return g.Key == k }); i >= 0 {
				l.noteHeld(&a, authority.GrantAt(p, i), by)
			}
			continue
		}
		if kind := o.Body.Kind(); kind == op.KindWithdrawal || kind == op.KindRevocation {
			if lifter, isLive := l.checkLifter(o, shown); isLive {
				lifters = append(lifters, lifter)
			}
			continue
		}
		checked, _, err := l.checkShown(o, shown, by)
		if err != nil {
			if a.isNewcomer() {
				a.Reason = fmt.Sprintf("credential %s: %v", o.ID.Short(), err)
			}
			continue
		}
		shown[o.ID] = checked
		for _, g := range checked.made {
			switch {
			case g.Key != k:
			case checked.ended.since != 0:
				l.noteLost(&a, checked.ended)
			default:
				l.admitTo(&a, g.Scope)
			}
		}
	}
	return a, lifters
}

// noteHeld takes in a grant that a key has shown, and that is in the log.
func (l *Ledger) noteHeld(a *Access, id authority.GrantID, by lifts) {
	e := l.endOf(id)
	if e.since == 0 || !l.wouldRevive(by, id) {
		l.noteLost(a, e)
	} else if g, made := l.grant(id); made {
		l.admitTo(a, g.Scope)
	}
}

// CheckCredentials reports whether AccessBy shows k to be a member.
func (l *Ledger) CheckCredentials(k op.Key, credentials []op.Verified) error {
	if l.log.Len() == 0 {
		return ErrNoDatabase
	}
	if a := l.AccessBy(k, credentials); !a.Member {
		return fmt.Errorf("%w: %s", schema.ErrForbidden, a.Reason)
	}
	return nil
}

// noteLost takes in what has ended a grant that a key has shown, if anything has.
func (l *Ledger) noteLost(a *Access, e end) {
	if e.since == 0 {
		return
	}
	l.extendUntil(a, e)
	if group := l.source.partitionAt(e.cause.By); group != schema.Root {
		if a.Lost == nil {
			a.Lost = map[string]Pos{}
		}
		a.Lost[group] = max(a.Lost[group], e.since)
	}
}

// shownGrants is what a credential that is not in the log would make.
type shownGrants struct {
	made  []authority.Grant
	ended end // the soonest for which it would be cancelled, if there is any
}

// checkShown checks a credential that is not in the log, and returns what it would do.
func (l *Ledger) checkShown(o *op.Op, shown map[op.ID]shownGrants, by lifts) (checked shownGrants, _ *act, err error) {
	kind := o.Body.Kind()
	isAct := kind == op.KindGrants || kind == op.KindWithdrawal || kind == op.KindRevocation
	if !isAct || o.DB != l.DB() {
		return checked, nil, errors.New("it makes no grants in this database")
	}
	if err := l.checkSigners(o); err != nil {
		return checked, nil, err
	}
	var held []schema.Held
	for _, ref := range o.Uses {
		g, ok := l.grantByRef(ref)
		if maker := shown[ref.Op]; !ok && int(ref.Index) < len(maker.made) {
			g, ok = maker.made[ref.Index], true
			checked.ended = checked.ended.sooner(maker.ended)
		} else if ok && !l.mayUse(by, g.ID, o.Partition) && !l.keepsShown(o, g.ID) {
			e := l.whyUnusable(g.ID, o.Partition)
			if e.since == 0 {
				return checked, nil, errors.New("it uses a grant that has ended")
			}
			checked.ended = checked.ended.sooner(e)
		} else if ok && l.isTentative(g.ID) {
			return checked, nil, errors.New("it uses a grant that was not live at the last save")
		}
		if !ok || g.Key != o.Author && g.Role != schema.Founder || !g.WorksIn(o.Partition) {
			return checked, nil, errors.New("it uses a grant that is unknown, or not its author's")
		}
		held = append(held, g.Held)
	}
	a := &act{Act: authority.Act{Partition: o.Partition}, body: o.Body}
	managed, err := l.resolveAct(a, l.catalog())
	if err != nil {
		return checked, nil, err
	}
	checked.made = a.Makes
	return checked, a, allowAct(l.catalog(), kind, managed, held)
}

// whyUnusable says why a new operation in a partition could not use a grant.
func (l *Ledger) whyUnusable(id authority.GrantID, partition string) end {
	if e := l.endOf(id); e.since != 0 {
		return e
	}
	proof := l.authority.Proof(id, partition)
	return end{authority.Cause{Used: id, Ended: id, By: proof}, proof}
}
