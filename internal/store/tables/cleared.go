package tables

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

// clearedKeys remembers the suspects whose writes have all been removed on purpose, so that the next list of conflicts need
// not examine them again. So a list that runs out of time gets further when it is asked for again.
//
// A key stays cleared until the fold visits it, or changes the links of a key above it. The name of its partition counts as such
// a key, and a witness touches that. Whatever else could change the answer touches every key: a change of verdicts or of the schema.
// The fold calls only touch and touchAll, which never wait. The other methods are safe on any goroutine.
type clearedKeys struct {
	seed maphash.Seed
	// touched has, by the hash of a key, the length of the log at which the fold last touched such a key. It is nil until the first touch.
	touched    atomic.Pointer[[1 << 16]atomic.Uint32]
	allTouched atomic.Uint32

	shards [64]clearedShard // by hash, since a list clears keys on several cores
}

type clearedShard struct {
	mu   sync.Mutex
	keys map[uint64]clearance // by hash; nil until it has one
}

func (c *clearedKeys) shardOf(key string) (_ *clearedShard, hash uint64) {
	hash = maphash.String(c.seed, key)
	return &c.shards[hash%uint64(len(c.shards))], hash
}

// A clearance says that a key had no conflict at some length of the log, and which slots of touched that rests on.
type clearance struct {
	at    Pos
	slots [mostKeysCleared]uint16
}

// mostKeysCleared bounds the keys that a clearance rests on. A key that has more above it is examined each time.
const mostKeysCleared = 10

func newClearedKeys() *clearedKeys {
	return &clearedKeys{seed: maphash.MakeSeed()}
}

func (c *clearedKeys) touch(key string, at Pos) {
	if c.touched.Load() == nil {
		c.touched.Store(new([1 << 16]atomic.Uint32))
	}
	c.touched.Load()[uint16(maphash.String(c.seed, key))].Store(uint32(at))
}

func (c *clearedKeys) touchAll(at Pos) { c.allTouched.Store(uint32(at)) }

// add clears the first of some keys. The rest are those above it.
func (c *clearedKeys) add(keys []string, at Pos) {
	cleared := clearance{at: at}
	for i := range cleared.slots {
		cleared.slots[i] = uint16(maphash.String(c.seed, keys[i%len(keys)]))
	}
	shard, hash := c.shardOf(keys[0])
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.keys == nil {
		shard.keys = map[uint64]clearance{}
	}
	shard.keys[hash] = cleared
}

// has reports whether a key is known to have no conflict at some length of the log.
func (c *clearedKeys) has(key string, at Pos) bool {
	shard, hash := c.shardOf(key)
	shard.mu.Lock()
	cleared, isKnown := shard.keys[hash]
	shard.mu.Unlock()
	touched, since := c.touched.Load(), uint32(min(cleared.at, at))
	isKnown = isKnown && c.allTouched.Load() <= since
	for i := 0; i < len(cleared.slots) && isKnown && touched != nil; i++ {
		isKnown = touched[cleared.slots[i]].Load() <= since
	}
	return isKnown
}
