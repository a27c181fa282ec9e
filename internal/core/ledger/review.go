package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// What a proposal does depends on its parents and its marks, as well as on its words. The drafter, who may be out of date or a thief,
// chose the parents and the marks. This file checks them against the log.

// A Reviewer says what an act would do on a ledger, before it is signed or saved. It is used under the same lock.
type Reviewer struct{ l *Ledger }

// Reviewer returns the ledger's.
func (l *Ledger) Reviewer() Reviewer { return Reviewer{l} }

// A Review is what a proposal would do if it were saved now.
type Review struct {
	Effect
	// Warning says how that differs, or may differ, from what its words suggest.
	Warning string
}

// ReviewProposal tries a proposal out, whoever has signed it so far. Nothing may be staged.
func (r Reviewer) ReviewProposal(v op.Verified) (Review, error) {
	l := r.l
	if l.log.Len() == 0 {
		return Review{}, ErrNoDatabase
	}
	if l.log.Find(v.Op().ID) != 0 {
		return Review{Warning: "it has been submitted already"}, l.failure()
	}
	parents, err := l.parentsOf(v.Op())
	if err != nil {
		return Review{}, err
	}
	valid := Valid{op: v, parents: parents, aborts: l.aborts}
	if err := l.checkUnsigned(&valid); err != nil {
		return Review{}, err
	}
	missed := l.source.schemas.missedSuccession(valid.past)
	defer l.Abort()
	before := l.now
	l.Append(valid)
	l.settle()
	warnings := slices.Concat(r.doubtsAbout(valid.act, &before), r.survivorsOf(valid.act), r.missedByRaise(valid.act), r.unseenSpares(v.Op()), missed)
	return Review{effectBetween(before, l.now), strings.Join(warnings, "; ")}, l.failure()
}

// checkUnsigned is CheckFully without the rules about co-signers.
func (l *Ledger) checkUnsigned(v *Valid) (err error) {
	for err = ErrUnfinished; errors.Is(err, ErrUnfinished) && l.failure() == nil; {
		err = l.check(v, nil)
	}
	return cmp.Or(l.failure(), err)
}

// SubmitProposal is Submit for a proposal, which begins on this device. Unless force is set, it
// refuses one that would not do here just what its words say, and the caller must then Abort.
func (r Reviewer) SubmitProposal(v op.Verified, force bool) (at Pos, warning string, err error) {
	l := r.l
	l.settle()
	before := l.now
	at, err = l.submit(v, l.AppendLocal)
	if err != nil || at <= before.Len {
		return at, "", err
	}
	l.settle()
	a := l.source.act(at)
	doubts := append(r.doubtsAbout(a, &before), doubtsAboutFounders(v.Op(), before.Catalog.Founders(), l.HoldsGrant)...)
	if err := l.failure(); err != nil {
		return 0, "", err
	}
	if len(doubts) > 0 && !force {
		return 0, "", fmt.Errorf("%w: nothing was submitted, since %s. Draft it again on a replica that is in sync, or look at its dry run and force it",
			schema.ErrConstraint, strings.Join(doubts, "; "))
	}
	return at, strings.Join(slices.Concat(doubts, r.survivorsOf(a), r.missedByRaise(a)), "; "), nil
}

// doubtsAbout lists what the parents and marks of an act that has just been settled do that its
// words do not say. Before is the view without it.
func (r Reviewer) doubtsAbout(a *act, before *View) (doubts []string) {
	l := r.l
	absent := slices.DeleteFunc(slices.Clone(a.Marks), func(m op.Mark) bool { return l.source.Locate(m) != 0 })
	if len(absent) > 0 {
		effect := "the change does nothing in that group"
		if a.Kind == op.KindRevocation {
			effect = fmt.Sprintf("key %s can go on writing there, up to its operation number %d", absent[0].Author.Short(), absent[0].Seq)
		}
		doubts = append(doubts, fmt.Sprintf("this replica lacks %d of the operations that it marks, such as %s in %s, and until that comes %s",
			len(absent), absent[0].ID.Short(), DescribePartition(absent[0].Partition), effect))
	}
	if at := slices.IndexFunc(a.Makes, func(g authority.Grant) bool { return l.Desk().IsRevoked(g.ID) }); at >= 0 {
		doubts = append(doubts, fmt.Sprintf("its grant to key %s was drafted as a top-up of a grant that has been revoked since, and would be revoked too", a.Makes[at].Key.Short()))
	}
	if a.Kind != op.KindSchema {
		return append(doubts, r.unforeseenLosses(a, before)...)
	}
	schemas := &l.source.schemas
	change := schemas.all[len(schemas.all)-1]
	if !schemas.hasAll(change.past) {
		doubts = append(doubts, "it was drafted without the latest changes to the schema")
	}
	if schemas.disarmed != before.source.schemas.disarmed {
		doubts = append(doubts, "a change of policy and a founder's retirement would be concurrent, so the policy would not bind a writer who has not seen it")
	}
	if barred := l.now.barred.Minus(before.barred).Len(); barred > 0 {
		doubts = append(doubts, fmt.Sprintf("it does not descend from all that this replica holds, and would cancel for good %d of those operations, which its policies forbid", barred))
	}
	if change.version.IsBarrier() && !l.followsAllOf(schema.EveryScope) {
		doubts = append(doubts, "this device does not follow every group, and cannot tell what it would cancel in the others")
	}
	return doubts
}

// unforeseenLosses doubts an act that cancels work here, and none of the work that it descends from. Its signers may have
// meant to cancel nothing, as for someone who is leaving. It also doubts an act that cancels work which it does not descend
// from, by another key, unless it ends that key's membership. An act in the root descends from no work in a group.
func (r Reviewer) unforeseenLosses(a *act, before *View) []string {
	lost, _ := bitmap.Diff(before.Cancelled, r.l.now.Cancelled)
	if len(lost) == 0 {
		return nil
	}
	unseen := r.l.Desk().Unseen(a.Pos, lost, []Pos{a.Pos})
	isSeen := func(p Pos) bool { return !unseen.Has(p) }
	if slices.ContainsFunc(lost, isSeen) {
		wasMember := membersOf(before)
		lost = slices.DeleteFunc(lost, func(p Pos) bool {
			key := r.l.Roster().AuthorAt(p)
			isTarget := slices.ContainsFunc(a.Revokes, func(t authority.Target) bool { return t.Key == key })
			return isSeen(p) || isTarget || wasMember[key] && !r.l.HoldsGrant(key)
		})
	}
	if len(lost) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("it would cancel %d operations that it does not descend from, such as %s, and that its signers may not have seen",
		len(lost), r.l.log.ID(lost[0]).Short())}
}

// membersOf is the keys that have a live grant in a view.
func membersOf(v *View) map[op.Key]bool {
	members := map[op.Key]bool{}
	for g := range v.Grants() {
		if g.Status == authority.Live {
			members[g.Key] = true
		}
	}
	return members
}

// unseenSpares warns of the writes that a schema change spares and that the log lacks. Its drafter may have signed
// them in advance. Peers do not offer honest leftovers either, so this stops a signer, but not a submitter.
func (r Reviewer) unseenSpares(o *op.Op) []string {
	change, _ := o.Body.(op.Schema)
	absent := slices.DeleteFunc(slices.Clone(change.Spares), func(id op.ID) bool { return r.l.log.Find(id) != 0 })
	if len(absent) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("this replica lacks %d of the operations that it spares, such as %s, and those would stand whatever its policies say",
		len(absent), absent[0].Short())}
}

// survivorsOf warns of a key that still has a live grant after its revocation has been settled.
func (r Reviewer) survivorsOf(a *act) []string {
	for _, target := range a.Revokes {
		if r.l.HoldsGrant(target.Key) {
			return []string{fmt.Sprintf("it leaves key %s a live grant", target.Key.Short())}
		}
	}
	return nil
}
