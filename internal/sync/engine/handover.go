package engine

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has how a narrowed device finds out that it holds what a follower of another group lacks.
//
// Acknowledgements cannot tell it. Whoever gave one may have left the group too, or lost its disk,
// and the device may itself be the only one to have acknowledged another's write. So it asks each
// linked follower about its heads in the groups that it has left, until that follower has them all.
//
// The Engine's owner lingers in the groups that are lacked, so that they are listed. The device does
// not ask for them, since its own groups would wait behind their backlog. But what it lists may have
// been cancelled since, and a reader that passes an operation over acknowledges nothing after it.
// So it asks for such a group on a link whose peer goes on lacking it and takes nothing more of it.

// handoverGap is the time between two passes over the heads. A group must be lacked in two
// running, so that an operation which is already on its way to the peer is no reason to linger.
const handoverGap = time.Second

// stalledPasses is in how many passes running a peer may lack a group and come no nearer to it, before
// the group is asked for. It leaves time for the owner to linger, and for the peer to open the new list.
const stalledPasses = 6

// handing is a link's part in that.
type handing struct {
	// kept is the groups to which the peer is narrowed, or everything. It vouches for no others.
	kept wire.Scope
	// offered is the peer's question, until it is answered.
	offered []op.ID
	// owed is what we lacked of the last offer of which we lacked anything, and owedAt is when we said so.
	owed   []op.ID
	owedAt time.Time

	// heads has our heads in the groups that we have left and the peer follows, and whether it has
	// saved each. They are listed again before the next pass if headsStale is set.
	heads      map[dag.Index]bool
	headsStale bool

	// A pass asks about every head that the peer is not known to have saved.
	passAt  time.Time   // the earliest start of the next
	unasked []dag.Index // the rest of the present one
	open    []dag.Index // the part that awaits its answer

	lackedOnce map[string]bool // the groups that the peer lacked in the last pass
	lacked     []string        // those of them that it also lacked in the one before
	handed     wire.Scope      // the groups in which it had saved all our heads by the end of the last pass

	progress map[string]*progress // for each group in lackedOnce
	// seeks is what we want of this peer. It is the Engine's sought, and the groups that have stalled here.
	seeks wire.Scope
}

// A progress is how a peer gets on with a group that it lacks.
type progress struct {
	head       dag.Index // the latest of ours that it lacks there
	lastPulled dag.Index // the latest operation up to that, of any partition, that it has been sent on request
	idlePasses int       // how many passes have ended since that rose
}

func (p *progress) hasStalled() bool { return p.idlePasses >= stalledPasses }

// noteProgress takes in that the peer has been sent an operation on request. A stall lasts while the group is lacked.
func (l *link) noteProgress(i dag.Index) {
	for _, p := range l.progress {
		isNearer := p.lastPulled < i && i <= p.head
		if isNearer && !p.hasStalled() {
			p.lastPulled, p.idlePasses = i, 0
		}
	}
}

// SetHandedOver names the groups in which the replica lingers only to send what it holds there.
func (e *Engine) SetHandedOver(now time.Time, groups []string) {
	if slices.Equal(groups, e.handedOver) {
		return
	}
	e.handedOver = groups
	e.reviewAccess()
	e.wakeBy(now)
}

// reviewSeeking asks for another scope if what we want of the peer has changed.
func (l *link) reviewSeeking() {
	e := l.engine
	groups := slices.Clip(e.sought.Groups)
	for group, p := range l.progress {
		if p.hasStalled() && e.follows.Has(group) {
			groups = append(groups, group)
		}
	}
	seeks := scopeOf(groups, e.sought.All)
	if seeks.Equal(l.seeks) {
		return
	}
	// An inquiry that is under way gives way to the new scope, and must be made again.
	l.seeks, l.inquired = seeks, nil
	l.follow(seeks)
}

// Lacked lists the groups that this replica has left, and in which it holds what a linked follower lacks.
// A group may be listed twice.
func (e *Engine) Lacked() (groups []string) {
	for _, l := range e.links {
		groups = append(groups, l.lacked...)
	}
	return groups
}

// IsHandingOver reports whether some group that this replica has left has linked followers,
// none of whom is known to have saved all that is held here.
func (e *Engine) IsHandingOver() bool {
	isSafe := map[string]bool{}
	for _, l := range e.links {
		isUnasked := l.headsStale && l.heads == nil
		if isUnasked && l.permit.member {
			return true
		}
		unsaved := l.unsavedGroups()
		for head := range l.heads {
			group := e.groupOf(head)
			isSafe[group] = isSafe[group] || !unsaved[group]
		}
	}
	return slices.Contains(slices.Collect(maps.Values(isSafe)), false)
}

func (e *Engine) groupOf(i dag.Index) string { return e.history.PartitionOf(e.history.Entry(i).Author) }

// recheckHeads is for when the heads of the groups that were left may have changed, or who follows those.
func (l *link) recheckHeads() {
	l.turn().recall()
	l.headsStale = !l.engine.kept.All || len(l.heads) > 0
}

// noteImported has the heads checked again if any operation from first to last is in a group that was left.
func (e *Engine) noteImported(first, last dag.Index) {
	if e.kept.All {
		return
	}
	for i := first; i <= last; i++ {
		if e.kept.Has(e.groupOf(i)) {
			continue
		}
		for _, l := range e.links {
			l.recheckHeads()
		}
		return
	}
}

// listHeads leaves out a group that this device may no longer read, since it could not sync that.
func (l *link) listHeads() {
	e, before := l.engine, l.heads
	l.heads, l.headsStale = map[dag.Index]bool{}, false
	ours := e.history.Access(e.config.Key, l.hello.Rules, nil)
	theirs := e.history.Access(l.peer.Key, l.hello.Rules, l.credentials)
	if !ours.Member || !theirs.Member || theirs.Until != 0 {
		return
	}
	shared := scopeOf(ours.Groups, ours.All).Intersect(scopeOf(theirs.Groups, theirs.All)).Intersect(l.kept)
	for _, head := range e.history.Heads() {
		if group := e.groupOf(head); shared.Has(group) && !e.kept.Has(group) {
			l.heads[head] = before[head]
		}
	}
}

func (l *link) unsavedGroups() map[string]bool {
	groups := map[string]bool{}
	for head, isSaved := range l.heads {
		if !isSaved {
			groups[l.engine.groupOf(head)] = true
		}
	}
	return groups
}

// offerHeads asks the next part of a pass, or begins one if that is due.
func (l *link) offerHeads(now time.Time) {
	if !l.greeted() || l.open != nil {
		return
	}
	if len(l.unasked) == 0 {
		l.beginPass(now)
	}
	if len(l.unasked) == 0 {
		return
	}
	count := min(len(l.unasked), wire.MaxWanted)
	l.open, l.unasked = l.unasked[:count], l.unasked[count:]
	offer := new(wire.Offer)
	for _, head := range l.open {
		offer.IDs = append(offer.IDs, l.engine.history.Entry(head).ID)
	}
	l.out.add(offer)
	l.earned += len(offer.IDs) * len(op.ID{}) // beforehand, as the answer is one frame
}

func (l *link) beginPass(now time.Time) {
	e := l.engine
	if !l.headsStale && len(l.lackedOnce) == 0 {
		return
	}
	if l.passAt.After(now) {
		e.wakeBy(l.passAt)
		return
	}
	for head := range l.heads { // No peer takes one that has been cancelled since.
		l.headsStale = l.headsStale || e.history.Entry(head).Leftover
	}
	if l.headsStale {
		l.listHeads()
	}
	for _, head := range slices.Sorted(maps.Keys(l.heads)) {
		if !l.heads[head] {
			l.unasked = append(l.unasked, head)
		}
	}
	if len(l.unasked) == 0 {
		l.endPass(now)
	}
}

func (l *link) endPass(now time.Time) {
	missed := l.unsavedGroups()
	isNew := func(group string) bool { return !l.lackedOnce[group] }
	lacked := slices.DeleteFunc(slices.Sorted(maps.Keys(missed)), isNew)
	l.engine.news = l.engine.news || !slices.Equal(lacked, l.lacked)
	l.lackedOnce, l.lacked = missed, lacked
	var handed []string
	for head := range l.heads {
		if group := l.engine.groupOf(head); !missed[group] {
			handed = append(handed, group)
		}
	}
	l.handed = scopeOf(handed, false)
	l.reviewProgress()
	l.reviewSeeking()
	if len(missed) > 0 {
		l.passAt = now.Add(handoverGap)
	}
}

// reviewProgress counts a pass against each group that the peer still lacks, and forgets the others.
func (l *link) reviewProgress() {
	before := l.progress
	l.progress = map[string]*progress{}
	for head, isSaved := range l.heads {
		if isSaved {
			continue
		}
		group := l.engine.groupOf(head)
		p := l.progress[group]
		if p == nil {
			p = cmp.Or(before[group], new(progress))
			p.idlePasses++
			l.progress[group] = p
		}
		p.head = max(p.head, head)
	}
}

func (l *link) onLacking(now time.Time, m *wire.Lacking) error {
	if l.open == nil {
		return errors.New("an answer to an offer that was not made")
	}
	isLacked := map[op.ID]bool{}
	for _, id := range m.IDs {
		isLacked[id] = true
	}
	for _, head := range l.open {
		l.heads[head] = !isLacked[l.engine.history.Entry(head).ID]
	}
	l.open = nil
	if len(l.unasked) == 0 {
		l.endPass(now)
	}
	return nil
}

// answerOffer tells a peer nothing of the operations that it may not read.
func (l *link) answerOffer(now time.Time) {
	h, ids := l.engine.history, l.offered
	l.offered = nil
	if l.permit.allowed() {
		l.spendReads(now, readsPerFind*len(ids))
		ids = slices.DeleteFunc(ids, func(id op.ID) bool {
			i := h.Find(id)
			isSaved := i != 0 && i <= h.Saved()
			if !isSaved {
				return false
			}
			group := l.engine.groupOf(i)
			return l.permit.scope.Has(group) && i <= l.permit.lastIn(group, h.Len())
		})
	}
	if len(ids) > 0 {
		l.owed, l.owedAt = ids, now
	}
	l.out.add(&wire.Lacking{IDs: ids})
}

// offerMemory is how long an offer counts. A peer repeats its offer until that is taken, unless the operations have been cancelled.
const offerMemory = 30 * handoverGap

// offersMore reports whether the peer has yet to hand over something of a group that it has left.
func (l *link) offersMore() bool {
	isAbsent := func(id op.ID) bool { return l.engine.history.Find(id) == 0 }
	return len(l.offered) > 0 || l.engine.flushedAt.Sub(l.owedAt) < offerMemory && slices.ContainsFunc(l.owed, isAbsent)
}
