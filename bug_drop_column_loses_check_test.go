package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: a column can be dropped "once nothing else in the schema needs it", and after
// ALTER CHECK "writers enforce the new wording".
//
// The CHECK is reworded so that it no longer reads a column, and that column is then dropped.
// The whole CHECK goes with it, with no error.
func TestBugDroppingAColumnDropsACheckOnAnother(t *testing.T) {
	knownbug.Expect(t, "drop-column-loses-check")
	db := found(t, `CREATE TABLE shelters (id INTEGER PRIMARY KEY, capacity INTEGER, cots INTEGER, CHECK (capacity >= 0 AND cots <= capacity))`)
	play(t, db, `
		ALTER TABLE shelters ALTER CHECK (capacity >= 0 AND cots <= capacity) TO (capacity >= 0)
		INSERT INTO shelters (id, capacity) VALUES (1, -5) => !CHECK`)
	if _, err := db.Exec(t.Context(), `ALTER TABLE shelters DROP COLUMN cots`); err != nil {
		return // refusing the drop keeps the promise too
	}
	play(t, db, `INSERT INTO shelters (id, capacity) VALUES (1, -5) => !CHECK`)
}
