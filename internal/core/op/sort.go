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
		// Go would copy an array through the stack, or by a call, since the two might overlap.
		from, to := halves(&ids[i]), halves(&sorted[first.take(ids[i][0])])
		*to.low = *from.low
		*to.high = *from.high
	}
}

type idHalves struct{ low, high *[16]byte }

func halves(id *ID) idHalves { return idHalves{(*[16]byte)(id[:]), (*[16]byte)(id[16:])} }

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
