package sqldriver

import (
	"database/sql/driver"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch"
)

// rows is an answer that has been read whole, so it holds no snapshot open.
type rows struct {
	columns []string
	types   []string
	left    [][]tidewatch.Value
	isTime  []bool // by column, from the first row on
}

func (r *rows) Columns() []string { return r.columns }
func (r *rows) Close() error      { return nil }

// ColumnTypeDatabaseTypeName is the declared type without its size, as in VARCHAR.
func (r *rows) ColumnTypeDatabaseTypeName(column int) string {
	name, _, _ := strings.Cut(r.types[column], "(")
	return strings.ToUpper(strings.TrimSpace(name))
}

func (r *rows) Next(dest []driver.Value) error {
	if len(r.left) == 0 {
		return io.EOF
	}
	for i := len(r.isTime); i < len(r.types); i++ {
		r.isTime = append(r.isTime, slices.Contains(timeTypes, r.ColumnTypeDatabaseTypeName(i)))
	}
	for i, v := range r.left[0] {
		dest[i] = v.Any()
		if text, ok := dest[i].(string); ok && r.isTime[i] {
			if t, err := parseTime(text); err == nil {
				dest[i] = t
			}
		}
	}
	r.left = r.left[1:]
	return nil
}

// timeTypes are the declared types whose text is read as a time.Time.
var timeTypes = []string{"DATE", "DATETIME", "TIMESTAMP", "TIMESTAMPTZ"}

// parseTime reads any of the texts that SQLite's date functions take. One with no zone is in UTC.
func parseTime(text string) (time.Time, error) { return sqlite3.TimeFormatAuto.Decode(text) }

// A Time reads a time.Time from a column of any type that holds it as text. The zero Time is NULL.
type Time struct{ time.Time }

// Scan implements sql.Scanner.
func (t *Time) Scan(src any) (err error) {
	switch src := src.(type) {
	case nil:
		t.Time = time.Time{}
	case string:
		t.Time, err = parseTime(src)
	case time.Time:
		t.Time = src
	default:
		err = fmt.Errorf("a time is stored as TEXT, not as %T", src)
	}
	return err
}

// Value implements driver.Valuer.
func (t Time) Value() (driver.Value, error) {
	if t.IsZero() {
		return nil, nil
	}
	return t.Time, nil
}
