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
	// Most changes leave the end as it was, and most other rows in their places.
	shorter, tail := min(len(before), len(after)), 0
	for tail < shorter && slices.Equal(before[len(before)-1-tail], after[len(after)-1-tail]) {
		tail++
	}
	end := len(before) - tail

	stayed, unmatched := make([]bool, end), map[string][]int{}
	for i, row := range before[:end] {
		if stayed[i] = i < shorter-tail && slices.Equal(row, after[i]); !stayed[i] {
			key := rowKey(row)
			unmatched[key] = append(unmatched[key], i)
		}
	}
	d := Difference{Added: [][]op.Value{}, Removed: [][]op.Value{}, Order: [][2]int{}}
	kept := slices.Clone(stayed)
	for i, row := range after[:len(after)-tail] {
		if i < end && stayed[i] {
			d.take(i, 1)
			continue
		}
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
	for i, row := range before[:end] {
		if !kept[i] {
			d.Removed = append(d.Removed, row)
		}
	}
	return d
}

func rowKey(row []op.Value) string {
	key := make([]byte, 0, 128)
	for _, v := range row {
		key = op.AppendValue(key, v)
	}
	return string(key)
}
