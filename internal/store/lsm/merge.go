package lsm

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A cursor goes through the entries of a run, with one block in memory.
type cursor struct {
	unread []BlockID
	block  []byte       // a copy of the block that was read last
	in     codec.Reader // what is left of that
	left   int          // the number of entries there

	entry Entry // the present one, which points into block
	ended bool
}

// A runMerger merges runs as it reads them. It keeps its buffers from one merge to the next.
type runMerger struct {
	reader Reader
	// onRead, if set, is told of each block once the merge has no more need of it.
	onRead  func(BlockID)
	cursors []cursor // for the runs, oldest first
}

// merge visits in order the entries of some runs, given oldest first, and of newest, which is newer
// than them all. Each key comes once, with its newest value. Visit must not keep an entry.
func (m *runMerger) merge(runs []*run, newest []Entry, visit func(*Entry) error) error {
	m.cursors = slices.Grow(m.cursors[:0], len(runs))[:len(runs)]
	for i, run := range runs {
		c := &m.cursors[i]
		*c = cursor{unread: run.blocks, block: c.block}
		if err := m.advance(c); err != nil {
			return err
		}
	}
	for {
		next := m.least()
		takesNewest := len(newest) > 0 && (next == nil || newest[0].Compare(next) <= 0)
		if takesNewest {
			next, newest = &newest[0], newest[1:]
		}
		if next == nil {
			return nil
		}
		if err := visit(next); err != nil {
			return err
		}
		if err := m.pass(next); err != nil {
			return err
		}
	}
}

// least returns the cursors' least entry, from the newest run that has its key, or nil if all have ended.
func (m *runMerger) least() (least *Entry) {
	for i := range m.cursors {
		c := &m.cursors[i]
		if !c.ended && (least == nil || c.entry.Compare(least) <= 0) {
			least = &c.entry
		}
	}
	return least
}

// pass advances every cursor that is at an entry's key. If the entry is a cursor's own, that
// cursor is the newest of them, and so the last to move.
func (m *runMerger) pass(e *Entry) error {
	for i := range m.cursors {
		c := &m.cursors[i]
		if &c.entry == e {
			return m.advance(c)
		}
		if c.ended || c.entry.Compare(e) != 0 {
			continue
		}
		if err := m.advance(c); err != nil {
			return err
		}
	}
	return nil
}

// advance moves a cursor to its next entry.
func (m *runMerger) advance(c *cursor) error {
	for c.left == 0 && c.in.Err() == nil {
		if len(c.unread) == 0 {
			c.ended = true
			return nil
		}
		if err := m.readBlock(c); err != nil {
			return err
		}
	}
	c.entry = readEntry(&c.in)
	c.left--
	return c.in.Err()
}

func (m *runMerger) readBlock(c *cursor) error {
	id := c.unread[0]
	c.unread = c.unread[1:]
	err := m.reader.ReadBlock(id, func(block []byte) { c.block = append(c.block[:0], block...) })
	if err != nil {
		return err
	}
	if m.onRead != nil {
		m.onRead(id)
	}
	c.in = codec.NewReader(c.block)
	c.left = readCount(&c.in)
	return nil
}

// release lets go of the buffers if one has grown beyond so many bytes.
func (m *runMerger) release(keptBytes int) {
	if slices.ContainsFunc(m.cursors, func(c cursor) bool { return cap(c.block) > keptBytes }) {
		m.cursors = nil
	}
}
