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
	db, err := sqlite3.Open(":memory:")
	if err != nil {
		return err
	}
	defer db.Close()
	err = fts5.Register(db)
	for _, name := range []string{"author", "has_role", "contents"} {
		err = errors.Join(err, db.CreateFunction(name, -1, sqlite3.INNOCUOUS, func(sqlite3.Context, ...sqlite3.Value) {}))
	}
	if err != nil {
		return err
	}
	for _, d := range slices.Concat(catalog.SQLite()) {
		if err := execOne(db, d.SQL); err != nil {
			return refusal(d.Name, err)
		}
	}
	stmt, _, err := db.Prepare(sql)
	if err != nil {
		return fmt.Errorf("%w: %s", ErrSyntax, strings.TrimPrefix(err.Error(), sqlite3.ERROR.Error()+": "))
	}
	return stmt.Close()
}
