package lsm

import (
	"slices"
	"sort"
)

// Options trade the cost of writing against that of reading, and never change a result.
type Options struct {
	// BlockBytes is the size of a block. One is larger only if a single entry needs that.
	BlockBytes int
	// ShardBytes is the size beyond which a shard is split.
	ShardBytes int
}

// A Tree writes to a Storage, and keeps an Index of it. It is for one goroutine at a time.
// After an error the storage may be half changed, and neither may be used again.
type Tree struct {
	storage Storage
	options Options
	index   Index

	// These three are worked out from the index at the first write.
	lastRun   RunID
	lastBlock BlockID
	free      []BlockID // the blocks up to lastBlock that no run uses; the last is used first

	merger runMerger
	buf    []byte
}

// NewTree takes up a storage that an index describes.
func NewTree(storage Storage, index Index, o Options) *Tree {
	return &Tree{storage: storage, options: o, index: index}
}

// Index describes the storage as it is now.
func (t *Tree) Index() Index { return t.index }

// Put stores entries, which must be ascending and distinct. It keeps none of their bytes.
//
// It costs at least a block for each shard that it touches, so a caller that writes in slices
// should end each at an Index.ShardEnd.
func (t *Tree) Put(entries []Entry) error {
	if t.lastRun == 0 {
		t.survey()
	}
	for len(entries) > 0 {
		end := t.index.ShardEnd(entries[0].Hash)
		n := sort.Search(len(entries), func(i int) bool { return entries[i].Hash > end })
		if err := t.putInShard(entries[:n]); err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}

// survey finds the ids that are in use.
func (t *Tree) survey() {
	var used []BlockID
	for _, s := range t.index.shards {
		for _, run := range s.runs {
			t.lastRun = max(t.lastRun, run.id)
			used = append(used, run.blocks...)
		}
	}
	slices.Sort(used)
	for _, id := range used {
		for t.lastBlock++; t.lastBlock < id; t.lastBlock++ {
			t.free = append(t.free, t.lastBlock)
		}
	}
}

// putInShard merges entries of one shard with some of its newest runs, into a new run.
func (t *Tree) putInShard(entries []Entry) error {
	shards := t.index.shards
	if len(shards) == 0 {
		shards = []*shard{{}}
	}
	number := Index{shards}.find(entries[0].Hash)
	old := shards[number]
	kept := t.runsToKeep(old, sizeOf(entries))

	defer t.merger.release(t.options.ShardBytes / 4)
	merged, err := t.merger.merge(t.storage, old.runs[kept:], entries)
	if err != nil {
		return err
	}
	for _, run := range old.runs[kept:] {
		if err := t.removeRun(run); err != nil {
			return err
		}
	}
	parts := [][]Entry{merged}
	if kept == 0 {
		parts = t.split(merged)
	}
	var replacements []*shard
	for i, part := range parts {
		low := old.low
		if i > 0 {
			low = part[0].Hash
		}
		run, err := t.addRun(low, part)
		if err != nil {
			return err
		}
		replacements = append(replacements, &shard{low, append(old.runs[:kept:kept], run)})
	}
	t.index.shards = slices.Concat(shards[:number], replacements, shards[number+1:])
	return nil
}

// tierRatio is how many times as large as a run all that is newer must be for them to be merged.
const tierRatio = 2

// runsToKeep returns how many of a shard's oldest runs stay as they are when so many bytes are added.
func (t *Tree) runsToKeep(s *shard, added int) int {
	kept, newer := len(s.runs), added
	for i, run := range slices.Backward(s.runs) {
		isDue := newer >= tierRatio*run.bytes
		if i == 0 {
			isDue = newer >= run.bytes/t.oldestDivisor(s)
		}
		if isDue || run.bytes+newer <= t.options.BlockBytes {
			kept = i
		}
		newer += run.bytes
	}
	return kept
}

// oldestDivisor says that a shard is merged whole once its newer runs reach that fraction of
// its oldest, which bounds the room that replaced values take. The fraction differs from one
// merge to the next. Shards grow at the same rate, and would otherwise all be merged at once.
func (t *Tree) oldestDivisor(s *shard) int { return 2 + int(mix(uint64(s.runs[0].id))%3) }

// split divides the entries of a whole shard, if they are too many, into parts of about equal size.
func (t *Tree) split(entries []Entry) (parts [][]Entry) {
	total := sizeOf(entries)
	if total <= t.options.ShardBytes {
		return [][]Entry{entries}
	}
	for left := 2 * total / t.options.ShardBytes; left > 1 && len(entries) > 0; left-- {
		n := prefixWithin(entries, total/left)
		parts = append(parts, entries[:n])
		total -= sizeOf(entries[:n])
		entries = entries[n:]
	}
	if len(entries) > 0 {
		parts = append(parts, entries)
	}
	return parts
}

func (t *Tree) removeRun(r *run) error {
	t.free = append(t.free, r.blocks...)
	return t.storage.RemoveRun(r.id)
}

// addRun writes entries as a run of the shard that starts at low.
func (t *Tree) addRun(low Hash, entries []Entry) (*run, error) {
	t.lastRun++
	r := &run{id: t.lastRun, bytes: sizeOf(entries), filter: newFilter(entries)}
	for len(entries) > 0 {
		n := prefixWithin(entries, t.options.BlockBytes-countBytes)
		id := t.allocate()
		t.buf = appendBlock(t.buf[:0], entries[:n], t.options.BlockBytes)
		if err := t.storage.WriteBlock(id, t.buf); err != nil {
			return nil, err
		}
		r.blocks = append(r.blocks, id)
		r.fences = append(r.fences, entries[0].Hash)
		entries = entries[n:]
	}
	if cap(t.buf) > 2*t.options.BlockBytes {
		t.buf = nil
	}
	return r, t.storage.AddRun(r.id, r.appendSummary(nil, low))
}

// allocate prefers the block that was freed last, which the storage has just read.
func (t *Tree) allocate() BlockID {
	last := len(t.free) - 1
	if last < 0 {
		t.lastBlock++
		return t.lastBlock
	}
	id := t.free[last]
	t.free = t.free[:last]
	return id
}
