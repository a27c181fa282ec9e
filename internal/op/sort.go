package op

import "slices"

// SortedIDs returns the ids in ascending order, in a new slice.
//
// Every operation that arrives has its hundred or so parents sorted. Ids are
// hashes, so dealing them out by their first byte leaves few out of place.
func SortedIDs(ids []ID) []ID {
	// Ids can be ground to share a byte, which must not make this quadratic.
	const crowded = 24
	sorted := make([]ID, len(ids))
	if len(ids) <= 4 {
		return insertionSorted(append(sorted[:0], ids...))
	}
	var next [256]uint32
	for i := range ids {
		if next[ids[i][0]]++; next[ids[i][0]] > crowded {
			copy(sorted, ids)
			slices.SortFunc(sorted, ID.Compare)
			return sorted
		}
	}
	var before uint32
	for b, count := range &next {
		next[b], before = before, before+count
	}
	for i := range ids {
		place := &next[ids[i][0]]
		sorted[*place] = ids[i]
		*place++
	}
	return insertionSorted(sorted)
}

func insertionSorted(ids []ID) []ID {
	for i := 1; i < len(ids); i++ {
		for j := i; j > 0 && less(&ids[j], &ids[j-1]); j-- {
			ids[j], ids[j-1] = ids[j-1], ids[j]
		}
	}
	return ids
}
