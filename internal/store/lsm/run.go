package lsm

import (
	"encoding/binary"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A run is entries in ascending order, in groups. All the entries that have one hash are in the same group, which
// takes several blocks only if those entries need that. A run is immutable, and its summary is all of it but the entries:
//
//	summary = shard's low hash  bytes  frees  count {block's id  its group's first hash}  count {filter's word}
//	block   = length (2 bytes)  so much of its group
//	group   = {hash  key's length (2 bytes)  value's length (4 bytes)  key  value}
//
// Hashes take four bytes, the filter's words eight, and the other numbers are varints.
type run struct {
	id     RunID
	bytes  int // of its encoded entries
	frees  int // about how many bytes of older runs it has made needless, beyond its own size
	blocks []BlockID
	fences []Hash // the first hash in each block's group
	filter filter
}

const (
	hashBytes   = 4
	lengthBytes = 2
	headBytes   = hashBytes + lengthBytes + 4 // of an entry
)

// groupOf returns the first block of the only group that may hold a hash.
func (r *run) groupOf(hash Hash) int {
	i, isFence := slices.BinarySearch(r.fences, hash)
	if !isFence && i > 0 {
		i--
	}
	for i > 0 && r.fences[i-1] == r.fences[i] {
		i--
	}
	return i
}

func (r *run) appendSummary(b []byte, low Hash) []byte {
	b = appendHash(b, low)
	b = codec.AppendInt(codec.AppendInt(b, r.bytes), r.frees)
	b = codec.AppendInt(b, len(r.blocks))
	for i, id := range r.blocks {
		b = codec.AppendInt(b, id)
		b = appendHash(b, r.fences[i])
	}
	b = codec.AppendInt(b, len(r.filter))
	for _, word := range r.filter {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

func decodeSummary(id RunID, summary []byte) (low Hash, _ *run, _ error) {
	in := codec.NewReader(summary)
	low = readHash(&in)
	r := &run{id: id, bytes: int(in.AtMost(math.MaxInt32, "a run's size"))}
	r.frees = int(in.AtMost(math.MaxInt, "the bytes that a run frees"))
	count := in.Count(len(summary), 1+hashBytes, "the number of blocks")
	r.blocks, r.fences = make([]BlockID, count), make([]Hash, count)
	for i := range count {
		r.blocks[i] = BlockID(in.AtMost(math.MaxUint32, "a block's id"))
		r.fences[i] = readHash(&in)
	}
	r.filter = make(filter, in.Count(len(summary), 8, "a filter's length"))
	for i := range r.filter {
		r.filter[i] = in.Uint64()
	}
	if len(r.blocks) == 0 || len(r.filter) == 0 {
		in.Failf("a run is empty")
	}
	return low, r, in.Finish()
}

func appendHash(b []byte, hash Hash) []byte { return binary.LittleEndian.AppendUint32(b, uint32(hash)) }

func readHash(in *codec.Reader) Hash {
	b := in.Take(hashBytes)
	if b == nil {
		return 0
	}
	return Hash(binary.LittleEndian.Uint32(b))
}

// size is the length of the entry in a block.
func (e *Entry) size() int { return headBytes + len(e.Key) + len(e.Value) }

func sizeOf(entries []Entry) (bytes int) {
	for i := range entries {
		bytes += entries[i].size()
	}
	return bytes
}

func freedBy(entries []Entry) (bytes int) {
	for i := range entries {
		bytes += entries[i].Frees
	}
	return bytes
}

func appendEntry(b []byte, e *Entry) []byte {
	b = appendHash(b, e.Hash)
	b = binary.LittleEndian.AppendUint16(b, uint16(len(e.Key)))
	b = binary.LittleEndian.AppendUint32(b, uint32(len(e.Value)))
	return append(append(b, e.Key...), e.Value...)
}

// A filter is a blocked Bloom filter (Putze, Sanders and Singler, 2007). All the bits of one
// hash are in one word, so a probe costs one access to memory.
type filter []uint64

// These are the room for each key. About one absent key in fifty then passes, or one in six. A shard's oldest run has
// most of the keys, and only a key that was never stored can be looked for there in vain.
const (
	filterBits       = 10
	oldestFilterBits = 4
)

func newFilter(hashes []Hash, bitsEach int) filter {
	f := make(filter, len(hashes)*bitsEach/64+1)
	for _, hash := range hashes {
		word, bits := f.locate(hash)
		f[word] |= bits
	}
	return f
}

func (f filter) mayHave(hash Hash) bool {
	word, bits := f.locate(hash)
	return f[word]&bits == bits
}

func (f filter) locate(hash Hash) (word int, bits uint64) {
	mixed := mix(uint64(hash)) // the hashes of one shard share their high bits
	for i := range 4 {
		bits |= 1 << (mixed >> (6 * i) % 64)
	}
	return int(mixed >> 32 * uint64(len(f)) >> 32), bits
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
