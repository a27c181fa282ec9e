package pending

import (
	"errors"
	"slices"
	"time"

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

	// needySince is when the head's walk was made.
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
		walk := backfill.New(p.History, p.verifyNow, a.form.Partition, p.appendLaterGaps(p.frontier(a), a))
		walk.Note(a.form)
		s.lookAhead()
		s.park(a, forAncestors)
		a.walk, a.carried = walk, true
		s.needySince = now
	}
}

// appendLaterGaps adds the missing parents of the wanted full forms that wait behind a list's
// head. Otherwise a colluder who carries cancelled operations in one by one would hold the list up
// for two round trips with each.
func (p *Pool) appendLaterGaps(ids []op.ID, head *arrival) []op.ID {
	known := map[op.ID]bool{head.form.ID: true}
	for _, id := range ids {
		known[id] = true
	}
	for _, a := range head.source.parkedInOrder() {
		isAlike := a.record == nil && a.form.Partition == head.form.Partition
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
		p.work += len(a.form.Parents) / 4
	}
	return ids
}

// isSought reports whether some link's walk has set out to fetch an operation.
func (p *Pool) isSought(id op.ID) bool {
	return slices.ContainsFunc(p.sources, func(s *Source) bool { return s.Backfilling() && s.walk().Seeks(id) })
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
	}
	s.asker, s.unanswered = walk, true
	s.pool.Backfills++
	return request
}

// countsOn reports whether another link is further on with the ancestors that this one needs.
//
// A liar's walk can share one goal with ours, and deliver only rubbish of its own. So past a
// short wait, only a walk counts of which all is needed here too, or which waits for this replica.
func (s *Source) countsOn(now time.Time, other *Source) bool {
	if !other.isWalking() || s.isWalking() && s.asker.Brought() >= other.asker.Brought() {
		return false
	}
	some, only := s.walk().Overlap(other.asker)
	isEarly := now.Sub(s.needySince) < limit.BackfillPatience
	isDelivering := only && other.asker.Brought() > 0 && now.Before(other.promptUntil)
	return some && (isEarly || isDelivering || other.asker.HasWork())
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
	s.extendPromptness(now, limit.BackfillPatience*time.Duration(useful)/wire.AncestorsBytes)
	for _, encoded := range m.Ops {
		s.Waste += wasteOf(len(encoded))
	}
	return err
}

func (s *Source) extendPromptness(now time.Time, by time.Duration) {
	left := max(s.promptUntil.Sub(now), 0)
	s.promptUntil = now.Add(min(left+by, limit.BackfillPatience))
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
		s.climb(now, s.parked[s.list.Head()], min(left, verifyBatch))
		if admitted := int(p.Admitted - before); admitted > 0 {
			idle, left = 0, left-admitted
		}
	}
	return left <= 0
}

// climb admits some of the ancestors that have come for the head of the link's list.
func (s *Source) climb(now time.Time, head *arrival, most int) {
	walk := head.walk
	err := walk.Climb(most, func(v op.Verified, parents []dag.Index) error {
		i, err := s.pool.admitAncestor(now, &arrival{source: s, hops: push.Pulled, verified: v, parents: parents}, head)
		if err != nil {
			return err
		}
		s.Waste -= carriedRefund
		s.extendPromptness(now, limit.BackfillPatience*time.Duration(v.Op().Size())/wire.AncestorsBytes)
		if child, known := walk.ChildOf(v.Op().ID); known {
			return s.countParent(child, v.Op(), i)
		}
		return nil
	})
	switch {
	case errors.Is(err, backfill.ErrTooManyBranches):
		s.pool.discredit(head.form.Author)
	case errors.Is(err, backfill.ErrBadSignature):
		s.blame(err)
	}
}

// admitAncestor is admit for an operation that is taken for the sake of a wanted one.
func (p *Pool) admitAncestor(now time.Time, ancestor, wanted *arrival) (dag.Index, error) {
	before := p.History.Len()
	i, err := p.admit(now, ancestor)
	if err != nil || i <= before {
		return i, err
	}
	wanted.ancestors++
	if wanted.ancestors > limit.ListedAncestors && !p.History.Wanted(ancestor.verified.Op()) {
		p.OnBulk(i)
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
