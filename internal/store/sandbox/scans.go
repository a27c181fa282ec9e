package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Some changes of the schema must be put to every row of a table. That takes too long to do under the write lock,
// so such a change is first run without the lock. The run that counts then reads only the rows that have changed since.

// passedScans has the mark of the version in which each scan has last found no row at fault. It is for one goroutine at a time.
type passedScans map[scanName]any

// A scanName identifies a check of a table's rows.
type scanName struct {
	catalog [32]byte // from just before the change
	table   schema.TableID
	check   string
}

type passedScansKey struct{}

// RememberingScans returns a context under which each change of the schema builds on the scans that earlier ones have made under it.
func RememberingScans(ctx context.Context) context.Context {
	return context.WithValue(ctx, passedScansKey{}, passedScans{})
}

// ErrScanDue fails a change of the schema that would begin a scan under a context from RefusingScans.
var ErrScanDue = errors.New("the change must first be put to every row")

type refusesScansKey struct{}

// RefusingScans returns a context under which a change fails with ErrScanDue if a scan without the lock could spare it one.
func RefusingScans(ctx context.Context) context.Context {
	return context.WithValue(RememberingScans(ctx), refusesScansKey{}, true)
}

// scanRows reports whether a query finds a row at fault. Query makes it from an expression for the table's rows. Check names what isAtFault looks for.
func (s *Scratch) scanRows(t *schema.Table, check string, query func(rows string) string, isAtFault func(*sqlite3.Stmt) bool) (found bool, err error) {
	if err := s.reshape(); err != nil {
		return false, err
	}
	ctx, rows, keys := s.conn.stop.Context, "main."+Quote(t.Name), [][]op.Value{nil}
	passed, _ := ctx.Value(passedScansKey{}).(passedScans)
	if len(s.changes.history) > 0 || s.version.Catalog.TableByID(t.ID) == nil { // The rows are the transaction's own.
		passed = nil
	}
	name := scanName{s.catalog.Hash(), t.ID, check + query(rows)}
	if mark, hasPassed := passed[name]; hasPassed {
		if changed, isKnown := s.version.Device.ChangedSince(mark, t.ID); isKnown {
			keys, rows = changed, rows+" WHERE "+joinColumns(t, t.Key, " = ?", " AND ")
		}
	} else if passed != nil && ctx.Value(refusesScansKey{}) != nil {
		return false, ErrScanDue
	}
	stmt, _, err := s.conn.db.Prepare(query(rows))
	if err != nil {
		return false, err
	}
	for ; len(keys) > 0 && !found && err == nil; keys = keys[1:] {
		for i, v := range keys[0] {
			err = cmp.Or(err, Bind(stmt, i+1, v))
		}
		for !found && stmt.Step() {
			found = isAtFault(stmt)
		}
		err = cmp.Or(err, stmt.Reset())
	}
	if err = cmp.Or(err, stmt.Close()); err == nil && !found && passed != nil {
		passed[name] = s.version.Device.Mark()
	}
	return found, err
}

// hasRow reports whether any row of a table matches. Each is given by the columns of the table's next state, of which only some are filled in.
// Check names the test.
func (s *Scratch) hasRow(old, next *schema.Table, columns []int, check any, matches func([]op.Value) bool) (bool, error) {
	list := ""
	for _, n := range columns {
		if was := old.ColumnByID(next.Columns[n].ID); was >= 0 {
			list += Quote(old.Columns[was].Name) + ", "
		} else {
			list += literal(next.Columns[n].Default) + ", "
		}
	}
	row := make([]op.Value, len(next.Columns))
	return s.scanRows(old, fmt.Sprint(check), func(rows string) string { return "SELECT " + list + "1 FROM " + rows }, func(stmt *sqlite3.Stmt) bool {
		for i, n := range columns {
			row[n] = Column(stmt, i)
		}
		return matches(row)
	})
}
