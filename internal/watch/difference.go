package watch

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A Difference turns one answer of a live query into the next.
type Difference struct {
	// Added and Removed compare the answers as multisets. A changed row is in both.
	Added, Removed [][]op.Value
	// Order spells out the new answer as runs of {start, length}. They index the
	// old answer's rows followed by Added.
	Order [][2]int
}

// take appends a run to the order, joining it to the last if they are adjacent.
func (d *Difference) take(start, length int) {
	if length == 0 {
		return
	}
	if last := len(d.Order) - 1; last >= 0 && d.Order[last][0]+d.Order[last][1] == start {
		d.Order[last][1] += length
		return
	}
	d.Order = append(d.Order, [2]int{start, length})
}

// Diff compares two answers of a live query.
func Diff(before, after [][]op.Value) Difference {
	// Most changes leave both ends as they were.
	shorter := min(len(before), len(after))
	head, tail := 0, 0
	for head < shorter && slices.Equal(before[head], after[head]) {
		head++
	}
	for head+tail < shorter && slices.Equal(before[len(before)-1-tail], after[len(after)-1-tail]) {
		tail++
	}
	end := len(before) - tail

	unmatched := make(map[string][]int, end-head)
	for i := head; i < end; i++ {
		key := rowKey(before[i])
		unmatched[key] = append(unmatched[key], i)
	}
	d := Difference{Added: [][]op.Value{}, Removed: [][]op.Value{}, Order: [][2]int{}}
	kept := make([]bool, end)
	d.take(0, head)
	for _, row := range after[head : len(after)-tail] {
		key := rowKey(row)
		if same := unmatched[key]; len(same) > 0 {
			d.take(same[0], 1)
			kept[same[0]] = true
			unmatched[key] = same[1:]
		} else {
			d.take(len(before)+len(d.Added), 1)
			d.Added = append(d.Added, row)
		}
	}
	d.take(end, tail)
	for i := head; i < end; i++ {
		if !kept[i] {
			d.Removed = append(d.Removed, before[i])
		}
	}
	return d
}

func rowKey(row []op.Value) string {
	var key []byte
	for _, v := range row {
		key = op.AppendValue(key, v)
	}
	return string(key)
}
