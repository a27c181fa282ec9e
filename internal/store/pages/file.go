package pages

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// ErrOverlayFull means that a connection wrote more than limit.OverlayBytes to
// its overlay or to a temporary file.
var ErrOverlayFull = errors.New("too much temporary data")

// cookieOffset is where SQLite's header counts schema changes.
const cookieOffset = 40

// A layer is pages written over something else.
type layer struct {
	shape
	frames   map[uint32]frame
	buffered int // how many frames are in memory
}

// set takes over a frame, in place of any that page n had.
func (l *layer) set(s *slots, n uint32, fr frame) {
	l.remove(s, n)
	l.enter(n, fr)
}

// enter is set for a page that has no frame, or one without a buffer whose references pass to the new frame.
func (l *layer) enter(n uint32, fr frame) {
	if l.frames == nil {
		l.frames = map[uint32]frame{}
	}
	l.frames[n] = fr
	if fr.buf != nil {
		l.buffered++
	}
}

func (l *layer) remove(s *slots, n uint32) {
	if fr, ok := l.frames[n]; ok {
		if fr.buf != nil {
			l.buffered--
		}
		s.discard(fr)
		delete(l.frames, n)
	}
}

// forget empties a layer whose frames have a new owner.
func (l *layer) forget() {
	if len(l.frames) > 512 {
		l.frames = nil // a map never shrinks, and ranging over it costs its capacity
	}
	clear(l.frames)
	l.buffered = 0
}

func (l *layer) discard(s *slots) {
	for _, fr := range l.frames {
		s.discard(fr)
	}
	l.forget()
}

// A file is what SQLite sees: a snapshot, under what this connection has
// committed, under its open transaction. Dropping the top layer is a rollback,
// so no journal is needed. A temporary file is the same with no snapshot.
type file struct {
	slots *slots
	tuning
	base      *Snapshot
	committed layer
	pending   layer  // its shape is the file's
	leaving   *spill // the writer's pending pages that are on their way to disk
	temporary bool
	fault     *error  // the connection's last, as the driver loses it
	halter    *halter // the connection's
	unspilled int     // pages that the writer failed to spill, and keeps in memory
	unsynced  int     // bytes that a branch has spilled since it last waited for the disk

	// main is the connection's database, if this is a temporary file. That has isConfidential set from Conn.KeepOffDisk until Detach.
	main           *file
	isConfidential bool

	pager     *pager // nil until it is needed
	publishes bool   // this is the store's writer
	// isCachedBySQLite says that SQLite has used the file since its cache was last emptied.
	isCachedBySQLite bool

	reads   []uint32
	readAll bool
}

var _ vfs.FileCommitPhaseTwo = (*file)(nil)

// reset drops both layers, and moves to another snapshot or to none.
func (f *file) reset(base *Snapshot) {
	var sh shape
	if base != nil {
		sh = base.Retain().shape
	}
	_ = f.land()
	f.pending.discard(f.slots)
	f.committed.discard(f.slots)
	if f.base != nil {
		f.base.Release()
	}
	f.base, f.committed.shape, f.pending.shape = base, sh, sh
	f.reads, f.readAll, f.pager = f.reads[:0], false, nil
}

func (f *file) readPage(dst *page, n uint32, caches caching) error {
	fr, ok := f.pending.frames[n]
	if !ok && f.leaving != nil {
		fr.buf, ok = f.leaving.bufs[n]
	}
	if !ok {
		fr, ok = f.committed.frames[n]
	}
	if ok || f.base == nil {
		return f.slots.readFrame(dst, fr, cacheNone)
	}
	// The first page changes with every commit, but holds nothing for a query
	// except the schema, which a ReadSet follows by other means.
	if !f.writer && n != 0 {
		if len(f.reads) < limit.ReadSetPages {
			f.reads = append(f.reads, n)
		} else {
			f.readAll = true
		}
	}
	return f.base.read(dst, n, caches)
}

func (f *file) fail(err error) error {
	*f.fault = err
	return err
}

func (f *file) ReadAt(b []byte, off int64) (done int, err error) {
	if err := f.halter.enter(); err != nil {
		return 0, err
	}
	defer f.halter.leave()
	want := len(b)
	b = b[:max(0, min(int64(want), f.pending.size-off))]
	for done < len(b) {
		n, at := ofSQLite(uint32((off+int64(done))/Size)), int((off+int64(done))%Size)
		if rest := b[done:]; at == 0 && len(rest) >= Size {
			err = f.readPage((*page)(rest), n, f.caching)
		} else {
			buf := buffers.Get().(*page)
			err = f.readPage(buf, n, f.caching)
			copy(rest, buf[at:])
			buffers.Put(buf)
		}
		if err != nil {
			return 0, f.fail(err)
		}
		done = min(len(b), done+Size-at)
	}
	if done < want {
		return done, io.EOF
	}
	return done, nil
}

func (f *file) WriteAt(b []byte, off int64) (done int, err error) {
	if err := f.halter.enter(); err != nil {
		return 0, err
	}
	defer f.halter.leave()
	if err := f.makeRoom(); err != nil {
		return 0, f.fail(err)
	}
	for done < len(b) {
		n, at := ofSQLite(uint32((off+int64(done))/Size)), int((off+int64(done))%Size)
		f.pager.forget(uint32((off+int64(done))/Size) + 1)
		buf := f.pending.frames[n].buf
		if buf == nil {
			buf = f.slots.frames.get()
			if at != 0 || len(b)-done < Size {
				if err := f.readPage(buf, n, f.caching); err != nil {
					f.slots.frames.put(buf)
					return done, f.fail(err)
				}
			}
			f.pending.set(f.slots, n, frame{content: content{buf: buf}})
		}
		done += copy(buf[at:], b[done:])
		if n == 0 {
			f.pending.cookie = binary.BigEndian.Uint32(buf[cookieOffset:])
		}
	}
	f.pending.size = max(f.pending.size, off+int64(done))
	return done, nil
}

func (f *file) Truncate(size int64) error {
	_ = f.land()
	for n := range f.pending.frames {
		if isBeyond(n, size) {
			f.pending.remove(f.slots, n)
		}
	}
	f.pending.size = size
	return nil
}

// CommitPhaseTwo is SQLite's word that the transaction has committed.
func (f *file) CommitPhaseTwo() error {
	if f.temporary {
		return nil
	}
	_ = f.land()
	if len(f.committed.frames) == 0 {
		f.committed, f.pending = f.pending, f.committed
		f.pending.shape = f.committed.shape
		return nil
	}
	for n, fr := range f.pending.frames {
		f.committed.set(f.slots, n, fr)
	}
	f.committed.shape = f.pending.shape
	f.pending.forget()
	return nil
}

// Lock begins a transaction, or a part of one.
func (f *file) Lock(vfs.LockLevel) error {
	f.isCachedBySQLite = true
	return nil
}

// Unlock ends a transaction. What it wrote and did not commit is rolled back.
func (f *file) Unlock(vfs.LockLevel) error {
	if !f.temporary {
		_ = f.land()
		f.pending.discard(f.slots)
		f.pending.shape = f.committed.shape
	}
	return nil
}

func (f *file) Close() error {
	f.reset(nil)
	return nil
}

func (f *file) Size() (int64, error)           { return f.pending.size, nil }
func (*file) Sync(vfs.SyncFlag) error          { return nil }
func (*file) CheckReservedLock() (bool, error) { return false, nil }
func (*file) SectorSize() int                  { return 512 }
func (*file) DeviceCharacteristics() vfs.DeviceCharacteristic {
	return vfs.IOCAP_POWERSAFE_OVERWRITE | vfs.IOCAP_SAFE_APPEND | vfs.IOCAP_SEQUENTIAL
}

// A system is one connection's whole file system: its database, and temporary
// files, its journal among them. Nothing leads from it to the real one.
type system struct{ main *file }

const mainName = "main"

func (s system) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	switch {
	case name == "" || flags&vfs.OPEN_MAIN_JOURNAL != 0:
		t := tuning{spillBytes: limit.ConnSpillBytes, writer: s.main.writer}
		return &file{slots: s.main.slots, tuning: t, temporary: true, main: s.main, fault: s.main.fault, halter: s.main.halter}, flags, nil
	case name == mainName && flags&vfs.OPEN_MAIN_DB != 0:
		return s.main, flags, nil
	}
	return nil, flags, sqlite3.CANTOPEN
}

func (system) Delete(string, bool) error                   { return nil }
func (system) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (system) FullPathname(name string) (string, error)    { return name, nil }
