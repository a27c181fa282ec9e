package rows_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugARevocationUndoesAnAdditionThatWasAppliedOverARecount(t *testing.T) {
	knownbug.Expect(t, "revocation-undoes-applied-count")
	p := newPair(t, notedStock, `INSERT INTO t VALUES ('water', 'first', 100)`)
	thief := p.enrol()
	p.write(p.member, `UPDATE t SET n = n + 5`)
	p.write(thief, `DELETE FROM t`)
	Carry(t, thief, p.founder)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `INSERT INTO t VALUES ('water', 'retyped', 0)`)
	p.write(p.founder, `UPDATE t SET n = 100`)
	must(0, settle(t, p.founder, "stranded", applyTo()))
	p.want(`[["retyped" 105 0]]`, selectWater)
	p.revoke(thief)
	if listed := must(p.founder.Query(t.Context(), `SELECT id FROM tidewatch_conflicts`)); len(listed.Rows) == 0 {
		p.want(`[[105]]`, `SELECT n FROM t`)
	}
}
