package node

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A CSVReport is the outcome of importing rows.
type CSVReport struct {
	Rows       int // in the file
	Saved      int
	Operations int
	Failed     int           // rows that could not be inserted; if there are any, none is saved
	Problems   []LineProblem // the first 1,000 of those
}

// A LineProblem says what is wrong with the row that starts at a line of a file.
type LineProblem struct {
	Line    int
	Message string
}

func (r *CSVReport) fail(line int, err error) {
	r.Failed++
	if len(r.Problems) < limit.Listed {
		r.Problems = append(r.Problems, LineProblem{line, err.Error()})
	}
}

// A csvRow is a record as an INSERT, or why it cannot be one.
type csvRow struct {
	line      int
	insert    sandbox.Statement
	err       error
	bytesRead int64
}

// ImportCSV inserts a file's rows into a table. It first tries every one, and saves
// none unless all pass. A large file then takes several operations.
func (n *Node) ImportCSV(ctx context.Context, file []byte, table string, dryRun bool, progress func(rows int, fraction float64)) (report CSVReport, err error) {
	passes := 2.0
	if dryRun {
		passes = 1
	}
	var rows iter.Seq[csvRow]
	batches, err := reading(ctx, n, func(ctx context.Context, s *replica.Snapshot) (_ []int, err error) {
		if rows, err = csvRows(file, s.View().Catalog, table); err != nil {
			return nil, err
		}
		return n.tryRows(ctx, s, rows, &report, func(row csvRow) { progress(report.Rows, float64(row.bytesRead)/float64(len(file))/passes) })
	})
	if err != nil || dryRun || report.Failed > 0 {
		return report, err
	}
	var batch []csvRow
	for row := range rows {
		batch = append(batch, row)
		if len(batch) < batches[0] {
			continue
		}
		if err := n.saveRows(ctx, batch, &report); err != nil {
			return report, err
		}
		batch, batches = nil, batches[1:]
		progress(report.Saved, (1+float64(row.bytesRead)/float64(len(file)))/passes)
	}
	return report, nil
}

// saveRows saves rows as one operation, or in halves if that is too large. Rows that were
// hidden need causes, and trying them one by one does not show how many those come to.
func (n *Node) saveRows(ctx context.Context, rows []csvRow, report *CSVReport) error {
	inserts := make([]sandbox.Statement, len(rows))
	for i, row := range rows {
		inserts[i] = row.insert
	}
	_, err := n.Execute(ctx, inserts, nil, "")
	if half := len(rows) / 2; half > 0 && errors.Is(err, op.ErrTooLarge) {
		if err := n.saveRows(ctx, rows[:half], report); err != nil {
			return err
		}
		return n.saveRows(ctx, rows[half:], report)
	}
	if err != nil {
		return fmt.Errorf("the %d rows before line %d are saved, and the rest are not: %w", report.Saved, rows[0].line, err)
	}
	report.Saved += len(rows)
	report.Operations++
	return nil
}

// tryRows notes the rows' problems in the report, and returns how many rows go in each operation.
func (n *Node) tryRows(ctx context.Context, s *replica.Snapshot, rows iter.Seq[csvRow], report *CSVReport, tried func(csvRow)) (batches []int, err error) {
	trial, err := s.NewTrial(ctx, func(rows op.Rows) error {
		_, err := locked(n, func() (struct{}, error) { return struct{}{}, n.replica.TryRows(time.Now(), rows) })
		return err
	})
	if err != nil {
		return nil, err
	}
	defer trial.Close()
	var batch replica.Footprint
	for row := range rows {
		var f replica.Footprint
		if row.err == nil {
			ctx, cancel := context.WithTimeout(ctx, limit.StatementTime)
			f, row.err = trial.Try(ctx, row.insert)
			cancel()
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if replica.IsDamage(row.err) {
			return nil, row.err
		}
		report.Rows++
		if row.err != nil {
			report.fail(row.line, row.err)
		}
		full := batch.Changes+f.Changes > limit.Changes/2 || batch.Bytes+f.Bytes > limit.OpBytes/2
		if len(batches) == 0 || full || f.Partition != batch.Partition {
			batches, batch = append(batches, 0), replica.Footprint{Partition: f.Partition}
		}
		batches[len(batches)-1]++
		batch.Changes += f.Changes
		batch.Bytes += f.Bytes
		tried(row)
	}
	return batches, nil
}

// csvRows checks a file's first line against a table, and returns the rest.
func csvRows(file []byte, catalog *schema.Catalog, tableName string) (iter.Seq[csvRow], error) {
	table := catalog.Table(tableName)
	if table == nil {
		return nil, fmt.Errorf("%w: there is no table %q", replica.ErrNotFound, tableName)
	}
	file = bytes.TrimPrefix(file, []byte("\ufeff")) // spreadsheets begin with this mark
	afterHeader := csvReader{rest: file}
	for afterHeader.skipLineEnd() {
	}
	header, err := afterHeader.record()
	if err != nil {
		return nil, fmt.Errorf("%w: the first line must name the columns: %w", replica.ErrBadRequest, err)
	}
	var columns []*schema.Column
	for _, name := range header {
		number := table.Column(strings.TrimSpace(name))
		if number < 0 {
			return nil, fmt.Errorf("%w: line 1: %s has no column %.80q; the first line must name the columns, with commas between them", replica.ErrBadRequest, table.Name, name)
		}
		if slices.Contains(columns, table.Columns[number]) {
			return nil, fmt.Errorf("%w: line 1: the column %q comes twice", replica.ErrBadRequest, name)
		}
		columns = append(columns, table.Columns[number])
	}
	return func(yield func(csvRow) bool) {
		for records := afterHeader; !records.atEnd(); {
			// An empty line is a row only if there is one column, whose field is then empty.
			if len(columns) > 1 && records.skipLineEnd() {
				continue
			}
			row := csvRow{line: records.lines + 1}
			record, err := records.record()
			row.bytesRead = int64(len(file) - len(records.rest))
			switch {
			case err != nil:
				row.err = err
			case len(record) != len(columns):
				row.err = fmt.Errorf("wrong number of fields: it has %d, and the first line has %d", len(record), len(columns))
			default:
				row.insert, row.err = insertOf(table, columns, record)
			}
			if !yield(row) {
				return
			}
		}
	}, nil
}

// insertOf leaves the conversion of text to the columns' types, as SQLite's own import does.
// An empty field is NULL. Where NULL is not allowed, it is empty text, or else the default.
func insertOf(table *schema.Table, columns []*schema.Column, record []string) (st sandbox.Statement, err error) {
	var names []string
	for i, field := range record {
		column, value := columns[i], op.Text(field)
		switch {
		case !utf8.ValidString(field):
			return st, fmt.Errorf("%s is not UTF-8; save the file in that encoding", column.Name)
		case field == "" && !column.NotNull:
			value = op.Value{}
		case field == "" && (column.Type != op.TypeText || column.Cell < 0):
			continue
		case column.Type == op.TypeBlob:
			blob, err := hex.DecodeString(strings.TrimSuffix(strings.TrimPrefix(strings.ToLower(field), "x'"), "'"))
			if err != nil {
				return st, fmt.Errorf("%s is a BLOB, which is written in hex", column.Name)
			}
			value = op.Blob(blob)
		}
		names, st.Params = append(names, sandbox.Quote(column.Name)), append(st.Params, value)
	}
	values := "DEFAULT VALUES"
	if len(names) > 0 {
		values = fmt.Sprintf("(%s) VALUES (?%s)", strings.Join(names, ", "), strings.Repeat(", ?", len(names)-1))
	}
	st.SQL = "INSERT INTO " + sandbox.Quote(table.Name) + " " + values
	return st, nil
}

// WriteSQLite makes at a path a plain SQLite database with the tables as they are now.
func (n *Node) WriteSQLite(ctx context.Context, path string) error {
	lack := n.coverage().lack() // before the snapshot is taken, so that it holds for it
	_, err := reading(ctx, n, func(ctx context.Context, s *replica.Snapshot) (struct{}, error) {
		return struct{}{}, s.WriteSQLite(ctx, path, lack)
	})
	return err
}
