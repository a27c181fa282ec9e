package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const (
	closeTheGym     = `DELETE FROM shelters WHERE id = 'gym'`
	enterWaterAgain = `INSERT INTO stock VALUES ('water', 'hall', 'middle', 5)`
	wantOnlyTheNew  = `SELECT quantity FROM stock WHERE id = 'water' => [[5]]`
)

func TestBugARowThatReturnsIsNotAddedToOneThatWasEnteredOffline(t *testing.T) {
	knownbug.Expect(t, "returning-row-adds-up")
	b := newBoard(t)
	Play(t, b.first, waterAtTheGym+closeTheGym)
	offline := b.rival()
	Play(t, offline, enterWaterAgain)
	must(b.first.Submit(t.Context(), b.signDrop(atAShelter)))
	Carry(t, offline, b.first)
	Play(t, b.first, wantOnlyTheNew)
}

func TestBugADropThatArrivesBeforeItsAdjustmentsAddsNoOldCount(t *testing.T) {
	knownbug.Expect(t, "founders-drop-rejoins-old-life")
	b := newBoard(t)
	Play(t, b.first, waterAtTheGym+closeTheGym+"\n"+enterWaterAgain)
	proposal, other := b.signDrop(atAShelter), OpenOffline(t, b.second)
	Carry(t, b.first, other)
	must(b.first.Submit(t.Context(), proposal))
	must(other.ForceSubmit(t.Context(), proposal)) // which gives it the drop alone, as a link may
	Play(t, other, wantOnlyTheNew)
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
