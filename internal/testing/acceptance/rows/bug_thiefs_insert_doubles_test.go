package rows_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A thief's earlier insert of a row reaches only one of two devices, which then make the same change of its key.
func TestBugAThiefsInsertMakesTwoEqualMovesAddUp(t *testing.T) {
	knownbug.Expect(t, "thiefs-insert-doubles-moved-counts")
	founder, member := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER)`, `SELECT 1`)
	thief := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(founder.Status()).DB, Offline: true}))
	defer thief.Close()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: thief.Key(), Role: "member", Scope: "*"}))
	Carry(t, founder, thief)
	must(0, thief.Ready(t.Context()))
	Play(t, thief, `INSERT INTO t VALUES ('scool', 0)`)
	time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
	Play(t, founder, `INSERT INTO t VALUES ('scool', 40)`)
	Carry(t, founder, member)
	Carry(t, thief, founder)
	Play(t, founder, `UPDATE t SET id = 'school'`)
	Play(t, member, `UPDATE t SET id = 'school'`)
	Carry(t, member, founder)
	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	WantRows(t, `[[40]]`, must(founder.Query(t.Context(), `SELECT n FROM t`)))
}
