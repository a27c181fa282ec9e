package rows_test

import (
	"testing"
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
