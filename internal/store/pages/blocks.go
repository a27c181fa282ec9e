package pages

import "slices"

// Besides SQLite's pages a store has blocks, which SQLite never sees. They share the snapshots and
// checkpoints of its pages. The two are numbered apart, and take the chunks of the map in turn.

func ofSQLite(n uint32) uint32 { return n + n/placesPerPage*placesPerPage }

func ofBlock(id uint32) uint32 { return ofSQLite(id) + placesPerPage }

// isBeyond reports whether a page is SQLite's, and lies past the end of a database of that size.
func isBeyond(n uint32, size int64) bool {
	return n/placesPerPage%2 == 0 && n >= ofSQLite(uint32((size+Size-1)/Size))
}

// AppendBlock appends the Size bytes of a block. They are zeros if it has not been written.
func (c *Conn) AppendBlock(b []byte, id uint32) ([]byte, error) {
	from := len(b)
	b = slices.Grow(b, Size)[:from+Size]
	return b, c.file.readPage((*page)(b[from:]), ofBlock(id), cacheNone)
}

// WriteBlock commits a block, which is padded with zeros, whatever becomes of SQLite's transaction.
// A block never changes, so a writer keeps it in memory only if the disk fails.
func (c *Conn) WriteBlock(id uint32, block []byte) error {
	f := c.file
	if err := f.makeRoom(); err != nil {
		return err
	}
	buf := f.slots.frames.get()
	clear(buf[copy(buf[:], block):])
	fr := frame{content: content{buf: buf}, isRewritten: true}
	if f.writer {
		if places, err := f.slots.writeWhole([]*page{buf}); err == nil {
			f.slots.discard(fr)
			fr = frame{place: places[0]}
		}
	}
	f.committed.set(f.slots, ofBlock(id), fr)
	return nil
}

// FreeBlock gives back the room that a block takes.
func (c *Conn) FreeBlock(id uint32) { c.file.committed.set(c.file.slots, ofBlock(id), frame{}) }
