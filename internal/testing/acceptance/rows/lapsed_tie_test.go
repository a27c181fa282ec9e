package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// wantWholeAfterRevoking has a member, the founder and then a thief enter one key. The founder
// deletes the member's shelter, in which no task shows, and revokes the thief.
func wantWholeAfterRevoking(t *testing.T, thiefsShelter string) {
	p := newPair(t, tasksAtShelters, `INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL), ('school', NULL)`)
	thief := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(p.founder.Status()).DB, Offline: true}))
	t.Cleanup(func() { thief.Close() })
	must(p.founder.Grant(t.Context(), tidewatch.Grant{Key: thief.Key(), Role: "member", Scope: "*"}))
	Carry(t, p.founder, thief)
	must(0, thief.Ready(t.Context()))

	p.write(p.member, `INSERT INTO t VALUES ('sweep', 'gym', NULL, 400)`)
	p.write(p.founder, `INSERT INTO t VALUES ('sweep', 'hall', NULL, 5)`)
	p.write(thief, `INSERT INTO t VALUES ('sweep', '`+thiefsShelter+`', NULL, 1)`)
	Carry(t, p.member, p.founder)
	Carry(t, thief, p.founder)
	p.write(p.founder, `DELETE FROM shelters WHERE id = 'gym'`)
	must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	p.want(`[["hall" 405]]`, `SELECT shelter, hours FROM t`)
}

func TestATieOutlastsAThiefWhoOnlyRepeatedAnHonestValue(t *testing.T) {
	wantWholeAfterRevoking(t, "hall")
}

func TestBugRevokingAThiefWhoNamedAThirdParentSplitsNoRow(t *testing.T) {
	knownbug.Expect(t, "lapsed-tie-splits-honest-row")
	wantWholeAfterRevoking(t, "school")
}
