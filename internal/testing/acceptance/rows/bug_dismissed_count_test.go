package rows_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The member added 900 and then counted 50. So the count is 50, whether the addition is applied or dismissed.
func TestBugACountThatOneSettlerDismissesAndAnotherAppliesLandsOnALaterRecount(t *testing.T) {
	knownbug.Expect(t, "dismissed-count-lands-on-recount")
	p := newPair(t, notedStock, `INSERT INTO t VALUES ('watre', '', 40)`)
	other := p.enrol()
	p.write(p.member, `UPDATE t SET n = n + 900`, `UPDATE t SET n = recount(50)`)
	p.write(p.founder, `DELETE FROM t; INSERT INTO t VALUES ('water', '', 0); UPDATE t SET n = recount(40)`)
	Carry(t, p.member, p.founder)
	Carry(t, p.founder, other)
	ids := p.listed()
	addition, recount, water := ids[0], ids[1], []any{"water"}

	p.write(p.founder, slices.Repeat([]string{`UPDATE t SET note = ''`}, 4)...) // so that its settlement is the deepest
	must(p.founder.Settle(t.Context(), tidewatch.Settlement{Conflict: addition, Decision: tidewatch.Apply, Row: water}))
	must(other.Settle(t.Context(), tidewatch.Settlement{Conflict: addition, Decision: tidewatch.Dismiss}))
	must(other.Settle(t.Context(), tidewatch.Settlement{Conflict: recount, Decision: tidewatch.Apply, Row: water}))
	Carry(t, other, p.founder)
	p.want(`[[50]]`, `SELECT n FROM t`)
}
