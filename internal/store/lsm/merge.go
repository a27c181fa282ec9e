package lsm

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A runMerger merges runs in memory. It keeps its buffers from one merge to the next.
type runMerger struct {
	blocks      []byte  // copies of the blocks, which the entries point into
	merged, out []Entry // the result so far, and the next one
}

// merge returns the entries of some runs, given oldest first, and of newest, which is newer than
// them all. Each key comes once, with its newest value. The result is good until the next call.
func (m *runMerger) merge(r Reader, runs []*run, newest []Entry) ([]Entry, error) {
	room := 0
	for _, run := range runs {
		room += run.bytes + run.bytes/8 // with the padding
	}
	m.blocks = slices.Grow(m.blocks[:0], room)
	m.merged = append(m.merged[:0], newest...)
	for _, run := range slices.Backward(runs) {
		if err := m.addOlder(r, run); err != nil {
			return nil, err
		}
	}
	return m.merged, nil
}

// addOlder merges in a run that is older than all that m.merged has.
func (m *runMerger) addOlder(r Reader, run *run) error {
	newer, out := m.merged, m.out[:0]
	for _, id := range run.blocks {
		start := len(m.blocks)
		if err := r.ReadBlock(id, func(block []byte) { m.blocks = append(m.blocks, block...) }); err != nil {
			return err
		}
		in := codec.NewReader(m.blocks[start:])
		for range readCount(&in) {
			older := readEntry(&in)
			for len(newer) > 0 && newer[0].Compare(&older) < 0 {
				out = append(out, newer[0])
				newer = newer[1:]
			}
			if len(newer) == 0 || newer[0].Compare(&older) > 0 {
				out = append(out, older)
			}
		}
		if err := in.Err(); err != nil {
			return err
		}
	}
	m.merged, m.out = append(out, newer...), m.merged
	return nil
}

// release lets go of the caller's entries, and of buffers that hold more than so many bytes.
func (m *runMerger) release(keptBytes int) {
	if cap(m.blocks) > keptBytes || cap(m.merged) > keptBytes/entryBytes {
		*m = runMerger{}
	}
	clear(m.merged[:cap(m.merged)])
	clear(m.out[:cap(m.out)])
}

// entryBytes is about the memory of an Entry, and of the data that it points at.
const entryBytes = 256
