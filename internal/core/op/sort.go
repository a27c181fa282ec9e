package op

import (
	"encoding/binary"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// AppendSorted appends ids to dst, which they must not overlap, in ascending order.
//
// Every operation that arrives has its parents sorted, and they are hundreds. Ids are
// hashes, so a radix sort on their first two bytes leaves hardly any out of place.
func AppendSorted(dst, ids []ID) []ID {
	dst = slices.Grow(dst, len(ids))[:len(dst)+len(ids)]
	sortInto(dst[len(dst)-len(ids):], ids)
	return dst
}

// A parentList is an operation's parents, with what one pass over them finds.
type parentList struct {
	ids         []ID
	sum         uint64 // see Op.ParentsSum
	isAscending bool   // strictly
}

func listOf(ids []ID) parentList {
	list := parentList{ids: ids, isAscending: true}
	var last uint64
	for i := range ids {
		word := ids[i].Word()
		if last >= word && i > 0 && !less(&ids[i-1], &ids[i]) {
			list.isAscending = false
		}
		list.sum, last = list.sum+word, word
	}
	return list
}

// sortInto fills sorted with ids.
func sortInto(sorted, ids []ID) parentList {
	const few = 10
	if few < len(ids) && len(ids) <= limit.Parents {
		sortByTwoBytes(sorted, ids)
	} else {
		copy(sorted, ids)
	}
	// Ids can be ground to share their first bytes, which must not make this quadratic.
	if sum, isSorted := insertionSort(sorted, few*few); isSorted {
		return parentList{sorted, sum, true}
	}
	slices.SortFunc(sorted, ID.Compare)
	return listOf(sorted)
}

// sortByTwoBytes fills sorted with ids, in the order of their first two bytes.
func sortByTwoBytes(sorted, ids []ID) {
	var first, second tally
	for i := range ids {
		first.take(ids[i][0])
		second.take(ids[i][1])
	}
	first.accumulate()
	second.accumulate()
	var bySecond [limit.Parents]uint16
	for i := range ids {
		bySecond[second.take(ids[i][1])%limit.Parents] = uint16(i)
	}
	for _, i := range bySecond[:len(ids)] {
		sorted[first.take(ids[i][0])].Set(&ids[i])
	}
}

// Set copies another id, for a loop over hundreds. An assignment would go through the stack, or be a call, since the two might overlap.
func (id *ID) Set(other *ID) {
	*(*[16]byte)(id[:]) = *(*[16]byte)(other[:])
	*(*[16]byte)(id[16:]) = *(*[16]byte)(other[16:])
}

// A tally has 16 bits for each value of a byte. They count the ids that have it, and then give the next such id's place.
type tally [2 * 256]byte

func (t *tally) take(b byte) (count uint16) {
	counter := (*[2]byte)(t[2*int(b):][:2])
	count = binary.LittleEndian.Uint16(counter[:])
	binary.LittleEndian.PutUint16(counter[:], count+1)
	return count
}

// accumulate replaces each count by the sum of those before it, four at a time.
func (t *tally) accumulate() {
	var sum uint64
	for at := 0; at <= len(t)-8; at += 8 {
		four := (*[8]byte)(t[at : at+8 : at+8])
		counts := binary.LittleEndian.Uint64(four[:])
		sums := (counts + sum) * 0x0001_0001_0001_0001
		binary.LittleEndian.PutUint64(four[:], sums-counts)
		sum = sums >> 48
	}
}

// insertionSort reports whether it could sort ids in about so many swaps, and found no two equal. It then gives the sum of their words.
func insertionSort(ids []ID, swaps int) (sum uint64, isSorted bool) {
	var greatest uint64
	for i := range ids {
		word := ids[i].Word()
		if sum += word; word > greatest {
			greatest = word
			continue
		}
		j := i
		for ; j > 0 && less(&ids[j], &ids[j-1]); j-- {
			ids[j], ids[j-1] = ids[j-1], ids[j]
			swaps--
		}
		if swaps < 0 || j > 0 && ids[j] == ids[j-1] {
			return 0, false
		}
	}
	return sum, true
}
