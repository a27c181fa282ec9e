package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: "Founders who are apart can both change the schema. Both changes hold, and every
// replica merges them alike".
//
// One founder adds a STORED generated column, and the other an ordinary column that sorts before it.
// The first replica keeps its rows as they are on disk, so it reads the generated values as the new column's.
func TestBugAColumnBeforeAStoredOneReadsItsValues(t *testing.T) {
	knownbug.Expect(t, "stored-column-moves")
	for name, kind := range map[string]string{"control": "VIRTUAL", "stored": "STORED"} {
		t.Run(name, func(t *testing.T) {
			a, b, _ := storedMovesFounders(t, `CREATE TABLE shelters (id INTEGER PRIMARY KEY, capacity INTEGER)`)
			play(t, a, `INSERT INTO shelters VALUES (1, 100)`)
			exchange(t, a, b)
			play(t, b, `ALTER TABLE shelters ADD COLUMN closed INTEGER NOT NULL DEFAULT 0`)
			// The write makes the schema change deeper than the other founder's.
			play(t, a, "UPDATE shelters SET capacity = 200\nALTER TABLE shelters ADD COLUMN meals INTEGER AS (3 * capacity) "+kind)
			exchange(t, a, b) // which finds that the state hashes are equal
			for _, db := range []*tidewatch.DB{b, a} {
				play(t, db, `SELECT capacity, closed, meals FROM shelters => [[200 0 600]]`)
			}
		})
	}
}

// storedMovesFounders founds a database in which either of two founders may act alone.
func storedMovesFounders(t *testing.T, schema string) (a, b *tidewatch.DB, dirOfA string) {
	t.Helper()
	dirOfA, dirOfB := t.TempDir(), t.TempDir()
	id := must(tidewatch.InitShared(dirOfA, schema, []tidewatch.Key{must(tidewatch.DeviceKey(dirOfB))}, 1))
	a = must(tidewatch.Open(dirOfA, tidewatch.Options{Offline: true}))
	b = must(tidewatch.Open(dirOfB, tidewatch.Options{Offline: true, DB: id}))
	t.Cleanup(func() { a.Close(); b.Close() })
	exchange(t, a, b)
	return a, b, dirOfA
}
