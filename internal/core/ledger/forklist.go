package ledger

import (
	"cmp"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Fork is a key whose operations in one partition do not form one chain.
type Fork struct {
	Key       op.Key
	Partition string
	// Branches counts those that this replica holds, or that a proof shows.
	Branches int
	// Suspended is set while a proof cancels the key's work, and no revocation has said what to keep.
	Suspended bool
}

// A forkList is immutable, and shares unchanged pages with the list before it. Each chain
// keeps its slot for the life of the Ledger. A slot with no branches is empty.
type forkList []*forkPage

type forkPage [64]Fork

func (list forkList) page(i int) *forkPage {
	if i < len(list) && list[i] != nil {
		return list[i]
	}
	return &noForks
}

var noForks forkPage

// Forks lists the forked keys, in order of key and partition.
func (v View) Forks() []Fork {
	return slices.SortedFunc(v.ChangedForks(View{}), func(a, b Fork) int {
		return cmp.Or(a.Key.Compare(b.Key), cmp.Compare(a.Partition, b.Partition))
	})
}

// ChangedForks yields the forks that differ from those in another view of the same Ledger.
// One that is gone has no Branches.
func (v View) ChangedForks(since View) iter.Seq[Fork] {
	return func(yield func(Fork) bool) {
		for i := range max(len(v.forks), len(since.forks)) {
			before, after := since.forks.page(i), v.forks.page(i)
			if before == after {
				continue
			}
			for slot, fork := range after {
				if fork == before[slot] {
					continue
				}
				if fork.Branches == 0 {
					fork = Fork{Key: before[slot].Key, Partition: before[slot].Partition}
				}
				if !yield(fork) {
					return
				}
			}
		}
	}
}

// HasAuthorityOf reports whether no verdict on an act and no fork differs from those of another view. Unlike
// ChangedVerdicts and ChangedForks, it allocates nothing.
func (v *View) HasAuthorityOf(since *View) bool {
	return slices.Equal(v.forks, since.forks) && len(v.changedActs(since)) == 0
}

// listForks brings an earlier view's list up to date with v.
func (l *Ledger) listForks(before, v *View) forkList {
	f := &l.forks
	if len(f.proofs) > 0 {
		f.noteChanges(before.Cancelled, v.Cancelled)
		f.noteChanges(before.Lapsed, v.Lapsed)
	}
	if len(f.unlisted) == 0 {
		return before.forks
	}
	list := slices.Clone(before.forks)
	for name := range f.unlisted {
		chain := f.record(name)
		i := chain.slot / len(noForks)
		list = append(list, make(forkList, max(i+1-len(list), 0))...)
		if list.page(i) == before.forks.page(i) {
			list[i] = new(*list.page(i))
		}
		list[i][chain.slot%len(noForks)] = l.describeFork(name, chain.proofs, v)
	}
	f.unlisted = nil
	return list
}

// noteChanges finds the proofs that are in only one of two sets.
func (f *forkState) noteChanges(before, after bitmap.Set) {
	added, removed := bitmap.Diff(before, after)
	for _, p := range append(added, removed...) {
		if i, isProof := slices.BinarySearchFunc(f.proofs, p, func(h heldProof, p Pos) int { return cmp.Compare(h.pos, p) }); isProof {
			f.relist(f.proofs[i].chain)
		}
	}
}

func (l *Ledger) describeFork(name chainName, proofs []Pos, v *View) Fork {
	fork := Fork{Key: name.key, Partition: name.partition}
	if chain, known := l.log.AuthorIn(name.key, name.partition); known {
		fork.Branches = l.forks.chains[chain]
	}
	for _, p := range proofs {
		if !v.Cancelled.Has(p) {
			fork.Branches = max(fork.Branches, limit.KeyBranches+1)
			fork.Suspended = fork.Suspended || v.InForce(p)
		}
	}
	if fork.Branches == 0 {
		return Fork{}
	}
	return fork
}
