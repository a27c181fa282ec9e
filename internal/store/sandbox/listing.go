package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sqlvalue"
)

// A listing is a virtual table whose rows are worked out from the merge states of the app's tables.
type listing struct {
	name string
	// columns begins with table_name, and ends with a primary key. Where SQLite combines scans, it tells rows apart by that key.
	columns string
	// scan visits the rows for some of the app's tables, until visit returns false.
	scan func(ctx context.Context, device Device, catalog *schema.Catalog, tables []*schema.Table, visit func(*listedRow) bool) error
}

// A listedRow is one row of a listing. Its last column can take megabytes of JSON, so that is made only if the query reads it.
type listedRow struct {
	leading []op.Value // every column but the last
	values  map[string]op.Value
}

func (r *listedRow) column(n int) op.Value {
	if n < len(r.leading) {
		return r.leading[n]
	}
	return jsonOf(r.values)
}

// jsonOf is for values, ids and keys, none of which fails to encode.
func jsonOf(v any) op.Value {
	text, _ := json.Marshal(v)
	return op.Text(string(text))
}

// A listingTable is a listing on one connection.
type listingTable struct {
	listing
	conn *conn
}

func (l listing) define(c *conn) error {
	connect := func(db *sqlite3.Conn, _, _, _ string, _ ...string) (listingTable, error) {
		err := db.DeclareVTab("CREATE TABLE x (" + l.columns + ") WITHOUT ROWID")
		return listingTable{l, c}, errors.Join(err, db.VTabConfig(sqlite3.VTAB_INNOCUOUS))
	}
	//lint:ignore SA1019 The method that replaces this function needs Go 1.27.
	return sqlite3.CreateModule(c.db.Conn, l.name, nil, connect)
}

// BestIndex takes "table_name = x", which spares reading the other tables.
func (listingTable) BestIndex(info *sqlite3.IndexInfo) error {
	info.EstimatedCost = 1e12
	for i, c := range info.Constraint {
		if c.Usable && c.Column == 0 && c.Op == sqlite3.INDEX_CONSTRAINT_EQ {
			info.ConstraintUsage[i].ArgvIndex, info.EstimatedCost = 1, 1e11
			break
		}
	}
	return nil
}

func (t listingTable) Open() (sqlite3.VTabCursor, error) { return &listingCursor{listingTable: t}, nil }

// rows yields the listing's rows for some of the app's tables, and at the end any error.
func (t listingTable) rows(tables []*schema.Table) iter.Seq2[*listedRow, error] {
	ctx, device, catalog := t.conn.stop.Context, t.conn.device, t.conn.catalog
	return func(yield func(*listedRow, error) bool) {
		more := true
		err := t.scan(ctx, device, catalog, tables, func(row *listedRow) bool {
			more = yield(row, nil)
			return more
		})
		if more && err != nil {
			yield(nil, err)
		}
	}
}

// A listingCursor makes each row as it comes to it, since together they may be far more
// than one result may hold.
type listingCursor struct {
	listingTable
	next func() (*listedRow, error, bool)
	stop func()     // nil unless it is among the connection's open cursors
	row  *listedRow // nil at the end
}

func (l *listingCursor) Filter(_ int, _ string, names ...sqlite3.Value) error {
	c := l.conn
	if c.scratch != nil {
		c.raised = fmt.Errorf("%w: only a query outside a transaction can read %s", ErrSyntax, l.name)
		return c.raised
	}
	tables := slices.DeleteFunc(slices.Clone(c.catalog.Tables), func(t *schema.Table) bool {
		return len(names) > 0 && !strings.EqualFold(names[0].Text(), t.Name)
	})
	_ = l.Close()
	l.next, l.stop = iter.Pull2(l.rows(tables))
	c.cursors = append(c.cursors, l)
	return l.Next()
}

func (l *listingCursor) Next() (err error) {
	if l.row, err, _ = l.next(); err != nil {
		l.conn.raised = err
		return errors.New(err.Error())
	}
	return nil
}

// Close may be called more than once.
func (l *listingCursor) Close() error {
	if l.stop != nil {
		l.stop()
		l.stop = nil
		l.conn.cursors = slices.DeleteFunc(l.conn.cursors, func(other *listingCursor) bool { return other == l })
	}
	return nil
}

// closeCursors ends those that SQLite has left open, as it does when it panics.
func (c *conn) closeCursors() {
	for len(c.cursors) > 0 {
		_ = c.cursors[0].Close()
	}
}

func (l *listingCursor) EOF() bool { return l.row == nil }

// RowID is never called, since the table is declared WITHOUT ROWID.
func (l *listingCursor) RowID() (int64, error) { return 0, errors.New(l.name + " has no rowid") }

func (l *listingCursor) Column(ctx sqlite3.Context, n int) error {
	sqlvalue.SetResult(ctx, l.row.column(n))
	return nil
}
