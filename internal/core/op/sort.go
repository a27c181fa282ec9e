package op

import (
	"math/bits"
	"slices"
)

// AppendSorted appends ids to dst, which they must not overlap, in ascending order.
//
// Every operation that arrives has its parents sorted, and they are hundreds. Ids are
// hashes, so in a sparse table of their first bits, few meet and end up out of place.
func AppendSorted(dst, ids []ID) []ID {
	const (
		mostBits = 13
		crowded  = 24 // ids can be ground to share bits, which must not make this quadratic
		slots    = 1<<mostBits + 64
	)
	from := len(dst)
	dst = slices.Grow(dst, len(ids))[:from+len(ids)]
	sorted := dst[from:]
	var (
		taken [slots / 64]uint64
		index [slots]uint16
	)
	width := min(bits.Len(uint(len(ids)))+3, mostBits)
	for i := range ids {
		home := ids[i].Word() >> (uint(64-width) & 63)
		slot := home
		for ; taken[slot/64]&(1<<(slot%64)) != 0; slot++ {
			if slot == home+crowded {
				copy(sorted, ids)
				slices.SortFunc(sorted, ID.Compare)
				return dst
			}
		}
		taken[slot/64] |= 1 << (slot % 64)
		index[slot] = uint16(i) // i is below the number of slots
	}
	n := 0
	for w := 0; n < len(ids); w++ {
		for word := taken[w]; word != 0; word, n = word&(word-1), n+1 {
			sorted[n] = ids[index[64*w+bits.TrailingZeros64(word)]]
		}
	}
	insertionSort(sorted)
	return dst
}

func insertionSort(ids []ID) {
	for i := 1; i < len(ids); i++ {
		if ids[i-1].Word() < ids[i].Word() { // spares most ids a call
			continue
		}
		for j := i; j > 0 && less(&ids[j], &ids[j-1]); j-- {
			ids[j], ids[j-1] = ids[j-1], ids[j]
		}
	}
}
