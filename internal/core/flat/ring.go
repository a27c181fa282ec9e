package flat

import "runtime"

// A Ring has the last so many of a series of items, by their consecutive numbers. It takes memory only as it fills.
type Ring[T any] struct {
	items Array[T]
	first uint64 // the number of the series' first item
	next  uint64 // 1 more than that of its last
	mask  uint64 // 1 less than the most items that are kept
}

// NewRing returns an empty ring for a series that begins at a number. Most must be a power of two.
func NewRing[T any](first uint64, most int) Ring[T] {
	return Ring[T]{first: first, next: first, mask: uint64(most - 1)}
}

// At points at an item as Array.At does. It returns nil if the item is forgotten, or has yet to come.
func (r *Ring[T]) At(number uint64) *T {
	if r.next-1-number >= uint64(len(r.items.items)) {
		return nil
	}
	return &r.items.items[(number-r.first)&r.mask]
}

// Reach is At, but first adds a zero item if the number is the next.
func (r *Ring[T]) Reach(number uint64) *T {
	if number == r.next {
		r.next++
		r.items.Extend(int(min(r.next-r.first, r.mask+1)))
		var zero T
		*r.At(number) = zero
	}
	return r.At(number)
}

// Resize changes the most items that are kept. The series then begins at the first that is left, which it returns.
func (r *Ring[T]) Resize(most int) (first uint64) {
	resized := NewRing[T](r.next-uint64(min(r.items.Len(), most)), most)
	for number := resized.first; number < r.next; number++ {
		*resized.Reach(number) = *r.At(number)
	}
	runtime.KeepAlive(r.items)
	*r = resized
	return r.first
}

// Items is all the items, in no order: each is at its number less the series' first, modulo the most that are kept.
// It may be used for as long as a result of At.
func (r *Ring[T]) Items() []T { return r.items.items }

// Clear sets every item to zero.
func (r *Ring[T]) Clear() { clear(r.items.items) }
