package lsm

import (
	"slices"
	"sort"
)

// Options trade the cost of writing against that of reading, and never change a result.
type Options struct {
	// BlockBytes is the size of a block. It must be below 64 KiB, as must every key.
	BlockBytes int
	// ShardBytes is about the size beyond which a shard is split.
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
	writer runWriter
}

// NewTree takes up a storage that an index describes.
func NewTree(storage Storage, index Index, o Options) *Tree {
	t := &Tree{storage: storage, options: o, index: index}
	t.merger = runMerger{reader: storage, onRead: t.release}
	t.writer = runWriter{storage: storage, blockBytes: o.BlockBytes, allocate: t.allocate}
	return t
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
	kept := t.runsToKeep(old, sizeOf(entries)+freedBy(entries))
	replacements, err := t.rewrite(old, kept, entries)
	if err != nil {
		return err
	}
	t.index.shards = slices.Concat(shards[:number], replacements, shards[number+1:])
	return nil
}

// rewrite merges entries with all but the first runs of a shard, and returns the shards that
// take its place. Only one that is merged whole can be split.
func (t *Tree) rewrite(old *shard, kept int, entries []Entry) (shards []*shard, err error) {
	defer t.merger.release(2 * t.options.BlockBytes)
	merged := old.runs[kept:]
	for _, run := range merged {
		if err := t.storage.RemoveRun(run.id); err != nil {
			return nil, err
		}
	}
	parts, total := 1, estimateMerged(merged, entries)
	if kept == 0 && total > t.options.ShardBytes {
		parts = 2 * total / t.options.ShardBytes
	}
	if kept > 0 {
		t.writer.run.frees = freedBy(entries)
		for _, run := range merged {
			t.writer.run.frees += run.frees
		}
	}
	low, bits := old.low, filterBits
	if kept == 0 && len(t.index.shards) > manyShards {
		bits = oldestFilterBits
	}
	endPart := func() error {
		t.lastRun++
		run, err := t.writer.finish(t.lastRun, low, bits)
		shards = append(shards, &shard{low, append(old.runs[:kept:kept], run)})
		return err
	}
	err = t.merger.merge(merged, entries, func(e *Entry) error {
		isFull := len(shards)+1 < parts && t.writer.run.bytes >= total/parts
		if isFull && t.writer.mayCutBefore(e) {
			if err := endPart(); err != nil {
				return err
			}
			low = e.Hash
		}
		return t.writer.add(e)
	})
	if err != nil {
		return nil, err
	}
	err = endPart()
	return shards, err
}

// manyShards is the size of a tree whose filters take enough memory to be worth thinning.
const manyShards = 64

// estimateMerged guesses the size of a merge's result. Half of what is newer than the oldest
// run is taken to replace older values.
func estimateMerged(runs []*run, entries []Entry) int {
	if len(runs) == 0 {
		return sizeOf(entries)
	}
	newer := sizeOf(entries)
	for _, run := range runs[1:] {
		newer += run.bytes
	}
	return runs[0].bytes + newer/2
}

// tierRatio is how many times as large as a run all that is newer must be for them to be merged.
const tierRatio = 2

// runsToKeep returns how many of a shard's oldest runs stay as they are when so many bytes are added or freed.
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
		newer += run.bytes + run.frees
	}
	return kept
}

// oldestDivisor says that a shard is merged whole once its newer runs reach that fraction of
// its oldest, which bounds the room that replaced values take. The fraction differs from one
// merge to the next. Shards grow at the same rate, and would otherwise all be merged at once.
func (t *Tree) oldestDivisor(s *shard) int { return 2 + int(mix(uint64(s.runs[0].id))%3) }

func (t *Tree) release(blocks []BlockID) {
	for _, id := range blocks {
		t.storage.FreeBlock(id)
	}
	t.free = append(t.free, blocks...)
}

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
