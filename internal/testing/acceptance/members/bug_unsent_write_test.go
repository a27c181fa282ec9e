package members_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAHandoverBeatsAWriteUnderAGrantThatTheInviterLacks(t *testing.T) {
	knownbug.Expect(t, "handover-beats-unsent-write")
	l := losePhone(t, `CREATE ROLE clerk GRANTED BY founder;`+strings.Replace(shifts, "BY founder", "BY clerk", 1))
	clerk, _ := EnrolClerk(t, l.Hub)
	spare := OpenOffline(t, t.TempDir())
	must(clerk.Grant(t.Context(), tidewatch.Grant{Key: spare.Key(), Role: "member", Scope: "north"}))
	Carry(t, clerk, spare)
	must(spare.Exec(t.Context(), `INSERT INTO totals VALUES (author(), 230)`))
	_, ticket := l.replace(1)
	if _, err := spare.Join(t.Context(), ticket); err != nil {
		t.Log("the join is refused:", err)
	}
	Carry(t, spare, l.Hub)
	if listed := must(l.Hub.Query(t.Context(), `SELECT id FROM tidewatch_conflicts`)); len(listed.Rows) == 0 {
		l.wantHours(spare.Key(), `[[230]]`)
	}
}
