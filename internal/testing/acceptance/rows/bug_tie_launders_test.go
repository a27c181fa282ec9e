package rows_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The member's delete, which has not seen the founder's task, hides the life whose tag had shown.
func TestBugNoRowShowsAValueThatOnlyATieGivesIt(t *testing.T) {
	knownbug.Expect(t, "tie-launders-thiefs-value")
	p := newPair(t, tasksAtShelters+`CREATE POLICY members ON shelters USING (has_role('member'));`, `INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL)`)
	p.write(p.founder, `INSERT INTO t VALUES ('sweep', 'gym', 'a', 0)`)
	p.write(p.member, `INSERT INTO t VALUES ('sweep', 'hall', 'b', 0)`)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `INSERT INTO t VALUES ('mop', NULL, 'a', 0)`)
	p.write(p.member, `DELETE FROM shelters WHERE id = 'hall'`)
	p.want(`[]`, `SELECT id FROM t WHERE tag IS NULL AND NOT EXISTS (SELECT 1 FROM tidewatch_conflicts WHERE written ->> 'tag' = 'a')`)
}
