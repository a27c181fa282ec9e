package tables

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/lsm"
)

// The rows' merge states are in a log-structured merge tree, whose blocks are in the page
// store. So they share the transactions, snapshots and checkpoints of the app's tables.
const (
	putRun     literal = `INSERT INTO _tw_runs (summary, id) VALUES (?, ?)`
	deleteRun  literal = `DELETE FROM _tw_runs WHERE id = ?`
	selectRuns literal = `SELECT id, summary FROM _tw_runs ORDER BY id`
)

// A keySalt is a secret of one file, so that no peer can make keys collide.
type keySalt [16]byte

func (s *keySalt) hash(key []byte) lsm.Hash {
	salted := append(make([]byte, 0, 256), s[:]...)
	sum := sha256.Sum256(append(salted, key...))
	return lsm.Hash(binary.LittleEndian.Uint32(sum[:]))
}

// stateStorage is a connection as the lsm.Storage of the merge states.
type stateStorage struct{ db *db }

func (s stateStorage) AppendBlock(b []byte, id lsm.BlockID) ([]byte, error) {
	if s.db.isInterrupted() {
		return b, s.db.err
	}
	return s.db.conn.AppendBlock(b, uint32(id))
}

func (s stateStorage) WriteBlock(id lsm.BlockID, block []byte) error {
	return s.db.conn.WriteBlock(uint32(id), block)
}

func (s stateStorage) FreeBlock(id lsm.BlockID) { s.db.conn.FreeBlock(uint32(id)) }

func (s stateStorage) AddRun(id lsm.RunID, summary []byte) error {
	s.db.exec(putRun, op.Blob(summary), op.Int(int64(id)))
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
	getChunk  literal = `SELECT data FROM _tw_history WHERE id = ?`
	lastChunk literal = `SELECT max(id) FROM _tw_history`
)

// An archive is _tw_history as a merge.Archive. Chunks of all rows go to its
// end, so they fill each page and dirty few.
type archive struct {
	db   *db
	buf  []byte
	last int64 // the id of the last chunk, or 0 before the first Put
}

var historyTable = &ownTable{"_tw_history", `INSERT INTO _tw_history VALUES (?, ?)`}

func (a *archive) Put(data []byte) (merge.Chunk, error) {
	d := a.db
	if a.last == 0 {
		d.each(lastChunk, func(s *sqlite3.Stmt) { a.last = s.ColumnInt64(0) })
	}
	a.last++
	historyTable.add(d, []op.Value{op.Int(a.last), op.Blob(data)}, 1)
	return merge.Chunk(a.last), d.err
}

func (a *archive) Get(c merge.Chunk) ([]byte, error) {
	a.buf = a.db.blob(a.buf[:0], getChunk, op.Int(int64(c)))
	if len(a.buf) == 0 {
		a.db.ok(fmt.Errorf("%w: history chunk %d is missing", ErrDamaged, c))
	}
	return a.buf, a.db.err
}
