package op

import (
	"math/bits"
	"slices"
)

// SortedIDs returns the ids in ascending order, in a new slice.
//
// Every operation that arrives has its parents sorted, and they are hundreds.
// Ids are hashes, so dealing them out by their first bits leaves few out of place.
func SortedIDs(ids []ID) []ID {
	const (
		mostBits = 11
		crowded  = 24 // ids can be ground to share bits, which must not make this quadratic
	)
	sorted := make([]ID, len(ids))
	width := min(bits.Len(uint(len(ids)))+1, mostBits)
	shift := uint(64-width) & 63
	var room [1 << mostBits]uint16 // crowded keeps the total within range
	next := room[:1<<width]
	for i := range ids {
		count := &next[ids[i].Word()>>shift]
		if *count++; *count > crowded {
			copy(sorted, ids)
			slices.SortFunc(sorted, ID.Compare)
			return sorted
		}
	}
	var before uint16
	for b, count := range next {
		next[b], before = before, before+count
	}
	for i := range ids {
		place := &next[ids[i].Word()>>shift]
		sorted[*place] = ids[i]
		*place++
	}
	return insertionSorted(sorted)
}

func insertionSorted(ids []ID) []ID {
	for i := 1; i < len(ids); i++ {
		if ids[i-1].Word() < ids[i].Word() { // spares most ids a call
			continue
		}
		for j := i; j > 0 && less(&ids[j], &ids[j-1]); j-- {
			ids[j], ids[j-1] = ids[j-1], ids[j]
		}
	}
	return ids
}
