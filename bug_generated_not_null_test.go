package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/guarantees.md: "Every read satisfies the schema: types, NOT NULL, each CHECK, primary keys and foreign keys."
//
// NOT NULL on a generated column is enforced only on the writer's copy.
func TestBugAGeneratedNotNullColumnReadsNull(t *testing.T) {
	knownbug.Expect(t, "generated-not-null")
	const table = `CREATE ROLE volunteer GRANTED BY founder;
		CREATE TABLE people (id INTEGER PRIMARY KEY, phone TEXT, email TEXT);
		CREATE POLICY own ON people USING (has_role('volunteer'))`
	const column = `ALTER TABLE people ADD COLUMN contact TEXT AS (coalesce(phone, email)) NOT NULL`
	const nulls = `SELECT count(*) FROM people WHERE typeof(contact) = 'null' => [[0]]`

	t.Run("two honest writes", func(t *testing.T) {
		founder := found(t, table)
		if _, err := founder.Exec(t.Context(), column); err != nil {
			return // refusing the column keeps the promise too
		}
		play(t, founder, `
			INSERT INTO people (id, phone, email) VALUES (1, '555', 'a@b')
			UPDATE people SET phone = NULL, email = NULL => !constraint`)
		phone := generatedNotNullPeer(t, founder)
		play(t, founder, `UPDATE people SET phone = NULL`)
		play(t, phone, `UPDATE people SET email = NULL`)
		exchange(t, founder, phone)
		play(t, phone, nulls)
	})
	t.Run("added over a row that has no value", func(t *testing.T) {
		db := found(t, table)
		play(t, db, `INSERT INTO people VALUES (1, NULL, NULL)`)
		if _, err := db.Exec(t.Context(), column); err == nil { // SQLite refuses it
			play(t, db, nulls)
		}
	})
}

// generatedNotNullPeer enrols a second device, and gives it the history.
func generatedNotNullPeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
