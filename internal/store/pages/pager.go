package pages

import (
	"errors"
	"slices"

	"github.com/ncruces/go-sqlite3"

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
	file   *file
	editor btree.Editor

	// last is a copy of the last page that was read, if lastNumber is not noPage.
	last       page
	lastNumber uint32
}

const noPage = ^uint32(0)

func (f *file) editing() *pager {
	if f.pager == nil {
		f.pager = &pager{file: f, lastNumber: noPage}
		f.pager.editor.Pager, f.pager.editor.GuideBytes = f.pager, f.guideBytes
	}
	return f.pager
}

// forget drops all that is known of a page that something other than the editor is about to change. The pager may be nil.
func (p *pager) forget(number uint32) {
	if p != nil {
		p.editor.Forget(number)
		p.lastNumber = noPage
	}
}

func (p *pager) Read(number uint32) (*page, error) {
	n := ofSQLite(number - 1)
	if buf := p.file.committed.frames[n].buf; buf != nil {
		return buf, nil
	}
	p.lastNumber = noPage
	if err := p.file.readPage(&p.last, n, cacheInteriors); err != nil {
		return nil, err
	}
	p.lastNumber = n
	return &p.last, nil
}

func (p *pager) Write(number uint32) (*page, error) {
	f, n := p.file, ofSQLite(number-1)
	if buf := f.committed.frames[n].buf; buf != nil {
		return buf, nil
	}
	buf := f.slots.frames.get()
	if p.lastNumber == n {
		*buf, p.lastNumber = p.last, noPage
	} else if err := f.readPage(buf, n, cacheNone); err != nil {
		f.slots.frames.put(buf)
		return nil, err
	}
	// A leaf that takes edits is changed here only if it has had too many, or is short of slack.
	f.committed.set(f.slots, n, frame{content: content{buf: buf}, isRewritten: p.peek(n).room != noEdits})
	return buf, nil
}

func (p *pager) Blank(number uint32) *page {
	f, n := p.file, ofSQLite(number-1)
	buf := f.slots.frames.get()
	clear(buf[:])
	p.lastNumber = noPage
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

func (p *pager) CanDefer(number uint32, uses btree.Slack) bool {
	fr := p.peek(ofSQLite(number - 1))
	return fr.takesEdit(uses)
}

func (fr *frame) takesEdit(uses btree.Slack) bool {
	left := fr.slackLeft()
	return fr.room != noEdits && len(fr.edits) < limit.PageEditBytes && uses.Bytes <= left.Bytes && uses.Cells <= left.Cells
}

// slackLeft is the least that a leaf has, once its edits are applied.
func (fr *frame) slackLeft() btree.Slack {
	return btree.Slack{Bytes: int32(fr.room.bytes()) - fr.used.Bytes, Cells: int32(fr.spareCells()) - fr.used.Cells}
}

func (p *pager) Defer(number uint32, edit []byte, uses btree.Slack) bool {
	f, n := p.file, ofSQLite(number-1)
	fr, isOwn := f.committed.frames[n]
	if !isOwn {
		// A checkpoint may be moving the page's edits to disk, and must not free its slots before they are retained.
		f.base.store.mu.RLock()
		defer f.base.store.mu.RUnlock()
		fr = f.base.frameOf(n)
	}
	if !fr.takesEdit(uses) {
		return false
	}
	if !isOwn {
		f.slots.retain(fr.place)
	}
	if !isOwn && !f.publishes {
		fr.edits = slices.Clip(fr.edits)
	}
	fr.edits = append(fr.edits, edit...)
	fr.used.Bytes += uses.Bytes
	fr.used.Cells += uses.Cells
	if p.lastNumber == n {
		p.lastNumber = noPage
	}
	f.committed.enter(n, fr)
	return true
}
