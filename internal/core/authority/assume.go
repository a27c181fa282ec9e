package authority

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A barrier that makes or unmakes a million grants takes seconds to settle. That work can be done
// on a Clone, before the barrier is in the log, by assuming it. The Clone then takes in what has been
// appended meanwhile, the barrier included, and retracts the assumption. A State depends only on the
// set of its acts, so the result is the same as without the assumption, and the last two steps change little.

// An Assumption is some live barriers that are not in the log, and some marks that are about to come.
type Assumption struct {
	Acts  []*Act
	Marks map[op.Mark]Pos // each with its operation's prev, or zero
}

// assume makes the assumption pending.
func (s *State) assume(a Assumption) {
	s.pending = a.Acts
	for _, m := range slices.SortedFunc(maps.Keys(a.Marks), op.Mark.Compare) {
		s.arrived = append(s.arrived, arrival{mark: m, pos: a.Marks[m], foreseen: true})
	}
}

// Assume gives a settled Clone the effects of an assumption, whose acts must have ascending positions
// that the log will not reach before Retract. If stop returns true it gives up, and the Clone is of no use.
func (s *State) Assume(a Assumption, stop func() bool) (v Verdicts, done bool) {
	log := s.log
	s.log, s.stop = foreseenLog{log, a.Acts}, func(int) bool { return stop() }
	if len(a.Acts) > 0 {
		s.assumedFrom = a.Acts[0].Pos
	}
	s.assume(a)
	v = s.Verdicts()
	s.log, s.stop = log, nil
	s.Commit()
	return v, !s.stopped
}

// SetLog has a Clone read a longer prefix of the same log.
func (s *State) SetLog(log Log) { s.log = log }

// Retract takes away what was assumed, and settles the state. Original is the State that this
// was cloned from, and whose place it is to take.
func (s *State) Retract(a Assumption, original *State) {
	s.Settle()
	for _, act := range a.Acts {
		if act.Kind != op.KindProof {
			s.enact(act, false)
			continue
		}
		s.touch(act.Suspends)
		s.proofs.set(act.Suspends, s.proofs.get(act.Suspends).without(uint64(act.Pos)))
	}
	s.assumedFrom = 0
	for _, m := range slices.SortedFunc(maps.Keys(a.Marks), op.Mark.Compare) {
		if s.marks.get(m).foreseen {
			s.putArrival(arrival{mark: m, pos: s.log.Locate(m)})
		}
	}
	s.revise()
	s.changes += original.changes + 1 // It must differ from every count that the original has given.
}

// isAssumed reports whether the act at p is only assumed, so that it has no verdict of its own.
func (s *State) isAssumed(p Pos) bool { return s.assumedFrom != 0 && p >= s.assumedFrom }

// spend counts the work of an act that gains or loses its effect, in grants, and may stop the revision.
func (s *State) spend(a *Act) {
	if s.stop == nil {
		return
	}
	const readingWork = 2
	work := readingWork + len(a.Makes)
	for _, target := range a.Revokes {
		work += len(target.Grants)
	}
	s.stopped = s.stopped || s.stop(work)
}
