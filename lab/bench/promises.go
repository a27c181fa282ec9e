//go:build linux

package bench

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// promisedConvergence is how long honest replicas may take to converge once writes stop.
const promisedConvergence = 30 * time.Second

// reportPromises says whether every saved write was kept, and whether the replicas converged in time.
func (s *Summary) reportPromises(r *Result) {
	var saved, lost int
	for _, f := range s.facts {
		if f.Op == (op.ID{}) {
			continue
		}
		saved++
		if len(f.Times) == 0 {
			lost++
		}
	}
	seconds := s.converged(s.lastSaved())
	r.Set("writes_saved", saved)
	r.Set("writes_lost", lost)
	r.Set("converge_s", seconds)
	r.Set("converged_in_30_s", seconds <= promisedConvergence.Seconds())
}

// lastSaved is the time of the run at which the last write was answered.
func (s *Summary) lastSaved() (last time.Duration) {
	for _, f := range s.facts {
		last = max(last, f.Saved-s.byNode[s.plan[f.N].Origin].on.ahead)
	}
	return last
}
