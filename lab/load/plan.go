//go:build linux

// Package load plays the clients: it writes on a schedule that no answer can
// slow down, keeps live queries open, and notes when each operation shows.
package load

import (
	"math/rand/v2"
	"time"

	"tidewatch.example/tidewatch/lab/flood"
)

// A Planned is a write, and when and where it is due.
type Planned struct {
	flood.Write
	Due    time.Duration // from the start of the run
	Origin int           // a seat
}

// Plan draws a whole run's writes. Origins take turns, in a new order each round.
func Plan(rng *rand.Rand, pools *flood.Pools, origins []int, rate float64, length time.Duration) []Planned {
	traffic := flood.NewGenerator(rng, pools.Clone())
	plan := make([]Planned, int(rate*length.Seconds()))
	var round []int
	for i := range plan {
		if i%len(origins) == 0 {
			round = rng.Perm(len(origins))
		}
		due := (float64(i) + rng.Float64()) / rate
		plan[i] = Planned{traffic.Next(), time.Duration(due * float64(time.Second)), origins[round[i%len(origins)]]}
	}
	return plan
}
