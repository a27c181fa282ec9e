package pages

import "sync"

// Size is the size of a page in bytes.
const Size = 4096

type page [Size]byte

// buffers recycles pages: at the peak rate the writer replaces thousands a second.
var buffers = sync.Pool{New: func() any { return new(page) }}

// A frame is where one page's content is: in memory, or else on disk, or, if
// neither, all zeros. Whoever holds a frame owns its buffer or its slot.
type frame struct {
	buf *page
	place
}

// A version is a page's content from one generation until the next version's.
type version struct {
	frame
	generation uint64 // 0 for a page that was never written
	older      *version
}

// A chunk holds the newest version of as many pages as one page of the map on
// disk describes.
type chunk [placesPerPage]version

// A table holds every version of every page, numbered from 0.
type table []*chunk

// at finds the version of page n that a generation sees, or nil.
func (t table) at(n uint32, generation uint64) *version {
	if int(n/placesPerPage) >= len(t) {
		return nil
	}
	v := &t[n/placesPerPage][n%placesPerPage]
	for v != nil && v.generation > generation {
		v = v.older
	}
	return v
}

// push adds a newest version, and returns the generation of the one it replaces.
func (t *table) push(n uint32, generation uint64, fr frame) (replaced uint64) {
	for int(n/placesPerPage) >= len(*t) {
		*t = append(*t, new(chunk))
	}
	head := &(*t)[n/placesPerPage][n%placesPerPage]
	next := version{frame: fr, generation: generation}
	if replaced = head.generation; replaced != 0 {
		old := *head
		next.older = &old
	}
	*head = next
	return replaced
}

// drop removes a replaced version and hands over its frame.
func (t table) drop(n uint32, generation uint64) frame {
	v := &t[n/placesPerPage][n%placesPerPage]
	for v.older.generation != generation {
		v = v.older
	}
	fr := v.older.frame
	v.older = v.older.older
	return fr
}

// newerThan counts the pages that changed after a generation.
func (t table) newerThan(generation uint64) (n int) {
	for _, c := range t {
		for i := range c {
			if c[i].generation > generation {
				n++
			}
		}
	}
	return n
}
