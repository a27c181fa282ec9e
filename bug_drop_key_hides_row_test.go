package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: after DROP FOREIGN KEY a write "is no longer held to that".
//
// A row that has lost a UNIQUE value shows with NULL, because the column has ON DELETE SET NULL.
// Dropping the foreign key makes that row vanish, as nobody writes the NULL that it shows.
func TestBugDroppingAForeignKeyHidesARowThatShowed(t *testing.T) {
	knownbug.Expect(t, "drop-key-hides-row")
	founder := found(t, `CREATE ROLE volunteer GRANTED BY founder;
		CREATE TABLE cots (id INTEGER PRIMARY KEY);
		CREATE TABLE guests (id INTEGER PRIMARY KEY, cot INTEGER UNIQUE REFERENCES cots ON DELETE SET NULL);
		CREATE POLICY own ON guests USING (has_role('volunteer'))`)
	play(t, founder, `INSERT INTO cots VALUES (7)`)
	phone := dropKeyHidesPeer(t, founder)
	play(t, founder, `INSERT INTO guests VALUES (1, 7)`)
	play(t, phone, `INSERT INTO guests VALUES (2, 7)`)
	exchange(t, founder, phone)
	play(t, founder, `
		SELECT count(*), count(cot) FROM guests => [[2 1]]
		ALTER TABLE guests DROP FOREIGN KEY (cot)
		SELECT count(*), count(cot) FROM guests => [[2 1]]`)
}

// dropKeyHidesPeer enrols a second device, and gives it the history.
func dropKeyHidesPeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
