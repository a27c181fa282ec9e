package node

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has the statements that the replica makes on links and in files.

// savedHeads keeps the heads of each partition from one save to the next, since every link needs them whenever the floor changes.
type savedHeads struct {
	asOf        history.Pos
	byPartition map[string][]op.ID
}

// of returns what the caller must not modify.
func (s *savedHeads) of(h *history.History) map[string][]op.ID {
	if s.byPartition == nil || s.asOf != h.Logged() {
		s.asOf, s.byPartition = h.Logged(), h.SavedHeads()
	}
	return s.byPartition
}

// statedParts keeps the parts of statements until one may have changed, for the same reason. Nothing may modify them.
type statedParts struct {
	asOf        statedAsOf
	byPartition map[string]coverage.Part
}

type statedAsOf struct {
	logged         history.Pos
	revision       uint64
	canSave, isHub bool
}

// state is the replica's statement of the partitions that it follows or holds, and that meet a condition.
func (k *floorKeeper) state(isWanted func(partition string) bool) coverage.Statement {
	partitions := slices.AppendSeq(k.following.Partitions(), maps.Keys(k.heads.of(k.node.history)))
	slices.Sort(partitions)
	return k.stateOf(slices.DeleteFunc(slices.Compact(partitions), func(partition string) bool { return !isWanted(partition) }))
}

// stateFor is state for a link, at a cost that follows the link's groups. A hub follows those even if it knows nothing of them.
func (k *floorKeeper) stateFor(scope wire.Scope) coverage.Statement {
	if scope.All {
		return k.state(scope.Has)
	}
	partitions, heads := []string{schema.Root}, k.heads.of(k.node.history)
	for _, group := range scope.Groups {
		if k.following.IsHub || k.following.Has(group) || len(heads[group]) > 0 {
			partitions = append(partitions, group)
		}
	}
	return k.stateOf(partitions)
}

func (k *floorKeeper) stateOf(partitions []string) (s coverage.Statement) {
	heads, canSave := k.heads.of(k.node.history), k.node.catchUp.canSave()
	if asOf := (statedAsOf{k.node.history.Logged(), k.Revision(), canSave, k.following.IsHub}); k.stated.asOf != asOf || k.stated.byPartition == nil {
		k.stated = statedParts{asOf, map[string]coverage.Part{}}
	}
	for _, partition := range partitions {
		part, isKnown := k.stated.byPartition[partition]
		if !isKnown {
			part = k.State(partition, heads[partition], canSave)
			k.stated.byPartition[partition] = part
		}
		s.Parts = append(s.Parts, part)
	}
	return s
}
