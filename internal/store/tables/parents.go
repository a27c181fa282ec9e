package tables

import (
	"encoding/binary"
	"sync/atomic"
)

// A parentFilter is a Bloom filter, with one hash, of the rows that any child has ever
// pointed at. Most rows that are inserted have had no child, and it spares the fold and an Estimator
// the search for those. Bits are only ever set, so it may be read while the fold goes on.
type parentFilter struct {
	salt  keySalt
	words [parentFilterBytes / 8]atomic.Uint64
	// changed says that a bit has been set since the filter was saved. It belongs to the fold.
	changed bool
}

const parentFilterBytes = 64 << 10

func (f *parentFilter) bitOf(key []byte) (word *atomic.Uint64, bit uint64) {
	hash := uint64(f.salt.hash(key))
	return &f.words[hash/64%uint64(len(f.words))], 1 << (hash % 64)
}

func (f *parentFilter) add(key []byte) {
	word, bit := f.bitOf(key)
	if word.Or(bit)&bit == 0 {
		f.changed = true
	}
}

func (f *parentFilter) mayHave(key []byte) bool {
	word, bit := f.bitOf(key)
	return word.Load()&bit != 0
}

func (f *parentFilter) encode() []byte {
	b := make([]byte, 0, parentFilterBytes)
	for i := range f.words {
		b = binary.LittleEndian.AppendUint64(b, f.words[i].Load())
	}
	return b
}

// decode is the inverse of encode. A filter that was never saved is empty.
func (f *parentFilter) decode(b []byte) {
	for i := range min(len(f.words), len(b)/8) {
		f.words[i].Store(binary.LittleEndian.Uint64(b[8*i:]))
	}
}
