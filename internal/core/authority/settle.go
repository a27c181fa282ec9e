package authority

import (
	"container/heap"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A revision is the work that remains after some grants have changed.
//
// The verdict on an operation depends only on its grants, and its effects fall only on
// grants of lower rank. So the ranks are revised from the top down, and each operation is
// judged when the lowest of its grants has its turn, and can change no more.
type revision struct {
	before map[accountKey]reach // what each touched grant had allowed on each of its chains
	ranks  []rankWork
	spent  map[counterKey]uint64 // the change to each Account.Live, modulo 2^64
}

type counterKey struct {
	accountKey
	counter Counter
}

type rankWork struct {
	touched  []accountKey
	deferred []Pos // operations that use a grant of a higher rank too, and were met then
}

func (r *revision) at(rank int) *rankWork {
	for len(r.ranks) <= rank {
		r.ranks = append(r.ranks, rankWork{})
	}
	return &r.ranks[rank]
}

// touch must precede any change to what a grant allows. A grant that is not made allows
// nothing either way.
func (s *State) touch(id GrantID) {
	if g, made := s.Grant(id); made {
		s.touchAt(id, g.Rank)
	}
}

func (s *State) touchAt(g GrantID, rank int) {
	r := &s.revision
	for c := range s.accounts.of(g) {
		key := accountKey{g, c}
		if _, touched := r.before[key]; touched {
			continue
		}
		if r.before == nil {
			r.before, r.spent = map[accountKey]reach{}, map[counterKey]uint64{}
		}
		r.before[key] = s.reach(g, c)
		work := r.at(rank)
		work.touched = append(work.touched, key)
	}
}

// Settle gives their effects to the barriers and marks that have been appended, and
// revises every verdict that follows. Its cost follows the net change.
func (s *State) Settle() {
	for _, a := range s.pending {
		if a.Kind == op.KindProof || !s.cancelled.Has(a.Pos) {
			s.enact(a, true)
		}
	}
	for _, a := range s.arrived {
		s.putArrival(a)
	}
	s.pending, s.pendingMarks, s.arrived = nil, nil, nil
	s.revise()
}

func (s *State) revise() {
	r := &s.revision
	for rank := 0; rank < len(r.ranks) && !s.stopped; rank++ {
		var walks walkHeap
		for _, key := range r.ranks[rank].touched {
			before, after := r.before[key], s.reach(key.grant, key.chain)
			walks = s.appendWalks(walks, key, before, after, false)
			walks = s.appendWalks(walks, key, after, before, true)
		}
		s.walk(walks, rank)
		for _, p := range r.ranks[rank].deferred {
			if s.stopped {
				break
			}
			o := s.log.Op(p)
			s.setVerdict(o, s.Allows(o))
		}
	}
	if len(r.spent) > 0 && !s.foreseeing {
		s.accounts.adjust(r.spent)
	}
	*r = revision{}
}

func (a *accounts) adjust(live map[counterKey]uint64) {
	for key, change := range live {
		account := a.byChain.get(key.accountKey)
		account.Live[key.counter] += change
		a.noteCost(key.accountKey, key.counter, change)
		a.byChain.set(key.accountKey, account)
	}
}

// A walk goes back along one branch, over operations whose verdicts may have changed.
type walk struct {
	at    Pos
	floor Pos // it ends before this position
	// Grant allows all of those operations if allowed is set, and otherwise none. It is
	// zero if that is not known.
	grant   GrantID
	allowed bool
}

// appendWalks covers the operations that one reach has and another lacks. Allowed says
// whether the first is what the grant allows now.
func (s *State) appendWalks(walks []walk, key accountKey, has, lacks reach, allowed bool) []walk {
	exact := has.keptBy.isEmpty() && lacks.keptBy.isEmpty()
	if has == lacks && exact {
		return walks
	}
	account := s.accounts.byChain.get(key)
	for _, tip := range s.ends(key.chain, has) {
		w := walk{at: tip, floor: account.first - 1}
		if exact {
			w.floor = max(w.floor, s.lastWithin(key.chain, lacks, tip))
			w.grant, w.allowed = key.grant, allowed
		}
		if !s.log.Forked(key.chain) {
			w.at = min(w.at, account.last)
		}
		if w.at > w.floor {
			walks = append(walks, w)
		}
	}
	return walks
}

// ends is the last operations of a reach's branches. Some may be zero.
func (s *State) ends(c Chain, r reach) []Pos {
	if r.all {
		return s.log.Tips(c)
	}
	ends := r.tips[:]
	if r.through > 0 {
		for _, tip := range s.log.Tips(c) {
			ends = append(ends, s.lastWithin(c, reach{through: r.through}, tip))
		}
	}
	return ends
}

// walk takes all walks together, from the latest position down. So it reads each block of
// the log's index once, and walks that meet go on as one.
func (s *State) walk(walks walkHeap, rank int) {
	heap.Init(&walks)
	steps := 0
	for last := Pos(0); len(walks) > 0 && !s.stopped; {
		w := &walks[0]
		if w.at == last || w.at <= w.floor {
			heap.Pop(&walks)
			continue
		}
		o := s.log.Op(w.at)
		if len(o.Uses) == 1 && o.Uses[0] == w.grant {
			s.setVerdict(o, w.allowed)
		} else {
			s.judgeOrDefer(o, rank)
		}
		last, w.at = w.at, o.Prev
		heap.Fix(&walks, 0)
		if steps++; steps%stepsPerGrant == 0 && s.stop != nil {
			s.stopped = s.stopped || s.stop(1)
		}
	}
}

// stepsPerGrant is how many operations a walk judges in about the time that it takes to make or unmake one grant.
const stepsPerGrant = 8

func (s *State) judgeOrDefer(o Op, rank int) {
	lowest := 0
	for _, id := range o.Uses {
		g, made := s.Grant(id)
		if !made && id != Founders {
			s.setVerdict(o, false) // If the grant is made later, a walk comes here again.
			return
		}
		lowest = max(lowest, g.Rank)
	}
	if lowest > rank {
		work := s.revision.at(lowest)
		work.deferred = append(work.deferred, o.Pos)
		return
	}
	s.setVerdict(o, s.Allows(o))
}

func (s *State) setVerdict(o Op, live bool) {
	if s.cancelled.Has(o.Pos) != live {
		return
	}
	s.cancelled.Put(o.Pos, !live)
	for _, g := range o.Uses {
		if g != Founders {
			s.revision.spent[counterKey{accountKey{g, o.Chain}, o.Counter}] += uint64(sign(live)) * o.Cost
		}
	}
	if IsAct(o.Kind) && !s.hidden.Has(o.Pos) {
		s.enact(s.log.Act(o.Pos), live)
	} else if o.Kind == op.KindRevocation {
		s.reviseLapsed(o.Pos)
	}
}

// A walkHeap has the latest position on top, and of those the walk that goes furthest.
type walkHeap []walk

func (h walkHeap) Len() int      { return len(h) }
func (h walkHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *walkHeap) Push(w any)   { *h = append(*h, w.(walk)) }

func (h walkHeap) Less(i, j int) bool {
	return h[i].at > h[j].at || h[i].at == h[j].at && h[i].floor < h[j].floor
}

func (h *walkHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// Foresee finds the verdicts that there would be under an assumption, whose acts' positions must follow
// the log's last. It changes nothing, and the result has no true hash. It gives up if that
// takes more work than making or unmaking so many grants.
//
// Unless it gives up, it calls inspect with the verdicts, while the state is as they say. Of the grants
// that nothing has used, only those of the watched keys are then up to date.
func (s *State) Foresee(a Assumption, budget int, watched func(op.Key) bool, inspect func(Verdicts)) (done bool) {
	point := s.Savepoint()
	log, changes := s.log, s.changes
	s.log, s.sums.paused, s.foreseeing = foreseenLog{log, a.Acts}, true, true
	s.stop = func(work int) bool {
		budget -= work
		return budget < 0
	}
	s.watched = watched
	s.assume(a)
	foreseen := s.Verdicts()
	done = !s.stopped
	if done {
		inspect(foreseen)
	}
	s.log, s.sums.paused, s.foreseeing = log, false, false
	s.stop, s.stopped, s.watched = nil, false, nil
	s.Rollback(point)
	s.changes = changes
	return done
}

// A foreseenLog is a log, and some acts that are to follow it.
type foreseenLog struct {
	Log
	acts []*Act
}

func (l foreseenLog) Act(p Pos) *Act {
	for _, a := range l.acts {
		if a.Pos == p {
			return a
		}
	}
	return l.Log.Act(p)
}

// LateMarks lists, in no order, the operations that came after a barrier whose mark they fit.
// It leaves out those of revocations that do not stand.
func (s *State) LateMarks() (late []Pos) {
	for _, state := range s.marks.entries.All() {
		for e := range state.by.values {
			if e.by < state.at {
				late = append(late, state.at)
				break
			}
		}
	}
	return late
}

// Rewind turns a Clone into the verdicts of a past view. The barriers at those positions
// cease to count, and no mark has come that only an operation in unseen fits.
func (s *State) Rewind(barriers []Pos, unseen bitmap.Set) {
	s.hidden = bitmap.Set{}.With(barriers, nil)
	for _, p := range barriers {
		if a := s.log.Op(p); a.Kind == op.KindProof || !s.cancelled.Has(p) {
			s.enact(s.log.Act(p), false)
		}
	}
	for m, state := range s.marks.entries.All() {
		if unseen.Has(state.at) {
			s.putArrival(arrival{mark: m})
		}
	}
	s.revise()
}

// Omit takes the grants and proofs that the acts at those positions made out of the hash
// of a state that has been rewound. Nothing but Verdicts may follow.
func (s *State) Omit(acts []Pos) {
	for _, p := range acts {
		kind := s.log.Op(p).Kind
		if s.cancelled.Has(p) || kind != op.KindGrants && kind != op.KindProof {
			continue
		}
		a := s.log.Act(p)
		if kind == op.KindProof && !a.Unhashed {
			s.sums.put(a.Partition, a.ID, false)
		}
		for _, g := range a.Makes {
			if s.endingsOf(g.ID).isEmpty() {
				s.putLive(g, a.ID, false)
			}
		}
	}
}
