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
	expect := func(db *tidewatch.DB, a tidewatch.Action, want error) {
		t.Helper()
		before := must(db.Schema(t.Context()))
		_, err := db.Do(t.Context(), a)
		if isSame := must(db.Schema(t.Context())) == before; !errors.Is(err, want) || isSame != (want != nil) {
			t.Errorf("the migration gave %v, and should give %v:\n%s", err, want, a.Schema)
		}
	}
	read := must(db.Schema(t.Context()))
	Play(t, db, `CREATE INDEX by_name ON t (name)`)
	expect(db, tidewatch.Action{Schema: read + notes}, tidewatch.ErrConstraint)
	expect(Found(t, first), tidewatch.Action{Schema: read + notes}, nil)

	read = must(db.Schema(t.Context()))
	expect(db, tidewatch.Action{Schema: strings.TrimSpace(read) + notes, BasedOn: read}, nil)

	read = must(db.Schema(t.Context()))
	Play(t, db, `DROP VIEW v`)
	expect(db, tidewatch.Action{Schema: strings.Replace(read, "SELECT 1", "SELECT 2", 1)}, tidewatch.ErrConstraint)
}
