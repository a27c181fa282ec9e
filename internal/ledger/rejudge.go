package ledger

import (
	"tidewatch.example/tidewatch/internal/authority"
)

// rejudge returns old with its verdicts as they are under b, for everything in
// the log, staged or not. It changes nothing. The cost follows what flips: the
// tree names the keys, and their chains lead back to the operations.
func (l *Ledger) rejudge(old View, b authority.Barriers) View {
	verdicts, shifts := l.tree.Revise(old.authority(), b)
	f := flips{l: l, judge: l.tree.Under(b), under: b, old: old}
	for _, s := range shifts {
		f.follow(s)
	}
	for i, s := range l.staged {
		if p := l.view.Len + 1 + Pos(i); !f.judge.Live(p, s.uses) {
			f.cancel = append(f.cancel, p)
		}
	}
	var barred []Pos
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
	next.verdicts, next.AuthorityHash = verdicts, verdicts.Hash()
	next.Cancelled = old.Cancelled.With(f.cancel, f.revive).With(barred, nil)
	return next
}

// flips gathers the operations whose verdict differs from an earlier view's.
type flips struct {
	l     *Ledger
	judge authority.Judge
	under authority.Barriers
	old   View

	cancel, revive []Pos
}

// set takes the verdict of p's grants, which a policy change may overrule.
func (f *flips) set(p Pos, live bool) {
	switch was := !f.old.Cancelled.Has(p); {
	case was && !live:
		f.cancel = append(f.cancel, p)
	case !was && live && f.l.barredBy(p, f.under) == nil:
		f.revive = append(f.revive, p)
	}
}

// follow judges each branch of a key's chain, from its tip back to where the
// shift ends. For an operation that uses its author's first grant, that takes
// only its entry in the log's index.
func (f *flips) follow(s *authority.Shift) {
	log := f.l.log
	author, ok := log.AuthorOf(s.Key)
	if !ok {
		return
	}
	first, forked := f.l.firstGrant(s.Key), log.Forked(author)
	seen := map[Pos]bool{}
	for _, p := range log.Tips(author) {
		// A cut that keeps an operation keeps all before it, so once one is live
		// under the first grant, the rest of the branch need not be asked about.
		firstIsLive := false
		for s.Reaches(p) && !seen[p] {
			e := log.Entry(p)
			if mark(e.Mark)&markCites != 0 {
				f.set(p, f.judge.Live(p, f.l.usesOf(p)))
			} else {
				firstIsLive = firstIsLive || f.judge.Live(p, first)
				f.set(p, firstIsLive)
			}
			if forked {
				seen[p] = true
			}
			p = e.Prev
		}
	}
}
