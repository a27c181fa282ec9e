// Package access decides what a peer may read, from this replica's log and the credentials that the peer has shown.
// docs/protocol/sync.md specifies that under "Who may read".
//
// A member reads what its live grants cover. A grant counts only if this replica would hear of its revocation: it
// was made in the root, or in a group that the replica syncs and has arrived (unheld.go). A revocation in the root may overrule a grant
// that was made in a group (overruled.go). A former member reads up to the position since
// which it has been out without a break (ended.go), which is how it learns of that. A key that has been
// reinstated can show what lifted its revocation (lifted.go).
//
// Nothing here bears on a verdict. The package reads the ledger through a ledger.Roster, and does no other I/O.
package access

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Pos is an operation's place in the log.
type Pos = ledger.Pos

// A Judge answers for one ledger, and is used under the same lock.
type Judge struct {
	roster   ledger.Roster
	barriers barrierIndex
}

// New returns a judge of a ledger's readers.
func New(roster ledger.Roster) *Judge { return &Judge{roster: roster} }

// Access is what a key may read.
type Access struct {
	ledger.Membership
	// Until is the last position that a former member may read, and otherwise zero.
	Until  Pos
	Reason string // why the key is no member
	// IsVouchedFor says that the key has shown an act which is not in the log, and which a member or a founder has signed.
	// The key may then be a member, though this replica cannot tell.
	IsVouchedFor bool
	// Lost has each group in which a grant of the key's was ended, and the last position that it may read there.
	Lost map[string]Pos

	// Unheld has each further group in which the key has shown a grant that was made there, and is not in the log.
	// The key may read the group up to the position given, which is that of this device's own grant, or zero.
	Unheld map[string]Pos
	// Introduction is where a list ends that covers those groups too, and is zero if the key may read none of them.
	Introduction Pos
}

// IsStranger reports whether the key is neither a member nor a former one.
func (a Access) IsStranger() bool { return !a.Member && a.Until == 0 }

func (a *Access) noteLost(group string, until Pos) {
	if a.Lost == nil {
		a.Lost = map[string]Pos{}
	}
	a.Lost[group] = max(a.Lost[group], until)
}

// Access says what a key may read, given the operations that it has shown, in causal order. Those need not be in the log.
//
// Their ancestors are missing, so this cannot show them to be valid. It shows that someone who may read here
// vouches for the key, which is as good: a reader could pass everything on anyway. An operation that is not here is
// beyond every cut that is, so it is cancelled unless each grant that it uses is live, or that grant's revocations mark it.
// Its grantee may then read up to the cause, as its maker may.
//
// What a peer has read cannot be taken back, so a grant of this device's making counts only once it is saved.
func (j *Judge) Access(k op.Key, credentials []op.Verified) Access {
	if j.roster.Log().Len() == 0 {
		return Access{Reason: j.whyUnknown(k)}
	}
	h := j.hear(k, credentials, nil)
	if len(h.lifters) > 0 {
		h = j.hear(k, credentials, h.lifters)
	}
	h.noteLostGroups()
	h.introduce()
	if j.roster.Err() != nil {
		return Access{Reason: "this replica cannot read its log"}
	}
	return h.access
}

// A hearing sets one key's credentials against the log.
type hearing struct {
	*Judge
	key    op.Key
	lifted lifts // the shown operations that are taken to have their effect

	founders schema.Founders // with those that shown successions add
	shown    map[op.ID]shownGrants
	lifters  lifts // the shown withdrawals and revocations that would be live
	access   Access
}

// shownGrants is what a credential that is not in the log would make.
type shownGrants struct {
	made  []authority.Grant
	ended end // the soonest for which it would be cancelled, if there is any
}

func (j *Judge) hear(k op.Key, credentials []op.Verified, lifted lifts) *hearing {
	h := &hearing{Judge: j, key: k, lifted: lifted, founders: j.roster.Founders()}
	var overruled end   // the latest overruling of the key's live grants
	var hiding []string // the scopes in which the earliest live grant is overruled
	h.access.Membership = j.roster.MembershipWithout(k, func(g authority.Grant) bool {
		if !h.heeds(g.Partition) || j.roster.IsTentative(g.ID) {
			return true
		}
		e := h.overruling(g)
		if e.since != 0 {
			hiding = append(hiding, g.Scope)
		}
		if e.since > overruled.since {
			overruled = e
		}
		return e.since != 0
	})
	if len(hiding) > 0 {
		h.admitLaterGrants(hiding)
	}
	if !h.access.Member {
		h.access.Reason = j.whyUnknown(k)
		if retired := j.roster.RetiredAt(k); retired != 0 {
			h.access.Until, h.access.Reason = retired, j.roster.WhyNoMember(k)
		}
		h.extendUntil(overruled)
		for _, id := range j.roster.EndedGrants(k) {
			if g, _ := j.roster.Grant(id); h.heeds(j.roster.PartitionAt(id.Pos())) {
				h.extendUntil(j.endOf(id).orOverruled(h.overruling(g)))
			}
		}
	}
	for _, v := range credentials {
		h.weigh(v.Op())
	}
	return h
}

func (j *Judge) whyUnknown(k op.Key) string {
	reason := fmt.Sprintf("no grant to key %s is known here", k.Short())
	if j.roster.MayHaveGrantsInGroups() && j.roster.Saved().Following.Limited {
		reason += " (one that was made in another group counts only there and at the hubs, until it is renewed)"
	}
	return reason
}

// heeds reports whether the key's grants count if they were made in a partition. The device's own always do.
func (h *hearing) heeds(partition string) bool {
	return h.roster.KeepsUpWith(partition) || h.roster.IsOwn(h.key)
}

func (h *hearing) weigh(o *op.Op) {
	if !h.heeds(o.Partition) {
		return
	}
	if p := h.roster.Find(o.ID); p != 0 {
		grants, _ := o.Body.(op.Grants)
		if i := slices.IndexFunc(grants, func(g op.Grant) bool { return g.Key == h.key }); i >= 0 {
			h.weighHeld(authority.GrantAt(p, i))
		}
		return
	}
	h.access.IsVouchedFor = h.access.IsVouchedFor || h.isMembersAct(o)
	change, _ := o.Body.(op.Schema)
	if s, isSuccession := schema.ParseSuccession(change.Text); isSuccession {
		h.weighSuccession(o, s)
		return
	}
	act, ended, err := h.checkShown(o)
	switch {
	case err != nil:
		if o.Body.Kind() == op.KindGrants && h.access.IsStranger() {
			h.access.Reason = fmt.Sprintf("credential %s: %v", o.ID.Short(), err)
		}
	case act.Kind == op.KindGrants:
		h.weighShown(o, shownGrants{act.Makes, ended})
	case ended.since == 0:
		// A revocation's cut must be held, as checkShown has found, since nothing else shows what it keeps.
		h.lifters = append(h.lifters, barrier{withdraws: act.Withdraws, revokes: act.Revokes, marks: act.Marks})
	}
}

// isMembersAct reports whether an operation is an act that a member has signed, or a founder, even a retired one.
// A proof counts as signed by the key that it suspends.
func (h *hearing) isMembersAct(o *op.Op) bool {
	wasFounder := func(k op.Key) bool { return h.founders.Has(k) || slices.Contains(h.founders.Retired, k) }
	isCosigned := slices.ContainsFunc(o.Cosigs, func(c op.Cosignature) bool { return wasFounder(c.Key) && c.Key != h.key })
	signer := o.Author
	if len(o.Evidence) > 0 {
		signer = o.Evidence[0].Author
	}
	isSigned := signer != h.key && (wasFounder(signer) || h.roster.IsMember(signer))
	return o.DB == h.roster.Log().DB() && authority.IsAct(o.Body.Kind()) && (isSigned || isCosigned)
}

// weighHeld takes in a grant that the key has shown, and that is in the log.
func (h *hearing) weighHeld(id authority.GrantID) {
	g, exists := h.roster.Grant(id)
	switch e, overruling := h.endOf(id), h.overruling(g); {
	case overruling.since != 0:
		h.noteEnded(e.orOverruled(overruling))
	case e.since != 0 && !h.wouldRevive(h.lifted, id):
		h.noteEnded(e)
	case exists && (e.since != 0 || !h.roster.IsTentative(id)):
		h.admit(g.Scope)
	}
}

func (h *hearing) weighShown(o *op.Op, grants shownGrants) {
	if h.shown == nil {
		h.shown = map[op.ID]shownGrants{}
	}
	h.shown[o.ID] = grants
	for _, g := range grants.made {
		if g.Key != h.key {
			continue
		}
		switch e := grants.ended.sooner(h.overruling(g)).sooner(h.endOfBase(h.lifted, g)); {
		case e.since != 0:
			h.noteEnded(e)
		case g.Partition != schema.Root && !h.roster.IsOwn(h.key):
			h.noteUnheld(g, o.Time)
		default:
			h.admit(g.Scope)
		}
	}
}

// admit lets the key read what a grant's scope covers.
func (h *hearing) admit(scope string) {
	a := &h.access
	a.Member, a.Until, a.Reason = true, 0, ""
	at, isListed := slices.BinarySearch(a.Groups, scope)
	if scope == schema.EveryScope || !h.roster.Partitioned() {
		a.All, a.Groups = true, nil
	} else if !isListed && !a.All {
		a.Groups = slices.Insert(a.Groups, at, scope)
	}
}

// extendUntil lets a key that is no member read up to the end of one of its grants.
func (h *hearing) extendUntil(e end) {
	if a := &h.access; !a.Member && e.since > a.Until {
		a.Until, a.Reason = e.since, h.roster.Describe(e.cause)
	}
}

// noteEnded takes in what has ended a grant that the key has shown.
func (h *hearing) noteEnded(e end) {
	h.extendUntil(e)
	if group := h.roster.PartitionAt(e.cause.By); group != schema.Root {
		h.access.noteLost(group, e.since)
	}
}

// noteLostGroups takes in the key's grants that were revoked in a group. If a grant for such a group was revoked
// in the root too, the key may read the group as far as that, or it could not read that revocation.
func (h *hearing) noteLostGroups() {
	var inGroups []string
	inRoot, looked := map[string]Pos{}, 0
	note := func(id authority.GrantID) {
		g, _ := h.roster.Authority().Grant(id)
		if e := h.endOf(id); g.Partition == schema.Root {
			inRoot[g.Scope] = max(inRoot[g.Scope], e.since)
		} else if e.since != 0 && h.heeds(g.Partition) {
			inGroups = append(inGroups, g.Partition)
			h.access.noteLost(g.Partition, e.orOverruled(h.overruling(g)).since)
		}
	}
	for id := range h.roster.Authority().LostGroups(h.key) {
		note(id)
	}
	for id := range h.roster.Authority().RevokedGrants(h.key) {
		note(id)
		if looked++; looked == limit.Uses {
			break
		}
	}
	for _, group := range inGroups {
		h.access.noteLost(group, inRoot[group])
	}
}

// checkShown checks a credential that is not in the log. It returns what that would do, and the soonest end of a grant that it rests on.
func (h *hearing) checkShown(o *op.Op) (_ *authority.Act, ended end, _ error) {
	lifted := h.lifted
	if o.Body.Kind() != op.KindGrants {
		lifted = nil // No lifter vouches for itself.
	}
	var uses []authority.Grant
	for _, ref := range o.Uses {
		g, isKnown := h.roster.Grant(authority.GrantAt(h.roster.Find(ref.Op), int(ref.Index)))
		switch maker := h.shown[ref.Op]; {
		case !isKnown && int(ref.Index) < len(maker.made):
			g, isKnown = maker.made[ref.Index], true
			ended = ended.sooner(maker.ended).sooner(h.endOfBase(lifted, g))
		case !isKnown:
		case !h.mayUse(lifted, g.ID, o.Partition) && !h.isMarkedByAll(o, g.ID):
			e := h.whyUnusable(g.ID, o.Partition)
			if e.since == 0 {
				return nil, ended, errors.New("it uses a grant that has ended")
			}
			ended = ended.sooner(e)
		case h.roster.IsTentative(g.ID):
			return nil, ended, errors.New("it uses a grant that was not live at the last save")
		}
		isAuthors := g.Key == o.Author || g.Role == schema.Founder
		if !isKnown || !isAuthors || !g.WorksIn(o.Partition) {
			return nil, ended, errors.New("it uses a grant that is unknown, or not its author's")
		}
		uses = append(uses, g)
	}
	act, err := h.roster.CheckShown(o, uses, h.founders)
	return act, ended, err
}

// mayUse reports whether a new operation in a partition could use a grant.
func (j *Judge) mayUse(by lifts, g authority.GrantID, partition string) bool {
	state := j.roster.Authority()
	return state.WouldAllow(g, partition, math.MaxUint32) || state.Proof(g, partition) == 0 && j.wouldRevive(by, g)
}

// isMarkedByAll reports whether every revocation that has ended a grant marks an operation which is not in the log.
// Its seq alone does not show that they keep it, since a thief can sign another with the same.
func (j *Judge) isMarkedByAll(o *op.Op, g authority.GrantID) bool {
	state := j.roster.Authority()
	if !state.WouldAllow(g, o.Partition, o.Seq) {
		return false
	}
	omits := func(cause authority.Cause) bool {
		_, isMarked := slices.BinarySearchFunc(j.roster.Act(cause.By).Marks, o.Mark(), op.Mark.Compare)
		return !isMarked
	}
	causes := state.GrantCauses(g, mostEnds+1)
	return len(causes) > 0 && len(causes) <= mostEnds && !slices.ContainsFunc(causes, omits)
}

// whyUnusable says why a new operation in a partition could not use a grant.
func (j *Judge) whyUnusable(id authority.GrantID, partition string) end {
	if e := j.endOf(id); e.since != 0 {
		return e
	}
	proof := j.roster.Authority().Proof(id, partition)
	return end{authority.Cause{Used: id, Ended: id, By: proof}, proof}
}
