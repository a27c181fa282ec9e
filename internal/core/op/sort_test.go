package op

import (
	"crypto/sha256"
	"fmt"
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

func BenchmarkAppendSorted(b *testing.B) {
	ids := make([]ID, 4096)
	for i := range ids {
		ids[i] = sha256.Sum256([]byte{byte(i), byte(i >> 8)})
	}
	for _, count := range []int{12, 138, 390} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			var sorted []ID
			for i := 0; b.Loop(); i++ {
				sorted = AppendSorted(sorted[:0], ids[i*401%3000:][:count])
			}
		})
	}
}
