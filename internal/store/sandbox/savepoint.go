package sandbox

import (
	"errors"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// SQLite takes changes back on ROLLBACK TO, and when a statement fails, unless that was
// under OR FAIL. The only party that it tells is a virtual table in the transaction. So
// each transaction enlists this one, which holds nothing.
const enlistSavepoints = "DELETE FROM _tw_savepoints WHERE 0"

// A savepoint is a moment in a transaction, at which the fork's tables fit its schema.
type savepoint struct {
	changes *changeSet
	mark    mark
	done    []Step
	catalog *schema.Catalog
	shaped  shaping
}

// A savepointTable passes SQLite's savepoints on to the connection's scratch. They are
// numbered from 0, and a statement's own comes after the client's.
type savepointTable struct{ conn *conn }

var _ interface {
	sqlite3.VTabSavepointer
	sqlite3.VTabUpdater
} = savepointTable{}

func (c *conn) defineSavepointTable() error {
	connect := func(db *sqlite3.Conn, _, _, _ string, _ ...string) (savepointTable, error) {
		return savepointTable{c}, db.DeclareVTab("CREATE TABLE x (unused)")
	}
	//lint:ignore SA1019 The method that replaces this function needs Go 1.27.
	return sqlite3.CreateModule(c.db.Conn, "_tw_savepoints", nil, connect)
}

func (t savepointTable) Savepoint(n int) error {
	s := t.conn.scratch
	s.savepoints = append(s.savepoints[:n], savepoint{s.changes, s.changes.mark(), s.done, s.catalog, s.shaped})
	return nil
}

func (t savepointTable) Release(n int) error {
	s := t.conn.scratch
	s.savepoints = s.savepoints[:n]
	return nil
}

func (t savepointTable) RollbackTo(n int) error {
	s := t.conn.scratch
	s.savepoints = s.savepoints[:n+1]
	to := s.savepoints[n]
	if to.shaped.catalog != s.shaped.catalog || to.shaped.unready != s.shaped.unready {
		s.setShaping(to.shaped)
	}
	s.changes, s.done, s.catalog = to.changes, to.done, to.catalog
	s.changes.rewind(to.mark)
	return nil
}

func (savepointTable) Begin() error                           { return nil }
func (savepointTable) Sync() error                            { return nil }
func (savepointTable) Commit() error                          { return nil }
func (savepointTable) Rollback() error                        { return nil }
func (savepointTable) BestIndex(*sqlite3.IndexInfo) error     { return nil }
func (savepointTable) Open() (sqlite3.VTabCursor, error)      { return nil, errors.ErrUnsupported }
func (savepointTable) Update(...sqlite3.Value) (int64, error) { return 0, errors.ErrUnsupported }

// SavepointName is the name in a SAVEPOINT, a RELEASE or a ROLLBACK TO, in a form in which names compare as in SQLite.
func SavepointName(sql string) (name string) {
	for t := range tokens(sql) {
		if !t.is(";") {
			name = t.name()
		}
	}
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, name)
}
