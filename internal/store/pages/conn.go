package pages

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/vfs"

	"tidewatch.example/tidewatch/internal/store/portable"
	"tidewatch.example/tidewatch/internal/store/total"
	"tidewatch.example/tidewatch/internal/store/wordroom"
)

// A Conn is a reusable connection, for one goroutine at a time. It reads the
// snapshot that it is attached to, and its writes go to a private overlay.
//
// It has no journal, which would copy every page that a transaction changes.
// ROLLBACK works all the same, but savepoints do not, and a statement that fails
// may be half done: roll the transaction back. To have those, set PRAGMA
// journal_mode=DELETE. Foreign keys, CHECKs and triggers are off until Enforce.
type Conn struct {
	*sqlite3.Conn
	file   *file
	vfs    string
	total  *total.Functions
	schema uint64 // the one that SQLite has parsed; 0 if unknown

	panicked any          // see Guard
	abandon  func() error // closes SQLite's files and frees its memory, without running any of its code
}

type tuning struct {
	cacheBytes int   // SQLite's own page cache
	heapBytes  int64 // all of SQLite's memory
	spillBytes int   // written pages kept in memory
	guideBytes int   // see btree.Editor
	writer     bool
	caching    caching // of what SQLite reads
}

var connections atomic.Uint64

// NewConn opens a connection that is attached to nothing yet.
func (s *Store) NewConn() (*Conn, error) { return s.connect(forkTuning) }

// NewLargerConn is NewConn for a connection that may use so many more bytes of memory.
func (s *Store) NewLargerConn(moreBytes int64) (*Conn, error) {
	t := forkTuning
	t.heapBytes += moreBytes
	return s.connect(t)
}

func (s *Store) connect(t tuning) (*Conn, error) {
	c := &Conn{file: &file{slots: s.slots, tuning: t, fault: new(error), halter: new(halter)}, vfs: fmt.Sprint("tidewatch-", connections.Add(1))}
	vfs.Register(c.vfs, system{c.file})
	var err error
	c.Conn, err = sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), t.heapBytes), "file:"+mainName+"?vfs="+c.vfs)
	if err == nil {
		err = c.Exec(fmt.Sprintf(`PRAGMA page_size=%d; PRAGMA journal_mode=OFF; PRAGMA synchronous=OFF;
			PRAGMA cache_size=%d`, Size, t.cacheBytes/Size))
	}
	if err == nil {
		err = errors.Join(c.Enforce(false), c.findMemory(), fts5.Register(c.Conn), portable.Register(c.Conn), wordroom.Register(c.Conn))
	}
	if err == nil {
		c.total, err = total.Register(c.Conn)
	}
	if err != nil {
		_ = c.Close()
		return nil, fmt.Errorf("connect to SQLite: %w", err)
	}
	return c, nil
}

// Enforce turns foreign keys, CHECKs and all but temporary triggers on or off.
func (c *Conn) Enforce(on bool) error {
	_, keys := c.Config(sqlite3.DBCONFIG_ENABLE_FKEY, on)
	_, triggers := c.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, on)
	return errors.Join(keys, triggers, c.Exec(fmt.Sprintf("PRAGMA ignore_check_constraints=%t", !on)))
}

// Attach moves the connection to a snapshot of its store, which it retains. Any
// open transaction and the overlay are dropped. Prepared statements stay usable.
// If it fails, the connection is attached to nothing and should be closed.
func (c *Conn) Attach(snap *Snapshot) error {
	if snap.store.slots != c.file.slots {
		return errors.New("attach: the snapshot is another store's")
	}
	return c.attach(snap)
}

func (c *Conn) attach(snap *Snapshot) error {
	defer snap.Retain().Release() // the connection's own reference may be the last
	defer c.SetInterrupt(c.SetInterrupt(context.Background()))
	c.Detach()
	c.file.reset(snap)
	// SQLite's cache must not outlive the snapshot. An empty cache also makes
	// the read set complete.
	_, err := c.FileControl("", sqlite3.FCNTL_RESET_CACHE)
	if err == nil && c.schema != snap.schema {
		err = c.Exec(`PRAGMA writable_schema=RESET`)
	}
	if err != nil {
		c.file.reset(nil)
		return fmt.Errorf("attach: %w", err)
	}
	c.schema = snap.schema
	return nil
}

// Detach ends any transaction, drops the overlay and releases the snapshot.
func (c *Conn) Detach() {
	if c.TxnState("") != sqlite3.TXN_NONE || !c.GetAutocommit() {
		// The errors are those of the abandoned work.
		for stmt := range c.Stmts() {
			_ = stmt.Reset()
		}
		ctx := c.SetInterrupt(context.Background())
		_ = c.Exec(`ROLLBACK`)
		c.SetInterrupt(ctx)
	}
	if f := c.file; f.base != nil && f.committed.cookie != f.base.cookie {
		c.schema = 0
	}
	c.file.reset(nil)
	c.file.isConfidential = false
}

// KeepOffDisk keeps the connection's temporary files in memory until Detach, so that what it sorts leaves no trace.
func (c *Conn) KeepOffDisk() { c.file.isConfidential = true }

// Freeze returns what the connection has committed, over its snapshot, as a
// snapshot that the caller must Release. The connection stays attached to that.
func (c *Conn) Freeze() *Snapshot {
	f := c.file
	snap := f.base.successor(f.committed.shape)
	snap.parent, snap.frames = f.base, f.committed.frames // the reference passes to snap
	f.committed = layer{shape: snap.shape}
	f.base, c.schema = snap.Retain(), snap.schema
	f.readAll = true
	return snap
}

// Cause gives the reason behind SQLite's bare "disk I/O error": ErrDamaged,
// ErrOverlayFull or a full disk. Other errors come back as they are.
func (c *Conn) Cause(err error) error {
	if fault := *c.file.fault; fault != nil && errors.Is(err, sqlite3.IOERR) {
		return fault
	}
	return err
}

// ReadSet is what has been read since Attach.
func (c *Conn) ReadSet() ReadSet {
	f := c.file
	if f.readAll {
		return ReadSet{from: f.base, all: true}
	}
	slices.Sort(f.reads)
	f.reads = slices.Compact(f.reads)
	return ReadSet{from: f.base, pages: slices.Clone(f.reads)}
}

// Close closes the connection and its statements. It may be called after a
// call into SQLite has panicked, as one does that runs out of memory.
func (c *Conn) Close() (err error) {
	if c.panicked != nil {
		// The driver skips SQLite only if a panic has left the stack pointer astray, and many of SQLite's functions never move that.
		err = c.abandon()
	} else if err = c.Conn.Close(); errors.Is(err, sqlite3.BUSY) {
		for _, stmt := range slices.Collect(c.Stmts()) {
			finalize(stmt)
		}
		err = c.Conn.Close()
	}
	c.file.reset(nil)
	c.total.Close()
	vfs.Unregister(c.vfs)
	return err
}

// finalize closes a statement, which repeats how it last failed, even by a panic.
func finalize(stmt *sqlite3.Stmt) {
	defer func() { _ = recover() }()
	_ = stmt.Close()
}
