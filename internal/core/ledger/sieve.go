package ledger

import (
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A policy change with an old past is concurrent with nearly every write, and bars
// few. Two tests find those few, so that only they are judged under merged catalogs.
//
// A change threatens a write if it narrows a policy in the write's past, which the
// log's index tells. It upsets the write if it takes away the very policy that allowed
// it, which takes reading the write. What no concurrent change upsets is barred by
// none of them, and by no set of them.

// A sieve remembers which writes are upset. It is a cache, and may be emptied.
type sieve struct {
	sifted bitmap.Set // compared with every policy change that is concurrent with them
	upset  bitmap.Set // those of sifted that one of them upsets
}

// upsetAmong is the writes among ps that a concurrent policy change upsets.
func (l *Ledger) upsetAmong(ps bitmap.Set) bitmap.Set {
	l.sift(ps.Minus(l.sieve.sifted), l.threats)
	l.sieve.sifted = l.sieve.sifted.Union(ps)
	return ps.Intersect(l.sieve.upset)
}

// resift compares what has been sifted with s, which is new.
func (l *Ledger) resift(s *schemaOp) {
	l.sift(s.missed.Intersect(l.sieve.sifted).Minus(l.sieve.upset), &threats{among: []*schemaOp{s}})
}

func (l *Ledger) sift(ps bitmap.Set, by *threats) {
	var upset []Pos
	for p := range l.upsetBy(ps, by) {
		upset = append(upset, p)
	}
	l.sieve.upset = l.sieve.upset.With(upset, nil)
}

// upsetBy yields, ascending, the writes among ps that some concurrent change among
// by upsets. It reads only those that are threatened.
func (l *Ledger) upsetBy(ps bitmap.Set, by *threats) iter.Seq2[Pos, write] {
	return func(yield func(Pos, write) bool) {
		var concurrent []*schemaOp
		for p, w := range l.writes(l.threatened(ps, by)) {
			concurrent = slices.DeleteFunc(append(concurrent[:0], by.to(w.past, &l.schemas)...),
				func(s *schemaOp) bool { return !l.concurrent(s, p) })
			if len(w.upsetters(concurrent)) > 0 && !yield(p, w) {
				return
			}
		}
	}
}

// threatened yields, ascending, the writes among ps that some concurrent change among by threatens.
func (l *Ledger) threatened(ps bitmap.Set, by *threats) iter.Seq[Pos] {
	return func(yield func(Pos) bool) {
		for run := range runs(ps.All(), entryGap) {
			for p, e := range l.log.Entries(run[0], run[len(run)-1]) {
				if e.Kind != op.KindRows || !ps.Has(p) {
					continue
				}
				found := by.to(l.pastOf(p, mark(e.Mark)).Barriers, &l.schemas)
				if slices.ContainsFunc(found, func(s *schemaOp) bool { return l.concurrent(s, p) }) && !yield(p) {
					return
				}
			}
		}
	}
}

// threats says which of some policy changes threaten the writes that have a given past.
type threats struct {
	among []*schemaOp

	byPast   map[authority.Barriers][]*schemaOp
	lastPast authority.Barriers // neighbours mostly have the same
	last     []*schemaOp
}

func (t *threats) to(past authority.Barriers, s *schemas) []*schemaOp {
	if t.byPast != nil && past == t.lastPast {
		return t.last
	}
	found, ok := t.byPast[past]
	if !ok {
		for _, so := range t.among {
			if so.version.IsBarrier() && !so.in(past) && so.version.Narrows(s.latestFirst(past)) {
				found = append(found, so)
			}
		}
		if t.byPast == nil || len(t.byPast) >= limit.CachedPasts {
			t.byPast = map[authority.Barriers][]*schemaOp{}
		}
		t.byPast[past] = found
	}
	t.lastPast, t.last = past, found
	return found
}

// upsetters is those of some policy changes, none in w's past, that upset it.
func (w *write) upsetters(among []*schemaOp) (found []*schemaOp) {
	for i := 0; i < len(w.rows) && len(found) < len(among); i++ {
		warrant := w.catalog.Warrant(&w.rows[i], w.author, w.held)
		for _, s := range among {
			if s.version.Upsets(&warrant) && !slices.Contains(found, s) {
				found = append(found, s)
			}
		}
	}
	return found
}

// latestFirst yields the versions in a past, each before its ancestors.
func (s *schemas) latestFirst(past authority.Barriers) iter.Seq[*schema.Version] {
	return func(yield func(*schema.Version) bool) {
		for _, so := range slices.Backward(s.all) {
			if so.in(past) && !yield(so.version) {
				return
			}
		}
	}
}

// Scanning over a gap of this many entries, or records, costs about what one more read does.
const (
	entryGap  = 64
	recordGap = 8
)

// runs cuts ascending positions into short lists, in which none is more than gap after
// the last. Each list is good until the next.
func runs(ps iter.Seq[Pos], gap Pos) iter.Seq[[]Pos] {
	const longest = 4096
	return func(yield func([]Pos) bool) {
		var run []Pos
		for p := range ps {
			if len(run) == longest || len(run) > 0 && p-run[len(run)-1] > gap {
				if !yield(run) {
					return
				}
				run = run[:0]
			}
			run = append(run, p)
		}
		if len(run) > 0 {
			yield(run)
		}
	}
}
