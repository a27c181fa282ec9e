package sqldriver

import (
	"database/sql/driver"
	"fmt"
	"io"
	"time"

	"tidewatch.example/tidewatch"
)

// rows is an answer that has been read whole, so it holds no snapshot open.
type rows struct {
	columns []string
	left    [][]tidewatch.Value
}

func (r *rows) Columns() []string { return r.columns }
func (r *rows) Close() error      { return nil }

func (r *rows) Next(dest []driver.Value) error {
	if len(r.left) == 0 {
		return io.EOF
	}
	for i, v := range r.left[0] {
		dest[i] = v.Any()
	}
	r.left = r.left[1:]
	return nil
}

// A Time reads back a time.Time, which is stored as TEXT. The zero Time is NULL.
type Time struct{ time.Time }

// Scan implements sql.Scanner.
func (t *Time) Scan(src any) (err error) {
	switch src := src.(type) {
	case nil:
		t.Time = time.Time{}
	case string:
		t.Time, err = time.Parse(time.RFC3339Nano, src)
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
