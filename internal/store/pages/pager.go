package pages

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/btree"
)

// Make commits a change to a row without SQLite, unless package btree declines it. SQLite must have no
// transaction open, nor a query. After an error the change may be half made, and nothing more may be published.
func (c *Conn) Make(change *btree.Change) (isMade bool, err error) {
	f := c.file
	if f.isCachedBySQLite {
		if c.TxnState("") != sqlite3.TXN_NONE {
			return false, errors.New("cannot edit pages that SQLite is using")
		}
		if _, err := c.FileControl("", sqlite3.FCNTL_RESET_CACHE); err != nil {
			return false, err
		}
		f.isCachedBySQLite = false
	}
	if err := f.makeRoom(); err != nil {
		return false, err
	}
	return f.editing().editor.Make(change)
}

// A pager is a file as a btree.Pager. It writes to the committed layer.
type pager struct {
	file      *file
	editor    btree.Editor
	interiors interiorCache

	// leaf is a copy of the last page that was read and is not in interiors, if leafNumber is not noPage.
	leaf       page
	leafNumber uint32
}

const noPage = ^uint32(0)

func (f *file) editing() *pager {
	if f.pager == nil {
		f.pager = &pager{file: f, leafNumber: noPage}
		f.pager.editor.Pager = f.pager
		f.pager.interiors = interiorCache{pages: flat.Make[page](f.interiorBytes / Size), places: map[uint32]int32{}}
	}
	return f.pager
}

// forget drops the copies of a page that is about to change. The pager may be nil.
func (p *pager) forget(n uint32) {
	if p == nil {
		return
	}
	p.interiors.remove(n)
	if p.leafNumber == n {
		p.leafNumber = noPage
	}
}

// copyOf returns a page if the pager has a copy of it, or nil.
func (p *pager) copyOf(n uint32) *page {
	if p.leafNumber == n {
		return &p.leaf
	}
	return p.interiors.find(n)
}

func (p *pager) Read(number uint32) (*page, error) {
	n := ofSQLite(number - 1)
	if buf := p.copyOf(n); buf != nil {
		return buf, nil
	}
	if buf := p.file.committed.frames[n].buf; buf != nil {
		return buf, nil
	}
	p.leafNumber = noPage
	if err := p.file.readPage(&p.leaf, n, noBases); err != nil {
		return nil, err
	}
	if p.leaf.IsInterior() {
		return p.interiors.add(n, &p.leaf), nil
	}
	p.leafNumber = n
	return &p.leaf, nil
}

func (p *pager) Write(number uint32) (*page, error) {
	f, n := p.file, ofSQLite(number-1)
	if buf := f.committed.frames[n].buf; buf != nil {
		p.forget(n)
		return buf, nil
	}
	buf := f.slots.frames.get()
	if known := p.copyOf(n); known != nil {
		*buf = *known
	} else if err := f.readPage(buf, n, noBases); err != nil {
		f.slots.frames.put(buf)
		return nil, err
	}
	p.forget(n)
	// A leaf that takes edits is changed here only if it has had too many, is to be split, or must close a hole.
	f.committed.set(f.slots, n, frame{content: content{buf: buf}, isRewritten: p.peek(n).room != noEdits})
	return buf, nil
}

func (p *pager) Blank(number uint32) *page {
	f, n := p.file, ofSQLite(number-1)
	buf := f.slots.frames.get()
	clear(buf[:])
	p.forget(n)
	f.committed.set(f.slots, n, frame{content: content{buf: buf}, isRewritten: true})
	f.committed.size = max(f.committed.size, int64(number)*Size)
	f.pending.shape = f.committed.shape
	return buf
}

// peek describes a page's frame. Its buffer and its slots may already have been put to other uses.
func (p *pager) peek(n uint32) frame {
	if fr, isOwn := p.file.committed.frames[n]; isOwn {
		return fr
	}
	store := p.file.base.store
	store.mu.RLock()
	defer store.mu.RUnlock()
	return p.file.base.frameOf(n)
}

func (p *pager) CanDefer(number uint32, growth int) bool {
	n := ofSQLite(number - 1)
	if p.interiors.find(n) != nil {
		return false
	}
	fr := p.peek(n)
	return fr.takesEdit(growth)
}

func (fr *frame) takesEdit(growth int) bool {
	return fr.room != noEdits && len(fr.edits) < limit.PageEditBytes && int(fr.growth)+growth <= fr.room.bytes()
}

func (p *pager) Defer(number uint32, edit []byte, growth int) bool {
	f, n := p.file, ofSQLite(number-1)
	fr, isOwn := f.committed.frames[n]
	if !isOwn {
		// A checkpoint may be moving the page's edits to disk, and must not free its slots before they are retained.
		f.base.store.mu.RLock()
		defer f.base.store.mu.RUnlock()
		fr = f.base.frameOf(n)
	}
	if !fr.takesEdit(growth) {
		return false
	}
	if !isOwn {
		f.slots.retain(fr.place)
	}
	if !isOwn && !f.publishes {
		fr.edits = slices.Clip(fr.edits)
	}
	fr.edits, fr.growth = append(fr.edits, edit...), fr.growth+int32(growth)
	p.forget(n)
	f.committed.enter(n, fr)
	return true
}

// An interiorCache has the copies of interior pages through which a pager descends. When it is full, it drops one at random.
type interiorCache struct {
	pages   flat.Array[page]
	places  map[uint32]int32 // in pages, by page number
	numbers []uint32         // the inverse, for as many places as have ever been used
	free    []int32
}

func (c *interiorCache) find(n uint32) *page {
	if at, found := c.places[n]; found {
		return c.pages.At(int(at))
	}
	return nil
}

func (c *interiorCache) add(n uint32, content *page) *page {
	switch {
	case len(c.free) > 0:
	case len(c.numbers) < c.pages.Len():
		c.free, c.numbers = append(c.free, int32(len(c.numbers))), append(c.numbers, noPage)
	default:
		c.remove(c.numbers[rand.N(len(c.numbers))])
	}
	last := len(c.free) - 1
	at := c.free[last]
	c.free, c.places[n], c.numbers[at] = c.free[:last], at, n
	buf := c.pages.At(int(at))
	*buf = *content
	return buf
}

func (c *interiorCache) remove(n uint32) {
	if at, found := c.places[n]; found {
		delete(c.places, n)
		c.free = append(c.free, at)
	}
}
