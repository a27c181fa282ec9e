package sandbox

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// A Tally is what a SQLite connection remembers of its earlier statements. Connections
// are pooled here, so each client carries its own from one statement to the next.
type Tally struct {
	LastInsertID int64
	Changes      int64
	TotalChanges int64

	unnumbered bool // the last row inserted has no rowid
}

var errNoRowID = errors.New("last_insert_rowid() has no value, since the last row inserted has no INTEGER PRIMARY KEY; use RETURNING")

// defineFunctions adds our own SQL functions, and replaces those that read a Tally.
func (c *conn) defineFunctions() error {
	define := func(name string, compute func() (int64, error)) error {
		return c.db.CreateFunction(name, 0, sqlite3.INNOCUOUS, func(ctx sqlite3.Context, _ ...sqlite3.Value) {
			if n, err := compute(); err != nil {
				ctx.ResultError(err)
			} else {
				ctx.ResultInt64(n)
			}
		})
	}
	return errors.Join(
		define(keyFunction, func() (int64, error) { return randomKey(), nil }),
		define("last_insert_rowid", c.lastInsertID),
		define("changes", func() (int64, error) { return c.changes(), nil }),
		define("total_changes", func() (int64, error) { return c.tally.TotalChanges + c.changedSinceStart(), nil }),
	)
}

func (c *conn) lastInsertID() (int64, error) {
	id := c.db.LastInsertRowID()
	if c.tally.unnumbered && id == c.tally.LastInsertID {
		return 0, errNoRowID
	}
	return id, nil
}

// changes is the count of the client's last write, or inside a trigger that of the
// trigger's own.
func (c *conn) changes() int64 {
	if c.changedSinceStart() > 0 {
		return c.db.Changes()
	}
	return c.tally.Changes
}

func (c *conn) changedSinceStart() int64 { return c.db.TotalChanges() - c.totalAtStart }

// resumeTally begins a client's statement.
func (c *conn) resumeTally(t Tally) {
	c.tally, c.totalAtStart, c.inserted = t, c.db.TotalChanges(), false
	c.db.SetLastInsertRowID(t.LastInsertID)
}

// noteInsert is told of each row that the client's statement itself inserts.
func (c *conn) noteInsert(numbered bool) {
	c.inserted, c.tally.unnumbered = numbered, !numbered
}

// finishTally completes the result of a client's statement.
func (c *conn) finishTally(p *plan, result *Result) {
	result.Tally = c.tally
	if p.kind != Write {
		return
	}
	result.RowsAffected = c.db.Changes()
	result.Tally.Changes = result.RowsAffected
	result.Tally.TotalChanges += c.changedSinceStart()
	result.Tally.LastInsertID = c.db.LastInsertRowID()
	if c.inserted {
		result.LastInsertID = new(result.Tally.LastInsertID)
	}
}
