// Package wordroom finds out whether a full-text index has room for the words of one row.
//
// SQLite holds every different term of a row in memory while it indexes the row. Only its own tokenizers
// know how many those are, so the row is indexed on trial, in an empty database whose memory is bounded.
package wordroom

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sqlvalue"
)

// Register gives a connection schema.FitsFunction.
func Register(db *sqlite3.Conn) error {
	return db.CreateFunction(schema.FitsFunction, -1, sqlite3.INNOCUOUS, func(ctx sqlite3.Context, raw ...sqlite3.Value) {
		args := make([]op.Value, len(raw))
		for i := range raw {
			args[i] = sqlvalue.Of(raw[i])
		}
		if fits, err := Fits(args); err != nil {
			ctx.ResultError(err)
		} else {
			ctx.ResultBool(fits)
		}
	})
}

// Fits computes schema.FitsFunction.
func Fits(args []op.Value) (fits bool, err error) {
	if len(args) < 3 || args[0].Int() <= 0 {
		return false, nil
	}
	budget, options, values := args[0].Int(), args[1].Text(), args[2:]
	trial, err := sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), schema.FullTextTrialBytes(budget)), ":memory:")
	if err != nil {
		return false, err
	}
	defer func() {
		_ = recover() // The driver panics when SQLite runs out of memory.
		_ = trial.Close()
	}()
	columns := make([]string, len(values))
	for i := range columns {
		columns[i] = fmt.Sprint("c", i)
	}
	// The transaction is never committed, so the terms stay where SQLite gathers them.
	if err := errors.Join(fts5.Register(trial), trial.Exec("BEGIN")); err != nil {
		return false, err
	}
	if err := run(trial, "CREATE VIRTUAL TABLE trial USING fts5("+strings.Join(columns, ", ")+options+")", nil); err != nil {
		return false, err
	}
	err = run(trial, "INSERT INTO trial VALUES (?"+strings.Repeat(", ?", len(values)-1)+")", values)
	return err == nil, nil
}

// run runs the first statement of a text, and no more.
func run(db *sqlite3.Conn, sql string, params []op.Value) error {
	stmt, _, err := db.Prepare(sql)
	if err != nil {
		return err
	}
	defer stmt.Close()
	for i, param := range params {
		if err := sqlvalue.Bind(stmt, i+1, param); err != nil {
			return err
		}
	}
	return stmt.Exec()
}
