package ledger

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A policy change may be concurrent with so many row changes that nothing else should wait while they
// are read. A Speculation then reads them on any goroutine. What it hands to the ledger is no verdicts,
// which depend on what else has come meanwhile, but the answers to questions about one saved write and some
// versions of the schema. Those never change. The ledger judges as ever, and reads only what has no answer yet.

// A question is something that a policyJudge asks of a write, about a set of versions.
type question struct {
	kind     questionKind
	versions versionSet
}

type questionKind int

const (
	isAffected        questionKind = iota // by one of them which it had not seen
	isForbiddenAlone                      // by the one that descends from all the others
	isForbiddenByMany                     // by their merged catalog
)

// findings is the answers about the writes in a prefix of the log. Nil has none.
type findings struct {
	length   Pos
	versions []*schemaOp // those that the numbers in the questions stand for
	answers  map[question]answers
	outsides []outside
	// stop is set while the answers are being collected, and reports whether to give that up.
	stop func() bool
}

// answers has the writes of which a question has been asked, and those for which the answer was yes.
type answers struct{ asked, yes denseSet }

// An outside is the operations in the prefix that are neither among some nor their ancestors.
type outside struct {
	seen  []Pos  // ascending
	group string // as in knownPast
	rest  bitmap.Set
}

// recallOutside is such a set for a log that may have grown. What has come since can be no ancestor.
func (f *findings) recallOutside(past knownPast, length Pos) (_ bitmap.Set, known bool) {
	if f == nil {
		return bitmap.Set{}, false
	}
	seen := slices.Sorted(slices.Values(past.seen))
	at := slices.IndexFunc(f.outsides, func(o outside) bool { return o.group == past.group && slices.Equal(o.seen, seen) })
	if at < 0 {
		return bitmap.Set{}, false
	}
	rest := f.outsides[at].rest.Edit()
	for p := f.length + 1; p <= length; p++ {
		rest.Put(p, true)
	}
	return rest.Set(), true
}

// fitting returns the findings if a log has given the same numbers to their versions, and otherwise nil.
func (f *findings) fitting(s *schemas) *findings {
	if f == nil || !s.beginsWith(f.versions) {
		return nil
	}
	return f
}

// beginsWith reports whether some versions were the first to arrive, in that order.
func (s *schemas) beginsWith(versions []*schemaOp) bool {
	isSame := func(a, b *schemaOp) bool { return a.version.Op == b.version.Op }
	return len(versions) <= len(s.all) && slices.EqualFunc(versions, s.all[:len(versions)], isSame)
}

func (f *findings) recall(q question, p Pos) (yes, known bool) {
	if f == nil || p > f.length {
		return false, false
	}
	a, found := f.answers[q]
	if !found {
		return false, false
	}
	return a.yes.has(p), a.asked.has(p)
}

// note returns an answer, and keeps it if answers are being collected.
func (f *findings) note(q question, p Pos, yes bool) bool {
	if f == nil || f.stop == nil {
		return yes
	}
	a, found := f.answers[q]
	if !found {
		a = answers{newDenseSet(f.length), newDenseSet(f.length)}
		f.answers[q] = a
	}
	a.asked.set(p)
	if yes {
		a.yes.set(p)
	}
	return yes
}

func (f *findings) isStopped() bool { return f != nil && f.stop != nil && f.stop() }

// A policyTrial is the policies' state with some operations that are not in the log, before it is settled.
type policyTrial struct {
	source source
	policyState
	entrants []entrant
	whole    span // of the source, in every partition; only a Speculation sets it
}

// tryPolicies puts the policy changes and the marks among some operations after a source, which has all of
// the settled log. A change is judged as it will be then, on copies, since with concurrent changes it may
// bar more than by itself, or lift a bar.
func (l *Ledger) tryPolicies(s source, next []Valid) *policyTrial {
	t := &policyTrial{source: s, policyState: policyState{bars: l.now.bars}}
	for _, v := range next {
		parents, missing := l.Resolve(v.Op())
		if len(missing) > 0 || l.log.Find(v.Op().ID) != 0 {
			continue
		}
		e := entrant{mark: v.Op().Mark(), parents: slices.Clone(l.sorter.Sort(parents, l.log.Len()+1)), act: v.act, version: v.version}
		e.Pos = l.log.Len() + 1
		l.findActivations(&e)
		if v.version != nil {
			t.source.schemas.cache = new(catalogs) // Another version may get this one's number.
			t.source.schemas.add(e.Pos, v.version, v.past, v.act.Marks, v.Op().Body.(op.Schema).Spares)
		}
		t.entrants = append(t.entrants, e)
	}
	return t
}

// activate brings the changes into force, given a way to find what they have missed. It reports whether that did.
func (t *policyTrial) activate(missedBy func(knownPast) (bitmap.Set, bool)) bool {
	for _, e := range t.entrants {
		for i := range e.activations {
			a := &e.activations[i]
			for _, past := range a.pasts {
				missed, done := missedBy(past)
				if !done {
					return false
				}
				a.missed = a.missed.Union(missed)
			}
		}
		t.take(&e, &t.source.schemas)
	}
	return true
}

// activateWithin activates a trial, and reports whether both that and settling it read at most so many row changes.
func (l *Ledger) activateWithin(t *policyTrial, rows int) bool {
	budget := uint64(math.MaxUint64)
	if rows < math.MaxInt {
		budget = uint64(max(rows, 0)) * limit.ChangeCost
	}
	isActive := t.activate(func(past knownPast) (bitmap.Set, bool) { return l.missedWithin(past, budget) })
	return isActive && (rows == math.MaxInt || !t.readsMoreThan(rows))
}

// run activates and settles a trial, on any goroutine, and returns what it has learned with the bars.
func (t *policyTrial) run(ctx context.Context) (bars, *findings, error) {
	found := &findings{length: t.whole.last, versions: t.source.schemas.all, answers: map[question]answers{}}
	found.stop = func() bool { return ctx.Err() != nil }
	var err error
	isActive := t.activate(func(past knownPast) (bitmap.Set, bool) {
		var rest bitmap.Set
		rest, err = past.outside(ctx, &t.source, t.whole, math.MaxUint64)
		found.outsides = append(found.outsides, outside{slices.Sorted(slices.Values(past.seen)), past.group, rest})
		return t.source.inPartitions(rest, past.matters), err == nil
	})
	if !isActive {
		return bars{}, nil, err
	}
	barred := t.settle(&t.source, found)
	found.stop = nil
	return barred, found, cmp.Or(ctx.Err(), t.source.failure())
}

// readsMoreThan reports whether settling may read more than so many row changes. It goes by
// their cost in the log's index, so a large one counts for several.
func (t *policyTrial) readsMoreThan(rows int) bool {
	var cost uint64
	for _, a := range t.fresh {
		j := policyJudge{source: &t.source}
		mayAffect := j.mayAffect(t.source.schemas.all[a.number].past)
		for p, e := range t.source.entries(a.missed.All()) {
			if e.Kind == op.KindRows && (t.bars.affected.Has(p) || len(mayAffect(t.source.versions(e.Mark))) > 0) {
				cost += uint64(e.Mark.Cost)
			}
			if int(cost/limit.ChangeCost) > rows {
				return true
			}
		}
	}
	return false
}

// ForecastPolicy returns a Forecast of a proposal, whoever has signed it so far, if it is a policy
// change that would have more than so many row changes read, and otherwise nil.
func (l *Ledger) ForecastPolicy(rows int, v op.Verified) *Forecast {
	if l.log.Len() == 0 || v.Op().Body.Kind() != op.KindSchema || l.log.Find(v.Op().ID) != 0 {
		return nil
	}
	l.settle()
	parents, missing := l.Resolve(v.Op())
	valid := Valid{op: v, parents: parents, aborts: l.aborts}
	if len(missing) > 0 || l.checkUnsigned(&valid) != nil || valid.version == nil || !valid.version.IsBarrier() {
		return nil
	}
	next := []Valid{valid}
	if l.activateWithin(l.tryPolicies(l.source, next), rows) {
		return nil
	}
	return &Forecast{bars: l.now.bars, unjudged: next, versions: l.source.schemas.all}
}
