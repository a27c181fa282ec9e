package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/guarantees.md: "Two honest replicas that hold the same set show the same rows".
//
// A column is added with one default, which is then changed or dropped. A replica that takes both
// changes in one step gives the rows that it already had the new default, under the same state hash.
func TestBugOldRowsShowAColumnsLaterDefault(t *testing.T) {
	knownbug.Expect(t, "late-default")
	const schema = `CREATE ROLE volunteer GRANTED BY founder; CREATE TABLE shelters (id INTEGER PRIMARY KEY, name TEXT)`
	const add = `ALTER TABLE shelters ADD COLUMN state TEXT NOT NULL DEFAULT 'open'`
	for name, alter := range map[string]string{
		"control":            `ALTER TABLE shelters ALTER COLUMN name SET DEFAULT 'none'`,
		"another default":    `ALTER TABLE shelters ALTER COLUMN state SET DEFAULT 'closed'`,
		"no default":         `ALTER TABLE shelters ALTER COLUMN state DROP DEFAULT`,
		"a computed default": `ALTER TABLE shelters ALTER COLUMN state SET DEFAULT CURRENT_TIMESTAMP`,
	} {
		t.Run(name, func(t *testing.T) {
			founder := found(t, schema)
			play(t, founder, `INSERT INTO shelters VALUES (1, 'school')`)
			phone := lateDefaultPeer(t, founder)
			play(t, founder, add+"\n"+alter+"\n"+`SELECT * FROM shelters => [[1 "school" "open"]]`)
			exchange(t, founder, phone) // which finds that the state hashes are equal
			play(t, phone, `SELECT * FROM shelters => [[1 "school" "open"]]`)
		})
	}
	// The transaction's own copy of the tables does the same, so the wrong value is signed and saved.
	t.Run("in one transaction", func(t *testing.T) {
		play(t, found(t, schema), `
			INSERT INTO shelters VALUES (1, 'school')
			BEGIN
			`+add+`
			ALTER TABLE shelters ALTER COLUMN state SET DEFAULT 'closed'
			UPDATE shelters SET name = name || ' is ' || state
			COMMIT
			SELECT name FROM shelters => [["school is open"]]`)
	})
}

// lateDefaultPeer enrols a second device, and gives it the history.
func lateDefaultPeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
