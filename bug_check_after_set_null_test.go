package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: "ON DELETE SET NULL is refused on a column that ... is in a CHECK".
//
// That is tested only when the foreign key is bound. A CHECK in a later run of the same text gets past it,
// and a concurrent delete of the parent then shows a row that breaks the CHECK.
func TestBugACheckInALaterRunMayReadASetNullColumn(t *testing.T) {
	knownbug.Expect(t, "check-after-set-null")
	const schema = `CREATE ROLE volunteer GRANTED BY founder;
		CREATE TABLE shelters (id INTEGER PRIMARY KEY);
		CREATE TABLE guests (id INTEGER PRIMARY KEY, shelter INTEGER REFERENCES shelters ON DELETE SET NULL, address TEXT);
		CREATE POLICY own ON guests USING (has_role('volunteer'));
		DROP VIEW IF EXISTS old_guests;
		ALTER TABLE guests ADD CHECK (shelter IS NOT NULL OR address IS NOT NULL)`
	if _, err := tidewatch.Init(t.TempDir(), schema); err != nil {
		return // as it is without the DROP
	}
	founder := found(t, schema)
	play(t, founder, `INSERT INTO shelters VALUES (1)`)
	phone := checkAfterSetNullPeer(t, founder)
	play(t, founder, `DELETE FROM shelters`)
	play(t, phone, `INSERT INTO guests VALUES (1, 1, NULL)`)
	exchange(t, founder, phone)
	play(t, phone, `SELECT count(*) FROM guests WHERE shelter IS NULL AND address IS NULL => [[0]]`)
}

// checkAfterSetNullPeer enrols a second device, and gives it the history.
func checkAfterSetNullPeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
