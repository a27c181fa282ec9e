package ledger

import (
	"container/heap"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

// rejudge returns old with its verdicts as they are under b, for everything in
// the log, staged or not. It changes nothing. The cost follows what flips: the
// tree names the keys, and their chains lead back to the operations.
func (l *Ledger) rejudge(old View, b authority.Barriers) View {
	verdicts, shifts := l.tree.Revise(old.authority(), b)
	jointly := l.barJointly(old.jointly, b)
	f := flips{l: l, judge: l.tree.Under(b), under: b, old: old, jointly: jointly}
	f.follow(shifts)
	for i, s := range l.staged {
		if p := l.view.Len + 1 + Pos(i); !f.judge.Live(p, s.uses) {
			f.cancel = append(f.cancel, p)
		}
	}
	barred, unbarred := bitmap.Diff(old.jointly, jointly)
	for _, p := range unbarred {
		f.set(p, f.judge.Live(p, l.usesOf(p)))
	}
	for _, s := range l.schemas.all {
		if s.in(b) {
			barred = append(barred, s.staged...)
			continue
		}
		for p := range s.barred.All() {
			f.set(p, f.judge.Live(p, l.usesOf(p)))
		}
	}
	next := old
	next.verdicts, next.AuthorityHash, next.jointly = verdicts, verdicts.Hash(), jointly
	next.Cancelled = old.Cancelled.With(f.cancel, f.revive).With(barred, nil)
	next.Lapsed = lapsedAfter(old, verdicts)
	return next
}

func revises(k op.Kind) bool { return k == op.KindRevocation || k == op.KindWithdrawal }

// Revising reports whether a revocation or a withdrawal is staged.
func (l *Ledger) Revising() bool {
	return slices.ContainsFunc(l.staged, func(s stagedOp) bool { return revises(s.Op.Body.Kind()) })
}

// Foresee is what would be cancelled if all that is staged were committed, and
// with it next, which are revocations and withdrawals. It changes nothing.
func (l *Ledger) Foresee(next ...Valid) bitmap.Set {
	end := l.log.Len()
	if len(next) > 0 {
		defer l.tree.Truncate(end)
	}
	for i, v := range next {
		a := *v.act
		a.Pos = end + 1 + Pos(i)
		l.tree.Add(&a)
	}
	return l.rejudge(l.view, l.tree.All()).Cancelled
}

// flips gathers the operations whose verdict differs from an earlier view's.
type flips struct {
	l       *Ledger
	judge   authority.Judge
	under   authority.Barriers
	old     View
	jointly bitmap.Set // barred by rival policy changes

	cancel, revive []Pos
}

// set takes the verdict of p's grants, which a policy change may overrule.
func (f *flips) set(p Pos, live bool) {
	switch was := !f.old.Cancelled.Has(p); {
	case was && !live:
		f.cancel = append(f.cancel, p)
	case !was && live && !f.jointly.Has(p) && f.l.barredBy(p, f.under) == nil:
		f.revive = append(f.revive, p)
	}
}

// A branch is a walk from one of a key's tips back to where its shift ends.
type branch struct {
	at    Pos
	shift *authority.Shift
	first []*authority.Grant
	// A cut that keeps an operation keeps all before it, so once one is live under
	// the first grant, the rest of the branch need not be asked about.
	firstIsLive bool
}

// branches is a heap, with the latest position on top.
type branches []*branch

func (h branches) Len() int           { return len(h) }
func (h branches) Less(i, j int) bool { return h[i].at > h[j].at }
func (h branches) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *branches) Push(b any)        { *h = append(*h, b.(*branch)) }
func (h *branches) Pop() any {
	b := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return b
}

// follow judges every branch of the keys that have shifted. For an operation that
// uses its author's first grant, that takes only its entry in the log's index.
// All walk back together, so that each block of the index is read once.
func (f *flips) follow(shifts []*authority.Shift) {
	log := f.l.log
	var walks branches
	for _, s := range shifts {
		if author, ok := log.AuthorOf(s.Key); ok {
			for _, tip := range log.Tips(author) {
				walks = append(walks, &branch{at: tip, shift: s, first: f.l.firstGrant(s.Key)})
			}
		}
	}
	heap.Init(&walks)
	for last := Pos(0); len(walks) > 0; {
		b := walks[0]
		if b.at == last || !b.shift.Reaches(b.at) { // it has met another branch, or its end
			heap.Pop(&walks)
			continue
		}
		e := log.Entry(b.at)
		if mark(e.Mark)&markCites != 0 {
			f.set(b.at, f.judge.Live(b.at, f.l.usesOf(b.at)))
		} else {
			b.firstIsLive = b.firstIsLive || f.judge.Live(b.at, b.first)
			f.set(b.at, b.firstIsLive)
		}
		last, b.at = b.at, e.Prev
		heap.Fix(&walks, 0)
	}
}
