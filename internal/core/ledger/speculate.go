package ledger

import (
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A barrier may cancel or revive so many grants that nothing else should wait for that. Its effect is then
// worked out on a copy of the authority's state, on any goroutine. When the barrier is staged, the copy
// catches up with the log and takes the place of the original. This changes no verdict: see authority.Assume.

// A Forecast is some barriers and marks that are expected to follow the log.
type Forecast struct {
	assumed authority.Assumption
	bars    bars

	// unjudged has the policy changes and marks that bars leaves out, since they have many row changes read.
	unjudged []Valid
	versions []*schemaOp // those that the log had when they were checked
}

// A Speculation is the effect of a Forecast, on a copy.
type Speculation struct {
	Forecast
	source *source
	state  *authority.State

	policies *policyTrial // nil unless the forecast left some unjudged
	findings *findings    // what Run has learned for those

	before, after View // the ledger's when the copy was made, and that with the verdicts that Run has found

	unstaged []*authority.Act // since it was offered, the assumed acts whose like has not been staged
}

// assumedGap is how far beyond the log's end the assumed acts are placed.
const assumedGap = 1 << 30

// Speculate copies what a Speculation needs. Nothing may be staged.
func (l *Ledger) Speculate(f *Forecast) *Speculation {
	s := &Speculation{Forecast: Forecast{bars: f.bars}, source: new(l.view.source), before: l.view}
	s.source.chains = freezeChains(l.log)
	s.state = l.authority.Clone(s.source)
	if len(f.unjudged) > 0 && l.source.schemas.beginsWith(f.versions) {
		s.policies = l.tryPolicies(*s.source, f.unjudged)
		s.policies.whole = span{s.source.log, l.view.Len, l.Heads(), l.view.Leftover}
	}
	s.assumed.Marks = map[op.Mark]Pos{}
	for m, prev := range f.assumed.Marks {
		if prev <= l.view.Len && l.source.Locate(m) == 0 && l.isPrevOf(prev, m) {
			s.assumed.Marks[m] = prev
		}
	}
	for _, a := range f.assumed.Acts {
		if l.fitsLog(a) {
			assumed := *a
			assumed.Pos = l.view.Len + assumedGap + Pos(len(s.assumed.Acts))
			s.assumed.Acts = append(s.assumed.Acts, &assumed)
		}
	}
	return s
}

func (l *Ledger) isPrevOf(prev Pos, m op.Mark) bool {
	if prev == 0 {
		return true
	}
	before := l.markAt(prev)
	return before.Author == m.Author && before.Partition == m.Partition
}

// fitsLog reports whether the positions in a forecast act still make sense. They may have been
// those of staged operations that were not saved.
func (l *Ledger) fitsLog(a *authority.Act) bool {
	for _, target := range a.Revokes {
		isForeign := func(p Pos) bool {
			return p > l.view.Len || !l.isPrevOf(p, op.Mark{Partition: a.Partition, Author: target.Key})
		}
		isAnothers := func(id authority.GrantID) bool {
			g, found := l.grant(id)
			return !found || g.Key != target.Key || g.Partition != a.Partition
		}
		if slices.ContainsFunc(target.Cut, isForeign) || slices.ContainsFunc(target.Grants, isAnothers) {
			return false
		}
	}
	return a.Kind != op.KindWithdrawal || l.log.Entry(a.Withdraws).Kind == op.KindRevocation
}

// Run does the work, on any goroutine. Call it once. It returns what would be cancelled.
func (s *Speculation) Run(ctx context.Context) (bitmap.Set, error) {
	if s.policies != nil {
		barred, found, err := s.policies.run(ctx)
		if err != nil {
			return bitmap.Set{}, err
		}
		s.bars, s.findings = barred, found
	}
	verdicts, done := s.state.Assume(s.assumed, func() bool { return ctx.Err() != nil })
	if !done {
		return bitmap.Set{}, ctx.Err()
	}
	s.after = s.before
	j := &policyJudge{source: s.source, bars: s.bars}
	if s.policies != nil {
		j.source = &s.policies.source
	}
	s.after.setVerdicts(verdicts, s.state, j, true)
	return s.after.Cancelled, s.source.failure()
}

// Effect is what Preview would have said of the forecast. Call it after Run, on any goroutine, and not after Offer.
func (s *Speculation) Effect() (Effect, error) {
	return effectBetween(s.before, s.after), s.source.failure()
}

// Offer has the ledger use a Speculation that has run, as soon as all that it expects has been staged.
// Nil takes an offer back.
func (l *Ledger) Offer(s *Speculation) {
	l.offered, l.findings = nil, nil
	if s == nil {
		return
	}
	l.findings = s.findings
	if len(s.assumed.Acts) > 0 || len(s.assumed.Marks) > 0 {
		l.offered, s.unstaged = s, slices.Clone(s.assumed.Acts)
	}
}

// noteStaged takes in an act that has been staged. A barrier that is written here is made anew after the speculation, so the staged
// act need only be like the expected act.
func (s *Speculation) noteStaged(a *authority.Act) {
	s.unstaged = slices.DeleteFunc(s.unstaged, func(expected *authority.Act) bool {
		if a.Kind != expected.Kind || a.Partition != expected.Partition {
			return false
		}
		if a.Kind == op.KindRevocation {
			return a.Revokes[0].Key == expected.Revokes[0].Key
		}
		return a.Withdraws == expected.Withdraws && a.Suspends == expected.Suspends
	})
}

// adoptOffer puts the offered copy in the place of the authority's state, if its time has come.
func (l *Ledger) adoptOffer() {
	s := l.offered
	if s == nil || len(s.unstaged) > 0 || l.source.length >= s.source.length+assumedGap {
		return
	}
	for m := range s.assumed.Marks {
		if l.source.Locate(m) == 0 {
			return
		}
	}
	prefix := l.source
	s.state.SetLog(&prefix)
	for prefix.length = s.source.length; prefix.length < l.source.length; {
		prefix.length++
		o := prefix.Op(prefix.length)
		var act *authority.Act
		if authority.IsAct(o.Kind) {
			act = l.enactedAt(o.Pos)
		}
		s.state.Append(o, act, l.markAt(o.Pos))
	}
	s.state.SetLog(&l.source)
	s.state.Retract(s.assumed, l.authority)
	if l.replaced == nil {
		l.replaced = l.authority
	}
	l.authority, l.offered = s.state, nil
	l.adoptions++
}

// Adoptions counts the offers that have been used.
func (l *Ledger) Adoptions() uint64 { return l.adoptions }

// enactedAt is the act at p, as take gave it to package authority.
func (l *Ledger) enactedAt(p Pos) *authority.Act {
	a := l.source.Act(p)
	if slices.Contains(l.source.schemas.unknown, p) {
		a.Marks = nil
	}
	return a
}
