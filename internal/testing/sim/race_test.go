//go:build race

package sim

// A simulation has no goroutines of its own, so the race detector finds little
// here for all that it costs.
const (
	racing     = true
	fixedSeeds = 5
)
