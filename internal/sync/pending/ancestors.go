package pending

import (
	"errors"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/backfill"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/push"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file admits the missing ancestors of a wanted operation, by a walk of package backfill.
// They are those that are aside, and those that its link has sent on request (backfill.go).

// A carrying is the walk of one arrival.
type carrying struct {
	*backfill.Walk
	number   uint64 // in the Pool's count of walks
	borrower backfill.Borrower
}

// startWalk gives a wanted operation whose parents are not all held a walk.
func (p *Pool) startWalk(a *arrival) {
	s := a.source
	config := backfill.Config{History: p.History, Verify: p.verifyNow, Cache: s.cache, Aside: p.asideCopy}
	wanted := copyOf(a)
	wanted.Held = nil
	p.walks++
	a.walk = &carrying{Walk: backfill.New(config, wanted), number: p.walks, borrower: backfill.Borrower{Carrier: a.form.Author}}
	if s.Trusted {
		a.walk.borrower.Peer = s.Key
	}
}

// copyOf is for an arrival whose parents have been found.
func copyOf(a *arrival) backfill.Copy {
	c := backfill.Copy{Op: a.form, Verified: a.verified, Held: a.parents}
	for _, parent := range a.unheld {
		c.Others = append(c.Others, parent.ID)
	}
	return c
}

func (p *Pool) asideCopy(id op.ID) backfill.Copy {
	kept := p.aside.copies[p.Table.FindID(id)]
	if kept == nil {
		return backfill.Copy{}
	}
	p.findParents(kept)
	return copyOf(kept)
}

// carry admits the ancestors of a wanted operation that are at hand, and reports whether its
// parents are then all held. If they are not, and there is no error, some must be fetched.
func (p *Pool) carry(now time.Time, a *arrival) (complete bool, err error) {
	if len(a.unheld) == 0 {
		return true, nil
	}
	if a.walk == nil {
		p.startWalk(a)
	}
	before := p.Admitted
	err = p.climb(now, a, p.budget)
	p.work += int(p.Admitted - before)
	_, needs := a.walk.Needs()
	switch {
	case err != nil || needs:
		return false, err
	case !a.walk.Done():
		return false, errUnfinished
	}
	for _, parent := range a.unheld {
		i := p.History.Find(parent.ID)
		if i == 0 {
			return false, errUnfinished
		}
		if parent.Stage == missing.Dropped {
			p.Table.Hold(parent, i)
		}
	}
	for _, parent := range a.unheld {
		a.parents = append(a.parents, p.History.Find(parent.ID))
	}
	a.unheld, a.walk = nil, nil
	return true, nil
}

var errUnfinished = errors.New("more ancestors are at hand than one step admits")

// climb admits about most of an arrival's ancestors. It blames the link for a lie, and marks the
// arrival if the link may bring no more for it.
func (p *Pool) climb(now time.Time, a *arrival, most int) error {
	s, walk := a.source, a.walk
	var badCopy bool
	err := walk.Climb(most, func(next *backfill.Ancestor, parents []dag.Index) error {
		a.carried = true
		err := p.admitAncestor(now, a, next, parents)
		badCopy = next.WasAside && errors.Is(err, ledger.ErrInvalid)
		if badCopy {
			p.dropAside(next.Op.ID)
		}
		return err
	})
	switch {
	case badCopy: // Perhaps only that copy is invalid, and it may be another link's.
		walk.Restart()
		return errUnfinished
	case errors.Is(err, backfill.ErrOverdrawn):
		a.overdrawn = true
	case errors.Is(err, backfill.ErrTooManyBranches), errors.Is(err, backfill.ErrForeign):
		p.discredit(walk.Wanted().Author)
		s.blame(err)
	case errors.Is(err, backfill.ErrBadSignature):
		s.blame(err)
	}
	return err
}

// TakeLoans is backfill.Loans.TakeChanges.
func (p *Pool) TakeLoans() []byte { return p.loans.TakeChanges() }

// LoansAreDue is backfill.Loans.HasWaited.
func (p *Pool) LoansAreDue() bool { return p.loans.HasWaited() }

// RestoreLoans is backfill.Loans.Restore.
func (p *Pool) RestoreLoans(saved []byte) error { return p.loans.Restore(p.History, saved) }

// carriedRefund is about what an ancestor that was fetched backwards has been charged by the time that it is admitted.
const carriedRefund = 2

// admitAncestor is admit for an operation that is taken for the sake of a wanted one.
func (p *Pool) admitAncestor(now time.Time, wanted *arrival, next *backfill.Ancestor, parents []dag.Index) error {
	s, walk := wanted.source, wanted.walk
	isLoan := !p.History.Wanted(next.Op)
	next.IsStray = p.History.IsStray(next.Op)
	if isLoan {
		if err := p.loans.Allow(now, p.History, walk.borrower, next); err != nil {
			return err
		}
	}
	a := &arrival{source: s, hops: push.Pulled, verified: next.Verified, parentage: parentage{parents: parents}, sake: wanted.Op}
	if next.WasAside {
		kept := p.aside.copies[p.Table.FindID(next.Op.ID)]
		if kept == nil || kept.verified != next.Verified { // It has been dropped, and its link is not known.
			walk.Restart()
			return errUnfinished
		}
		a.source, a.Op, a.hops, a.bytes = kept.source, kept.Op, kept.hops, kept.bytes
	}
	before := p.History.Len()
	i, err := p.admit(now, a)
	if err != nil || i <= before {
		return err
	}
	s.noteAdmitted(i)
	if next.WasAside {
		a.source.Waste -= wasteOf(a.bytes)
	} else {
		s.Waste -= carriedRefund
	}
	if !isLoan {
		return nil
	}
	p.markIfBulk(i, parents, walk.Size())
	return p.loans.Add(p.History, walk.borrower, walk.number, next, i)
}

// markIfBulk decides whether an unwanted operation, one of about that many, is left off the lists.
//
// It is all of a large set or none, and then what builds on that too. Otherwise a colluder could
// have lists filled with pieces that each lack a parent, and must be fetched in full form.
func (p *Pool) markIfBulk(i dag.Index, parents []dag.Index, count int) {
	isRecentBulk := func(parent dag.Index) bool { return i-parent <= wire.FirstWindow && p.Bulk.Has(bitmap.Pos(parent)) }
	if count >= limit.BulkAncestors || slices.ContainsFunc(parents, isRecentBulk) {
		p.Bulk.Put(bitmap.Pos(i), true)
	}
}

// climbAll admits ancestors that have come for the heads of lists, about as many as the budget.
// The links take turns. It reports whether the budget ran out.
func (p *Pool) climbAll(now time.Time) (more bool) {
	const turn = 256
	left := p.budget
	for idle := 0; idle < len(p.sources) && left > 0; {
		p.climber = (p.climber + 1) % len(p.sources)
		s := p.sources[p.climber]
		idle++
		if !s.Backfilling() || s.Fault != nil {
			continue
		}
		a, before := s.parked[s.list.Head()], p.Admitted
		if p.walkIsOver(a) {
			continue
		}
		p.climb(now, a, min(left, turn)) // It has seen to any error, or can be tried again.
		if admitted := int(p.Admitted - before); admitted > 0 {
			idle, left = 0, left-admitted
		}
	}
	return left <= 0
}

// walkIsOver reports whether an arrival that waits for ancestors has no more reason to.
func (p *Pool) walkIsOver(a *arrival) bool {
	return a.walk.Done() || a.overdrawn || !p.History.Wanted(a.walk.Wanted())
}
