package op

import (
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// AppendSorted appends ids to dst, which they must not overlap, in ascending order.
//
// Every operation that arrives has its parents sorted, and they are hundreds. Ids are
// hashes, so in a sparse table of their first bits, few meet and end up out of place.
// An id's rank is then the number of slots that are taken before its own.
func AppendSorted(dst, ids []ID) []ID {
	const (
		mostBits = 13
		crowded  = 24 // ids can be ground to share bits, which must not make this quadratic
		words    = 1<<mostBits/64 + 1
		few      = 8
	)
	from := len(dst)
	if len(ids) <= few || len(ids) > limit.Parents {
		return appendByComparing(dst, ids)
	}
	var (
		taken  [words]uint64
		before [words]uint16 // how many slots are taken before each word
		room   [limit.Parents]uint16
	)
	slots := room[:len(ids)]
	width := min(bits.Len(uint(len(ids)))+4, mostBits)
	for i := range slots {
		home := ids[i].Word() >> (uint(64-width) & 63)
		slot := home
		for ; taken[slot/64]&(1<<(slot%64)) != 0; slot++ {
			if slot == home+crowded {
				return appendByComparing(dst, ids)
			}
		}
		taken[slot/64] |= 1 << (slot % 64)
		slots[i] = uint16(slot)
	}
	count := 0
	for w, word := range taken[:1<<width/64+1] {
		before[w] = uint16(count)
		count += bits.OnesCount64(word)
	}

	dst = slices.Grow(dst, len(ids))[:from+len(ids)]
	sorted := dst[from:]
	for i, slot := range slots {
		rank := int(before[slot/64]) + bits.OnesCount64(taken[slot/64]&(1<<(slot%64)-1))
		sorted[rank] = ids[i]
	}
	insertionSort(sorted)
	return dst
}

func appendByComparing(dst, ids []ID) []ID {
	dst = append(dst, ids...)
	slices.SortFunc(dst[len(dst)-len(ids):], ID.Compare)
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
