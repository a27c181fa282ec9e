package rows_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const notedReports = `CREATE TABLE t (id TEXT PRIMARY KEY, people COUNTER, note TEXT NOT NULL DEFAULT '' CHECK (length(note) < 99), contact TEXT, door TEXT DEFAULT 'front');`

// noteAndCountApart has the member make a row with a note, and then the founder make it with a count.
func noteAndCountApart(t *testing.T) pair {
	t.Parallel()
	p := newPair(t, notedReports, `SELECT 1`)
	p.write(p.member, `INSERT INTO t (id, contact, door) VALUES ('gym', 'Ann', 'side')`, `UPDATE t SET note = 'GAS'`)
	p.write(p.founder, `INSERT INTO t (id, people) VALUES ('gym', 4)`)
	return p
}

func TestABlankInAnInsertClearsNoValueThatItHasNotSeen(t *testing.T) {
	p := noteAndCountApart(t)
	p.want(`[["gym" 4 "GAS" "Ann" "front"]]`, `SELECT * FROM t`)
	if heard := overwrites(t, p.member, 0); len(heard) != 1 {
		t.Errorf("only the door was overwritten, and the writer was told of %v", heard)
	}
	p.write(p.founder, `UPDATE t SET note = ''`)
	p.want(`[["" "Ann"]]`, `SELECT note, contact FROM t`)
	p.write(p.founder, `REPLACE INTO t (id, people) VALUES ('gym', 4)`)
	p.want(`[["" NULL]]`, `SELECT note, contact FROM t`)
}

func TestUnderRulesTwoAnInsertGivesEveryColumn(t *testing.T) {
	noteAndCountApart(t).want(`[["gym" 4 "" NULL "front"]]`, `SELECT * FROM t`)
}

func TestUnderRulesTwoAValueThatAnEmptyColumnClearsIsListed(t *testing.T) {
	p := noteAndCountApart(t)
	p.write(p.founder, `UPDATE t SET contact = NULL`)
	p.want(`[["stranded" "{}" "GAS"]]`, selectLapsed)
	must(0, settle(t, p.member, "stranded", applyTo()))
	p.want(`[["gym" 4 "GAS" NULL "front"]]`, `SELECT * FROM t`)
	p.want(`[]`, selectLapsed)
}

func TestUnderRulesTwoDismissingAClearedNoteLeavesItsCountListed(t *testing.T) {
	t.Parallel()
	p := newPair(t, notedReports, `SELECT 1`)
	third := p.enrol()
	p.write(p.founder, `INSERT INTO t (id, people) VALUES ('gym', 400)`)
	p.write(p.member, `INSERT INTO t (id, people, note) VALUES ('gym', 400, 'wet')`)
	p.write(third, `INSERT INTO t (id) VALUES ('gym')`)
	Carry(t, third, p.founder)
	p.want(`[["stranded"]]`, `SELECT kind FROM tidewatch_conflicts`)
	must(0, settle(t, p.founder, "stranded", dismissal))
	must(0, settle(t, p.founder, "entered_again", applyTo()))
	p.want(`[[400 0]]`, `SELECT people, (SELECT count(*) FROM tidewatch_conflicts) FROM t`)
}

func TestARowThatIsEnteredAgainFillsNoBlankFromTheOldRow(t *testing.T) {
	p := noteAndCountApart(t)
	p.want(`[["GAS"]]`, `SELECT note FROM t`)
	p.write(p.founder, `DELETE FROM t`)
	p.want(`[]`, `SELECT note FROM t`)
	p.write(p.member, `INSERT INTO t (id, contact) VALUES ('gym', 'Bob')`)
	p.write(p.founder, `INSERT INTO t (id) VALUES ('gym')`)
	p.want(`[["" "Bob"]]`, `SELECT note, contact FROM t`)
}

func TestACheckThatOnlyABlankFailsTakesNoCountFromItsRow(t *testing.T) {
	p := noteAndCountApart(t)
	p.want(`[[4 "GAS"]]`, `SELECT people, note FROM t`)
	p.write(p.founder, `ALTER TABLE t ALTER CHECK (length(note) < 99) TO (length(note) BETWEEN 1 AND 99)`)
	p.want(`[[4 "GAS"]]`, `SELECT people, note FROM t`)
	p.want(`[]`, `SELECT kind FROM tidewatch_conflicts`)
	p.write(p.founder, `DELETE FROM t`)
	p.want(`[]`, `SELECT kind FROM tidewatch_conflicts`)
}
