// Package history keeps what the checker must know of an operation in order to write a child
// of it: its depth, and the schema versions in its past. Both go into the child's header.
package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// An Index is safe for concurrent use. The zero value is empty.
type Index struct {
	mu      sync.Mutex
	nodes   map[wire.ID]node
	unions  map[[2]*catalog]*catalog
	hashes  map[wire.ID]*catalog   // so that equal catalogs are one pointer
	inserts map[string][]wire.Life // the names of the latest inserts of each key, by rowName
	fetched map[wire.ID]wire.ID    // the operation that was last fetched from each replica, by the replica's key
}

type node struct {
	name  wire.Name
	depth uint64
	rules uint64 // the highest number that it or its past states
	// catalog is that of the operation's past together with the operation itself.
	catalog *catalog
}

// A catalog is the genesis and some schema changes, by depth and then id.
type catalog struct {
	versions []version
	hash     wire.ID
}

type version struct {
	depth uint64
	id    wire.ID
	text  string
}

// Header is the depth and the catalog of an operation with these parents. Unknown parents are ignored.
func (x *Index) Header(parents []wire.ID) (depth uint64, catalog wire.ID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := x.child(parents)
	if n.catalog == nil {
		return n.depth, wire.ID{}
	}
	return n.depth, n.catalog.hash
}

// Rules is the rules number of an operation with these parents.
func (x *Index) Rules(parents []wire.ID) uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.child(parents).rules
}

// latestInserts is how many inserts of a key are remembered.
const latestInserts = 4

// Lives is the names of the latest inserts that were added of a change's key.
func (x *Index) Lives(c wire.Change) []wire.Life {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Clone(x.inserts[rowName(c)])
}

func rowName(c wire.Change) string { return fmt.Sprint(c.Table, c.Key) }

// Versions counts the schema changes with some text, in the past of an operation with these parents.
func (x *Index) Versions(parents []wire.ID, text string) (count int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if catalog := x.child(parents).catalog; catalog != nil {
		for _, v := range catalog.versions {
			if v.text == text {
				count++
			}
		}
	}
	return count
}

// Add records an operation under an id. Its parents must have been added before it.
func (x *Index) Add(id wire.ID, op *wire.Op) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.nodes == nil {
		x.nodes = map[wire.ID]node{}
		x.unions = map[[2]*catalog]*catalog{}
		x.hashes = map[wire.ID]*catalog{}
		x.inserts = map[string][]wire.Life{}
		x.fetched = map[wire.ID]wire.ID{}
	}
	n := x.child(op.Parents)
	n.name = op.Name()
	n.rules = max(n.rules, op.StatedRules())
	for place, c := range op.Changes {
		if c.Verb == wire.Insert {
			names := append(x.inserts[rowName(c)], wire.ChangeName(id, place))
			x.inserts[rowName(c)] = names[max(0, len(names)-latestInserts):]
		}
	}
	if op.Kind == wire.Genesis || op.Kind == wire.Schema {
		n.catalog = x.union(n.catalog, x.intern([]version{{n.depth, id, op.Text}}))
	}
	x.nodes[id] = n
}

// Fetch adds an operation that the replica with this key holds, and all its ancestors.
func (x *Index) Fetch(ctx context.Context, api *replica.API, key, id wire.ID) error {
	if x.has(id) {
		return nil
	}
	heads := []string{}
	x.mu.Lock()
	for _, head := range x.fetched {
		heads = append(heads, head.String())
	}
	x.mu.Unlock()
	file, err := api.Fetch(ctx, "POST /v1/export?for=anyone", map[string]any{"heads": heads})
	if err != nil {
		return err
	}
	ops, err := wire.Import(file)
	if err != nil {
		return err
	}
	for _, op := range ops {
		x.Add(op.ID(), op)
	}
	if !x.has(id) {
		return fmt.Errorf("the replica's export lacks %.12s", id)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.fetched[key] = id
	return nil
}

// Name is what peer messages call an operation.
func (x *Index) Name(id wire.ID) (name wire.Name, known bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	n, known := x.nodes[id]
	return n.name, known
}

func (x *Index) has(id wire.ID) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.nodes[id].depth > 0
}

func (x *Index) child(parents []wire.ID) (n node) {
	for _, id := range parents {
		parent := x.nodes[id]
		n.depth = max(n.depth, parent.depth)
		n.rules = max(n.rules, parent.rules)
		n.catalog = x.union(n.catalog, parent.catalog)
	}
	n.depth++
	return n
}

func (x *Index) union(a, b *catalog) *catalog {
	if a == nil || b == nil || a == b {
		return cmp.Or(a, b)
	}
	pair := [2]*catalog{a, b}
	if x.unions[pair] == nil {
		versions := slices.Concat(a.versions, b.versions)
		slices.SortFunc(versions, func(a, b version) int { return cmp.Or(cmp.Compare(a.depth, b.depth), wire.Compare(a.id, b.id)) })
		x.unions[pair] = x.intern(slices.Compact(versions))
	}
	return x.unions[pair]
}

func (x *Index) intern(versions []version) *catalog {
	var ids wire.Buffer
	for _, v := range versions {
		ids = ids.ID(v.id)
	}
	hash := wire.Hash("catalog", ids)
	if x.hashes[hash] == nil {
		x.hashes[hash] = &catalog{versions: versions, hash: hash}
	}
	return x.hashes[hash]
}
