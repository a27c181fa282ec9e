package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const (
	closeTheGym     = `DELETE FROM shelters WHERE id = 'gym'`
	enterWaterAgain = `INSERT INTO stock VALUES ('water', 'hall', 'middle', 5)`
	wantOnlyTheNew  = `SELECT quantity FROM stock WHERE id = 'water' => [[5]]`
)

func TestARowThatReturnsIsNotAddedToOneThatWasEnteredOffline(t *testing.T) {
	b := newBoard(t)
	Play(t, b.first, waterAtTheGym+closeTheGym)
	offline := b.rival()
	Play(t, offline, enterWaterAgain)
	must(b.first.Submit(t.Context(), b.signDrop(atAShelter)))
	Carry(t, offline, b.first)
	Play(t, b.first, wantOnlyTheNew)
}

func TestADropThatArrivesBeforeItsAdjustmentsAddsNoOldCount(t *testing.T) {
	b := newBoard(t)
	Play(t, b.first, waterAtTheGym+closeTheGym+"\n"+enterWaterAgain)
	proposal, other := b.signDrop(atAShelter), OpenOffline(t, b.second)
	Carry(t, b.first, other)
	must(b.first.Submit(t.Context(), proposal))
	must(other.ForceSubmit(t.Context(), proposal)) // which gives it the drop alone, as a link may
	Play(t, other, wantOnlyTheNew)
}

func TestNoLostConstraintAddsAnOldRowToOneThatWasEnteredOffline(t *testing.T) {
	for name, c := range map[string]struct{ heard, unheard, dropped string }{
		"its parent's foreign key":        {`DELETE FROM towns`, enterWaterAgain, inATown},
		"removed by the same transaction": {`SELECT 1`, `DELETE FROM towns; ` + enterWaterAgain, inATown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBoard(t)
			Play(t, b.first, waterAtTheGym+c.heard)
			offline := b.rival()
			must(offline.Write(t.Context(), TransactionOf(c.unheard)))
			must(b.first.Submit(t.Context(), b.signDrop(c.dropped)))
			Play(t, b.first, `UPDATE stock SET quantity = quantity + 7 WHERE id = 'water'`)
			Carry(t, offline, b.first)
			Play(t, b.first, wantOnlyTheNew+`
				SELECT count(*) FROM orders => [[0]]
				SELECT kind, amounts ->> 'quantity' FROM tidewatch_conflicts => [["stranded" 7]]`)
		})
	}
}

func TestALoosenedCheckAddsNoOldRowToOneThatWasEnteredOffline(t *testing.T) {
	t.Parallel()
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, size INTEGER CHECK (size < 50), hours COUNTER);`, `SELECT 1`)
	p.write(p.member, `INSERT INTO t VALUES ('sweep', 40, 400)`)
	p.write(p.founder, `ALTER TABLE t ALTER CHECK (size < 50) TO (size < 5)`)
	p.want(`[]`, `SELECT id FROM t`)
	p.write(p.member, `INSERT INTO t VALUES ('sweep', 4, 5)`)
	p.write(p.founder, `ALTER TABLE t DROP CHECK (size < 5)`)
	p.want(`[[4 5]]`, `SELECT size, hours FROM t`)
	p.want(`[["stranded" 400]]`, `SELECT kind, amounts ->> 'hours' FROM tidewatch_conflicts`)
}

// In each story a thief's cascade removes a task of 400, and the founder enters the task again with 5.
func TestAPartingKeepsOutNothingThatARevocationBringsBack(t *testing.T) {
	const revoke = "revoke"
	for name, steps := range map[string][]string{
		"its foreign key is dropped afterwards": {revoke, `ALTER TABLE t DROP FOREIGN KEY (shelter)`},
		"other constraints are dropped first":   {`ALTER TABLE t DROP UNIQUE (tag)`, `ALTER TABLE shelters DROP FOREIGN KEY (town)`, revoke},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, tasksAtShelters+`CREATE POLICY members ON shelters USING (has_role('member'));`, `
				INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL)
				INSERT INTO t VALUES ('sweep', 'gym', 'a', 400)
				INSERT INTO assignments VALUES ('sweep', 'vera')`)
			p.write(p.member, closeTheGym)
			Carry(t, p.member, p.founder)
			p.write(p.founder, `INSERT INTO t VALUES ('sweep', 'hall', 'b', 5)`)
			for _, step := range steps {
				if step == revoke {
					must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: p.member.Key(), KeepNone: true}))
				} else {
					p.write(p.founder, step)
				}
			}
			Play(t, p.founder, selectTask+` => [["hall" "b" 405 1]]`)
		})
	}
}

// The member enters the task again while it is hidden there. The founder knows that it is back, and has not heard from the member.
func TestAPartingHidesOnlyWhatItsConstraintStillWould(t *testing.T) {
	const drop = `ALTER TABLE t DROP FOREIGN KEY (shelter)`
	revoke := func(p pair, thief *tidewatch.DB) {
		Carry(p.t, thief, p.founder)
		must(p.founder.Revoke(p.t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	}
	for name, story := range map[string]func(pair, *tidewatch.DB){
		"a revocation, and the drop": func(p pair, closer *tidewatch.DB) { revoke(p, closer); p.write(p.founder, drop) },
		"the drop, and a revocation": func(p pair, closer *tidewatch.DB) {
			p.write(p.founder, drop)
			p.want(`[["hall" "b" 5 0]]`, selectTask)
			revoke(p, closer)
		},
		"a move": func(p pair, _ *tidewatch.DB) { p.write(p.founder, `UPDATE t SET shelter = 'hall'`, drop) },
		"a move of its parent": func(p pair, _ *tidewatch.DB) {
			p.write(p.founder, `UPDATE shelters SET town = NULL`, drop, `DELETE FROM shelters`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, tasksAtShelters+`CREATE POLICY members ON towns USING (has_role('member'));`, `
				INSERT INTO towns VALUES ('east')
				INSERT INTO shelters VALUES ('gym', 'east'), ('hall', NULL)
				INSERT INTO t VALUES ('sweep', 'gym', 'a', 400)
				INSERT INTO assignments VALUES ('sweep', 'vera')`)
			closer := OpenOffline(t, t.TempDir())
			must(p.founder.Grant(t.Context(), tidewatch.Grant{Key: closer.Key(), Role: "member", Scope: "*"}))
			Carry(t, p.founder, closer)
			p.write(closer, `DELETE FROM towns`)
			Carry(t, closer, p.member)
			p.write(p.member, `INSERT INTO t VALUES ('sweep', 'hall', 'b', 5)`)
			story(p, closer)
			p.want(`[["hall" "b" 405 1]]`, selectTask)
		})
	}
}

func TestATighterCheckPartsNoLifeThatHasBeenMended(t *testing.T) {
	t.Parallel()
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, size INTEGER CHECK (size < 100), hours COUNTER);`, `SELECT 1`)
	p.write(p.founder, `ALTER TABLE t ALTER CHECK (size < 100) TO (size < 50)`)
	p.write(p.member, `INSERT INTO t VALUES ('sweep', 70, 400)`)
	Carry(t, p.member, p.founder)
	p.write(p.member, `UPDATE t SET size = 7`)
	p.write(p.founder, `INSERT INTO t VALUES ('sweep', 1, 5)`, `ALTER TABLE t ALTER CHECK (size < 50) TO (size < 40)`)
	p.want(`[[1 405]]`, `SELECT size, hours FROM t`)
}

// The tag is set once no UNIQUE is left for it to claim.
func TestAPartingIsNotJudgedByAConstraintThatWasDroppedEarlier(t *testing.T) {
	t.Parallel()
	p := newPair(t, tasksAtShelters, "INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL)\nINSERT INTO t VALUES ('sweep', 'gym', 'a', 400)")
	p.write(p.member, `UPDATE t SET shelter = 'hall'`)
	p.write(p.founder, closeTheGym, `INSERT INTO t VALUES ('sweep', 'hall', 'b', 5)`)
	p.want(`[["hall" "b" 405 0]]`, selectTask)
	p.write(p.founder, `ALTER TABLE t DROP UNIQUE (tag)`, `UPDATE t SET tag = 'c'`, `ALTER TABLE t DROP FOREIGN KEY (shelter)`)
	p.want(`[["hall" "c" 405 0]]`, selectTask)
}
