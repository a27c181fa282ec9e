package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: "On one device, SQL means what it means in SQLite with foreign_keys on, or it is refused with an error."
//
// SQLite gives an index's expression a collation only if COLLATE is its outermost operator. The fold
// takes one from anywhere inside it. So the writer accepts the second row, and the fold hides the first.
func TestBugAnInsertSilentlyHidesARowUnderAnInnerCollate(t *testing.T) {
	knownbug.Expect(t, "unique-inner-collate")
	for name, expression := range map[string]string{
		"control":       `(first || ' ' || last) COLLATE NOCASE`,
		"concatenation": `first || ' ' || last COLLATE NOCASE`,
		"function":      `trim(last COLLATE NOCASE)`,
	} {
		t.Run(name, func(t *testing.T) {
			db := found(t, `CREATE TABLE people (id INTEGER PRIMARY KEY, first TEXT, last TEXT)`)
			if _, err := db.Exec(t.Context(), `CREATE UNIQUE INDEX by_name ON people (`+expression+`)`); err != nil {
				return // refusing the index keeps the promise too
			}
			must(db.Exec(t.Context(), `INSERT INTO people VALUES (1, 'Ann', 'DeVries')`))
			want := `[[1] [2]]`
			if _, err := db.Exec(t.Context(), `INSERT INTO people VALUES (2, 'Ann', 'Devries')`); err != nil {
				want = `[[1]]`
			}
			wantRows(t, want, must(db.Query(t.Context(), `SELECT id FROM people ORDER BY id`)))
		})
	}
}
