// Package lsm is a map from keys to values, kept as a log-structured merge tree that is
// partitioned by a hash of the key.
//
// A B-tree reads and writes a page for each key that it changes. Here changes arrive in
// batches, and a batch is written as a run: a sequence of full blocks, sorted by hash. A
// lookup goes through the runs from the newest, and reads one block. The Bloom filter of each
// run is in memory, so a key that is absent seldom costs any read.
//
// Each shard holds a range of hashes and has runs of its own, which are merged by size, as in
// a size-tiered tree. A shard that outgrows Options.ShardBytes is split. So no single call
// rewrites much more than that, and there is no work in the background.
//
// The package does no I/O except through Storage, and relies on it for atomicity. Keys are
// never deleted.
package lsm

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A Hash places a key. The caller computes it, and must keep it from those who choose the keys.
type Hash uint32

// An Entry is a key and its value.
type Entry struct {
	Hash       Hash
	Key, Value []byte
	// Frees is, in an entry for Tree.Put, about how many bytes shorter the value is than the one that it replaces.
	Frees int
}

// Compare gives the order of a run.
func (e *Entry) Compare(other *Entry) int {
	if e.Hash != other.Hash {
		return cmp.Compare(e.Hash, other.Hash)
	}
	return bytes.Compare(e.Key, other.Key)
}

// A BlockID names a block. The ids in use start at 1, and have few gaps.
type BlockID uint32

// A RunID names a run. Of two runs in one shard, the newer has the greater id.
type RunID int64

// A Reader reads a tree's blocks.
type Reader interface {
	// AppendBlock appends a block, and perhaps some padding.
	AppendBlock(b []byte, id BlockID) ([]byte, error)
}

// Storage holds a tree: its blocks, and a summary of each run.
type Storage interface {
	Reader
	// WriteBlock adds a block or replaces one. It must not keep the bytes.
	WriteBlock(id BlockID, block []byte) error
	FreeBlock(id BlockID)
	AddRun(id RunID, summary []byte) error
	RemoveRun(id RunID) error
}

// An Index says which blocks hold which keys. It is immutable, and describes the storage as it
// was when the index was taken from its Tree. The zero Index is empty.
type Index struct {
	shards []*shard // ascending; the first starts at hash 0
}

// A shard holds the hashes from its own low up to the next shard's. It is immutable.
type shard struct {
	low  Hash
	runs []*run // oldest first, and at least one
}

// find returns the number of the shard that holds a hash. The index must not be empty.
func (x Index) find(hash Hash) int {
	return sort.Search(len(x.shards), func(i int) bool { return x.shards[i].low > hash }) - 1
}

// ShardEnd returns the greatest hash of the shard that holds the given one.
func (x Index) ShardEnd(hash Hash) Hash {
	if next := x.find(hash) + 1; next < len(x.shards) {
		return x.shards[next].low - 1
	}
	return math.MaxUint32
}

// Get returns a key's value, which is empty if the key is absent. The value lies in *buf, which Get overwrites.
func (x Index) Get(r Reader, buf *[]byte, hash Hash, key string) ([]byte, error) {
	if len(x.shards) == 0 {
		return nil, nil
	}
	for _, run := range slices.Backward(x.shards[x.find(hash)].runs) {
		if !run.filter.mayHave(hash) {
			continue
		}
		c := cursor{run: run, next: run.groupOf(hash), buf: *buf}
		err := c.readGroup(r)
		*buf = c.buf
		for err == nil && len(c.rest) > 0 && c.entry.Hash <= hash {
			if err = c.readEntry(); err == nil && c.entry.Hash == hash && string(c.entry.Key) == key {
				return c.entry.Value, nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// Scan returns, in order, the entries from a hash up to ShardEnd of that hash.
func (x Index) Scan(r Reader, from Hash) ([]Entry, error) {
	if len(x.shards) == 0 {
		return nil, nil
	}
	runs, room := x.shards[x.find(from)].runs, 0
	for _, run := range runs {
		room += run.bytes
	}
	copies := make([]byte, 0, room)
	keep := func(b []byte) []byte {
		copies = append(copies, b...)
		return slices.Clip(copies[len(copies)-len(b):])
	}
	var entries []Entry
	merger := runMerger{reader: r}
	err := merger.merge(runs, nil, func(e *Entry) error {
		if e.Hash >= from {
			entries = append(entries, Entry{Hash: e.Hash, Key: keep(e.Key), Value: keep(e.Value)})
		}
		return nil
	})
	return entries, err
}

// A Loader makes an Index from the runs that a Storage holds. The zero Loader is ready for use.
type Loader struct {
	byLow map[Hash]*shard
	err   error
}

// Add takes in a run. Runs must be added in ascending order of their ids.
func (l *Loader) Add(id RunID, summary []byte) {
	low, run, err := decodeSummary(id, summary)
	if err != nil {
		l.err = cmp.Or(l.err, err)
		return
	}
	if l.byLow == nil {
		l.byLow = map[Hash]*shard{}
	}
	if l.byLow[low] == nil {
		l.byLow[low] = &shard{low: low}
	}
	l.byLow[low].runs = append(l.byLow[low].runs, run)
}

// Index returns the index of the runs that were added.
func (l *Loader) Index() (Index, error) {
	var x Index
	for _, s := range l.byLow {
		x.shards = append(x.shards, s)
	}
	slices.SortFunc(x.shards, func(a, b *shard) int { return cmp.Compare(a.low, b.low) })
	if l.err == nil && len(x.shards) > 0 && x.shards[0].low != 0 {
		return Index{}, fmt.Errorf("%w: the first shard is missing", codec.ErrMalformed)
	}
	return x, l.err
}
