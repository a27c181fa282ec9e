package pending

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/backfill"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file asks a link for the ancestors that the walk at the head of its list needs.
//
// Every link that lists an operation would be asked for all its ancestors, so a link leaves them
// to others that have begun. But nothing shows whether those are honest, or as quick as can be.
// So it waits only for a time, and ever more links then fetch side by side: see mustWait.

// backfilling is a Source's part in that.
type backfilling struct {
	cache  *backfill.Cache
	usedAt time.Time // when the link last had a walk
	// admitted has the ancestors that were admitted last for its walks.
	admitted []dag.Index
	hasGaps  bool // its list has left out an ancestor; see lookAhead
	// lostParent is set if a record has turned out hopeless since searchedAt, after it had waited.
	lostParent bool
	searchedAt time.Time
	// gaps has the parents that were dropped, of the wanted records that last had to wait for a walk.
	gaps []op.ID

	// asker is the number of the walk that made the last request. It began to ask at askedAt, for
	// goals, and has been sent so many bytes since.
	asker   uint64
	askedAt time.Time
	goals   []op.ID
	brought int
	// needed is what the last request was for, alone says that it named nothing else, and
	// answeredAt is when its answer ended.
	needed     op.ID
	alone      bool
	answeredAt time.Time

	// waited is how much of its patience with other links it has used up, as of waitedAt.
	waited   time.Duration
	waitedAt time.Time
}

// fetchAncestors parks a wanted operation whose ancestors are not all at hand.
func (p *Pool) fetchAncestors(a *arrival) {
	s, walk := a.source, a.walk
	switch {
	case !s.isCurrent(a):
		p.release(a)
	case a.Number != s.list.Head():
		s.park(a, forHead)
	default:
		s.lookAhead()
		s.park(a, forAncestors)
		a.walk = walk
	}
}

// lookAhead is for when the list has first proved to leave out an ancestor. From then on every
// parent of a record is looked for, so that the full forms which are needed are pulled together.
func (s *Source) lookAhead() {
	if !s.hasGaps {
		s.hasGaps = true
		s.searchAgain()
	}
}

// reviewParked is for when a record's parent has been passed over and forgotten while the record
// waited for another. Those behind it have most likely lost theirs too, and would each find that
// out only after the one before had come in full form.
func (s *Source) reviewParked(now time.Time) {
	if s.lostParent && now.Sub(s.searchedAt) >= limit.HeadPatience {
		s.lostParent, s.searchedAt = false, now
		s.searchAgain()
	}
}

// latelyLostParent reports whether reviewParked has lately had reason to search again.
func (s *Source) latelyLostParent() bool { return s.pool.calledAt.Sub(s.searchedAt) < limit.DoubtTime }

// searchAgain has the parents of the records that wait for one looked for again.
func (s *Source) searchAgain() {
	for _, a := range s.parkedInOrder() {
		if a.waits == forParent {
			s.unpark(a)
			s.enqueue(a)
		}
	}
}

// walk is that of the arrival at the head, or nil if no such one waits for ancestors.
func (s *Source) walk() *carrying {
	if a := s.parked[s.list.Head()]; a != nil {
		return a.walk
	}
	return nil
}

// Backfilling reports whether the link's list waits for ancestors.
func (s *Source) Backfilling() bool { return s.walk() != nil }

// isFetching reports whether the link has a walk that has begun to ask.
func (s *Source) isFetching() bool { return s.Backfilling() && s.walk().number == s.asker }

// expireCache drops the ancestors that the link has sent, once no walk has needed them for a while.
func (s *Source) expireCache(now time.Time) {
	switch {
	case s.Backfilling():
		s.usedAt = now
	case now.Sub(s.usedAt) > limit.PassedPatience:
		s.cache.Clear()
		s.admitted, s.goals, s.gaps = nil, nil, nil
	}
}

// noteAdmitted remembers an ancestor, so that later answers can stop at it.
func (s *Source) noteAdmitted(i dag.Index) {
	const recent = 4 * wire.MaxHeld
	if len(s.admitted) == 2*recent {
		s.admitted = slices.Delete(s.admitted, 0, recent)
	}
	s.admitted = append(s.admitted, i)
}

// held names the last ancestor of each of the chains that the link has lately brought.
func (s *Source) held() (ids []op.ID) {
	var chains []dag.Chain
	for _, i := range slices.Backward(s.admitted) {
		e := s.pool.History.Entry(i)
		if len(ids) < wire.MaxHeld && !slices.Contains(chains, e.Author) {
			chains, ids = append(chains, e.Author), append(ids, e.ID)
		}
	}
	return ids
}

// uselessGap is how long a link is not asked again for an ancestor that it has not sent.
const uselessGap = time.Second

// Request returns the request for ancestors that is due, or nil. The caller must send it.
func (s *Source) Request(now time.Time) *wire.WantAncestors {
	walk := s.walk()
	if walk == nil || s.cache.Awaits() {
		return nil
	}
	needed, needs := walk.Needs()
	if !needs {
		return nil
	}
	isFirst := !s.isFetching()
	wasLeftOut := !isFirst && needed == s.needed
	if isFirst && s.mustWait(now, needed) || wasLeftOut && s.alone && now.Sub(s.answeredAt) < uselessGap {
		return nil
	}

	// Asking for the same again could bring the same answer for ever.
	ids := []op.ID{needed}
	switch {
	case isFirst:
		ids = appendNew(walk.Goals(wire.MaxWanted), s.laterGaps())
		s.asker, s.askedAt, s.goals, s.brought = walk.number, now, ids, 0
	case !wasLeftOut:
		ids = appendNew(walk.Goals(wire.MaxWanted), s.cache.Below())
	}
	s.needed, s.alone = needed, len(ids) == 1
	s.pool.Backfills++
	s.overflowing = nil // The request takes back every Unwanted.
	return s.cache.Request(ids, s.held(), s.makeRoom())
}

// appendNew appends the ids that are not there yet, as far as one request has room.
func appendNew(ids, more []op.ID) []op.ID {
	known := map[op.ID]bool{}
	all := slices.DeleteFunc(slices.Concat(ids, more), func(id op.ID) bool {
		wasKnown := known[id]
		known[id] = true
		return wasKnown
	})
	return all[:min(len(all), wire.MaxWanted)]
}

// noteGaps is for a record that must wait for a parent. Its other parents are known only while it is assembled.
func (s *Source) noteGaps(a *arrival) {
	if a.verified.Op() == nil || !s.pool.History.Wanted(a.form) {
		return
	}
	for _, parent := range a.unheld {
		if parent.Stage == missing.Dropped && len(s.gaps) < wire.MaxWanted {
			s.gaps = append(s.gaps, parent.ID)
		}
	}
}

// laterGaps lists the missing parents of the wanted operations that wait behind a list's head.
// Otherwise a colluder who carries cancelled operations in piece by piece would hold the list up
// for a round trip with each.
func (s *Source) laterGaps() (ids []op.ID) {
	p, known := s.pool, map[op.ID]bool{}
	add := func(parents []op.ID) {
		for _, id := range parents {
			if len(ids) < wire.MaxWanted && !known[id] && !s.cache.Has(id) && p.History.Find(id) == 0 {
				ids = append(ids, id)
			}
			known[id] = true
		}
	}
	add(s.gaps)
	s.gaps = nil
	for _, a := range s.parkedInOrder() {
		if a.record != nil || a.walk != nil || !p.History.Wanted(a.form) {
			continue
		}
		known[a.form.ID] = true
		add(a.form.Parents)
	}
	return ids
}

// makeRoom returns how much memory the link's cache may take. All share limit.AncestorsBytes. A link
// may use what the others leave, and take its equal share back from them.
func (s *Source) makeRoom() int {
	var others []*Source
	free := limit.AncestorsBytes
	for _, other := range s.pool.sources {
		if other != s && other.cache.Bytes() > 0 {
			others = append(others, other)
			free -= other.cache.Bytes()
		}
	}
	share := max(limit.AncestorsBytes/(1+len(others)), limit.LinkBytes+limit.HeadBytes)
	if free >= share {
		return free
	}
	for _, other := range others {
		other.cache.Trim(share)
	}
	return share
}

// mustWait reports whether the link is to leave an ancestor to the links that are fetching it.
//
// At first one is enough. Once the link has waited for limit.BackfillPatience it takes two, and
// twice as many for each second after that. Its time runs slower while the first is quick, and
// while the device's own line is full, since another link would then only take from the others.
// What it has waited counts for its later walks too, and is forgotten slowly. So whatever other
// links do, they take only seconds of its time at once, and a small part of it in the long run.
func (s *Source) mustWait(now time.Time, needed op.ID) bool {
	const (
		doubling, mostDoublings = time.Second, 8
		whileQuick, whileFull   = 4, 8 // how many times slower its time runs
		forgetting              = 4    // and how many times slower it runs back
		longestStep             = time.Second
	)
	fetchers, anyQuick := 0, false
	for _, other := range s.pool.sources {
		if other.isFetching() && (other.cache.Has(needed) || slices.Contains(other.goals, needed)) {
			fetchers++
			anyQuick = anyQuick || float64(other.brought) > limit.BackfillBytes*now.Sub(other.askedAt).Seconds()
		}
	}
	if fetchers == 0 {
		return false
	}
	elapsed, isEarly := now.Sub(s.waitedAt), s.waited < limit.BackfillPatience
	switch {
	case elapsed > longestStep: // It has not been waiting since.
		elapsed = -elapsed / forgetting
	case isEarly && anyQuick:
		elapsed /= whileQuick
	case !isEarly && s.pool.Congested:
		elapsed /= whileFull
	}
	s.waited = min(max(s.waited+elapsed, 0), limit.BackfillPatience+mostDoublings*doubling)
	s.waitedAt = now
	beyond := s.waited - limit.BackfillPatience
	return beyond < 0 || fetchers >= 2<<(beyond/doubling)
}

// ancestorBytesPerWaste is how many bytes of ancestors cost as much as checking one operation.
// Their signatures are checked only as they are admitted.
const ancestorBytesPerWaste = 1024

// OnAncestors takes a part of the answer to a request for ancestors.
func (s *Source) OnAncestors(now time.Time, m *wire.Ancestors) error {
	bytes := 0
	for _, encoded := range m.Ops {
		bytes += len(encoded)
	}
	s.Waste += 1 + bytes/ancestorBytesPerWaste
	s.brought, s.answeredAt = s.brought+bytes, now
	return s.cache.OnAncestors(m)
}
