package op

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// AppendSorted appends ids to dst, which they must not overlap, in ascending order.
//
// Every operation that arrives has its parents sorted, and they are hundreds. Ids are
// hashes, so a radix sort on their first two bytes leaves hardly any out of place.
func AppendSorted(dst, ids []ID) []ID {
	const few = 10
	dst = slices.Grow(dst, len(ids))[:len(dst)+len(ids)]
	sorted := dst[len(dst)-len(ids):]
	if few < len(ids) && len(ids) <= limit.Parents {
		sortByTwoBytes(sorted, ids)
	} else {
		copy(sorted, ids)
	}
	// Ids can be ground to share their first bytes, which must not make this quadratic.
	if !insertionSort(sorted, few*few) {
		slices.SortFunc(sorted, ID.Compare)
	}
	return dst
}

// sortByTwoBytes fills sorted with ids, in the order of their first two bytes.
func sortByTwoBytes(sorted, ids []ID) {
	// For each value of a byte, these count the ids that have it, and then give the next such id's place.
	var first, second [256]uint32
	for i := range ids {
		first[ids[i][0]]++
		second[ids[i][1]]++
	}
	var firstSum, secondSum uint32
	for b := range 256 {
		first[b], firstSum = firstSum, firstSum+first[b]
		second[b], secondSum = secondSum, secondSum+second[b]
	}
	var bySecond [limit.Parents]uint16
	for i := range ids {
		bySecond[takePlace(&second[ids[i][1]])] = uint16(i)
	}
	for _, i := range bySecond[:len(ids)] {
		id := ids[i]
		sorted[takePlace(&first[ids[i][0]])] = id
	}
}

func takePlace(next *uint32) uint32 {
	place := *next
	*next = place + 1
	return place
}

// insertionSort reports whether it could sort ids in about so many swaps.
func insertionSort(ids []ID, swaps int) bool {
	var greatest uint64
	for i := range ids {
		if word := ids[i].Word(); word > greatest {
			greatest = word
			continue
		}
		for j := i; j > 0 && less(&ids[j], &ids[j-1]); j-- {
			ids[j], ids[j-1] = ids[j-1], ids[j]
			swaps--
		}
		if swaps < 0 {
			return false
		}
	}
	return true
}
