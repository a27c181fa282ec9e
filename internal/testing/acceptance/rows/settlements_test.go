package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests are of settlements that meet what their devices had not seen.

const notedStock = `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, n COUNTER);`

// strandFive leaves both devices with an empty row of water, and the member's stranded delivery to an earlier one.
func strandFive(t *testing.T) pair {
	t.Parallel()
	p := newPair(t, notedStock, `INSERT INTO t VALUES ('water', '', 0), ('cots', '', 0)`)
	p.write(p.member, `UPDATE t SET n = n + 5, note = 'stale' WHERE id = 'water'`)
	p.write(p.founder, `DELETE FROM t WHERE id = 'water'`, `INSERT INTO t VALUES ('water', '', 0)`)
	p.want(`[["stranded"]]`, `SELECT kind FROM tidewatch_conflicts`)
	return p
}

// deepen has the member's next operation be deeper than the founder's next few.
func (p pair) deepen() {
	for range 5 {
		p.write(p.member, `UPDATE t SET n = n + 1 WHERE id = 'cots'`)
	}
}

func applyAndDismiss(t *testing.T) pair {
	p := strandFive(t)
	must(0, settle(t, p.founder, "stranded", applyTo()))
	p.deepen()
	must(0, settle(t, p.member, "stranded", dismissal))
	return p
}

const selectWater = `SELECT note, n, (SELECT count(*) FROM tidewatch_conflicts) FROM t WHERE id = 'water'`

func TestADismissalUndoesNoApplication(t *testing.T) {
	applyAndDismiss(t).want(`[["stale" 5 0]]`, selectWater)
}

func TestASecondSettlementMovesNoWriteBehindThoseThatHadSeenIt(t *testing.T) {
	p := strandFive(t)
	must(0, settle(t, p.founder, "stranded", applyTo()))
	p.write(p.founder, `UPDATE t SET n = recount(5) WHERE id = 'water'; UPDATE t SET note = 'fresh' WHERE id = 'water'`)
	p.deepen()
	must(0, settle(t, p.member, "stranded", applyTo()))
	p.want(`[["fresh" 5 0]]`, selectWater)
}

func TestAnAppliedCountKeepsTheLaterAdditionsTheirAuthors(t *testing.T) {
	for kind, story := range map[string][3]string{
		"entered_again": {`SELECT 1`, `INSERT INTO t VALUES ('water', '', 100)`, `INSERT INTO t VALUES ('water', '', 400)`},
		"saved_back":    {`INSERT INTO t VALUES ('water', '', 400)`, `UPDATE t SET n = n + 100`, `UPDATE t SET n = 400, note = ''`},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, notedStock, story[0])
			p.write(p.member, story[1])
			p.write(p.founder, story[2])
			p.write(p.member, `UPDATE t SET n = n - 300`)
			p.want(`[["" 200 1]]`, selectWater)
			p.write(p.member, `UPDATE t SET n = n + 7`)
			must(0, settle(t, p.founder, kind, applyTo()))
			p.want(`[["" 107 0]]`, selectWater)
			must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: p.member.Key(), KeepNone: true}))
			Play(t, p.founder, selectWater+` => [["" 400 0]]`)
		})
	}
}

func TestNoTriggerBearsOnARestore(t *testing.T) {
	t.Parallel()
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, bed INTEGER UNIQUE);
		CREATE TRIGGER frees BEFORE INSERT ON t BEGIN UPDATE t SET bed = NULL WHERE bed = new.bed; END;
		CREATE TRIGGER closed BEFORE INSERT ON t WHEN new.bed = 2 BEGIN SELECT RAISE(ABORT, 'that ward is closed'); END;
		CREATE TRIGGER broken BEFORE INSERT ON t WHEN new.bed = 2 BEGIN SELECT RAISE(ABORT, 'that bed is broken'); DELETE FROM t; END;`, `SELECT 1`)
	p.write(p.founder, `INSERT INTO t VALUES ('ann', 1)`)
	p.write(p.member, `INSERT INTO t VALUES ('bob', 1)`)
	Carry(t, p.member, p.founder)
	WantCode(t, tidewatch.ErrConstraint, settle(t, p.founder, "hidden", applyTo()))
	must(0, settle(t, p.founder, "hidden", tidewatch.Settlement{Decision: tidewatch.Apply, Set: map[string]any{"bed": 2}}))
	p.want(`[[1] [2]]`, `SELECT bed FROM t ORDER BY bed`)
}

func TestDeletingARowAppliesNoWriteThatHadReturnedToIt(t *testing.T) {
	for _, removal := range []string{`DELETE FROM t WHERE id = 'sweep'`, closeTheGym} {
		t.Run(removal, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, tasksAtShelters, "INSERT INTO shelters VALUES ('gym', NULL)\nINSERT INTO t VALUES ('sweep', 'gym', NULL, 0), ('mop', NULL, NULL, 100)")
			thief := OpenOffline(t, t.TempDir())
			must(p.founder.Grant(t.Context(), tidewatch.Grant{Key: thief.Key(), Role: "member", Scope: "*"}))
			Carry(t, p.founder, thief)
			p.write(p.member, `UPDATE t SET hours = hours + 50 WHERE id = 'sweep'`)
			p.write(thief, `DELETE FROM t WHERE id = 'sweep'`)
			Carry(t, thief, p.founder)
			Carry(t, p.member, p.founder)
			must(0, settle(t, p.founder, "stranded", applyTo("mop")))
			must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
			p.want(`[[100] [50]]`, `SELECT hours FROM t ORDER BY id`)
			p = p.upgradedIfAsked()
			p.write(p.founder, removal)
			p.want(`[[100 0]]`, `SELECT hours, (SELECT count(*) FROM tidewatch_conflicts) FROM t`)
		})
	}
}

func TestACheckThatEveryRowPassesHidesNoRowThatASettlementWrote(t *testing.T) {
	t.Parallel()
	const tighten = `ALTER TABLE t ALTER CHECK (size < 100) TO (size < 50)`
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, size INTEGER CHECK (size < 100), n COUNTER);`, `INSERT INTO t VALUES ('old', 1, 0), ('new', 70, 400)`)
	p.write(p.founder, `DELETE FROM t WHERE id = 'old'`)
	p.write(p.member, `UPDATE t SET size = 7, n = n + 5 WHERE id = 'old'`)
	Carry(t, p.member, p.founder)
	must(0, settle(t, p.founder, "stranded", applyTo("new")))
	p = p.upgradedIfAsked()
	Play(t, p.founder, tighten+` => !t ["new"] (first set its
		SELECT size, n FROM t => [[7 405]]`)
	p.write(p.founder, `UPDATE t SET size = 7`, `UPDATE t SET n = recount(405)`, tighten)
	must(0, settle(t, p.founder, "stranded", dismissal))
	p.want(`[[7 405 0]]`, `SELECT size, n, (SELECT count(*) FROM tidewatch_conflicts) FROM t`)
}

const loosenSizes = `ALTER TABLE t ALTER CHECK (size < 100) TO (size < 200)`

func appliedSize(t *testing.T) pair {
	t.Parallel()
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, size INTEGER CHECK (size < 100));`, `INSERT INTO t VALUES ('old', 1)`)
	p.write(p.founder, `UPDATE t SET id = 'new'`)
	p.write(p.member, `UPDATE t SET size = 7`)
	Carry(t, p.member, p.founder)
	must(0, settle(t, p.founder, "stranded", applyTo("new")))
	return p
}

func TestARewordedCheckTakesNoAppliedValueOut(t *testing.T) {
	p := appliedSize(t).upgradedIfAsked()
	Play(t, p.founder, loosenSizes+` => !t ["new"] (first set its`)
	p.write(p.founder, `UPDATE t SET size = size`, loosenSizes)
	must(0, settle(t, p.founder, "stranded", dismissal))
	p.want(`[[7 0]]`, `SELECT size, (SELECT count(*) FROM tidewatch_conflicts) FROM t`)
}

const makeNotesUnique = `CREATE UNIQUE INDEX notes ON t (note)`

func TestANewUniqueTakesNoAppliedAmountOut(t *testing.T) {
	p := strandFive(t)
	must(0, settle(t, p.founder, "stranded", applyTo()))
	p = p.upgradedIfAsked()
	Play(t, p.founder, "UPDATE t SET note = NULL\n"+makeNotesUnique+` => !t ["water"] (first recount its`)
	p.want(`[[NULL 5 0]]`, selectWater)
	p.write(p.founder, `UPDATE t SET n = recount(5) WHERE id = 'water'`, makeNotesUnique)
	must(0, settle(t, p.founder, "stranded", dismissal))
	p.want(`[[NULL 5 0]]`, selectWater)
}

func TestANewUniqueKeepsNoThiefsSettlement(t *testing.T) {
	p := strandFive(t)
	thief := p.enrol()
	must(0, settle(t, thief, "stranded", applyTo()))
	Carry(t, thief, p.founder)
	p.write(p.founder, `UPDATE t SET note = NULL`)
	WantCode(t, tidewatch.ErrConstraint, second(p.founder.Exec(t.Context(), makeNotesUnique)))
	p.revoke(thief)
	p.write(p.founder, makeNotesUnique)
	p.want(`[[NULL 0 1]]`, selectWater)
}

func TestARewordedCheckLosesNoAppliedValueThatAThiefHasCovered(t *testing.T) {
	p := appliedSize(t).upgradedIfAsked()
	thief := p.enrol()
	p.write(thief, `UPDATE t SET size = 0`)
	Carry(t, thief, p.founder)
	p.write(p.founder, loosenSizes)
	p.revoke(thief)
	must(0, settle(t, p.founder, "stranded", applyTo("new")))
	p.want(`[[7]]`, `SELECT size FROM t`)
}
