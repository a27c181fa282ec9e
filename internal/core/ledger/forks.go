package ledger

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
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

// forkState is what the ledger knows of forks, staged ones included.
type forkState struct {
	chains  map[oplog.Author]int // the number of branches of each chain that has several
	flagged bitmap.Editor        // the chains that have too many, as positions
	opened  uint64               // changes whenever a branch is opened
	listed  uint64               // opened, when the forks were last listed
	proofs  []heldProof          // ascending
}

type heldProof struct {
	pos       Pos
	key       op.Key
	partition string
}

func (f *forkState) isFlagged(chain oplog.Author) bool { return f.flagged.Has(Pos(chain)) }

// count brings one chain up to date with the log.
func (f *forkState) count(log *oplog.Log, chain oplog.Author) {
	branches := log.Branches(chain)
	if branches == max(f.chains[chain], 1) {
		return
	}
	if f.chains == nil {
		f.chains = map[oplog.Author]int{}
	}
	f.chains[chain] = branches
	if branches <= 1 {
		delete(f.chains, chain)
	}
	f.flagged.Put(Pos(chain), branches > limit.KeyBranches)
	f.opened++
}

func (f *forkState) find(log *oplog.Log) {
	for chain := range oplog.Author(log.Authors()) {
		f.count(log, chain)
	}
}

func (f *forkState) rollback(log *oplog.Log) {
	for chain := range f.chains {
		f.count(log, chain)
	}
	f.proofs = slices.DeleteFunc(f.proofs, func(p heldProof) bool { return p.pos > log.Len() })
}

// listForks returns old if nothing has changed. Flipped is set if a verdict may have.
func (l *Ledger) listForks(old []Fork, v View, flipped bool) []Fork {
	f := &l.forks
	if f.listed == f.opened && (!flipped || len(f.proofs) == 0) {
		return old
	}
	f.listed = f.opened
	var all []Fork
	for chain, branches := range f.chains {
		all = append(all, Fork{Key: l.log.KeyOf(chain), Partition: l.log.PartitionOf(chain), Branches: branches})
	}
	for _, p := range f.proofs {
		if !v.Cancelled.Has(p.pos) {
			all = append(all, Fork{p.key, p.partition, limit.KeyBranches + 1, v.InForce(p.pos)})
		}
	}
	slices.SortFunc(all, func(a, b Fork) int { return cmp.Or(a.Key.Compare(b.Key), cmp.Compare(a.Partition, b.Partition)) })
	var forks []Fork
	for _, next := range all {
		if n := len(forks) - 1; n >= 0 && forks[n].Key == next.Key && forks[n].Partition == next.Partition {
			forks[n].Branches = max(forks[n].Branches, next.Branches)
			forks[n].Suspended = forks[n].Suspended || next.Suspended
		} else {
			forks = append(forks, next)
		}
	}
	if slices.Equal(forks, old) {
		return old
	}
	return forks
}

// watchForks follows the appending of an operation. If its chain has too many branches, it
// stages the proof against each grant that the chain has used.
func (l *Ledger) watchForks(o authority.Op) {
	chain := oplog.Author(o.Chain)
	if !l.log.Forked(chain) {
		return
	}
	wasFlagged := l.forks.isFlagged(chain)
	l.forks.count(l.log, chain)
	if !l.forks.isFlagged(chain) {
		return
	}
	grants := o.Uses
	if !wasFlagged {
		grants = l.grantsUsedOn(chain)
	}
	var evidence []op.SignedHeader
	for _, g := range grants {
		if g == authority.Founders || l.authority.Proof(g, l.log.PartitionOf(chain)) != 0 {
			continue
		}
		if evidence == nil {
			evidence = l.evidence(chain)
		}
		l.source.fail(o.Pos, l.prove(g, evidence))
	}
}

// grantsUsedOn lists, ascending, the grants that any operation of a chain uses.
func (l *Ledger) grantsUsedOn(chain oplog.Author) []authority.GrantID {
	used := map[authority.GrantID]bool{}
	for o := range l.walkBack(l.log.Tips(chain)) {
		for _, g := range o.Uses {
			used[g] = true
		}
	}
	return slices.Sorted(maps.Keys(used))
}

// walkBack yields some operations of one chain and all before them, once each, latest first.
func (l *Ledger) walkBack(tips []Pos) iter.Seq[authority.Op] {
	return func(yield func(authority.Op) bool) {
		for next := slices.Sorted(slices.Values(tips)); len(next) > 0; {
			o := l.source.Op(next[len(next)-1])
			next = next[:len(next)-1]
			if !yield(o) {
				return
			}
			if at, met := slices.BinarySearch(next, o.Prev); !met && o.Prev != 0 {
				next = slices.Insert(next, at, o.Prev)
			}
		}
	}
}

// evidence picks the headers that show a chain's first five branches. For each branch after
// the first, it takes the two operations at which that parts from an earlier one.
func (l *Ledger) evidence(chain oplog.Author) (headers []op.SignedHeader) {
	s := &l.source
	tips := l.log.Tips(chain)[:limit.KeyBranches+1]
	shown := map[Pos]bool{}
	for i := 1; i < len(tips); i++ {
		var meeting, nearest Pos
		for _, other := range tips[:i] {
			if m := authority.Meet(s, authority.Chain(chain), tips[i], other); m >= meeting {
				meeting, nearest = m, other
			}
		}
		shown[s.Ancestor(tips[i], s.Seq(meeting)+1)] = true
		shown[s.Ancestor(nearest, s.Seq(meeting)+1)] = true
	}
	for p := range shown {
		o, err := l.log.Op(p)
		if err != nil {
			s.fail(p, err)
			return nil
		}
		headers = append(headers, o.SignedHeader())
	}
	return headers
}

func (l *Ledger) prove(g authority.GrantID, evidence []op.SignedHeader) error {
	proof, err := op.NewProof(l.ref(g), l.log.Header(l.source.read(g.Pos())), evidence)
	if err != nil {
		return err
	}
	verified, err := op.Verify(proof)
	if err != nil {
		return err
	}
	valid, err := l.Check(verified, []Pos{g.Pos()})
	if err != nil {
		return err
	}
	l.Append(valid)
	return nil
}
