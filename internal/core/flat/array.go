// Package flat has arrays and hash tables for state that is large and lives long.
//
// Go's collector lets garbage gather in proportion to the live heap, so each megabyte that stays
// there takes two of memory. A library cannot change that ratio for the app that embeds it. So a
// large Array whose items hold no pointers has a memory mapping of its own, outside the heap, where
// room that has not been used yet is not resident either.
//
// Nothing needs closing: a mapping is returned once the collector finds that no Array has it.
package flat

import (
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// An Array is like a slice. The zero Array is empty. A copy made by assignment shares its items
// with the original until one of them grows, and keeps them in memory.
type Array[T any] struct {
	items   []T
	mapping *mapping // nil if the items are in the heap
}

// Make returns an array of zero items.
func Make[T any](length int) Array[T] {
	var item T
	size := length * int(unsafe.Sizeof(item))
	if size >= leastMapped && !hasPointers(reflect.TypeFor[T]()) {
		if m := newMapping(size); m != nil {
			return Array[T]{unsafe.Slice((*T)(unsafe.Pointer(&m.bytes[0])), length), m}
		}
	}
	return Array[T]{items: make([]T, length)}
}

// Of returns an array that takes over a slice, which stays in the heap.
func Of[T any](items []T) Array[T] { return Array[T]{items: items} }

// Reserve returns an empty array with room for so many items.
func Reserve[T any](room int) Array[T] { return new(Array[T]).withCapacity(room) }

// Len is the number of items.
func (a *Array[T]) Len() int { return len(a.items) }

// Get returns an item.
func (a *Array[T]) Get(i int) T {
	item := a.items[i]
	runtime.KeepAlive(a.mapping)
	return item
}

// Set replaces an item.
func (a *Array[T]) Set(i int, item T) {
	a.items[i] = item
	runtime.KeepAlive(a.mapping)
}

// At points at an item. Unlike a pointer into a slice, this one does not keep the item in memory:
// it may be used only until the array next grows or shrinks, and while the array is reachable.
func (a *Array[T]) At(i int) *T { return &a.items[i] }

// Clear zeroes the items from one up to another.
func (a *Array[T]) Clear(from, to int) {
	clear(a.items[from:to])
	runtime.KeepAlive(a.mapping)
}

// Items is all the items. Like a result of At, the slice does not keep them in memory.
func (a *Array[T]) Items() []T { return a.items }

// Append adds an item at the end.
func (a *Array[T]) Append(item T) {
	if len(a.items) == cap(a.items) {
		*a = a.withCapacity(max(2*len(a.items), 4))
	}
	a.items = a.items[:len(a.items)+1]
	a.Set(len(a.items)-1, item)
}

// Extend adds zero items until there are at least that many. They take no memory until they are set,
// if the array has a mapping. It must not be used on an array that another copy has appended to.
func (a *Array[T]) Extend(length int) {
	if length > cap(a.items) {
		*a = a.withCapacity(2 * length)
	}
	a.items = a.items[:max(len(a.items), length)]
}

// Truncate keeps the first items, and gives back the room once it is mostly unused.
func (a *Array[T]) Truncate(length int) {
	clear(a.items[length:])
	a.items = a.items[:length]
	if cap(a.items) > keptItems && length < cap(a.items)/4 {
		*a = a.withCapacity(2 * length)
	}
}

// Shorten is Truncate for an array whose later items have never been set. It leaves their memory untouched.
func (a *Array[T]) Shorten(length int) { a.items = a.items[:length] }

// Reuse empties the array. Unlike Truncate, it keeps the room if that was well used.
func (a *Array[T]) Reuse() {
	a.Truncate(len(a.items))
	clear(a.items)
	a.items = a.items[:0]
}

// keptItems is the most room that is not worth giving back.
const keptItems = 1024

// Release empties the array, and gives its memory back without waiting for the collector. It must have no copy.
func (a *Array[T]) Release() {
	if a.mapping != nil {
		a.mapping.cleanup.Stop()
		unmap(a.mapping.bytes)
	}
	*a = Array[T]{}
}

// Clone returns a copy that shares nothing.
func (a *Array[T]) Clone() Array[T] { return a.withCapacity(cap(a.items)) }

func (a *Array[T]) withCapacity(capacity int) Array[T] {
	moved := Make[T](capacity)
	moved.items = moved.items[:copy(moved.items, a.items)]
	runtime.KeepAlive(a.mapping)
	return moved
}

func hasPointers(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Array:
		return t.Len() > 0 && hasPointers(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			if hasPointers(field.Type) {
				return true
			}
		}
		return false
	}
	return t.Kind() > reflect.Complex128 // The kinds up to there are the booleans and numbers.
}

// leastMapped is the size from which an array is worth a system call, and one of the 65,530
// mappings that Linux allows a process.
const leastMapped = 128 << 10

// A mapping is memory from outside the heap, which lasts as long as this object is reachable.
type mapping struct {
	bytes   []byte
	cleanup runtime.Cleanup
}

var mapped atomic.Int64

// Reclaim starts a collection in the background, unless nothing is mapped. The collector does not
// count mappings, so whoever has let go of many should call it.
func Reclaim() {
	if mapped.Load() > 0 {
		go runtime.GC()
	}
}

// A pacer does for mappings what GOGC does for the heap. Without it, work that drops large arrays
// and makes little other garbage, such as a query of a past version, could use up all memory.
type pacer struct {
	mu    sync.Mutex
	least int64 // the fewest bytes that have been mapped since a collection was last due
}

var pace pacer

// leastGrowth is the growth of the mappings that is not worth a collection, however few there were.
const leastGrowth = 64 << 20

// isDue takes the bytes that were mapped before and after a new mapping. It reports whether they
// have doubled since it last said so.
func (p *pacer) isDue(before, after int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.least = min(p.least, before)
	if after-p.least < max(p.least, leastGrowth) {
		return false
	}
	p.least = after
	return true
}

// LiveBytes collects garbage, and returns the size of the heap and of all mappings, used or not.
// It takes some milliseconds, and is for measurements.
func LiveBytes() int {
	for settled := false; !settled; {
		before := mapped.Load()
		runtime.GC()
		time.Sleep(5 * time.Millisecond) // Cleanups run on another goroutine.
		settled = mapped.Load() >= before
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc) + int(mapped.Load())
}

// newMapping returns nil if the system will not give one.
func newMapping(size int) *mapping {
	bytes := mapMemory(size)
	if bytes == nil {
		return nil
	}
	total := mapped.Add(int64(size))
	if pace.isDue(total-int64(size), total) {
		Reclaim()
	}
	m := &mapping{bytes: bytes}
	m.cleanup = runtime.AddCleanup(m, unmap, bytes)
	return m
}

func unmap(bytes []byte) {
	mapped.Add(-int64(len(bytes)))
	unmapMemory(bytes)
}
