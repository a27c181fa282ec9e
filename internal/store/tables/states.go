package tables

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/lsm"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// The rows' merge states are in a log-structured merge tree, whose blocks are rows of
// _tw_blocks. So they share the transactions, snapshots and checkpoints of the app's tables.
const (
	getBlock   literal = `SELECT data FROM _tw_blocks WHERE id = ?`
	putBlock   literal = `INSERT INTO _tw_blocks (data, id) VALUES (?, ?) ON CONFLICT DO UPDATE SET data = excluded.data`
	putRun     literal = `INSERT INTO _tw_runs (summary, id) VALUES (?, ?)`
	deleteRun  literal = `DELETE FROM _tw_runs WHERE id = ?`
	selectRuns literal = `SELECT id, summary FROM _tw_runs ORDER BY id`
)

// blockBytes makes a block fill one of SQLite's pages. It is then replaced in place, and
// never moves to another page.
const blockBytes = pages.Size - 40

// A keySalt is a secret of one file, so that no peer can make keys collide.
type keySalt [16]byte

func (s *keySalt) hash(key []byte) lsm.Hash {
	salted := append(make([]byte, 0, 256), s[:]...)
	sum := sha256.Sum256(append(salted, key...))
	return lsm.Hash(binary.LittleEndian.Uint32(sum[:]))
}

// stateStorage is a connection as the lsm.Storage of the merge states.
type stateStorage struct{ db *db }

func (s stateStorage) ReadBlock(id lsm.BlockID, visit func([]byte)) error {
	d := s.db
	if d.blocksRoot == 0 {
		d.blocksRoot = rootOf(d, "_tw_blocks")
	}
	if !d.hasWrittenBlocks && !d.isInterrupted() {
		if block, isFound, err := d.conn.LastField(d.blocksRoot, int64(id)); d.ok(err) && isFound {
			visit(block)
			return nil
		}
	}
	found := false
	s.db.each(getBlock, func(row *sqlite3.Stmt) {
		found = true
		visit(row.ColumnRawBlob(0))
	}, op.Int(int64(id)))
	if !found {
		s.db.ok(fmt.Errorf("%w: block %d of the merge states is missing", ErrDamaged, id))
	}
	return s.db.err
}

func (s stateStorage) WriteBlock(id lsm.BlockID, block []byte) error {
	s.db.hasWrittenBlocks = true
	s.db.execBlobs(putBlock, int64(id), block)
	return s.db.err
}

func (s stateStorage) AddRun(id lsm.RunID, summary []byte) error {
	s.db.execBlobs(putRun, int64(id), summary)
	return s.db.err
}

func (s stateStorage) RemoveRun(id lsm.RunID) error {
	s.db.exec(deleteRun, op.Int(int64(id)))
	return s.db.err
}

func (s stateStorage) loadIndex() lsm.Index {
	var loader lsm.Loader
	s.db.each(selectRuns, func(row *sqlite3.Stmt) { loader.Add(lsm.RunID(row.ColumnInt64(0)), row.ColumnRawBlob(1)) })
	index, err := loader.Index()
	s.db.ok(asDamage(err))
	return index
}

const (
	getChunk literal = `SELECT data FROM _tw_history WHERE id = ?`
	putChunk literal = `INSERT INTO _tw_history (data) VALUES (?)`
)

// An archive is _tw_history as a merge.Archive. Chunks of all rows go to its
// end, so they fill each page and dirty few.
type archive struct {
	db  *db
	buf []byte
}

func (a *archive) Put(data []byte) (merge.Chunk, error) {
	a.db.execBlobs(putChunk, 0, data)
	return merge.Chunk(a.db.conn.LastInsertRowID()), a.db.err
}

func (a *archive) Get(c merge.Chunk) ([]byte, error) {
	a.buf = a.db.blob(a.buf[:0], getChunk, op.Int(int64(c)))
	if len(a.buf) == 0 {
		a.db.ok(fmt.Errorf("%w: history chunk %d is missing", ErrDamaged, c))
	}
	return a.buf, a.db.err
}
