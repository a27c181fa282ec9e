package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugUnderRulesTwoARowThatReturnsAddsUp(t *testing.T) {
	knownbug.Expect(t, "returning-row-adds-up")
	TestARowThatReturnsIsNotAddedToOneThatWasEnteredOffline(t)
}

func TestBugUnderRulesTwoADropThatArrivesFirstAddsAnOldCount(t *testing.T) {
	knownbug.Expect(t, "founders-drop-rejoins-old-life")
	TestADropThatArrivesBeforeItsAdjustmentsAddsNoOldCount(t)
}

func TestBugACountThatLooksLikeASavedRowIsARecount(t *testing.T) {
	knownbug.Expect(t, "same-recount")
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, n COUNTER);`, `INSERT INTO t VALUES ('cots', '', 40)`)
	p.write(p.member, `UPDATE t SET n = n + 4`)
	p.write(p.founder, `UPDATE t SET n = 40, note = 'counted'`)
	p.want(`[[40]]`, `SELECT n FROM t`)
}

func TestBugATotalThatIsTypedInAgainIsNotAddedToTheOldCount(t *testing.T) {
	knownbug.Expect(t, "retyped-total-adds-up")
	const enter = `INSERT INTO t VALUES ('water', 400)`
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER);`, enter)
	p.write(p.member, `DELETE FROM t`)
	Carry(t, p.member, p.founder)
	p.write(p.founder, enter)
	must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: p.member.Key(), KeepNone: true}))
	Play(t, p.founder, `SELECT n FROM t => [[400]]`)
}

func TestBugUnderRulesTwoASecondSettlementCountsTwice(t *testing.T) {
	knownbug.Expect(t, "second-settlement-counts-twice")
	TestASecondSettlementMovesNoWriteBehindThoseThatHadSeenIt(t)
}
