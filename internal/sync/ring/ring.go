// Package ring has a queue whose items keep their numbers as older ones are dropped.
package ring

import (
	"runtime"

	"tidewatch.example/tidewatch/internal/core/flat"
)

// A Ring holds the items numbered from First up to End. Its memory follows its length.
// The zero Ring is empty, and its first item will be number 0.
type Ring[T any] struct {
	items      flat.Array[T] // item n is at n less origin, modulo the length
	origin     uint64        // at most first, and less than one lap before it
	first, end uint64
	peak       int // the greatest length since the items last wrapped around
}

// A Ring does not shrink below keptCapacity just for being empty, since a queue that often empties
// would keep regrowing. It does once it has gone all the way round with most of its room unused.
const leastCapacity, leastLapCapacity, keptCapacity = 16, 256, 4096

// First is the number of the oldest item, or End if there is none.
func (r *Ring[T]) First() uint64 { return r.first }

// End is the number that the next item will have.
func (r *Ring[T]) End() uint64 { return r.end }

// Len is the number of items.
func (r *Ring[T]) Len() int { return int(r.end - r.first) }

// Has reports whether item n is held.
func (r *Ring[T]) Has(n uint64) bool { return r.first <= n && n < r.end }

// At is item n, which must be held. The pointer is good until the Ring next changes.
func (r *Ring[T]) At(n uint64) *T { return r.items.At(r.slot(n)) }

func (r *Ring[T]) slot(n uint64) int {
	slot := int(n - r.origin)
	if slot >= r.items.Len() {
		slot -= r.items.Len()
	}
	return slot
}

// Span is the 64 items from number n on, which may have wrapped around below zero, with zeros for those that are not held.
// The result is read-only. It uses spare unless the items lie together.
func (r *Ring[T]) Span(n uint64, spare *[64]T) *[64]T {
	items := r.items.Items()
	if r.Has(n) && r.Has(n+63) && r.slot(n)+64 <= len(items) {
		return (*[64]T)(items[r.slot(n):])
	}
	clear(spare[:])
	if from, to := max(int64(r.first-n), 0), min(int64(r.end-n), 64); from < to {
		held := spare[from:to]
		copied := copy(held, items[r.slot(n+uint64(from)):])
		copy(held[copied:], items)
	}
	return spare
}

// Front is the oldest item. There must be one.
func (r *Ring[T]) Front() *T { return r.At(r.first) }

// Back is the newest item. There must be one.
func (r *Ring[T]) Back() *T { return r.At(r.end - 1) }

// Push adds an item.
func (r *Ring[T]) Push(item T) {
	r.Extend(1)
	*r.Back() = item
}

// Extend adds that many zero items.
func (r *Ring[T]) Extend(count int) {
	if r.Len()+count > r.items.Len() {
		r.resize(max(r.items.Len()+r.growth(), r.Len()+count))
	}
	lapEnd := r.origin + uint64(r.items.Len())
	endsLap := r.end < lapEnd && r.end+uint64(count) >= lapEnd
	r.end += uint64(count)
	r.peak = max(r.peak, r.Len())
	if endsLap {
		r.endLap()
	}
}

// growth is how much room a full Ring gains. A large one does not double, since it goes round all
// of its room, which therefore is all resident.
func (r *Ring[T]) growth() int {
	const doublesUpTo = 1 << 14
	return max(min(r.items.Len(), doublesUpTo), r.items.Len()/4, leastCapacity)
}

// endLap gives up room that a whole lap has not needed. Going round more memory costs cache misses.
func (r *Ring[T]) endLap() {
	if r.items.Len() > leastLapCapacity && r.peak <= r.items.Len()/4 {
		r.resize(r.items.Len() / 2)
	}
	r.peak = r.Len()
}

// Pop removes the oldest item. There must be one.
func (r *Ring[T]) Pop() T {
	item := *r.Front()
	r.DropBefore(r.first + 1)
	return item
}

// DropBefore removes the items numbered below n.
func (r *Ring[T]) DropBefore(n uint64) {
	for n = min(n, r.end); r.first < n; {
		lapEnd := r.origin + uint64(r.items.Len())
		next := min(n, lapEnd)
		r.items.Clear(int(r.first-r.origin), int(next-r.origin))
		r.first = next
		if next == lapEnd {
			r.origin = lapEnd
		}
	}
	if r.items.Len() > keptCapacity && r.Len() < r.items.Len()/16 {
		r.resize(r.items.Len() / 4)
	}
}

// Reset empties the Ring. Its next item will be number n.
func (r *Ring[T]) Reset(n uint64) { *r = Ring[T]{origin: n, first: n, end: n} }

func (r *Ring[T]) resize(capacity int) {
	old := *r
	r.items, r.origin = flat.Make[T](capacity), r.first
	for n := r.first; n < r.end; n++ {
		*r.At(n) = *old.At(n)
	}
	runtime.KeepAlive(old)
}
