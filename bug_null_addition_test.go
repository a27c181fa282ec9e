package tidewatch_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Under REPLACE, SQLite stores a NOT NULL column's default in place of NULL. So n + NULL resets a counter, but the
// statement is taken for an addition, and is saved as one of minus the total. Two devices that each set 40 to 0 get -40.
func TestBugAddingNullUnderReplaceSubtractsTheTotalTwice(t *testing.T) {
	knownbug.Expect(t, "null-addition")
	for name, sql := range map[string]string{
		"control":  `UPDATE OR REPLACE supplies SET quantity = ?`,
		"addition": `UPDATE OR REPLACE supplies SET quantity = quantity + ?`,
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := nullAdditionFound(t, `CREATE ROLE volunteer GRANTED BY founder;
				CREATE TABLE supplies (item TEXT PRIMARY KEY, quantity COUNTER);
				CREATE POLICY anyone ON supplies USING (has_role('volunteer'))`)
			must(a.Exec(t.Context(), `INSERT INTO supplies VALUES ('cots', 40)`))
			b := nullAdditionPeer(t, a)
			for _, db := range []*tidewatch.DB{a, b} {
				if _, err := db.Exec(t.Context(), sql, nil); err != nil {
					return // To refuse it is right too.
				}
				wantRows(t, `[[0]]`, must(db.Query(t.Context(), `SELECT quantity FROM supplies`)))
			}
			exchange(t, a, b)
			if got := fmt.Sprint(must(a.Query(t.Context(), `SELECT quantity FROM supplies`)).Rows); got != `[[0]]` {
				t.Fatalf("two devices each reset 40 to 0, and the counter is %s", got)
			}
		})
	}
}

// nullAdditionFound founds a database that stays off the network.
func nullAdditionFound(t *testing.T, schema string) (*tidewatch.DB, string) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}

// nullAdditionPeer enrols a second device as a volunteer, and gives it the history.
func nullAdditionPeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
