package calls_test

import (
	"errors"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAnEditedSchemaUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	const first, notes = `CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); CREATE VIEW v AS SELECT 1`, `CREATE TABLE notes (id INTEGER PRIMARY KEY);`
	db := Found(t, first)
	expect := func(db *tidewatch.DB, text string, want error) {
		t.Helper()
		before := must(db.Schema(t.Context()))
		_, err := db.Do(t.Context(), tidewatch.Action{Schema: text})
		if isSame := must(db.Schema(t.Context())) == before; !errors.Is(err, want) || isSame != (want != nil) {
			t.Fatalf("the migration gave %v, and should give %v:\n%s", err, want, text)
		}
	}
	read := must(db.Schema(t.Context()))
	Play(t, db, `CREATE INDEX by_name ON t (name)`)
	expect(db, read+notes, tidewatch.ErrConstraint)

	read = must(db.Schema(t.Context()))
	expect(db, read+notes, nil)
	expect(db, read+notes+`CREATE TABLE more (a);`, nil) // One text may be edited again and again.
	expect(Found(t, first), read, nil)

	read = must(db.Schema(t.Context()))
	expect(db, strings.Replace(read, "SELECT 1", "SELECT 2", 1), nil)
	expect(db, strings.Replace(read, "SELECT 1", "SELECT 3", 1), tidewatch.ErrConstraint)
}
