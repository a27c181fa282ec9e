package node

import (
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
)

// This file tells the floor who else may have a partition.

// Readers goes through every grant, once in each generation of the ledger in which it is called.
func (k *floorKeeper) Readers(partition string) iter.Seq[op.Key] {
	l := k.node.replica.Ledger
	if k.node.history.Logged() == 0 || partition != schema.Root && l.Roster().MayHaveGrantsInGroups() {
		return slices.Values([]op.Key{coverage.Unlisted})
	}
	if k.readers == nil {
		k.readers = membersByScope(l, k.node.key)
	}
	scopes := []string{partition}
	if partition != schema.Root {
		scopes = append(scopes, schema.EveryScope)
	}
	return func(yield func(op.Key) bool) {
		for _, scope := range scopes {
			for _, key := range k.readers[scope] {
				if !yield(key) {
					return
				}
			}
		}
	}
}

// membersByScope lists each member but one under the root, and under each scope that it may read.
func membersByScope(l *ledger.Ledger, own op.Key) map[string][]op.Key {
	founders, _ := l.Founders()
	keys := slices.AppendSeq(slices.Clone(founders), l.Roster().Authority().Holders())
	members, isListed := map[string][]op.Key{}, map[op.Key]bool{own: true}
	for _, key := range keys {
		if isListed[key] {
			continue
		}
		isListed[key] = true
		m := l.Membership(key)
		if m.All {
			m.Groups = []string{schema.EveryScope}
		}
		if m.Member {
			for _, scope := range append(m.Groups, schema.Root) {
				members[scope] = append(members[scope], key)
			}
		}
	}
	return members
}
