// Package names translates between the operations in a history and the short names that links
// carry. One Directory serves all links, so no link keeps anything for each author.
package names

import (
	"iter"
	"maps"
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Directory finds a history's chains by the first bytes of their tags.
type Directory struct {
	history dag.Reader
	chains  flat.Array[chain] // by their numbers in the history
	// newest has, for each prefix of the shortest length, the last chain whose tag has it.
	newest flat.Index

	partitions []string
	numbers    map[string]uint32 // each one's place in partitions
	placed     []placement       // see Excludes
}

type chain struct {
	tag       wire.Tag
	partition uint32
	// earlier is the chain before this one whose tag has the same shortest prefix, or none.
	earlier dag.Chain
	// length is how many bytes of the tag no other chain shares. It is beyond
	// wire.MaxPrefix if another has the very same tag.
	length uint8
}

const none = ^dag.Chain(0)

// NewDirectory makes the directory of a history.
func NewDirectory(history dag.Reader) *Directory {
	d := &Directory{history: history, numbers: map[string]uint32{}}
	d.Update()
	return d
}

// Update takes in the chains that the history has gained. It must be called before any other
// method once the history has grown.
func (d *Directory) Update() {
	for count := d.history.Authors(); d.chains.Len() < count; {
		d.add(dag.Chain(d.chains.Len()))
	}
}

func (d *Directory) add(c dag.Chain) {
	partition := d.history.PartitionOf(c)
	number, known := d.numbers[partition]
	if !known {
		number = uint32(len(d.partitions))
		d.numbers[partition] = number
		d.partitions = append(d.partitions, partition)
	}
	tag := wire.TagOf(d.history.KeyOf(c), partition)
	added := chain{tag: tag, partition: number, earlier: d.newestLike(tag), length: wire.MinPrefix}
	for other := added.earlier; other != none; other = d.chain(other).earlier {
		rival := d.chain(other)
		needed := uint8(bits.LeadingZeros64(uint64(tag^rival.tag))/8 + 1)
		rival.length = max(rival.length, needed)
		added.length = max(added.length, needed)
	}
	d.chains.Append(added)
	hash := flat.Hash(shortestPrefix(tag))
	if added.earlier != none {
		d.newest.Remove(hash, int(added.earlier))
	}
	d.newest.Add(hash, int(c))
}

// chain is valid until the next Update.
func (d *Directory) chain(c dag.Chain) *chain { return d.chains.At(int(c)) }

func shortestPrefix(tag wire.Tag) uint32 { return uint32(tag >> (64 - 8*wire.MinPrefix)) }

func (d *Directory) newestLike(tag wire.Tag) dag.Chain {
	prefix := shortestPrefix(tag)
	for c := range d.newest.Candidates(flat.Hash(prefix)) {
		if shortestPrefix(d.chains.Get(c).tag) == prefix {
			return dag.Chain(c)
		}
	}
	return none
}

// Warm warms what is known of the chains that some prefixes most likely mean, and sets chains to those: see package flat.
func (d *Directory) Warm(prefixes []wire.Tag, chains []uint32) {
	for i, prefix := range prefixes {
		chains[i] = flat.Hash(shortestPrefix(prefix))
	}
	d.newest.Warm(chains)
	d.chains.Warm(chains)
}

// manyChains is the number of chains from which names have a byte to spare. A reader may know chains that
// are unknown here, as after a partition. With 40,000, hundreds of the shortest names would mean one of
// those to it, and each such mistake spoils every record that names the operation as a parent.
const manyChains = 4096

// Name is a short name that means only that operation here, and most likely to a reader too.
func (d *Directory) Name(e *dag.Entry) wire.Name {
	c := d.chain(e.Author)
	length := min(c.length, wire.MaxPrefix)
	if d.chains.Len() >= manyChains {
		length = max(length, wire.MinPrefix+1)
	}
	name := wire.Name{Prefix: c.tag.Prefix(length), Length: length, Seq: e.Seq}
	if c.length > wire.MaxPrefix || d.history.Forked(e.Author) {
		id := e.ID
		name.ID = &id
	}
	return name
}

// Unambiguous returns a chain's tag, and how many bytes of it tell the chain's operations from all
// others here. That is beyond wire.MaxPrefix if only their ids do.
func (d *Directory) Unambiguous(c dag.Chain) (tag wire.Tag, length uint8) {
	if d.history.Forked(c) {
		return d.chain(c).tag, wire.MaxPrefix + 1
	}
	return d.chain(c).tag, d.chain(c).length
}

// A View is the part of a Directory that lies in some partitions.
type View struct {
	*Directory
	scope   wire.Scope
	inScope []bool               // by the partition's number, for those that have been asked about
	ends    map[string]dag.Index // see Until
}

// Within returns the view of a scope.
func (d *Directory) Within(scope wire.Scope) *View { return &View{Directory: d, scope: scope} }

// Until returns the same view, but for the operations that come after the given index in each of some partitions.
func (v *View) Until(ends map[string]dag.Index) *View {
	return &View{Directory: v.Directory, scope: v.scope, ends: ends}
}

// Ends lists the indexes at which partitions leave the view, ascending.
func (v *View) Ends() []dag.Index { return slices.Compact(slices.Sorted(maps.Values(v.ends))) }

// Covers reports whether the operation at i, which is on that chain, is in view.
func (v *View) Covers(i dag.Index, c dag.Chain) bool {
	if v.ends != nil {
		if end, hasEnd := v.ends[v.partitions[v.chain(c).partition]]; hasEnd && i > end {
			return false
		}
	}
	return v.Has(c)
}

// Scope is the partitions in view.
func (v *View) Scope() wire.Scope { return v.scope }

// Has reports whether a chain is in view.
func (v *View) Has(c dag.Chain) bool {
	return v.scope.All || v.hasPartition(int(v.chain(c).partition))
}

func (v *View) hasPartition(partition int) bool {
	for len(v.inScope) <= partition {
		v.inScope = append(v.inScope, v.scope.Has(v.partitions[len(v.inScope)]))
	}
	return v.inScope[partition]
}

// All yields the chains in view.
func (v *View) All() iter.Seq[dag.Chain] {
	return func(yield func(dag.Chain) bool) {
		for c := range dag.Chain(v.chains.Len()) {
			if v.Has(c) && !yield(c) {
				return
			}
		}
	}
}

// Partitions lists the partitions in view that have a chain.
func (v *View) Partitions() (partitions []string) {
	for _, partition := range v.partitions {
		if v.scope.Has(partition) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// Matches yields the chains in view that a name fits. There is seldom more than one.
func (v *View) Matches(name wire.Name) iter.Seq[dag.Chain] {
	return func(yield func(dag.Chain) bool) {
		for c := v.newestLike(name.Prefix); c != none; c = v.chain(c).earlier {
			if name.Fits(v.chain(c).tag) && v.Has(c) && !yield(c) {
				return
			}
		}
	}
}

// Find is an operation in view that has the name, or zero. If the name has no id and fits several operations, the answer is a guess
// until a checksum or a signature confirms it.
//
// Find picks a leftover last. Peers never hear of a leftover, so they never learn to use a longer name.
func (v *View) Find(name wire.Name) (leftover dag.Index) {
	for c := range v.Matches(name) {
		i := v.history.At(c, name.Seq)
		if i == 0 {
			continue
		}
		isAmbiguous := name.ID == nil && name.Length < v.chain(c).length
		if isAmbiguous && v.history.Entry(i).Leftover {
			leftover = i
			continue
		}
		if name.ID == nil || v.history.ID(i) == *name.ID {
			return i
		}
		if v.history.Forked(c) {
			return v.history.Find(*name.ID)
		}
	}
	return leftover
}

// Shadows reports whether a name is taken here: it fits a chain in view, and none with that tag.
func (v *View) Shadows(name wire.Name, tag wire.Tag) bool {
	taken := false
	for c := range v.Matches(name) {
		if v.chain(c).tag == tag {
			return false
		}
		taken = true
	}
	return taken
}
