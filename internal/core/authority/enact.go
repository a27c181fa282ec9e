package authority

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file gives each kind of act its effect, and takes that away again. Whatever is
// about to change what a grant allows calls touch first, so that Settle can revise the
// verdicts on the operations that use the grant.

// enact gives an act its effect if on is set, and otherwise takes that away.
func (s *State) enact(a *Act, on bool) {
	s.changes++
	s.spend(a)
	switch a.Kind {
	case op.KindGenesis:
		s.makers.set(a.ID, a.Pos)
		s.sums.put(schema.Root, op.GrantRef{Op: a.ID}.ID(), true)
	case op.KindGrants:
		s.makers.set(a.ID, when(on, a.Pos))
		makes := slices.All(a.Makes)
		if !on {
			makes = slices.Backward(a.Makes) // Taking a list's last grant is cheaper than taking its first.
		}
		for _, g := range makes {
			s.putGrant(g, a.ID, on)
		}
	case op.KindRevocation:
		r := s.revocations.get(a.Pos)
		r.enacted = on
		s.putRevocation(a.Pos, r, a)
	case op.KindWithdrawal:
		r := s.revocations.get(a.Withdraws)
		r.withdrawals += sign(on)
		s.putRevocation(a.Withdraws, r, nil)
	case op.KindProof:
		s.touch(a.Suspends)
		s.putProof(a.Suspends, proof{a.Pos, a.Partition, on, a.Unhashed})
		s.reviseProofs(a.Suspends)
	case op.KindSchema:
		s.putMarks(&ending{by: a.Pos, marks: a.Marks}, on)
	}
}

// when is value if on is set, and otherwise zero.
func when[T any](on bool, value T) (result T) {
	if on {
		return value
	}
	return result
}

func sign(on bool) int {
	if on {
		return 1
	}
	return -1
}

// putGrant makes a grant, or unmakes it. Maker is the id of its operation.
func (s *State) putGrant(g Grant, maker op.ID, made bool) {
	if s.foreseeing && s.accounts.latest.get(g.ID) == 0 && s.proofs.get(g.ID) == nil && !s.watched(g.Key) {
		return // No verdict rests on it.
	}
	s.touchAt(g.ID, g.Rank)
	if made {
		s.grants.set(g.ID, storedGrant{g.Key, s.terms.number(sharedTerms{g.Terms, g.Under})})
		s.topUps.put(g, true)
	}
	if g.Base != 0 {
		s.noteToggled(g.ID)
	}
	if g.Partition == schema.Root {
		s.groups.set(g.Scope, s.groups.get(g.Scope)+sign(made))
	}
	if !s.endingsOf(g.ID).isEmpty() {
		s.putEnded(g, made)
	} else {
		s.putLive(g, maker, made)
	}
	if !made {
		s.grants.set(g.ID, storedGrant{}) // The lists have needed it until now.
		s.topUps.put(g, false)
	}
	s.reviseProofs(g.ID)
}

// putLive counts a grant among the live ones, or stops doing so.
func (s *State) putLive(g Grant, maker op.ID, live bool) {
	s.putHolding(g, live)
	s.enrolled.set(g.Under, s.enrolled.get(g.Under)+sign(live))
	if !s.sums.paused {
		s.sums.put(g.Partition, op.GrantRef{Op: maker, Index: uint32(g.ID.Index())}.ID(), live)
	}
}

// reviseProofs brings the verdicts on a grant's proofs up to date. A proof is live if the
// grant is made. It is in force if, besides, no revocation has said what to keep.
func (s *State) reviseProofs(g GrantID) {
	for p := range s.proofs.get(g).values {
		if s.isAssumed(p.pos) {
			continue
		}
		live := s.isMade(g)
		if live == s.cancelled.Has(p.pos) {
			s.cancelled.Put(p.pos, !live)
			if !p.unhashed {
				s.sums.put(p.partition, s.log.ID(p.pos), live)
			}
		}
		s.lapsed.Put(p.pos, live && (!p.enacted || !s.endingsOf(g).isEmpty()))
	}
}

// putRevocation changes what is known of the revocation at p. Act is that revocation, or
// nil if it is not at hand.
func (s *State) putRevocation(p Pos, now revocationState, act *Act) {
	stood := s.revocations.get(p).stands()
	s.revocations.set(p, now)
	s.reviseLapsed(p)
	if now.stands() == stood {
		return
	}
	if act == nil {
		act = s.log.Act(p)
	}
	marks := map[op.Key][]op.Mark{}
	for _, m := range act.Marks {
		marks[m.Author] = append(marks[m.Author], m)
	}
	for _, target := range act.Revokes {
		e := &ending{by: p, partition: act.Partition, grants: target.Grants, cut: target.Cut, marks: marks[target.Key]}
		s.putEnding(e, now.stands())
		s.putMarks(e, now.stands())
	}
}

// reviseLapsed notes whether the revocation at p is live without standing.
func (s *State) reviseLapsed(p Pos) {
	if s.isAssumed(p) {
		return
	}
	s.lapsed.Put(p, !s.cancelled.Has(p) && !s.revocations.get(p).stands())
}

// putEnding adds an ending to each of its grants, or removes it from them.
func (s *State) putEnding(e *ending, stands bool) {
	shared := leaf(uint64(e.by), e)
	for _, id := range e.grants {
		affected := s.withTopUps(id)
		wasLive := make([]bool, len(affected))
		for i, g := range affected {
			s.touch(g)
			s.forgetReaches(g, s.endings.get(id), e.by)
			wasLive[i] = s.endingsOf(g).isEmpty()
		}
		after := s.endings.get(id).without(shared.key)
		if stands {
			after = after.with(shared)
		}
		s.endings.set(id, after)
		for i, g := range affected {
			if isLive := s.endingsOf(g).isEmpty(); isLive != wasLive[i] {
				s.putRevoked(g, !isLive)
			}
		}
	}
}

func (s *State) noteToggled(id GrantID) {
	if s.toggled == nil {
		s.toggled = map[GrantID]bool{}
	}
	s.toggled[id/wordBits] = true
}

// putRevoked notes that a grant has gained its first standing revocation, or lost its last.
func (s *State) putRevoked(id GrantID, revoked bool) {
	s.noteToggled(id)
	if g, made := s.Grant(id); made {
		s.putLive(g, s.log.ID(id.Pos()), !revoked)
		s.putEnded(g, revoked)
	}
	s.reviseProofs(id)
}

// putMarks starts or stops watching for the operations that fit an ending's marks.
func (s *State) putMarks(e *ending, on bool) {
	shared := leaf(uint64(e.by), e)
	for _, m := range e.marks {
		state := s.marks.get(m)
		if state.by == nil {
			state.at = s.log.Locate(m)
		}
		state.by = state.by.without(shared.key)
		if on {
			state.by = state.by.with(shared)
		}
		s.putMarked(state, state.by != nil)
		s.marks.set(m, when(state.by != nil, state))
	}
}

// putMarked counts the operation that fits a mark among the marked ones, or stops doing so. The
// prev that stands in for a foreseen one fits a mark of its own, or none.
func (s *State) putMarked(state markState, marked bool) {
	if state.at != 0 && !state.foreseen {
		s.marked.set(state.at, marked)
	}
}

// putArrival notes that an operation fits a mark, or with a position of zero, that none does.
func (s *State) putArrival(a arrival) {
	m, p := a.mark, a.pos
	state := s.marks.get(m)
	if state.by == nil || state.at == p && state.foreseen == a.foreseen {
		return
	}
	s.changes++
	for e := range state.by.values {
		for _, id := range e.grants {
			for _, affected := range s.withTopUps(id) {
				s.touch(affected)
			}
		}
	}
	arrived := markState{state.by, p, a.foreseen}
	s.putMarked(state, false)
	s.putMarked(arrived, true)
	s.marks.set(m, arrived)
	// Reaches are remembered by node, so those that rested on the mark need new nodes.
	for e := range state.by.values {
		s.putEnding(e, true)
	}
}
