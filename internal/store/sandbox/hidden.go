package sandbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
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
		err := db.DeclareVTab("CREATE TABLE x (table_name TEXT, key TEXT, hidden INTEGER, reason TEXT, row TEXT)")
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

type hiddenCursor struct {
	conn *conn
	rows [][]op.Value
	at   int
}

func (h *hiddenCursor) Filter(_ int, _ string, names ...sqlite3.Value) error {
	c := h.conn
	h.rows, h.at = nil, 0
	if c.scratch != nil {
		c.raised = fmt.Errorf("%w: only a query outside a transaction can read tidewatch_hidden", ErrSyntax)
		return c.raised
	}
	bytes := 0
	for _, t := range c.catalog.Tables {
		isWanted := len(names) == 0 || strings.EqualFold(names[0].Text(), t.Name)
		if !isWanted || len(t.ForeignKeys)+len(t.Uniques) == 0 {
			continue
		}
		c.raised = c.device.Conflicts(c.stop.Context, t.ID, func(conflict merge.Conflict) bool {
			row := describeConflict(c.catalog, t, conflict)
			h.rows = append(h.rows, row)
			bytes += len(row)*valueOverhead + len(row[len(row)-1].Text())
			return bytes <= limit.ResultBytes
		})
		if bytes > limit.ResultBytes {
			c.raised = ErrResultTooLarge
		}
		if c.raised != nil {
			return errors.New(c.raised.Error())
		}
	}
	return nil
}

func describeConflict(catalog *schema.Catalog, t *schema.Table, c merge.Conflict) []op.Value {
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
	row := map[string]op.Value{}
	for n, column := range t.Columns {
		row[column.Name] = c.Values[n]
	}
	key, _ := json.Marshal(c.Key) // no Value fails
	values, _ := json.Marshal(row)
	hidden := op.Int(0)
	if c.Hidden {
		hidden = op.Int(1)
	}
	return []op.Value{op.Text(t.Name), op.Text(string(key)), hidden, op.Text(strings.Join(reasons, "; ")), op.Text(string(values))}
}

func (h *hiddenCursor) Next() error {
	h.at++
	return nil
}

func (h *hiddenCursor) EOF() bool             { return h.at >= len(h.rows) }
func (h *hiddenCursor) RowID() (int64, error) { return int64(h.at), nil }

func (h *hiddenCursor) Column(ctx sqlite3.Context, n int) error {
	sqlvalue.SetResult(ctx, h.rows[h.at][n])
	return nil
}
