package lthash

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func TestATallyAgreesWithAnAccumulator(t *testing.T) {
	for _, changes := range []int{0, 1, blockChanges, (blocksAtOnce+2)*blockChanges + 1} {
		var tally Tally
		var want Accumulator
		for i := range changes {
			element, added := sha256.Sum256(fmt.Append(nil, i)), i%3 > 0
			tally.Put(element, added)
			if added {
				want.Add(element)
			} else {
				want.Remove(element)
			}
		}
		for range 2 {
			if *tally.Sum() != want.Sum {
				t.Errorf("the sum of %d changes is wrong", changes)
			}
		}
	}
}
