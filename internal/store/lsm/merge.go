package lsm

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A cursor goes through the entries of a run, with one group in memory.
type cursor struct {
	run  *run
	next int    // the first of the run's blocks that has not been read
	buf  []byte // a copy of the group that was read last
	rest []byte // the entries there that follow the present one

	entry Entry // the present one, which points into buf
	ended bool
}

var errTruncated = fmt.Errorf("%w: a block is truncated", codec.ErrMalformed)

// readGroup reads the blocks that share the next fence.
func (c *cursor) readGroup(r Reader) (err error) {
	c.buf = c.buf[:0]
	for first := c.next; c.next < len(c.run.blocks) && c.run.fences[c.next] == c.run.fences[first]; c.next++ {
		from := len(c.buf)
		if c.buf, err = r.AppendBlock(c.buf, c.run.blocks[c.next]); err != nil {
			return err
		}
		block := c.buf[from:]
		if len(block) < lengthBytes || len(block) < lengthBytes+int(binary.LittleEndian.Uint16(block)) {
			return errTruncated
		}
		c.buf = c.buf[:from+lengthBytes+int(binary.LittleEndian.Uint16(block))]
		if from > 0 {
			c.buf = slices.Delete(c.buf, from, from+lengthBytes)
		}
	}
	c.rest = c.buf[lengthBytes:]
	return nil
}

func (c *cursor) readEntry() error {
	if len(c.rest) < headBytes {
		return errTruncated
	}
	keyEnd := headBytes + uint64(binary.LittleEndian.Uint16(c.rest[hashBytes:]))
	end := keyEnd + uint64(binary.LittleEndian.Uint32(c.rest[hashBytes+lengthBytes:]))
	if end > uint64(len(c.rest)) {
		return errTruncated
	}
	c.entry.Hash, c.entry.Key, c.entry.Value = Hash(binary.LittleEndian.Uint32(c.rest)), c.rest[headBytes:keyEnd], c.rest[keyEnd:end]
	c.rest = c.rest[end:]
	return nil
}

// A runMerger merges runs as it reads them. It keeps its buffers from one merge to the next.
type runMerger struct {
	reader Reader
	// onRead, if set, is told of blocks once the merge has no more need of them.
	onRead  func([]BlockID)
	cursors []cursor // for the runs, oldest first
}

// merge visits in order the entries of some runs, given oldest first, and of newest, which is newer
// than them all. Each key comes once, with its newest value. Visit must not keep an entry.
func (m *runMerger) merge(runs []*run, newest []Entry, visit func(*Entry) error) error {
	m.cursors = slices.Grow(m.cursors[:0], len(runs))[:len(runs)]
	for i, run := range runs {
		c := &m.cursors[i]
		*c = cursor{run: run, buf: c.buf}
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
	if len(c.rest) > 0 {
		return c.readEntry()
	}
	first := c.next
	if c.ended = first == len(c.run.blocks); c.ended {
		return nil
	}
	if err := c.readGroup(m.reader); err != nil {
		return err
	}
	if m.onRead != nil {
		m.onRead(c.run.blocks[first:c.next])
	}
	return c.readEntry()
}

// release lets go of the buffers if one has grown beyond so many bytes.
func (m *runMerger) release(keptBytes int) {
	if slices.ContainsFunc(m.cursors, func(c cursor) bool { return cap(c.buf) > keptBytes }) {
		m.cursors = nil
	}
}
