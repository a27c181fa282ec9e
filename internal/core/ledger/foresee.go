package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Foresee is what would be cancelled if all that is staged were committed, and with it
// next, for which Revises must be true, and which may have one policy change at most. It changes nothing.
func (l *Ledger) Foresee(next ...Valid) bitmap.Set {
	l.settle()
	var acts []*act
	barred := l.now.bars
	for _, v := range next {
		o := v.Op()
		if v.suspends {
			acts = append(acts, l.proofsAgainst(o.Author, o.Partition)...)
		}
		isFoundersBarrier := authority.IsBarrier(o.Body.Kind()) && slices.Equal(v.uses, []authority.GrantID{authority.Founders})
		switch {
		case v.suspends && !isFoundersBarrier:
			// The proofs cancel whatever it does itself. None can suspend the founders' grant.
		case v.version != nil:
			barred = l.barsWith(&v)
		case v.act.Kind == op.KindProof:
			acts = l.appendProof(acts, v.act.Suspends, o.Partition)
		case l.Wanted(o):
			acts = append(acts, v.act)
		}
	}
	foreseen := l.foresee(acts)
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

// foresee is the view that there would be if some live barriers followed all that is staged.
func (l *Ledger) foresee(next []*act) View {
	l.settle()
	foreseen := l.now
	if len(next) == 0 {
		return foreseen
	}
	acts := make([]*authority.Act, len(next))
	for i, a := range next {
		acts[i] = new(a.Act)
		acts[i].Pos = l.log.Len() + 1 + Pos(i)
	}
	foreseen.setVerdicts(l.authority.Foresee(acts), foreseen.bars)
	return foreseen
}
