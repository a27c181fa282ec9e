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

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sqlvalue"
)

// A hiddenTable is tidewatch_hidden, a virtual table of the rows that exist and do not
// show as they were written. The key and the row are JSON.
type hiddenTable struct{ conn *conn }

func (c *conn) defineHiddenTable() error {
	connect := func(db *sqlite3.Conn, _, _, _ string, _ ...string) (hiddenTable, error) {
		// Where SQLite combines scans, it tells rows apart by the primary key.
		err := db.DeclareVTab(`CREATE TABLE x (table_name TEXT, key TEXT, hidden INTEGER, reason TEXT, row TEXT,
			PRIMARY KEY (table_name, key)) WITHOUT ROWID`)
		return hiddenTable{c}, errors.Join(err, db.VTabConfig(sqlite3.VTAB_INNOCUOUS))
	}
	//lint:ignore SA1019 The method that replaces this function needs Go 1.27.
	return sqlite3.CreateModule(c.db.Conn, "tidewatch_hidden", nil, connect)
}

// BestIndex takes "table_name = x", which spares reading the other tables.
func (hiddenTable) BestIndex(info *sqlite3.IndexInfo) error {
	info.EstimatedCost = 1e12
	for i, c := range info.Constraint {
		if c.Usable && c.Column == 0 && c.Op == sqlite3.INDEX_CONSTRAINT_EQ {
			info.ConstraintUsage[i].ArgvIndex, info.EstimatedCost = 1, 1e11
			break
		}
	}
	return nil
}

func (t hiddenTable) Open() (sqlite3.VTabCursor, error) { return &hiddenCursor{conn: t.conn}, nil }

// A hiddenCursor makes each row as it comes to it, since together they may be far more
// than one result may hold.
type hiddenCursor struct {
	conn *conn
	next func() (*hiddenRow, error, bool)
	stop func()     // nil unless it is among the connection's open cursors
	row  *hiddenRow // nil at the end
}

// A hiddenRow is one row of tidewatch_hidden. Its last column can take megabytes of JSON,
// so that is made only if the query reads it.
type hiddenRow struct {
	leading []op.Value // every column but the last
	values  map[string]op.Value
}

func (r *hiddenRow) column(n int) op.Value {
	if n < len(r.leading) {
		return r.leading[n]
	}
	values, _ := json.Marshal(r.values) // no Value fails
	return op.Text(string(values))
}

func (h *hiddenCursor) Filter(_ int, _ string, names ...sqlite3.Value) error {
	c := h.conn
	if c.scratch != nil {
		c.raised = fmt.Errorf("%w: only a query outside a transaction can read tidewatch_hidden", ErrSyntax)
		return c.raised
	}
	tables := slices.DeleteFunc(slices.Clone(c.catalog.Tables), func(t *schema.Table) bool {
		isWanted := len(names) == 0 || strings.EqualFold(names[0].Text(), t.Name)
		return !isWanted || !t.MayHideRows()
	})
	_ = h.Close()
	h.next, h.stop = iter.Pull2(hiddenRows(c.stop.Context, c.device, c.catalog, tables))
	c.cursors = append(c.cursors, h)
	return h.Next()
}

// hiddenRows yields the hidden rows of some tables, and at the end any error.
func hiddenRows(ctx context.Context, device Device, catalog *schema.Catalog, tables []*schema.Table) iter.Seq2[*hiddenRow, error] {
	return func(yield func(*hiddenRow, error) bool) {
		more := true
		for _, t := range tables {
			err := device.Conflicts(ctx, t.ID, func(conflict merge.Conflict) bool {
				more = yield(describeConflict(catalog, t, conflict), nil)
				return more
			})
			if more && err != nil {
				yield(nil, err)
			}
			if !more || err != nil {
				return
			}
		}
	}
}

func describeConflict(catalog *schema.Catalog, t *schema.Table, c merge.Conflict) *hiddenRow {
	var reasons []string
	for _, id := range c.Broken {
		for _, fk := range t.ForeignKeys {
			if fk.ID == id {
				reasons = append(reasons, "the row of "+catalog.TableByID(fk.Parent).Name+" that it points at has gone")
			}
		}
	}
	for _, id := range c.Lost {
		for _, u := range t.Uniques {
			if u.ID == id {
				reasons = append(reasons, "another row has taken its UNIQUE ("+joinColumns(t, u.Columns, "", ", ")+")")
			}
		}
	}
	for _, filter := range t.Filters {
		if !filter.Admits(c.Values) {
			reasons = append(reasons, t.Explain(&filter))
		}
	}
	row := map[string]op.Value{}
	for n, column := range t.Columns {
		row[column.Name] = c.Values[n]
	}
	key, _ := json.Marshal(c.Key) // no Value fails
	hidden := op.Int(0)
	if c.Hidden {
		hidden = op.Int(1)
	}
	leading := []op.Value{op.Text(t.Name), op.Text(string(key)), hidden, op.Text(strings.Join(reasons, "; "))}
	return &hiddenRow{leading: leading, values: row}
}

func (h *hiddenCursor) Next() (err error) {
	if h.row, err, _ = h.next(); err != nil {
		h.conn.raised = err
		return errors.New(err.Error())
	}
	return nil
}

// Close may be called more than once.
func (h *hiddenCursor) Close() error {
	if h.stop != nil {
		h.stop()
		h.stop = nil
		h.conn.cursors = slices.DeleteFunc(h.conn.cursors, func(other *hiddenCursor) bool { return other == h })
	}
	return nil
}

// closeCursors ends those that SQLite has left open, as it does when it panics.
func (c *conn) closeCursors() {
	for len(c.cursors) > 0 {
		_ = c.cursors[0].Close()
	}
}

func (h *hiddenCursor) EOF() bool { return h.row == nil }

// RowID is never called, since the table is declared WITHOUT ROWID.
func (h *hiddenCursor) RowID() (int64, error) { return 0, errors.New("tidewatch_hidden has no rowid") }

func (h *hiddenCursor) Column(ctx sqlite3.Context, n int) error {
	sqlvalue.SetResult(ctx, h.row.column(n))
	return nil
}
