package tidewatch_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A thief's earlier insert of a row reaches only one of two devices, which then make the same change of its key.
func TestBugAThiefsInsertMakesTwoEqualMovesAddUp(t *testing.T) {
	knownbug.Expect(t, "thiefs-insert-doubles-moved-counts")
	founder, member := twoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER)`, `SELECT 1`)
	thief := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(founder.Status()).DB, Offline: true}))
	defer thief.Close()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: thief.Key(), Role: "member", Scope: "*"}))
	carry(t, founder, thief)
	must(0, thief.Ready(t.Context()))
	play(t, thief, `INSERT INTO t VALUES ('scool', 0)`)
	time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
	play(t, founder, `INSERT INTO t VALUES ('scool', 40)`)
	carry(t, founder, member)
	carry(t, thief, founder)
	play(t, founder, `UPDATE t SET id = 'school'`)
	play(t, member, `UPDATE t SET id = 'school'`)
	carry(t, member, founder)
	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	wantRows(t, `[[40]]`, must(founder.Query(t.Context(), `SELECT n FROM t`)))
}
