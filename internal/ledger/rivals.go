package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/authority"
	"tidewatch.example/tidewatch/internal/op"
	"tidewatch.example/tidewatch/internal/posset"
)

// Policy changes that are concurrent with each other are rivals. Each may permit a
// write for the sake of a policy that the other took away, so a write that saw
// none of them is also judged under all of them together.
//
// That verdict depends on the whole set of barriers, so no note can settle it. The
// notes only say where to look, and it is worked out again at each start and each
// schema change. A history without rivals pays nothing.

// jointBars is the operations that concurrent policy changes bar together.
type jointBars struct {
	catalog [32]byte // the hash of the schemas that it was worked out under
	barred  posset.Set
}

// barJointly brings old up to date for the barriers b, and for what is staged.
func (l *Ledger) barJointly(old jointBars, b authority.Barriers) jointBars {
	var rivals []*schemaOp
	for _, s := range l.schemas.all {
		if s.rival && s.in(b) {
			rivals = append(rivals, s)
		}
	}
	if len(rivals) == 0 {
		return jointBars{}
	}
	next, suspects := jointBars{catalog: l.schemas.under(b).Hash()}, l.lateForRival
	if next.catalog == old.catalog {
		next, suspects = old, suspects[l.savedLate():]
	} else {
		suspects = slices.Clone(suspects)
		for _, s := range rivals {
			suspects = slices.AppendSeq(suspects, l.missedBy(s).All())
		}
		slices.Sort(suspects)
		suspects = slices.Compact(suspects)
	}
	var barred []Pos
	for _, p := range suspects {
		if !l.jointlyPermitted(p, b) {
			barred = append(barred, p)
		}
	}
	next.barred = next.barred.With(barred, nil)
	return next
}

// savedLate is how many of lateForRival are saved.
func (l *Ledger) savedLate() int {
	n, _ := slices.BinarySearch(l.lateForRival, l.view.Len+1)
	return n
}

// jointlyPermitted reports whether the operation at p would still be allowed had
// its author seen all the policy changes among b that are concurrent with it.
func (l *Ledger) jointlyPermitted(p Pos, b authority.Barriers) bool {
	w, ok := l.readWrite(p)
	if !ok {
		return true
	}
	all := w.past
	for _, s := range l.concurrentWith(p, w.past, b) {
		all = all.Union(l.pastOfAll([]Pos{s.act.Pos}).Barriers)
	}
	joint := l.schemas.under(all)
	return !slices.ContainsFunc(w.rows, func(ch op.Change) bool { return !joint.Permits(w.catalog, &ch, w.author, w.held) })
}

// concurrentWith is the policy changes among b that are concurrent with the
// operation at p, which has that past.
func (l *Ledger) concurrentWith(p Pos, past, b authority.Barriers) (found []*schemaOp) {
	for _, s := range l.schemas.all {
		if !s.version.IsBarrier() || !s.in(b) || s.in(past) {
			continue
		}
		if p > s.act.Pos || s.firstMissed != 0 && p >= s.firstMissed && l.missedBy(s).Has(p) {
			found = append(found, s)
		}
	}
	return found
}

// missedBy is the operations that are before s in the log, and not in its past.
func (l *Ledger) missedBy(s *schemaOp) posset.Set {
	if s.firstMissed != 0 && s.missed.Len() == 0 {
		var missed []Pos
		p := s.act.Pos
		l.fail(p, outside(l.log, p-1, []Pos{s.firstMissed}, l.read(p).Parents, func(q Pos) { missed = append(missed, q) }))
		s.missed = s.missed.With(missed, nil)
	}
	return s.missed
}
