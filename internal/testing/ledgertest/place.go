package ledgertest

import (
	"maps"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// known has what Place needs of every operation that has passed through this
// package. An id is a hash, so tests can share it without affecting each other.
var known = struct {
	sync.Mutex
	ops      map[op.ID]place
	catalogs map[[32]byte]versions
}{ops: map[op.ID]place{}, catalogs: map[[32]byte]versions{}}

// A place is an operation's depth, and the catalog that its children inherit from it.
type place struct {
	depth   uint32
	catalog [32]byte
}

// versions has the depth of the genesis and of each schema change in a catalog.
type versions map[op.ID]uint32

// remember records a catalog, and returns its hash. The caller holds the lock.
func (v versions) remember() [32]byte {
	ids := slices.SortedFunc(maps.Keys(v), func(a, b op.ID) int {
		if v[a] != v[b] {
			return int(v[a]) - int(v[b])
		}
		return a.Compare(b)
	})
	hash := schema.HashOfVersions(ids...)
	known.catalogs[hash] = v
	return hash
}

// Know lets Place use operations that were signed elsewhere as parents.
func Know(ops ...*op.Op) {
	known.Lock()
	defer known.Unlock()
	for _, o := range ops {
		catalog := o.Catalog
		if kind := o.Body.Kind(); kind == op.KindGenesis || kind == op.KindSchema {
			with := versions{o.ID: o.Depth}
			maps.Copy(with, known.catalogs[o.Catalog])
			catalog = with.remember()
		}
		known.ops[o.ID] = place{o.Depth, catalog}
	}
}

// Place returns d with the depth and the catalog that its parents give it. A
// parent that is not known counts as a genesis that changes no catalog.
func Place(d op.Draft) op.Draft {
	known.Lock()
	defer known.Unlock()
	d.Depth, d.Catalog = 1, [32]byte{}
	for _, id := range d.AllParents() {
		parent := known.ops[id]
		d.Depth = max(d.Depth, parent.depth+1, 2)
		d.Catalog = mergeCatalogs(d.Catalog, parent.catalog)
	}
	return d
}

func mergeCatalogs(a, b [32]byte) [32]byte {
	switch {
	case a == b || b == [32]byte{}:
		return a
	case a == [32]byte{}:
		return b
	}
	both := versions{}
	maps.Copy(both, known.catalogs[a])
	maps.Copy(both, known.catalogs[b])
	return both.remember()
}

// Sign places and signs a draft, and checks nothing but its form.
func Sign(s *op.Signer, d op.Draft) (op.Verified, error) {
	v, err := s.Sign(Place(d))
	if err == nil {
		Know(v.Op())
	}
	return v, err
}
