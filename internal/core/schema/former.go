package schema

import (
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/op"
)

type lostGround struct {
	catalog [32]byte
	ground  op.Ground
}

// formerCatalogs keeps the latest answers of BeforeLosing, since each takes a merge for every version since the loss.
var formerCatalogs = struct {
	sync.Mutex
	found map[lostGround]*Catalog
}{found: map[lostGround]*Catalog{}}

// BeforeLosing is the catalog of the most of c's first versions that has a ground which c lacks, or nil if there is none.
func (c *Catalog) BeforeLosing(ground op.Ground) *Catalog {
	const mostKept = 64
	formerCatalogs.Lock()
	defer formerCatalogs.Unlock()
	former, isKnown := formerCatalogs.found[lostGround{c.hash, ground}]
	if isKnown {
		return former
	}
	for count := len(c.versions) - 1; count > 0 && former == nil; count-- {
		if earlier := Merge(slices.Clone(c.versions[:count])); earlier.Grounds()[ground] {
			former = earlier
		}
	}
	if len(formerCatalogs.found) == mostKept {
		clear(formerCatalogs.found)
	}
	formerCatalogs.found[lostGround{c.hash, ground}] = former
	return former
}
