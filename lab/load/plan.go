//go:build linux

// Package load plays the clients: it writes on a schedule that no answer can
// slow down, keeps live queries open, and notes when each operation shows.
package load

import (
	"iter"
	"math/rand/v2"
	"time"

	"tidewatch.example/tidewatch/lab/flood"
)

// A Planned is a write, and when and where it is due.
type Planned struct {
	flood.Write
	Due    time.Duration // from the start of the run
	Origin int           // a node
	// Reach is the group whose followers get it, or flood.AllGroups. It outlasts the Changes.
	Reach  int
	Author int // whose key signs it: the same number, unless it is Remote
}

// Reaches reports whether a replica that follows a group, or flood.AllGroups, should get the write.
func (p *Planned) Reaches(group int) bool {
	return group == p.Reach || group == flood.AllGroups || p.Reach == flood.AllGroups
}

// Remote reports whether the write is made by another key than its origin's, which
// only sees what that replica shows.
func (p Planned) Remote() bool { return p.Author != p.Origin }

// An Origin is a writer and what its grant allows.
type Origin struct {
	Node, Author int
	Group        int // or flood.AllGroups
	Coordinator  bool
}

// Everywhere makes origins of nodes whose grants cover every group.
func Everywhere(nodes []int) []Origin {
	origins := make([]Origin, len(nodes))
	for i, node := range nodes {
		origins[i] = Origin{Node: node, Author: node, Group: flood.AllGroups, Coordinator: true}
	}
	return origins
}

// A Period is a part of a run, from From up to To. The zero Period is empty.
type Period struct{ From, To time.Duration }

// Has reports whether a time of the run is in the period.
func (p Period) Has(t time.Duration) bool { return p.From <= t && t < p.To }

// Length is how long the period lasts.
func (p Period) Length() time.Duration { return p.To - p.From }

// A Schedule says when writes are due.
type Schedule struct {
	Rate   float64 // a second, over all origins
	Length time.Duration
	// Even spaces the writes evenly, and has the origins take turns. Otherwise they
	// arrive as a Poisson process, each at an origin that is drawn afresh.
	Even bool
	// During Surge the rate is SurgeFactor times as high.
	Surge       Period
	SurgeFactor float64
}

// WritesBy is how many writes to expect up to a time.
func (s Schedule) WritesBy(t time.Duration) float64 { return s.Rate * s.progress(min(t, s.Length)) }

// progress is how many seconds' worth of writes at the plain rate are due by a time.
func (s Schedule) progress(t time.Duration) float64 {
	surged := max(0, min(t, s.Surge.To)-s.Surge.From)
	return t.Seconds() + surged.Seconds()*(s.SurgeFactor-1)
}

// due is the inverse of progress.
func (s Schedule) due(progress float64) time.Duration {
	surgeBegins, surgeEnds := s.progress(s.Surge.From), s.progress(s.Surge.To)
	seconds := progress
	switch {
	case progress >= surgeEnds:
		seconds = s.Surge.To.Seconds() + progress - surgeEnds
	case progress > surgeBegins:
		seconds = s.Surge.From.Seconds() + (progress-surgeBegins)/s.SurgeFactor
	}
	return time.Duration(seconds * float64(time.Second))
}

// turns yields when each write is due, and which of so many origins makes it.
func (s Schedule) turns(rng *rand.Rand, origins int) iter.Seq2[time.Duration, int] {
	return func(yield func(time.Duration, int) bool) {
		var round []int
		var arrivals float64
		for n := 0; s.Rate > 0; n++ {
			var origin int
			if s.Even {
				if n%origins == 0 {
					round = rng.Perm(origins)
				}
				arrivals = float64(n) + rng.Float64()
				origin = round[n%origins]
			} else {
				arrivals += rng.ExpFloat64()
				origin = rng.IntN(origins)
			}
			due := s.due(arrivals / s.Rate)
			if due >= s.Length || !yield(due, origin) {
				return
			}
		}
	}
}

// Plan draws a whole run's writes, in order. Each is in its origin's group. One that
// a volunteer may not make passes to a coordinator there, so every group that has an
// origin must have one.
func (s Schedule) Plan(rng *rand.Rand, pools *flood.Pools, origins []Origin) iter.Seq[Planned] {
	coordinators := map[int][]Origin{}
	for _, o := range origins {
		if o.Coordinator {
			coordinators[o.Group] = append(coordinators[o.Group], o)
		}
	}
	return func(yield func(Planned) bool) {
		traffic := flood.NewGenerator(rng, pools.Clone())
		for due, i := range s.turns(rng, len(origins)) {
			origin := origins[i]
			group := origin.Group
			if group == flood.AllGroups {
				group = traffic.Group()
			}
			write := traffic.NextIn(group)
			if write.Coordinator && !origin.Coordinator {
				able := coordinators[group]
				origin = able[rng.IntN(len(able))]
			}
			planned := Planned{Write: write, Due: due, Origin: origin.Node, Author: origin.Author, Reach: group}
			if write.InRoot() {
				planned.Reach = flood.AllGroups
			}
			if !yield(planned) {
				return
			}
		}
	}
}
