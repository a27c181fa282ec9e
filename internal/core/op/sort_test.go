package op

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAppendSorted(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, n := range []int{0, 1, 2, 4, 5, 24, 25, 100, 1024, 70_000} {
		for _, sharedBytes := range []int{0, 1, 8, 31, 32} {
			ids := make([]ID, n)
			for i := range ids {
				random.Read(ids[i][sharedBytes:])
			}
			given := slices.Clone(ids)
			if !slices.Equal(AppendSorted(nil, ids), slices.SortedFunc(slices.Values(given), ID.Compare)) {
				t.Errorf("%d ids that share %d bytes are out of order", n, sharedBytes)
			}
			if !slices.Equal(ids, given) {
				t.Errorf("%d ids that share %d bytes were changed in place", n, sharedBytes)
			}
		}
	}
}
