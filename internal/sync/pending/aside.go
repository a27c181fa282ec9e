package pending

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A replica takes a cancelled operation only for the sake of a wanted descendant. While a
// revocation spreads, honest writes descend from the thief's last operations, and follow them
// within a second. So an unwanted operation is kept for a little while, and only if it is gone
// by then must it be fetched backwards.

// aside has the copies of the operations that are Aside.
type aside struct {
	copies map[*missing.Op]*arrival
	bytes  int
	// reviewedAt is when they were last judged.
	reviewedAt time.Time
	// isStale is set if what is wanted has changed since some of them were judged.
	isStale bool
}

type asideCopy struct {
	op    *missing.Op
	bytes int
}

// formBytes is about the memory that an assembled operation takes besides its bytes and its parents.
const formBytes = 640

func (p *Pool) setAside(now time.Time, a *arrival) {
	s := a.source
	s.list.Hold(-a.bytes)
	s.arrivals--
	// The spare slices may be far larger.
	a.parentage = parentage{slices.Clone(a.parents), slices.Clone(a.unheld), slices.Clone(a.assumed)}
	p.Table.SetAside(a.Op)
	p.aside.copies[a.Op] = a

	bytes := a.bytes + formBytes + 8*(len(a.parents)+len(a.unheld))
	s.aside.Push(asideCopy{a.Op, bytes})
	s.asideAt = now
	s.asideBytes += bytes
	p.aside.bytes += bytes
	if !slices.Contains(p.sources, s) {
		p.dropOldestAside(s)
	}
	// The link that has the most makes room, so no link can push out another's fair share.
	for p.aside.bytes > limit.AsideBytes {
		fullest := slices.MaxFunc(p.sources, func(a, b *Source) int { return a.asideBytes - b.asideBytes })
		if fullest == s && s.aside.Front().op.Stage == missing.Aside {
			s.noteOverflow(a)
		}
		p.dropOldestAside(fullest)
	}
}

// noteOverflow is for when a list has brought more unwanted operations than can wait for their descendant. They will have
// to be fetched backwards, so the rest of the arrival's chain would be checked in vain, and put an honest link in debt.
func (s *Source) noteOverflow(a *arrival) {
	if !s.isCurrent(a) || s.overflowing[a.Prefix] || len(s.overflowing) == wire.MaxUnwanted {
		return
	}
	if s.overflowing == nil {
		s.overflowing = map[wire.Tag]bool{}
	}
	s.overflowing[a.Prefix] = true
	s.unwanted = append(s.unwanted, wire.Unwanted{Entry: a.Number})
}

// TakeUnwanted returns the requests that are due for chains to be left off the list. The caller must send them.
func (s *Source) TakeUnwanted() []wire.Unwanted {
	unwanted := s.unwanted
	s.unwanted = nil
	return unwanted
}

func (p *Pool) dropOldestAside(s *Source) {
	oldest := s.aside.Pop()
	s.asideBytes -= oldest.bytes
	p.aside.bytes -= oldest.bytes
	p.drop(oldest.op)
}

func (p *Pool) drop(o *missing.Op) {
	if o.Stage == missing.Aside {
		delete(p.aside.copies, o)
		p.Table.Drop(o)
	}
}

// expireAside drops a link's copies once the latest has waited long enough. They are kept longer
// while some list lags, since their descendant may be among the entries that it has yet to bring.
func (p *Pool) expireAside(now time.Time) {
	for _, s := range p.sources {
		if s.aside.Len() == 0 || s.Backfilling() || now.Sub(s.asideAt) < limit.PassedPatience {
			continue
		}
		anyLags := slices.ContainsFunc(p.sources, func(other *Source) bool { return other.list.Lags(now) })
		if anyLags {
			s.asideAt = now
			continue
		}
		for s.aside.Len() > 0 {
			p.dropOldestAside(s)
		}
	}
}

// asideReviewGap is how often the copies that are aside are judged again.
const asideReviewGap = 250 * time.Millisecond

// NoteRevision says that what is wanted may have changed.
func (p *Pool) NoteRevision() { p.aside.isStale = len(p.aside.copies) > 0 }

// HasStaleCopies reports whether a copy is aside that may be wanted by now. It would settle an entry of a new list too.
func (p *Pool) HasStaleCopies() bool { return p.aside.isStale }

// reviewAside drops the copies that have become wanted, and those whose seals have proved wrong.
// A copy that is aside settles the entries of every link, so the operation cannot be fetched until
// it has gone. How long it is otherwise kept depends on its link, which may lie.
func (p *Pool) reviewAside(now time.Time) {
	if now.Sub(p.aside.reviewedAt) < asideReviewGap {
		return
	}
	p.aside.reviewedAt, p.aside.isStale = now, false
	for _, s := range p.sources {
		for n := s.aside.First(); n < s.aside.End(); n++ {
			o := s.aside.At(n).op
			if a := p.aside.copies[o]; a != nil && (p.History.Wanted(a.form) || p.History.CheckSigners(a.form) != nil) {
				p.drop(o)
			}
		}
	}
}

// dropAside drops the copy of an operation that has proved invalid.
func (p *Pool) dropAside(id op.ID) {
	if o := p.Table.FindID(id); o != nil {
		p.drop(o)
	}
}
