package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Whoever signs a proposal last can hold it back, and a policy change bars the writes that were made meanwhile. So from
// rules 3 on, a succession that retires a key disarms the policy changes that are concurrent with it, and those bar nothing.
// The rule cannot ask whether the retired key signed, since the seal is outside the id.
//
// A succession can be held back too. So it leaves alone a change that comes before or after a rival: a succession that
// is concurrent with the first.

// disarmingRules is the first rules number under which a succession disarms.
const disarmingRules = 3

func (so *schemaOp) isConcurrentWith(other *schemaOp) bool {
	return !so.past.has(other.number) && !other.past.has(so.number)
}

// disarmedAmong is the policy changes in a set of versions that the successions in the set disarm.
func (s *schemas) disarmedAmong(set versionSet) (disarmed versionSet) {
	var successions, changes []*schemaOp
	for _, so := range s.all {
		switch v := so.version; {
		case !set.has(so.number):
		case v.Succession != nil:
			successions = append(successions, so)
		case v.IsBarrier() && v.Raise == 0:
			changes = append(changes, so)
		}
	}
	for _, change := range changes {
		ordered := slices.DeleteFunc(slices.Clone(successions), change.isConcurrentWith)
		disarms := func(succession *schemaOp) bool {
			return succession.canDisarm && succession.isConcurrentWith(change) && !slices.ContainsFunc(ordered, succession.isConcurrentWith)
		}
		if slices.ContainsFunc(successions, disarms) {
			disarmed = disarmed.with(change.number)
		}
	}
	return disarmed
}

// DisarmedPolicy is a disarmed policy change that no armed one descends from, if there is any. Until one
// does, a write escapes the change's policies by leaving the change out of its past.
func (r Roster) DisarmedPolicy() (change op.ID, found bool) {
	s := &r.l.source.schemas
	var enforced versionSet
	for _, so := range slices.Backward(s.all) {
		switch {
		case enforced.has(so.number):
		case s.disarmed.has(so.number):
			return so.version.Op, true
		case so.version.IsBarrier():
			enforced = enforced.union(so.past)
		}
	}
	return op.ID{}, false
}
