package sandbox

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file is for those who write SQL of their own from a user's.

// Tokens yields the offset and the text of each word, quoted text, number, parameter and mark in some SQL.
func Tokens(sql string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for t := range tokens(sql) {
			if !yield(t.start, t.text) {
				return
			}
		}
	}
}

// ChangedRows is how many rows the open transaction has changed.
func (s *Scratch) ChangedRows() int { return len(s.changes.latest) }

// CheckCompiles fails if SQLite cannot compile a statement, with the triggers that it fires, in a catalog.
func CheckCompiles(catalog *schema.Catalog, sql string) error {
	db, err := openCompiler()
	if err != nil {
		return err
	}
	defer db.Close()
	for _, d := range slices.Concat(catalog.SQLite()) {
		if err := execOne(db, d.SQL); err != nil {
			return refusal(d.Name, err)
		}
	}
	if err := compiles(db, sql); err != nil {
		return fmt.Errorf("%w: %s", ErrSyntax, strings.TrimPrefix(err.Error(), sqlite3.ERROR.Error()+": "))
	}
	return nil
}

// openCompiler opens an empty database that has stand-ins for the engine's functions and tables.
func openCompiler() (*sqlite3.Conn, error) {
	db, err := sqlite3.Open(":memory:")
	if err != nil {
		return nil, err
	}
	err = errors.Join(fts5.Register(db), db.Exec(engineTables))
	for _, name := range []string{"author", "has_role", "contents", "tidewatch_author", "tidewatch_time"} {
		err = errors.Join(err, db.CreateFunction(name, -1, sqlite3.INNOCUOUS, func(sqlite3.Context, ...sqlite3.Value) {}))
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

func compiles(db *sqlite3.Conn, sql string) error {
	stmt, _, err := db.Prepare(sql)
	if err != nil {
		return err
	}
	return stmt.Close()
}
