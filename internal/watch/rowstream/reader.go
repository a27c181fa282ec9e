package rowstream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

const (
	// A table is read in pages whose length is a power of pageStep, so that few statements serve. A page
	// begins short, and grows for as long as it stays below pageBytes.
	pageStep      = 4
	firstPageRows = 16
	mostPageRows  = 1024
	pageBytes     = 1 << 20
	// mostLookUps is how many keys one statement looks up.
	mostLookUps = 256
)

// A reader reads one table, in any snapshot that has it in the same shape.
type reader struct {
	source   Source
	table    *schema.Table
	columns  string   // all of them, as SQL
	key      []string // each as SQL
	pageRows int
	buf      []byte
}

func newReader(source Source, t *schema.Table) *reader {
	r := &reader{source: source, table: t, pageRows: firstPageRows}
	var columns []string
	for _, c := range t.Columns {
		columns = append(columns, "t."+sandbox.Quote(c.Name))
	}
	for _, c := range t.Key {
		r.key = append(r.key, columns[c])
	}
	r.columns = strings.Join(columns, ", ")
	return r
}

func (r *reader) keyOf(values row) row {
	key := make(row, len(r.table.Key))
	for i, c := range r.table.Key {
		key[i] = values[c]
	}
	return key
}

func (r *reader) encodedKey(values row) string {
	r.buf = r.buf[:0]
	for _, c := range r.table.Key {
		r.buf = op.AppendValue(r.buf, values[c])
	}
	return string(r.buf)
}

// marks spells the parameters of one key.
func (r *reader) marks() string { return "(?" + strings.Repeat(", ?", len(r.key)-1) + ")" }

func (r *reader) query(ctx context.Context, s *replica.Snapshot, sql string, params row) (rows []row, err error) {
	err = r.source.Call(ctx, func(ctx context.Context) error {
		result, err := r.source.Query(ctx, s, sandbox.Statement{SQL: sql, Params: params})
		rows = result.Rows
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", r.table.Name, err)
	}
	return rows, nil
}

// shouldRetry shortens the pages if an error says that one was too large.
func (r *reader) shouldRetry(err error) bool {
	if !errors.Is(err, op.ErrTooLarge) || r.pageRows == 1 {
		return false
	}
	r.pageRows /= pageStep
	return true
}

// fitPages sets the length of the next page by the size of the last.
func (r *reader) fitPages(page []row) {
	const valueBytes = 16
	size := 0
	for _, values := range page {
		for i := range values {
			size += valueBytes + len(values[i].Text())
		}
	}
	switch {
	case size > pageBytes:
		r.pageRows = max(r.pageRows/pageStep, 1)
	case size*pageStep <= pageBytes && len(page)*2 >= min(r.pageRows, mostLookUps):
		r.pageRows = min(r.pageRows*pageStep, mostPageRows)
	}
}

// eachPage visits the rows whose keys are above from and no greater than to, in order. A nil key is no bound. No page is empty.
func (r *reader) eachPage(ctx context.Context, s *replica.Snapshot, from, to row, visit func([]row) error) error {
	key := strings.Join(r.key, ", ")
	for {
		where := "true"
		if from != nil {
			where += fmt.Sprintf(" AND (%s) > %s", key, r.marks())
		}
		if to != nil {
			where += fmt.Sprintf(" AND (%s) <= %s", key, r.marks())
		}
		most := r.pageRows
		sql := fmt.Sprintf("SELECT %s FROM %s AS t WHERE %s ORDER BY %s LIMIT %d", r.columns, sandbox.Quote(r.table.Name), where, key, most)
		page, err := r.query(ctx, s, sql, slices.Concat(from, to))
		if r.shouldRetry(err) {
			continue
		}
		if err != nil || len(page) == 0 {
			return err
		}
		from = r.keyOf(page[len(page)-1])
		r.fitPages(page)
		if err := visit(page); err != nil || len(page) < most {
			return err
		}
	}
}

// lookUp reads from two snapshots the rows that have the first few keys, and says how many keys it has taken.
func (r *reader) lookUp(ctx context.Context, a, b *replica.Snapshot, keys []row) (inA, inB []row, taken int, err error) {
	for isDue := true; isDue; isDue = r.shouldRetry(err) {
		places := min(r.pageRows, mostLookUps)
		taken = min(places, len(keys))
		params := make(row, places*len(r.key)) // NULLs fill the spare places, and find nothing.
		copy(params, slices.Concat(keys[:taken]...))
		sql := r.lookUpSQL(places)
		if inA, err = r.query(ctx, a, sql, params); err == nil {
			inB, err = r.query(ctx, b, sql, params)
		}
	}
	r.fitPages(slices.Concat(inA, inB))
	return inA, inB, taken, err
}

func (r *reader) lookUpSQL(places int) string {
	var tests []string
	for i, column := range r.key {
		tests = append(tests, fmt.Sprintf("%s = wanted.column%d", column, i+1))
	}
	distinct := ""
	if r.table.HasCollatedKey() {
		distinct = "DISTINCT "
	}
	return fmt.Sprintf("SELECT %s%s FROM (VALUES %s%s) AS wanted CROSS JOIN %s AS t ON %s", distinct, r.columns,
		r.marks(), strings.Repeat(", "+r.marks(), places-1), sandbox.Quote(r.table.Name), strings.Join(tests, " AND "))
}
