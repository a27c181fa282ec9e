package pending

import (
	"errors"
	"iter"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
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
	a.parents = slices.Clone(a.parents) // the spare one may be far larger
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
		p.dropOldestAside(slices.MaxFunc(p.sources, func(a, b *Source) int { return a.asideBytes - b.asideBytes }))
	}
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

// reviewAside drops the copies that have become wanted, and those whose seals have proved wrong.
// A copy that is aside settles the entries of every link, so the operation cannot be fetched until
// it has gone. How long it is otherwise kept depends on its link, which may lie.
func (p *Pool) reviewAside(now time.Time) {
	if now.Sub(p.aside.reviewedAt) < asideReviewGap {
		return
	}
	p.aside.reviewedAt = now
	for _, s := range p.sources {
		for n := s.aside.First(); n < s.aside.End(); n++ {
			o := s.aside.At(n).op
			if o.Stage == missing.Aside && (p.History.Wanted(o.Form) || p.History.CheckSigners(o.Form) != nil) {
				p.drop(o)
			}
		}
	}
}

// unheldAncestors yields the id of each ancestor of a wanted operation that is not held, as far as
// the copies that are Aside lead, and whether it is one of those.
func (p *Pool) unheldAncestors(wanted *arrival) iter.Seq2[op.ID, bool] {
	return func(yield func(op.ID, bool) bool) {
		seen := map[op.ID]bool{}
		for next := []*arrival{wanted}; len(next) > 0; {
			child := next[len(next)-1]
			next = next[:len(next)-1]
			p.findParents(child)
			for _, parent := range child.unheld {
				if seen[parent.ID] || parent.Stage == missing.Held {
					continue
				}
				seen[parent.ID] = true
				kept := p.keptFor(wanted, p.Table.FindID(parent.ID))
				if kept != nil {
					next = append(next, kept)
				}
				if !yield(parent.ID, kept != nil) {
					return
				}
			}
		}
	}
}

// frontier lists ids of the ancestors of a wanted operation that are neither held nor at hand.
func (p *Pool) frontier(wanted *arrival) (ids []op.ID) {
	for id, isKept := range p.unheldAncestors(wanted) {
		if !isKept {
			ids = append(ids, id)
		}
		if len(ids) == wire.MaxWanted {
			break
		}
	}
	return ids
}

// countKept counts the ancestors of a wanted operation that are at hand, up to most.
func (p *Pool) countKept(wanted *arrival, most int) (count int) {
	for _, isKept := range p.unheldAncestors(wanted) {
		if isKept {
			count++
		}
		if count == most {
			break
		}
	}
	return count
}

// keptFor is the copy of an operation that is Aside, if that could be an ancestor of the wanted one.
func (p *Pool) keptFor(wanted *arrival, o *missing.Op) *arrival {
	kept := p.aside.copies[o]
	if kept == nil || kept.form.Partition != "" && kept.form.Partition != wanted.form.Partition {
		return nil
	}
	return kept
}

// carry admits the ancestors of a wanted operation that were set aside, and reports whether its
// parents are then all held. An error is the history's reason for putting one off.
func (p *Pool) carry(now time.Time, wanted *arrival) (complete bool, err error) {
	if len(wanted.unheld) == 0 {
		return true, nil
	}
	count := p.countKept(wanted, limit.BulkAncestors)
	for path := []*arrival{wanted}; ; {
		child := path[len(path)-1]
		if parent := p.nextUnheld(child); parent != nil {
			kept := p.keptFor(wanted, parent)
			if kept == nil {
				return false, nil
			}
			path = append(path, kept)
			continue
		}
		if child == wanted {
			return true, nil
		}
		wanted.carried = true
		i, err := p.admitAncestor(now, child, count)
		if errors.Is(err, ledger.ErrInvalid) { // perhaps only that copy is
			p.drop(child.Op)
			return false, nil
		}
		if err != nil {
			return false, err
		}
		delete(p.aside.copies, child.Op)
		p.Table.Hold(child.Op, i)
		path = path[:len(path)-1]
		if err := wanted.source.countParent(path[len(path)-1].form.ID, child.form, i); err != nil {
			return false, err
		}
	}
}

// nextUnheld returns a parent of an arrival that is still not held, or nil.
func (p *Pool) nextUnheld(a *arrival) *missing.Op {
	p.findParents(a)
	for ; len(a.unheld) > 0; a.unheld = a.unheld[:len(a.unheld)-1] {
		parent := a.unheld[len(a.unheld)-1]
		if parent.Stage == missing.Dropped {
			if i := p.History.Find(parent.ID); i != 0 {
				p.Table.Hold(parent, i)
			} else if again := p.Table.FindID(parent.ID); again != nil && again.Stage == missing.Aside {
				return again
			}
		}
		if parent.Stage != missing.Held {
			return parent
		}
		a.parents = append(a.parents, parent.Index)
	}
	return nil
}
