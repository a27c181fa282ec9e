package ledger

import (
	"iter"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// forkState is what the ledger knows of forks, staged ones included.
type forkState struct {
	chains  map[oplog.Author]int // the number of branches of each chain that has several
	flagged bitmap.Editor        // the chains that have too many, as positions
	opened  uint64               // changes whenever a branch is opened
	proofs  []heldProof          // ascending

	records  map[chainName]*forkRecord
	unlisted map[chainName]bool // those that may have changed since the last forkList
}

// A chainName also names a chain of which the log has only a proof.
type chainName struct {
	key       op.Key
	partition string
}

type heldProof struct {
	pos   Pos
	chain chainName
}

type forkRecord struct {
	slot   int // in a forkList
	proofs []Pos
}

func (f *forkState) record(name chainName) *forkRecord {
	if f.records[name] == nil {
		if f.records == nil {
			f.records = map[chainName]*forkRecord{}
		}
		f.records[name] = &forkRecord{slot: len(f.records)}
	}
	return f.records[name]
}

func (f *forkState) relist(name chainName) {
	if f.unlisted == nil {
		f.unlisted = map[chainName]bool{}
	}
	f.unlisted[name] = true
}

func (f *forkState) addProof(p Pos, name chainName) {
	f.proofs = append(f.proofs, heldProof{p, name})
	record := f.record(name)
	record.proofs = append(record.proofs, p)
	f.relist(name)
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
	if int(chain) < log.Authors() {
		f.relist(chainName{log.KeyOf(chain), log.PartitionOf(chain)})
	}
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
	for last := len(f.proofs) - 1; last >= 0 && f.proofs[last].pos > log.Len(); last-- {
		record := f.record(f.proofs[last].chain)
		record.proofs, f.proofs = through(record.proofs, log.Len()), f.proofs[:last]
	}
	f.unlisted = nil // The saved view's list is right again.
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

// provedAt is the position of the first proof against a chain, or the log's length if there is none.
func (l *Ledger) provedAt(chain oplog.Author) Pos {
	record := l.forks.records[chainName{l.log.KeyOf(chain), l.log.PartitionOf(chain)}]
	if record == nil || len(record.proofs) == 0 {
		return l.log.Len()
	}
	return record.proofs[0]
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
