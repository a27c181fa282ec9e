package pending

import (
	"errors"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/backfill"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/push"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file fetches the ancestors that a list has left out, or that were not kept aside.
//
// A wanted operation at the head of a list gets a walk of package backfill, on that link. Links
// that lack different ancestors walk side by side. Of those that lack the same, only one asks for
// as long as it delivers, since every link that lists an operation would otherwise be asked for them all.

// backfilling is a Source's part in that.
type backfilling struct {
	fanIn   backfill.FanIn // of the operations for which the link has had ancestors taken in
	hasGaps bool           // its list has left out an ancestor; see lookAhead

	// needy is the header of the operation for which the head's walk was made, and needySince is when.
	needy      op.Header
	needySince time.Time
	// asker is the walk that made the last request for ancestors, and unanswered is set until the answer comes.
	asker      *backfill.Walk
	unanswered bool
	askAgainAt time.Time
	// promptUntil is until when that walk counts as delivering. Each answer adds to it, by its size.
	promptUntil time.Time
}

// fetchAncestors parks a wanted operation whose ancestors are not all at hand.
func (p *Pool) fetchAncestors(now time.Time, a *arrival) {
	s := a.source
	switch {
	case !s.isCurrent(a):
		p.release(a)
	case a.Number != s.list.Head():
		s.park(a, forHead)
	default:
		walk := backfill.New(p.History, p.verifyNow, a.form.Partition, p.frontier(a))
		for _, parent := range a.unheld { // The form of a record has no Parents.
			walk.Note(a.form.ID, parent.ID)
		}
		s.needy, s.needySince = a.form.Header(), now // A record loses its form when it is parked.
		s.lookAhead()
		s.park(a, forAncestors)
		a.walk, a.carried = walk, true
	}
}

// laterGaps lists the missing parents of the wanted full forms that wait behind a list's head,
// but for those that are asked for already. Otherwise a colluder who carries cancelled operations
// in piece by piece would hold the list up for a round trip with each.
func (s *Source) laterGaps(asked []op.ID) (ids []op.ID) {
	p, known := s.pool, map[op.ID]bool{}
	for _, id := range asked {
		known[id] = true
	}
	for _, a := range s.parkedInOrder() {
		isAlike := a.record == nil && a.form.Partition == s.needy.Partition
		if !isAlike || !p.History.Wanted(a.form) || p.discredited[a.form.Author] {
			continue
		}
		known[a.form.ID], a.carried = true, true
		for _, id := range a.form.Parents {
			if len(ids) < wire.MaxWanted && !known[id] && !p.isSought(id) && p.History.Find(id) == 0 {
				ids = append(ids, id)
			}
			known[id] = true
		}
	}
	return ids
}

// isSought reports whether some link's walk has set out to fetch an operation.
func (p *Pool) isSought(id op.ID) bool {
	return slices.ContainsFunc(p.sources, func(s *Source) bool { return s.isWalking() && s.asker.Seeks(id) })
}

// lookAhead is for when the list has first proved to leave out an ancestor. From then on every
// parent of a record is looked for, so that the full forms which are needed are pulled together.
func (s *Source) lookAhead() {
	if s.hasGaps {
		return
	}
	s.hasGaps = true
	for _, a := range s.parkedInOrder() {
		if a.waits == forParent {
			s.unpark(a)
			s.enqueue(a)
		}
	}
}

// walk is that of the arrival at the head, or nil if no such one waits for ancestors.
func (s *Source) walk() *backfill.Walk {
	if a := s.parked[s.list.Head()]; a != nil {
		return a.walk
	}
	return nil
}

// Backfilling reports whether the link's list waits for ancestors.
func (s *Source) Backfilling() bool { return s.walk() != nil }

// isWalking reports whether the link has a walk that has begun.
func (s *Source) isWalking() bool { return s.asker != nil && s.asker == s.walk() }

// Request returns the request for ancestors that is due, or nil. The caller must send it.
func (s *Source) Request(now time.Time) *wire.WantAncestors {
	walk := s.walk()
	mayAsk := !s.unanswered && !now.Before(s.askAgainAt)
	if !mayAsk || walk == nil || walk.HasWork() {
		return nil
	}
	for _, other := range s.pool.sources {
		if s.countsOn(now, other) {
			return nil
		}
	}
	request := walk.Request()
	if request == nil {
		return nil
	}
	if !s.isWalking() {
		s.promptUntil = now.Add(limit.BackfillPatience)
		walk.AskAlsoFor(request, s.laterGaps(request.IDs))
	}
	s.asker, s.unanswered = walk, true
	s.pool.Backfills++
	return request
}

// countsOn reports whether another link is further on with the ancestors that this one needs.
//
// A liar's walk can share one goal with ours, and deliver only rubbish of its own. So past a
// short wait, a walk counts only if all that it fetches is needed here too.
func (s *Source) countsOn(now time.Time, other *Source) bool {
	if !other.isWalking() || s.isWalking() && s.asker.Brought() >= other.asker.Brought() {
		return false
	}
	some, only := s.walk().Overlap(other.asker)
	isEarly := now.Sub(s.needySince) < limit.BackfillPatience
	isDelivering := only && other.asker.Brought() > 0 && now.Before(other.promptUntil)
	return some && (isEarly || isDelivering)
}

// uselessGap is how long a link is not asked again after an answer that was of no use.
const uselessGap = time.Second

// OnAncestors takes the answer to a request for ancestors.
func (s *Source) OnAncestors(now time.Time, m *wire.Ancestors) error {
	if !s.unanswered {
		return errors.New("ancestors that were not asked for")
	}
	s.unanswered = false
	if !s.isWalking() {
		s.asker = nil
		return nil
	}
	useful, err := s.asker.OnAncestors(m, s.roomForAnswers())
	if useful == 0 {
		s.askAgainAt = now.Add(uselessGap)
	}
	left, earned := max(s.promptUntil.Sub(now), 0), limit.BackfillPatience*time.Duration(useful)/wire.AncestorsBytes
	s.promptUntil = now.Add(min(left+earned, limit.BackfillPatience))
	for _, encoded := range m.Ops {
		s.Waste += wasteOf(len(encoded))
	}
	return err
}

// roomForAnswers is how many more bytes the link's walk may keep for the way up. All walks share
// limit.AsideBytes, but each has room for an answer whatever the others do.
func (s *Source) roomForAnswers() int {
	room := limit.AsideBytes
	for _, other := range s.pool.sources {
		if other.isWalking() {
			room -= other.asker.Kept()
		}
	}
	return max(room, limit.LinkBytes+limit.HeadBytes-s.asker.Kept())
}

// carriedRefund is the most that a backfilled operation has been charged by the time that it is
// admitted: when it was passed over, on the way down, and on the way up.
const carriedRefund = 3

// climbAll admits ancestors that have come, about as many as the budget. The links take turns. It
// reports whether the budget ran out.
func (p *Pool) climbAll(now time.Time) (more bool) {
	left := p.budget
	for idle := 0; idle < len(p.sources) && left > 0; {
		p.climber = (p.climber + 1) % len(p.sources)
		s := p.sources[p.climber]
		idle++
		if !s.Backfilling() || s.Fault != nil {
			continue
		}
		before := p.Admitted
		s.climb(now, min(left, verifyBatch))
		if admitted := int(p.Admitted - before); admitted > 0 {
			idle, left = 0, left-admitted
			if s.walk().HasWork() { // It is this replica that the walk waits for.
				s.promptUntil = now.Add(limit.BackfillPatience)
			}
		}
	}
	return left <= 0
}

// climb admits some of the ancestors that have come for the head of the link's list.
func (s *Source) climb(now time.Time, most int) {
	walk := s.walk()
	err := walk.Climb(most, func(v op.Verified, parents []dag.Index) error {
		i, err := s.pool.admitAncestor(now, &arrival{source: s, hops: push.Pulled, verified: v, parents: parents}, walk.Brought())
		if err != nil {
			return err
		}
		s.Waste -= carriedRefund
		if child, known := walk.ChildOf(v.Op().ID); known {
			return s.countParent(child, v.Op(), i)
		}
		return nil
	})
	switch {
	case errors.Is(err, backfill.ErrTooManyBranches):
		s.pool.discredit(s.needy.Author)
	case errors.Is(err, backfill.ErrBadSignature):
		s.blame(err)
	}
}

// admitAncestor is admit for an operation that is taken for the sake of a wanted one, with about
// that many others. It decides whether the operation is bulk.
//
// It is all of a large set or none, and then what builds on that too. Otherwise a colluder could
// have lists filled with pieces that each lack a parent, and must be fetched in full form.
func (p *Pool) admitAncestor(now time.Time, a *arrival, count int) (dag.Index, error) {
	before := p.History.Len()
	isRecentBulk := func(parent dag.Index) bool { return before-parent < wire.FirstWindow && p.Bulk.Has(bitmap.Pos(parent)) }
	i, err := p.admit(now, a)
	if err != nil || i <= before {
		return i, err
	}
	isBulk := count >= limit.BulkAncestors || slices.ContainsFunc(a.parents, isRecentBulk)
	if isBulk && !p.History.Wanted(a.verified.Op()) {
		p.Bulk.Put(bitmap.Pos(i), true)
	}
	return i, nil
}

// countParent blames the link if a parent that has been taken in shows its child to be invalid.
func (s *Source) countParent(child op.ID, parent *op.Op, i dag.Index) error {
	err := s.fanIn.Add(s.pool.History, child, parent, i)
	if err != nil {
		s.blame(err)
	}
	return err
}
