package calls_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAnEditedSchemaUndoesALaterChange(t *testing.T) {
	knownbug.Expect(t, "safety-is-opt-in")
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT)`)
	read := must(db.Schema(t.Context()))
	must(db.Exec(t.Context(), `CREATE INDEX by_name ON t (name)`))
	_, err := db.Do(t.Context(), tidewatch.Action{Schema: read + `CREATE TABLE notes (id INTEGER PRIMARY KEY);`})
	if !strings.Contains(must(db.Schema(t.Context())), "by_name") {
		t.Errorf("the migration gave %v, and has dropped the index", err)
	}
}
