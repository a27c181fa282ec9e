package ledger

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Foresee is what would be cancelled if all that is staged were committed, and with it
// next, for which Revises must be true, and which may bring one policy change into force at most. It changes nothing.
func (l *Ledger) Foresee(next ...Valid) bitmap.Set {
	cancelled, _ := l.ForeseeWithin(math.MaxInt, next...)
	return cancelled
}

// ForeseeWithin is Foresee, unless next would make or unmake more than so many grants, or have
// more than so many row changes read for a policy change. It then returns only a Forecast, which is otherwise nil.
func (l *Ledger) ForeseeWithin(grants int, next ...Valid) (bitmap.Set, *Forecast) {
	l.settle()
	var acts []*act
	var policies []Valid
	marks := map[op.Mark]Pos{}
	for _, v := range next {
		o := v.Op()
		if v.awaited {
			marks[o.Mark()] = l.log.Find(o.Prev)
			policies = append(policies, v)
		}
		if v.suspends {
			acts = append(acts, l.proofsAgainst(o.Author, o.Partition)...)
		}
		isFoundersBarrier := authority.IsBarrier(o.Body.Kind()) && slices.Equal(v.uses, []authority.GrantID{authority.Founders})
		switch {
		case v.suspends && !isFoundersBarrier:
			// The proofs cancel whatever it does itself. None can suspend the founders' grant.
		case v.version != nil:
			if revises(v.version) {
				policies = append(policies, v)
			}
		case !authority.IsBarrier(o.Body.Kind()):
			// It does no more than fit a mark.
		case v.act.Kind == op.KindProof:
			acts = l.appendProof(acts, v.act.Suspends, o.Partition)
		case l.Wanted(o):
			acts = append(acts, v.act)
		}
	}
	f, trial := l.forecastOf(acts, marks, l.now.bars), l.tryPolicies(l.source, policies)
	if !l.activateWithin(trial, grants) {
		f.unjudged, f.versions = policies, l.source.schemas.all
		return bitmap.Set{}, f
	}
	f.bars = trial.settle(&trial.source, l.findings)
	foreseen, done := l.foresee(f, &trial.source, grants)
	if !done {
		return bitmap.Set{}, f
	}
	return foreseen.Cancelled, nil
}

// ForecastBeyond returns a Forecast of the revocations and withdrawals among some bodies, if
// writing them would make or unmake more than so many grants, and otherwise nil.
func (l *Ledger) ForecastBeyond(grants int, bodies ...op.Body) *Forecast {
	acts, err := l.Reviewer().barriersAmong(bodies)
	if err != nil || len(acts) == 0 {
		return nil
	}
	f := l.forecastOf(acts, nil, l.now.bars)
	if _, done := l.foresee(f, &l.source, grants); done {
		return nil
	}
	return f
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

// isAwaited reports whether an operation that is not in the log fits a mark of a revocation or of a policy change.
func (l *Ledger) isAwaited(o *op.Op) bool {
	if len(l.marking) == 0 || o.Partition == schema.Root {
		return false
	}
	return l.policy.awaited[o.Mark()] || l.authority.Awaits(o.Mark())
}

// forecastOf expects some live barriers to follow all that is staged, and the operations that fit
// some marks. Each mark is given with its operation's prev.
func (l *Ledger) forecastOf(next []*act, marks map[op.Mark]Pos, barred bars) *Forecast {
	acts := make([]*authority.Act, len(next))
	for i, a := range next {
		acts[i] = new(a.Act)
		acts[i].Pos = l.log.Len() + 1 + Pos(i)
	}
	return &Forecast{assumed: authority.Assumption{Acts: acts, Marks: marks}, bars: barred}
}

// foresee is the view that there would be if a forecast came true, unless that is more work
// than so many grants. The ledger must be settled, and the source must have the forecast's policy changes.
func (l *Ledger) foresee(f *Forecast, s *source, grants int) (foreseen View, done bool) {
	foreseen = l.now
	j := &policyJudge{source: s, bars: f.bars}
	foreseen.setVerdicts(foreseen.verdicts, l.authority, j, false)
	if len(f.assumed.Acts) == 0 && len(f.assumed.Marks) == 0 {
		return foreseen, true
	}
	done = l.authority.Foresee(f.assumed, grants, foreseen.excuses.holders(s), func(verdicts authority.Verdicts) {
		foreseen.setVerdicts(verdicts, l.authority, j, true)
	})
	return foreseen, done
}
