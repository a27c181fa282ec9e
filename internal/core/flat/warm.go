package flat

import (
	"math"
	"runtime"
	"unsafe"
)

// A read that misses the processor's caches takes as long as a thousand instructions, but a dozen such reads
// can be under way at once if nothing waits for them. To *warm* some items is to read them all in one short
// loop, just before they are needed one by one. It changes no result.

// NoItem is the number of no item.
const NoItem = math.MaxUint32

// Warm warms the items with those numbers, and passes over numbers that it lacks.
func (a *Array[T]) Warm(numbers []uint32) {
	for _, number := range numbers {
		if uint64(number) < uint64(len(a.items)) {
			Touch(&a.items[number])
		}
	}
	runtime.KeepAlive(a.mapping)
}

// Touch starts to read a value.
func Touch[T any](value *T) {
	touch(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}

// TouchSlice starts to read the first items of a slice. The processor foresees the others by itself.
func TouchSlice[T any](items []T) {
	const mostBytes = 512
	if len(items) > 0 {
		touch(unsafe.Slice((*byte)(unsafe.Pointer(&items[0])), min(uintptr(len(items))*unsafe.Sizeof(items[0]), mostBytes)))
	}
}

// touch reads a byte of each cache line. KeepAlive stops the compiler from dropping the reads.
func touch(b []byte) {
	const lineBytes = 64
	for at := 0; at < len(b); at += lineBytes {
		runtime.KeepAlive(b[at])
	}
	runtime.KeepAlive(b[len(b)-1])
}

// Warm warms the slots for some hashes. It replaces each hash by the first of its Candidates, or by NoItem.
func (x *Index) Warm(hashes []uint32) {
	if mask := x.slots.Len() - 1; mask > 0 {
		for _, hash := range hashes {
			Touch(x.slots.At(int(hash) & mask))
		}
	}
	for i, hash := range hashes {
		hashes[i] = NoItem
		for item := range x.Candidates(hash) {
			hashes[i] = uint32(item)
			break
		}
	}
}

// Warm warms the entries of the keys with some hashes. It replaces each hash by what next makes of
// the value that the key seems to have, or by NoItem.
func (m *Map[K, V]) Warm(hashes []uint32, next func(place int, value *V) uint32) {
	m.index.Warm(hashes)
	m.entries.Warm(hashes)
	for i, item := range hashes {
		if item != NoItem {
			hashes[i] = next(i, &m.entries.At(int(item)).value)
		}
	}
}
