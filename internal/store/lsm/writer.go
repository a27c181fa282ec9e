package lsm

import "tidewatch.example/tidewatch/internal/core/codec"

// A runWriter writes runs, one at a time, from ascending entries. It has one block in memory.
type runWriter struct {
	storage    Storage
	blockBytes int
	allocate   func() BlockID

	run    run    // so far
	hashes []Hash // of its entries, for its filter
	body   []byte // the entries of its last block, which is not written yet
	count  int    // how many those are
	block  []byte // scratch space
}

// countBytes is the room that a block needs for its count.
const countBytes = 2

// mayCutBefore reports whether a block or a run may end before an entry. The entries that have
// one hash are never parted.
func (w *runWriter) mayCutBefore(e *Entry) bool {
	return len(w.hashes) > 0 && w.hashes[len(w.hashes)-1] != e.Hash
}

func (w *runWriter) add(e *Entry) error {
	size := e.size()
	if countBytes+len(w.body)+size > w.blockBytes && w.mayCutBefore(e) {
		if err := w.writeBlock(); err != nil {
			return err
		}
	}
	if w.count == 0 {
		w.run.fences = append(w.run.fences, e.Hash)
	}
	w.body = appendEntry(w.body, e)
	w.count++
	w.hashes = append(w.hashes, e.Hash)
	w.run.bytes += size
	return nil
}

func (w *runWriter) writeBlock() error {
	w.block = append(codec.AppendInt(w.block[:0], w.count), w.body...)
	w.block = append(w.block, make([]byte, max(w.blockBytes-len(w.block), 0))...)
	w.body, w.count = w.body[:0], 0
	id := w.allocate()
	w.run.blocks = append(w.run.blocks, id)
	return w.storage.WriteBlock(id, w.block)
}

// finish ends the run, which must have an entry, as one of the shard that starts at low.
func (w *runWriter) finish(id RunID, low Hash) (*run, error) {
	if err := w.writeBlock(); err != nil {
		return nil, err
	}
	r := new(w.run)
	r.id, r.filter = id, newFilter(w.hashes)
	w.run, w.hashes = run{}, w.hashes[:0]
	if cap(w.block) > 2*w.blockBytes {
		w.body, w.block = nil, nil
	}
	return r, w.storage.AddRun(id, r.appendSummary(nil, low))
}
