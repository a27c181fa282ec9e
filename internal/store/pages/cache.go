package pages

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/flat"
)

// A cache keeps copies of pages by their place. It is set-associative, and is safe
// for concurrent use.
//
// Half of it is kept for the interior pages of SQLite's B-trees. There are fifty times
// fewer of them than leaves, and each is passed on the way to fifty leaves, but SQLite's own cache
// lets every leaf push one out.
type cache struct {
	sets  []cacheSet
	pages flat.Array[[cacheWays]page] // by set
}

const cacheWays = 16

type cacheSet struct {
	sync.Mutex
	places [cacheWays]place
}

func newCache(bytes int) cache {
	sets := bytes / Size / cacheWays
	return cache{make([]cacheSet, sets), flat.Make[[cacheWays]page](sets)}
}

// lock locks the set that a slot belongs to, and returns it with its pages.
func (c *cache) lock(slot uint32) (*cacheSet, *[cacheWays]page) {
	i := int(slot) % len(c.sets)
	c.sets[i].Lock()
	return &c.sets[i], c.pages.At(i)
}

// unlock also keeps the pages in memory up to here.
func (c *cache) unlock(set *cacheSet) {
	set.Unlock()
	runtime.KeepAlive(c)
}

func (c *cache) get(dst *page, p place) bool {
	set, pages := c.lock(p.slot)
	defer c.unlock(set)
	for way := range set.places {
		if set.places[way] == p {
			*dst = pages[way]
			return true
		}
	}
	return false
}

// leafWays is how many of a set's ways a leaf may take, so that a scan pushes out few interior pages.
const leafWays = cacheWays / 2

// put replaces another version of the page, or else fills an empty way, or else takes one at random.
func (c *cache) put(src *page, p place) {
	set, pages := c.lock(p.slot)
	defer c.unlock(set)
	from, to := 0, leafWays
	if src.IsInterior() {
		from, to = leafWays, cacheWays
	}
	ways := set.places[from:to]
	chosen := slices.IndexFunc(ways, func(old place) bool { return old.slot == p.slot })
	if chosen < 0 {
		chosen = slices.Index(ways, place{})
	}
	if chosen < 0 {
		chosen = rand.N(len(ways))
	}
	chosen += from
	set.places[chosen], pages[chosen] = p, *src
}

// evict forgets what was in a slot.
func (c *cache) evict(slot uint32) {
	set, _ := c.lock(slot)
	defer c.unlock(set)
	for way := range set.places {
		if set.places[way].slot == slot {
			set.places[way] = place{}
		}
	}
}

// evictAll forgets every page.
func (c *cache) evictAll() {
	for i := range c.sets {
		set := &c.sets[i]
		set.Lock()
		clear(set.places[:])
		set.Unlock()
	}
}

// A caching says which of the pages that a reader takes from the file are cached.
type caching uint8

const (
	cacheAll caching = iota
	cacheInteriors
	cacheNone
)
