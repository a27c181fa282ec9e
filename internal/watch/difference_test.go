package watch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func TestDifferenceRebuildsTheAnswerInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	answer := func() (rows [][]op.Value) {
		for range random.IntN(8) {
			rows = append(rows, []op.Value{op.Int(random.Int64N(4))})
		}
		return rows
	}
	for range 20_000 {
		before, after := answer(), answer()
		d := Diff(before, after)
		all := slices.Concat(before, d.Added)
		var rebuilt [][]op.Value
		for _, run := range d.Order {
			rebuilt = append(rebuilt, all[run[0]:run[0]+run[1]]...)
		}
		if !slices.EqualFunc(rebuilt, after, slices.Equal) {
			t.Fatalf("%v with %+v gives %v, not %v", before, d, rebuilt, after)
		}
		copies := map[op.Value]int{}
		for _, row := range all {
			copies[row[0]]++
		}
		for _, row := range slices.Concat(after, d.Removed) {
			copies[row[0]]--
		}
		for _, n := range copies {
			if n != 0 {
				t.Fatalf("%+v is not the difference between %v and %v", d, before, after)
			}
		}
	}
}
