package ledger

import (
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Policy changes that are concurrent with each other are rivals. Each may permit a
// write for the sake of a policy that the other took away, so a write that saw
// none of them is also judged under all of them together.
//
// That verdict depends on the whole set of barriers, so no note can settle it. The
// notes only say where to look, and it is worked out again at each start. A history
// without rivals pays nothing.

// barJointly is the operations that concurrent policy changes among b bar together,
// staged ones included. Old is the same under all that are saved, or more.
// It may be wrong about an operation that one of them bars by itself.
func (l *Ledger) barJointly(old bitmap.Set, b authority.Barriers) bitmap.Set {
	if !slices.ContainsFunc(l.schemas.all, func(s *schemaOp) bool { return s.rival && s.in(b) }) {
		return bitmap.Set{}
	}
	// A new policy change alters the verdict only on what is concurrent with it.
	late, matters := l.lateForRival[l.savedLate():], func(s *schemaOp) bool { return s.act.Pos > l.view.Len }
	if l.view.Len == 0 || slices.ContainsFunc(l.schemas.all, func(s *schemaOp) bool { return s.version.IsBarrier() && !s.in(b) }) {
		old, late, matters = bitmap.Set{}, l.lateForRival, func(s *schemaOp) bool { return s.rival }
	}
	suspects := bitmap.Set{}.With(late, nil)
	for _, s := range l.schemas.all {
		if s.in(b) && matters(s) {
			suspects = suspects.Union(l.missedBy(s))
		}
	}
	if suspects.Len() == 0 {
		return old
	}
	var barred, permitted []Pos
	j := jointJudge{l: l, under: b}
	for p, w := range l.writes(l.unbarred(l.upsetAmong(suspects), b)) {
		if !j.permits(p, w) {
			barred = append(barred, p)
		} else if old.Has(p) {
			permitted = append(permitted, p)
		}
	}
	return old.With(barred, permitted)
}

// unbarred yields those of ps that no one policy change among b bars.
func (l *Ledger) unbarred(ps bitmap.Set, b authority.Barriers) iter.Seq[Pos] {
	return func(yield func(Pos) bool) {
		for p := range ps.All() {
			if l.barredBy(p, b) == nil && !yield(p) {
				return
			}
		}
	}
}

// savedLate is how many of lateForRival are saved.
func (l *Ledger) savedLate() int {
	n, _ := slices.BinarySearch(l.lateForRival, l.view.Len+1)
	return n
}

// A jointJudge judges operations in the log's order, in which neighbours have mostly
// missed the same policy changes.
type jointJudge struct {
	l     *Ledger
	under authority.Barriers

	// Of the last operation:
	past       authority.Barriers
	concurrent []*schemaOp
	joint      *schema.Catalog

	spare []*schemaOp
}

// permits reports whether the operation at p would still be allowed had its author
// seen all the policy changes that are concurrent with it.
func (j *jointJudge) permits(p Pos, w write) bool {
	l, past := j.l, w.past
	if j.spare = l.appendConcurrent(j.spare[:0], p, past, j.under); len(j.spare) < 2 {
		return true // one has had its say already
	}
	if past != j.past || !slices.Equal(j.spare, j.concurrent) {
		all := past
		for _, s := range j.spare {
			all = all.Union(s.past.With(s.act))
		}
		j.past, j.joint, j.concurrent, j.spare = past, l.schemas.under(all), j.spare, j.concurrent
	}
	return !slices.ContainsFunc(w.rows, func(ch op.Change) bool { return !j.joint.Permits(w.catalog, &ch, w.author, w.held) })
}

// appendConcurrent appends the policy changes among b that are concurrent with the
// operation at p, which has that past.
func (l *Ledger) appendConcurrent(found []*schemaOp, p Pos, past, b authority.Barriers) []*schemaOp {
	for _, s := range l.schemas.all {
		if s.version.IsBarrier() && s.in(b) && !s.in(past) && l.concurrent(s, p) {
			found = append(found, s)
		}
	}
	return found
}
