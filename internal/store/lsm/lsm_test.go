package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// memory is a Storage that counts its work.
type memory struct {
	blocks        map[BlockID][]byte
	runs          map[RunID][]byte
	reads, writes int
}

func newMemory() *memory { return &memory{blocks: map[BlockID][]byte{}, runs: map[RunID][]byte{}} }

func (m *memory) AppendBlock(b []byte, id BlockID) ([]byte, error) {
	m.reads++
	return append(b, m.blocks[id]...), nil
}

func (m *memory) FreeBlock(id BlockID) { delete(m.blocks, id) }

func (m *memory) WriteBlock(id BlockID, block []byte) error {
	m.writes++
	m.blocks[id] = slices.Clone(block)
	return nil
}

func (m *memory) AddRun(id RunID, summary []byte) error {
	m.runs[id] = summary
	return nil
}

func (m *memory) RemoveRun(id RunID) error {
	delete(m.runs, id)
	return nil
}

func (m *memory) load() (Index, error) {
	var l Loader
	for _, id := range slices.Sorted(maps.Keys(m.runs)) {
		l.Add(id, m.runs[id])
	}
	return l.Index()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func put(t *testing.T, tree *Tree, batch map[int][]byte, hash func(int) Hash) {
	var entries []Entry
	for key, value := range batch {
		entries = append(entries, Entry{Hash: hash(key), Key: fmt.Append(nil, key), Value: value})
	}
	slices.SortFunc(entries, func(a, b Entry) int { return a.Compare(&b) })
	if err := tree.Put(entries); err != nil {
		t.Fatal(err)
	}
}

func spread(key int) Hash { return Hash(mix(uint64(key) + 1)) }

func TestTreeAgreesWithAMap(t *testing.T) {
	const keys = 900
	colliding := func(key int) Hash { return spread(key / 3) }
	random := rand.New(rand.NewPCG(1, 1))
	options := Options{BlockBytes: 128, ShardBytes: 2000}
	storage, model := newMemory(), map[int][]byte{}
	tree := NewTree(storage, Index{}, options)
	for round := range 200 {
		batch := map[int][]byte{}
		for range 1 << random.IntN(9) {
			batch[random.IntN(keys)] = bytes.Repeat([]byte{byte(round)}, 1+random.IntN(1<<random.IntN(10)))
		}
		put(t, tree, batch, colliding)
		maps.Copy(model, batch)
		if round%7 == 0 {
			tree = NewTree(storage, must(storage.load()), options)
		}

		index := tree.Index()
		for key := range keys {
			if got := must(index.Get(storage, new([]byte), colliding(key), fmt.Sprint(key))); !bytes.Equal(got, model[key]) {
				t.Fatalf("in round %d, key %d has %x, not %x", round, key, got, model[key])
			}
		}
		scanned := 0
		for from := int64(0); from <= math.MaxUint32; from = int64(index.ShardEnd(Hash(from))) + 1 {
			scanned += len(must(index.Scan(storage, Hash(from))))
		}
		if scanned != len(model) {
			t.Fatalf("in round %d, a scan finds %d of %d keys", round, scanned, len(model))
		}
	}
	if len(tree.Index().shards) < 10 {
		t.Errorf("there are only %d shards", len(tree.Index().shards))
	}
}

func TestWorkAndRoomStayBounded(t *testing.T) {
	const keys, rounds, batchKeys, valueBytes = 40_000, 60, 2000, 150
	options := Options{BlockBytes: 4096, ShardBytes: 256 << 10}
	random, storage := rand.New(rand.NewPCG(2, 2)), newMemory()
	tree := NewTree(storage, Index{}, options)
	for range rounds {
		batch := map[int][]byte{}
		for range batchKeys {
			batch[random.IntN(keys)] = make([]byte, valueBytes)
		}
		put(t, tree, batch, spread)
	}
	if amplification := storage.writes * options.BlockBytes / (rounds * batchKeys * valueBytes); amplification > 6 {
		t.Errorf("each byte was written %d times", amplification)
	}
	if room := len(storage.blocks) * options.BlockBytes; room > keys*valueBytes*3/2 {
		t.Errorf("%d bytes take %d", keys*valueBytes, room)
	}
	storage.reads = 0
	for absent := keys; absent < 2*keys; absent++ {
		must(tree.Index().Get(storage, new([]byte), spread(absent), fmt.Sprint(absent)))
	}
	if storage.reads > keys/10 {
		t.Errorf("%d absent keys took %d reads", keys, storage.reads)
	}
}

func TestTruncatedBytesAreReported(t *testing.T) {
	storage := newMemory()
	tree := NewTree(storage, Index{}, Options{BlockBytes: 128, ShardBytes: 2000})
	put(t, tree, map[int][]byte{1: []byte("value")}, spread)
	storage.blocks[1] = storage.blocks[1][:9]
	storage.runs[1] = storage.runs[1][:9]

	_, getErr := tree.Index().Get(storage, new([]byte), spread(1), "1")
	_, scanErr := tree.Index().Scan(storage, 0)
	_, loadErr := storage.load()
	for _, err := range []error{getErr, scanErr, loadErr} {
		if !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("the error is %v", err)
		}
	}
}
