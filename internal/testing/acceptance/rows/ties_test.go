package rows_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// twinsAndAThief has a member enter a task at the gym, and then the founder at the hall. The thief has heard of neither.
func twinsAndAThief(t *testing.T) (pair, *tidewatch.DB) {
	t.Parallel()
	p := newPair(t, tasksAtShelters, `INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL), ('school', NULL)`)
	thief := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(p.founder.Status()).DB, Offline: true}))
	t.Cleanup(func() { thief.Close() })
	must(p.founder.Grant(t.Context(), tidewatch.Grant{Key: thief.Key(), Role: "member", Scope: "*"}))
	Carry(t, p.founder, thief)
	must(0, thief.Ready(t.Context()))
	p.write(p.member, `INSERT INTO t VALUES ('sweep', 'gym', NULL, 400)`)
	p.write(p.founder, `INSERT INTO t VALUES ('sweep', 'hall', NULL, 5)`)
	return p, thief
}

// wantWholeAfterRevoking has the founder delete the member's shelter, in which no task shows, and revoke the thief.
func (p pair) wantWholeAfterRevoking(thief *tidewatch.DB) {
	Carry(p.t, p.member, p.founder)
	Carry(p.t, thief, p.founder)
	p.write(p.founder, `DELETE FROM shelters WHERE id = 'gym'`)
	must(p.founder.Revoke(p.t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	p.want(`[["hall" 405]]`, `SELECT shelter, hours FROM t`)
}

func TestATieOutlastsAThiefWhoOnlyRepeatedAnHonestValue(t *testing.T) {
	p, thief := twinsAndAThief(t)
	p.write(thief, `INSERT INTO t VALUES ('sweep', 'hall', NULL, 1)`)
	p.wantWholeAfterRevoking(thief)
}

func TestRevokingAThiefWhoNamedAThirdParentSplitsNoRow(t *testing.T) {
	p, thief := twinsAndAThief(t)
	p.write(thief, `INSERT INTO t VALUES ('sweep', 'school', NULL, 1)`)
	p.wantWholeAfterRevoking(thief)
}

func TestRevokingAThiefWhoMovedARowSplitsNoRow(t *testing.T) {
	for _, moved := range []string{"the member's life", "the founder's life", "both"} {
		t.Run(moved, func(t *testing.T) {
			p, thief := twinsAndAThief(t)
			if moved != "the founder's life" {
				Carry(t, p.member, thief)
			}
			if moved != "the member's life" {
				Carry(t, p.founder, thief)
			}
			p.write(thief, `UPDATE t SET shelter = 'school'`)
			Carry(t, thief, p.founder)
			p.wantWholeAfterRevoking(thief)
		})
	}
}

// The member's delete, which has not seen the founder's task, hides the life whose tag had shown.
func TestNoRowShowsAValueThatOnlyATieGivesIt(t *testing.T) {
	t.Parallel()
	p := newPair(t, tasksAtShelters+`CREATE POLICY members ON shelters USING (has_role('member'));`, `INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL)`)
	p.write(p.founder, `INSERT INTO t VALUES ('sweep', 'gym', 'a', 0)`)
	p.write(p.member, `INSERT INTO t VALUES ('sweep', 'hall', 'b', 0)`)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `INSERT INTO t VALUES ('mop', NULL, 'a', 0)`)
	p.write(p.member, `DELETE FROM shelters WHERE id = 'hall'`)
	p.want(`[]`, `SELECT id FROM t WHERE tag IS NULL AND NOT EXISTS (SELECT 1 FROM tidewatch_conflicts WHERE written ->> 'tag' = 'a')`)
	p.want(`[["stranded"]]`, `SELECT kind FROM tidewatch_conflicts WHERE written ->> 'tag' = 'a'`)
}

func TestATieKeepsNoValueOfAThiefWhoseEarlierWriteIsKept(t *testing.T) {
	t.Parallel()
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, dose INTEGER CHECK (dose >= 0), visits COUNTER);`, `SELECT 1`)
	p.write(p.founder, `INSERT INTO t VALUES ('ann', 0, 1)`)
	time.Sleep(2 * time.Millisecond)
	kept := must(p.member.Write(t.Context(), TransactionOf(`INSERT INTO t VALUES ('ann', 5, 1)`))).Op
	p.write(p.member, `UPDATE t SET dose = 500`)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `ALTER TABLE t ALTER CHECK (dose >= 0) TO (dose > 0)`)
	must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: p.member.Key(), KeepThrough: []tidewatch.ID{*kept}}))
	Play(t, p.founder, `SELECT dose, visits FROM t => [[5 2]]`)
}

func TestATieNeedsTheRightToUpdateItsColumns(t *testing.T) {
	for columns, answer := range map[string]string{"hours": ` => !t ["sweep"] (use a device that may`, "shelter": ""} {
		t.Run(columns, func(t *testing.T) {
			p := twinTasks(t, `CREATE ROLE closer GRANTED BY founder; CREATE POLICY closing ON shelters FOR DELETE USING (has_role('closer'));
				CREATE POLICY editing ON t FOR UPDATE OF `+columns+` USING (has_role('closer'));`)
			closer := OpenOffline(t, t.TempDir())
			must(p.founder.Grant(t.Context(), tidewatch.Grant{Key: closer.Key(), Role: "closer", Scope: "*"}))
			Carry(t, p.founder, closer)
			Play(t, closer, closeTheGym+answer+"\n"+selectTask+` => [["hall" "b" 405 1]]`)
		})
	}
}

// The founder deletes a shelter that is empty. The member, who knows only its own life, moves that and deletes the new shelter.
func TestATieThatSparesALifeHidesNothing(t *testing.T) {
	t.Parallel()
	p := newPair(t, tasksAtShelters+`CREATE POLICY members ON shelters USING (has_role('member'));`,
		`INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL), ('school', NULL), ('barn', NULL)`)
	p.write(p.founder, `INSERT INTO t VALUES ('sweep', 'gym', NULL, 400); INSERT INTO assignments VALUES ('sweep', 'vera')`)
	p.write(p.member, `INSERT INTO t VALUES ('sweep', 'hall', NULL, 5)`)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `UPDATE t SET shelter = 'school'`, closeTheGym)
	p.write(p.member, `UPDATE t SET shelter = 'barn'`, `DELETE FROM shelters WHERE id = 'barn'`)
	p.want(`[["school" NULL 400 1]]`, selectTask)
}

// The member's life is hidden by a move that is later than the tie. The founder's next move must not bring it back.
func TestAnUpdateAddsNoHiddenLifeByAnOldTie(t *testing.T) {
	p, _ := twinsAndAThief(t)
	Carry(t, p.member, p.founder)
	p.write(p.founder, closeTheGym)
	p.write(p.member, `UPDATE t SET shelter = 'gym'`)
	p.want(`[["hall" NULL 5 0]]`, selectTask)
	p.write(p.founder, `UPDATE t SET shelter = NULL`)
	p.want(`[[NULL NULL 5 0]]`, selectTask)
}

const (
	campTree      = `CREATE TABLE t (id TEXT PRIMARY KEY, parent TEXT REFERENCES t ON DELETE CASCADE, beds COUNTER);`
	strikeTheCamp = `DELETE FROM t WHERE id = 'camp'`
	annexUnderGym = `UPDATE t SET parent = 'gym' WHERE id = 'annex'`
)

// enteredTwiceInATree has the founder put the gym and the hall in the camp, after the member has entered some of those elsewhere.
func enteredTwiceInATree(t *testing.T, members string) pair {
	p := newPair(t, campTree, `INSERT INTO t VALUES ('camp', NULL, 0), ('annex', 'camp', 0)`)
	p.write(p.member, `INSERT INTO t VALUES `+members)
	p.write(p.founder, `INSERT INTO t VALUES ('gym', 'camp', 30), ('hall', 'camp', 0)`)
	p.want(`[["camp" 40]]`, `SELECT parent, beds FROM t WHERE id = 'gym'`)
	return p
}

func TestACascadeLeavesNoCycleOfLives(t *testing.T) {
	for name, story := range map[string][]string{
		"a move":                         {`('gym', 'annex', 10)`, annexUnderGym, strikeTheCamp},
		"a move in the same transaction": {`('gym', 'annex', 10)`, annexUnderGym + "; " + strikeTheCamp},
		"a REPLACE":                      {`('gym', 'annex', 10)`, annexUnderGym, `REPLACE INTO t VALUES ('camp', NULL, 0)`},
		"its own parent":                 {`('gym', 'gym', 10)`, strikeTheCamp},
		"two rows":                       {`('gym', 'hall', 10), ('hall', 'gym', 0)`, strikeTheCamp},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := enteredTwiceInATree(t, story[0]).upgradedIfAsked()
			p.write(p.founder, story[1:]...)
			p.want(`[]`, `SELECT id FROM t WHERE id <> 'camp'`)
			p.want(`[]`, `SELECT kind, key FROM tidewatch_conflicts`)
		})
	}
}
