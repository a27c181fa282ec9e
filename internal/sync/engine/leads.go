package engine

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A write to the root has no parent in a group, and so can come ahead of its author's earlier writes there. It has only a trace,
// which shows that the author had just written in some other partition. A source that follows the group brings those writes first.
// If any other source brings the root's write, the root has a lead on the group, and the replica waits there and vouches for nobody.
// A hub keeps no leads, or one absent author could unsettle every device. Nor does a device that is level with one. See journal/when-the-root-leads.md.

// A Lead says that an author's write to the root may have come ahead of the same author's writes in a group.
type Lead struct {
	Group string
	// Author and Trace are zero if the Lead stands for those that were beyond mostLeads.
	Author op.Key
	Trace  op.Trace
}

const (
	mostLeads = 64
	// tracedDepth is how far back from an author's last operation in a group a trace is looked for.
	tracedDepth = 64
)

// leading is the Engine's part in that.
type leading struct {
	leads []Lead     // is replaced, and never modified
	led   wire.Scope // their groups
	// ledUpTo has, for each group with a lead, the root's last operation once all such writes had been admitted, or zero until that is known.
	ledUpTo map[string]dag.Index
}

// Leads is all that have not ended. The caller saves them before the operations that have been admitted, and must not modify them.
func (e *Engine) Leads() []Lead { return e.leads }

// SetLeads replaces them all, at a start or at the owner's word.
func (e *Engine) SetLeads(leads []Lead) {
	e.leads, e.news = leads, true
	before := e.ledUpTo
	e.ledUpTo = map[string]dag.Index{}
	for _, lead := range leads {
		e.ledUpTo[lead.Group] = before[lead.Group]
	}
	e.led = scopeOf(slices.Collect(maps.Keys(e.ledUpTo)), false)
	e.updateWaitsIn()
}

// updateWaitsIn adds the groups with leads to those in which the floor waits.
func (e *Engine) updateWaitsIn() {
	if e.waitsIn = e.floorWaitsIn; len(e.leads) > 0 {
		e.waitsIn = e.waitsIn.Union(e.led)
	}
}

// ledGroups is the groups on which the root can have a lead.
func (e *Engine) ledGroups() []string {
	if !e.own.member || e.own.scope.All {
		return nil
	}
	return e.own.scope.Groups
}

// noteLeads takes in an operation that some links had listed, and that has just been admitted.
func (e *Engine) noteLeads(i dag.Index, chain dag.Chain, listed missing.Links) {
	if len(e.ledGroups()) == 0 || e.history.PartitionOf(chain) != schema.Root {
		return
	}
	isBrought := func(group string) bool {
		return slices.ContainsFunc(e.links, func(l *link) bool { return listed.Has(l.number) && l.brings(group) })
	}
	if !slices.ContainsFunc(e.ledGroups(), func(group string) bool { return !isBrought(group) }) {
		return
	}
	if o, err := e.history.Op(i); err == nil { // The history remembers a failure.
		e.NoteRootWrite(o, isBrought)
	}
}

// brings reports whether the peer's list has a group's operations ahead of the root's that their authors wrote later.
func (l *link) brings(group string) bool {
	view := l.list.View()
	isListed := view != nil && view.Scope().Has(group) && l.permit.scope.Has(group) && l.kept.Has(group)
	if l.followsAll && l.kept.All {
		return isListed
	}
	isFilled := len(l.statement.Parts) == 0 || l.statement.Part(group).IsWhole
	return isListed && isFilled && !l.believed.WaitsIn.Has(group)
}

// NoteRootWrite takes in a new operation of the root. IsBrought reports whether its source brings a group too.
func (e *Engine) NoteRootWrite(o *op.Op, isBrought func(group string) bool) {
	if o.Follows == (op.Trace{}) || o.Author == e.config.Key || len(e.ledGroups()) == 0 {
		return
	}
	writable := e.scopeOfKey(o.Author)
	led := wire.Scope{Groups: slices.DeleteFunc(slices.Clone(e.ledGroups()), func(group string) bool {
		return !writable.Has(group) || isBrought(group) || e.hasLevelHubFor(group) || e.hasTraced(Lead{group, o.Author, o.Follows})
	})}
	if len(led.Groups) == 0 {
		return
	}
	isUnnamed := map[string]bool{}
	leads := slices.DeleteFunc(slices.Clone(e.leads), func(old Lead) bool {
		isUnnamed[old.Group] = isUnnamed[old.Group] || old.Author == op.Key{}
		return old.Author == o.Author && led.Has(old.Group)
	})
	for _, group := range led.Groups {
		switch delete(e.ledUpTo, group); {
		case isUnnamed[group]:
		case len(leads) < mostLeads:
			leads = append(leads, Lead{group, o.Author, o.Follows})
		default:
			leads = append(leads, Lead{Group: group})
		}
	}
	e.SetLeads(leads)
}

// hasLevelHubFor reports whether a hub's live list covers a group. The hub would end a lead within a round trip, and what it has is on its way.
func (e *Engine) hasLevelHubFor(group string) bool {
	return slices.ContainsFunc(e.links, func(l *link) bool {
		return l.followsAll && l.kept.All && l.caughtUp && l.refusal == "" && !l.believed.IsBusy && !l.believed.Waits && l.brings(group)
	})
}

// scopeOfKey is the groups in which a key has a live grant.
func (e *Engine) scopeOfKey(key op.Key) wire.Scope {
	if access := e.history.Access(key, limit.Rules, nil); access.Member {
		return scopeOf(access.Groups, access.All)
	}
	return wire.Scope{}
}

// isOver reports whether a lead's author may not write in the group, or the traced operation is there.
func (e *Engine) isOver(lead Lead) bool {
	return lead.Author != op.Key{} && (!e.scopeOfKey(lead.Author).Has(lead.Group) || e.hasTraced(lead))
}

func (e *Engine) hasTraced(lead Lead) bool {
	h := e.history
	chain, hasWritten := h.AuthorIn(lead.Author, lead.Group)
	return hasWritten && slices.ContainsFunc(h.Tips(chain), func(tip dag.Index) bool {
		top := h.Entry(tip).Seq
		for seq := top; seq > top-min(top, tracedDepth); seq-- {
			if h.ID(h.Ancestor(tip, seq)).Trace() == lead.Trace {
				return true
			}
		}
		return false
	})
}

// ReviewLeads ends the leads that are over, and those on a group whose follower has saved the same writes, has no lead itself,
// and has nothing more to bring. No import may be under way. It reports whether any has ended, which the next Flush sends.
func (e *Engine) ReviewLeads() (changed bool) {
	if len(e.leads) == 0 {
		return false
	}
	for group, upTo := range e.ledUpTo {
		if upTo == 0 {
			e.ledUpTo[group] = e.lastInRoot()
		}
	}
	left := slices.DeleteFunc(slices.Clone(e.leads), func(lead Lead) bool {
		isCleared := slices.ContainsFunc(e.links, func(l *link) bool { return l.clears(lead.Group) })
		return isCleared || !slices.Contains(e.ledGroups(), lead.Group) || e.isOver(lead)
	})
	if changed = len(left) < len(e.leads); changed {
		e.SetLeads(left)
	}
	return changed
}

func (e *Engine) lastInRoot() (last dag.Index) {
	for _, head := range e.history.Heads() {
		if e.history.PartitionOf(e.history.Entry(head).Author) == schema.Root {
			last = max(last, head)
		}
	}
	return last
}

func (l *link) clears(group string) bool {
	p := l.status()
	isLevel := p.Member && p.CaughtUp && p.Behind == 0 && p.Refusal == "" && !p.IsBusy && !p.Waits && p.CaughtUpIn.Has(group)
	return isLevel && l.brings(group) && p.Acked >= l.engine.ledUpTo[group]
}
