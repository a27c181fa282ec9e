package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Foresee is what would be cancelled if all that is staged were committed, and with it
// next, for which Revises must be true, and which may bring one policy change into force at most. It changes nothing.
func (l *Ledger) Foresee(next ...Valid) bitmap.Set {
	l.settle()
	var acts []*act
	barred, marks := l.now.bars, map[op.Mark]Pos{}
	for _, v := range next {
		o := v.Op()
		if v.awaited {
			marks[o.Mark()] = l.log.Find(o.Prev)
			barred = l.barsWithMark(o, barred)
		}
		if v.suspends {
			acts = append(acts, l.proofsAgainst(o.Author, o.Partition)...)
		}
		isFoundersBarrier := authority.IsBarrier(o.Body.Kind()) && slices.Equal(v.uses, []authority.GrantID{authority.Founders})
		switch {
		case v.suspends && !isFoundersBarrier:
			// The proofs cancel whatever it does itself. None can suspend the founders' grant.
		case v.version != nil:
			barred = l.barsWith(&v)
		case !authority.IsBarrier(o.Body.Kind()):
			// It does no more than fit a mark.
		case v.act.Kind == op.KindProof:
			acts = l.appendProof(acts, v.act.Suspends, o.Partition)
		case l.Wanted(o):
			acts = append(acts, v.act)
		}
	}
	foreseen := l.foresee(acts, marks)
	foreseen.setVerdicts(foreseen.verdicts, barred)
	return foreseen.Cancelled
}

// proofsAgainst stands for the proofs that one more branch of a chain would bring about.
func (l *Ledger) proofsAgainst(k op.Key, partition string) (proofs []*act) {
	chain, known := l.log.AuthorIn(k, partition)
	if !known {
		return nil
	}
	for _, g := range l.grantsUsedOn(chain) {
		proofs = l.appendProof(proofs, g, partition)
	}
	return proofs
}

// appendProof appends an act that stands for the proof against a grant, if that would change anything.
func (l *Ledger) appendProof(acts []*act, g authority.GrantID, partition string) []*act {
	if _, made := l.authority.Grant(g); !made || l.authority.Proof(g, partition) != 0 {
		return acts
	}
	return append(acts, &act{Act: authority.Act{Kind: op.KindProof, Partition: partition, Suspends: g}})
}

// barsWith is what would be barred if a schema change that is not in the log were next in it. The change is
// judged as it will be then, on copies, since with concurrent changes it may bar more than by itself, or lift a bar.
func (l *Ledger) barsWith(change *Valid) bars {
	parents, missing := l.Resolve(change.Op())
	if len(missing) > 0 || !change.version.IsBarrier() {
		return l.now.bars
	}
	e := entrant{parents: parents, act: change.act}
	e.Pos = l.log.Len() + 1
	l.prepareChange(&e)
	s, policy := l.source, policyState{bars: l.now.bars}
	s.schemas.cache = new(catalogs) // Another version may get this one's number.
	s.schemas.add(e.Pos, change.version, change.past, change.act.Marks, change.Op().Body.(op.Schema).Spares)
	policy.take(&e, &s.schemas)
	return policy.settle(&s)
}

// isAwaited reports whether an operation that is not in the log fits a mark of a revocation or of a policy change.
func (l *Ledger) isAwaited(o *op.Op) bool {
	if len(l.marking) == 0 || o.Partition == schema.Root {
		return false
	}
	return l.policy.awaited[o.Mark()] || l.authority.Awaits(o.Mark())
}

// barsWithMark is what would be barred, instead of before, if an operation that fits a mark were next in the log.
func (l *Ledger) barsWithMark(o *op.Op, before bars) bars {
	parents, missing := l.Resolve(o)
	if len(missing) > 0 {
		return before
	}
	e := entrant{mark: o.Mark(), parents: parents}
	e.Pos = l.log.Len() + 1
	l.prepare(&e)
	policy := policyState{bars: before}
	policy.take(&e, &l.source.schemas)
	return policy.settle(&l.source)
}

// foresee is the view that there would be if some live barriers followed all that is staged, and
// the operations that fit some marks. Each mark is given with its operation's prev.
func (l *Ledger) foresee(next []*act, marks map[op.Mark]Pos) View {
	l.settle()
	foreseen := l.now
	if len(next) == 0 && len(marks) == 0 {
		return foreseen
	}
	acts := make([]*authority.Act, len(next))
	for i, a := range next {
		acts[i] = new(a.Act)
		acts[i].Pos = l.log.Len() + 1 + Pos(i)
	}
	foreseen.setVerdicts(l.authority.Foresee(acts, marks), foreseen.bars)
	return foreseen
}
