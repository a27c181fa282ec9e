package engine

import (
	"errors"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has what the members' lists have told of and have yet to bring, in the form that the floor takes: heads, mostly with short ids.

// Owed is what a link's peer has told of, and is not settled here. For a deferred follower it is only the latest of that:
// the hub has thousands, which all tell of the backlog that other hubs owe it too.
func (e *Engine) Owed(id LinkID) []coverage.Part {
	l := e.byID[id]
	switch {
	case l == nil:
		return nil
	case l.isDeferred:
		return l.owedParts(l.list.LastLacking())
	}
	return l.owedParts(l.list.Lacking())
}

// isOutpaced reports whether a list that has been level has more to bring than the replica admits in limit.ArrearsAfter, beside one frame of entries.
func (l *link) isOutpaced() bool {
	return l.caughtUp && !l.list.Choked() && float64(l.list.Behind()) > limit.ListBatch+l.engine.traffic.rate*limit.ArrearsAfter.Seconds()
}

// noteBacklog tells the owner at once when a list begins to have a backlog.
func (l *link) noteBacklog() {
	had := l.hasBacklog
	l.hasBacklog = l.list.HasBacklog() && l.isOutpaced()
	l.engine.news = l.engine.news || l.hasBacklog && !had
}

// TakeOwed is Owed for the members' links that have ended since the last call, unless for a lie.
func (e *Engine) TakeOwed() (owed []Heard) {
	owed, e.owed = e.owed, nil
	return owed
}

func (l *link) leaveOwed() {
	e := l.engine
	if e.config.State == nil || !l.permit.member || errors.Is(l.closing, ErrMisbehaved) {
		return
	}
	if parts := l.owedParts(l.list.Lacking()); len(parts) > 0 {
		e.owed = append(e.owed, Heard{l.peer.Key, parts})
	}
}

// owedParts is empty for a sender that makes no statements. Such a list ends early, and its sender could never take its word back.
func (l *link) owedParts(lacking []wire.Name) (parts []coverage.Part) {
	if l.statementsSeen == 0 || len(lacking) == 0 {
		return nil
	}
	e, heads := l.engine, map[string][]op.ID{}
	var unplaced []op.ID
	for _, name := range lacking {
		if chain, isKnown := e.matchOf(name); isKnown {
			partition := e.history.PartitionOf(chain)
			heads[partition] = append(heads[partition], name.AsID())
		} else if name.Fits(wire.TagOf(l.peer.Key, schema.Root)) {
			heads[schema.Root] = append(heads[schema.Root], name.AsID())
		} else {
			unplaced = append(unplaced, name.AsID())
		}
	}
	// A chain that is new here may be in any group that the two share. The root stands for all, but one group's member must not cast doubt on the others.
	places := l.permit.scope.Intersect(l.kept).Groups
	if len(places) == 0 {
		places = []string{schema.Root}
	}
	if unplaced = unplaced[max(len(unplaced)-max(wire.MaxEntries/len(places), 1), 0):]; len(unplaced) > 0 {
		for _, partition := range places {
			heads[partition] = append(heads[partition], unplaced...)
		}
	}
	for _, partition := range slices.Sorted(maps.Keys(heads)) {
		parts = append(parts, coverage.Part{Partition: partition, Heads: heads[partition]})
	}
	return parts
}

// matchOf is a chain that a name fits.
func (e *Engine) matchOf(name wire.Name) (_ dag.Chain, isKnown bool) {
	for chain := range e.directory.Within(wire.Everything).Matches(name) {
		return chain, true
	}
	return 0, false
}

// Find is the admitted operation that an id stands for, whether or not the id is short. It is zero if there is none.
func (e *Engine) Find(id op.ID) dag.Index {
	name, isShort := wire.NameOf(id)
	if !isShort {
		return e.history.Find(id)
	}
	e.directory.Update()
	return e.directory.Within(wire.Everything).Find(name)
}

// ChainOf is the author and the partition of the operation that a short id stands for, if the history has any of that chain.
func (e *Engine) ChainOf(id op.ID) (author op.Key, partition string, isKnown bool) {
	if name, isShort := wire.NameOf(id); isShort {
		if chain, isKnown := e.matchOf(name); isKnown {
			return e.history.KeyOf(chain), e.history.PartitionOf(chain), true
		}
	}
	return op.Key{}, "", false
}
