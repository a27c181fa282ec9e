package ledgertest

import (
	"math/rand/v2"

	"tidewatch.example/tidewatch/internal/core/op"
)

// RandomCause makes up a small cause, of any shape, from the operations that choose gives.
func RandomCause(rng *rand.Rand, choose func() op.ID) op.Cause {
	cause := make(op.Cause, 1+rng.IntN(2))
	for i := range cause {
		cause[i] = make([]op.Term, []int{0, 1, 1, 1, 2, 2}[rng.IntN(6)])
		for k := range cause[i] {
			cause[i][k] = op.Term{Op: choose(), Cancelled: rng.IntN(4) == 0}
		}
	}
	return cause
}
