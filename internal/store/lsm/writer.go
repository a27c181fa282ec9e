package lsm

import (
	"encoding/binary"
	"slices"
)

// A runWriter writes runs, one at a time, from ascending entries. It has one group in memory.
type runWriter struct {
	storage    Storage
	blockBytes int
	allocate   func() BlockID

	run    run    // so far
	hashes []Hash // of its entries, for its filter
	body   []byte // the entries of its last group, which is not written yet
	fence  Hash   // the first hash there
	block  []byte // scratch space
}

// mayCutBefore reports whether a group or a run may end before an entry. The entries that have
// one hash are never parted.
func (w *runWriter) mayCutBefore(e *Entry) bool {
	return len(w.hashes) > 0 && w.hashes[len(w.hashes)-1] != e.Hash
}

func (w *runWriter) add(e *Entry) error {
	size := e.size()
	if lengthBytes+len(w.body)+size > w.blockBytes && w.mayCutBefore(e) {
		if err := w.writeGroup(); err != nil {
			return err
		}
	}
	if len(w.body) == 0 {
		w.fence = e.Hash
	}
	w.body = appendEntry(w.body, e)
	w.hashes = append(w.hashes, e.Hash)
	w.run.bytes += size
	return nil
}

func (w *runWriter) writeGroup() error {
	for part := range slices.Chunk(w.body, max(w.blockBytes-lengthBytes, 1)) {
		id := w.allocate()
		w.run.blocks, w.run.fences = append(w.run.blocks, id), append(w.run.fences, w.fence)
		w.block = append(binary.LittleEndian.AppendUint16(w.block[:0], uint16(len(part))), part...)
		if err := w.storage.WriteBlock(id, w.block); err != nil {
			return err
		}
	}
	w.body = w.body[:0]
	return nil
}

// finish ends the run, which must have an entry, as one of the shard that starts at low.
func (w *runWriter) finish(id RunID, low Hash, filterBits int) (*run, error) {
	if err := w.writeGroup(); err != nil {
		return nil, err
	}
	r := new(w.run)
	r.id, r.filter = id, newFilter(w.hashes, filterBits)
	w.run, w.hashes = run{}, w.hashes[:0]
	if cap(w.body) > 2*w.blockBytes {
		w.body = nil
	}
	return r, w.storage.AddRun(id, r.appendSummary(nil, low))
}
