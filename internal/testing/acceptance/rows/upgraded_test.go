package rows_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// These tests are of what this build does with rows that were written under earlier rules.

// upgradedFrom gives the pair's twins, whose writes so far are under earlier rules.
func (p pair) upgradedFrom(rules uint32) pair {
	old := Backdate(p.t, rules)
	return pair{p.t, old.Device(p.founder), old.Device(p.member)}
}

func isUpgradeAsked(t *testing.T) bool {
	return strings.HasPrefix(t.Name(), "TestAfterAnUpgradeFromRules2/")
}

// upgradedIfAsked marks the moment of the upgrade, in a story that TestAfterAnUpgradeFromRules2 tells again.
func (p pair) upgradedIfAsked() pair {
	if !isUpgradeAsked(p.t) {
		return p
	}
	return p.upgradedFrom(2)
}

func (b board) upgradedIfAsked() board {
	if !isUpgradeAsked(b.t) {
		return b
	}
	return b.upgradedFromRules2()
}

func (b board) upgradedFromRules2() board {
	old := Backdate(b.t, 2)
	return board{b.t, old.Device(b.first), old.Dir(must(tidewatch.DeviceKey(b.second)))}
}

// upgradeFromRules1 replaces the founder, and some forgers who have yet to write, with their twins. The forgers stay under rules 1.
func (w *floodTown) upgradeFromRules1(forgers ...*ledgertest.Author) *Backdating {
	old := Backdate(w.t, 1)
	w.hq = old.Device(w.hq)
	w.id = old.ID(w.id)
	for _, forger := range forgers {
		*forger = *old.Forger(forger)
	}
	return old
}

// The inserts of rules 2 have no partings, so there the adjustments alone keep old rows out. And its applications are easier to undo.
func TestAfterAnUpgradeFromRules2(t *testing.T) {
	t.Parallel()
	t.Run("dropping foreign keys", TestAConstraintThatSeveralFoundersDropBringsNoOldRowIntoANewOne)
	t.Run("dropping a UNIQUE", TestAUniqueThatSeveralFoundersDropBringsNoOldRowIntoANewOne)
	t.Run("dropping a CHECK", TestALoosenedCheckBringsNoOldRowIntoANewOne)
	t.Run("a delete", TestDeletingARowAppliesNoWriteThatHadReturnedToIt)
	t.Run("a CHECK", TestACheckThatEveryRowPassesHidesNoRowThatASettlementWrote)
	t.Run("a looser CHECK", TestARewordedCheckTakesNoAppliedValueOut)
	t.Run("a UNIQUE", TestANewUniqueTakesNoAppliedAmountOut)
	t.Run("a thief's value", TestARewordedCheckLosesNoAppliedValueThatAThiefHasCovered)
	t.Run("a cycle", TestACascadeLeavesNoCycleOfLives)
}

// The insert of rules 2 has no parting from the old row, so only an adjustment can keep that row out.
func TestADeviceThatMayNotKeepARowOfRules2OutRefusesToSubmitTheDrop(t *testing.T) {
	t.Parallel()
	b := newBoard(t)
	Play(t, b.first, waterAtTheGym+"DELETE FROM towns\nINSERT INTO stock VALUES ('water', 'hall', 'middle', 5)")
	b = b.upgradedFromRules2()
	proposal := b.signDrop(atAShelter)
	other := OpenOffline(t, b.second)
	Carry(t, b.first, other)
	if _, err := other.Submit(t.Context(), proposal); err == nil || !strings.Contains(err.Error(), `stock ["water"]`) {
		t.Fatalf("got %v, want a refusal that names the row", err)
	}
	Play(t, other, `SELECT id, quantity FROM stock => [["water" 5]]`)
	if result := must(other.ForceSubmit(t.Context(), proposal)); !strings.Contains(result.Warning, `stock ["water"]`) {
		t.Errorf("the warning %q does not name the row", result.Warning)
	}
}

func TestTheOneLifeOfRules1GoesOnAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	p := newPair(t, tasksAtShelters, `
		INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL)
		INSERT INTO t VALUES ('sweep', 'hall', 'b', 5)
		INSERT INTO assignments VALUES ('sweep', 'sam')`)
	p.write(p.member, `UPDATE t SET hours = hours + 100`) // This is not sent before the upgrade.
	p = p.upgradedFrom(1)
	Play(t, p.founder, selectTask+` => [["hall" "b" 5 1]]`)
	p.write(p.founder, `UPDATE t SET hours = hours + 10`)
	p.want(`[["hall" "b" 115 1]]`, selectTask)
	p.write(p.founder, `DELETE FROM shelters`, `INSERT INTO t VALUES ('sweep', NULL, 'b', 1)`)
	p.want(`[[NULL "b" 1 0]]`, selectTask)
}

func TestARowThatWasHiddenUnderRules1IsRestoredOrDismissed(t *testing.T) {
	for decision, want := range map[tidewatch.Decision]string{tidewatch.Apply: `[[2 0]]`, tidewatch.Dismiss: `[[1 0]]`} {
		t.Run(string(decision), func(t *testing.T) {
			t.Parallel()
			p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, bed INTEGER UNIQUE);`, `SELECT 1`)
			p.write(p.member, `INSERT INTO t VALUES ('omar', 7)`)
			p.write(p.founder, `INSERT INTO t VALUES ('ada', 7)`)
			p = p.upgradedFrom(1)
			p.want(`[["hidden"]]`, `SELECT kind FROM tidewatch_conflicts`)
			request := tidewatch.Settlement{Decision: decision}
			if decision == tidewatch.Apply {
				request.Set = map[string]any{"bed": nil}
			}
			must(0, settle(t, p.founder, "hidden", request))
			p.want(want, `SELECT count(*), (SELECT count(*) FROM tidewatch_conflicts) FROM t`)
		})
	}
}

func TestAValueThatAnEmptyColumnOfRules2HasClearedIsListed(t *testing.T) {
	p := noteAndCountApart(t).upgradedFrom(2)
	p.want(`[["gym" 4 "" NULL "front"]]`, `SELECT * FROM t`)
	p.write(p.founder, `UPDATE t SET contact = NULL`)
	p.want(`[["stranded" "{}" "GAS"]]`, selectLapsed)
	must(0, settle(t, p.member, "stranded", applyTo()))
	p.want(`[["gym" 4 "GAS" NULL "front"]]`, `SELECT * FROM t`)
	p.want(`[]`, selectLapsed)
}

func TestDismissingANoteThatRules2HaveClearedLeavesItsCountListed(t *testing.T) {
	t.Parallel()
	p := newPair(t, notedReports, `SELECT 1`)
	third := p.enrol()
	p.write(p.founder, `INSERT INTO t (id, people) VALUES ('gym', 400)`)
	p.write(p.member, `INSERT INTO t (id, people, note) VALUES ('gym', 400, 'wet')`)
	p.write(third, `INSERT INTO t (id) VALUES ('gym')`)
	Carry(t, third, p.founder)
	p = p.upgradedFrom(2)
	p.want(`[["stranded"]]`, `SELECT kind FROM tidewatch_conflicts`)
	must(0, settle(t, p.founder, "stranded", dismissal))
	must(0, settle(t, p.founder, "entered_again", applyTo()))
	p.want(`[[400 0]]`, `SELECT people, (SELECT count(*) FROM tidewatch_conflicts) FROM t`)
}

func TestAnEditThatWasAppliedUnderRules2IsListedAgainIfARevocationUndoesIt(t *testing.T) {
	for decision, want := range map[tidewatch.Decision]string{tidewatch.Apply: `[["boil it" 105 0]]`, tidewatch.Dismiss: `[["retyped" 105 0]]`} {
		t.Run(string(decision), func(t *testing.T) {
			p, thief := applyToRetypedRow(t, `UPDATE t SET note = 'boil it', n = n + 5`)
			old := Backdate(t, 2)
			p = pair{t, old.Device(p.founder), old.Device(p.member)}
			p.revoke(old.Device(thief))
			p.want(`[["stranded" "{}" "boil it"]]`, selectLapsed)
			WantCode(t, tidewatch.ErrConstraint, settle(t, p.founder, "stranded", applyTo("cots")))
			request := tidewatch.Settlement{Conflict: conflictOf(t, p.founder, "stranded"), Decision: decision, RequestID: "once"}
			if first, retried := must(p.founder.Settle(t.Context(), request)), must(p.founder.Settle(t.Context(), request)); *first.Op != *retried.Op {
				t.Errorf("the retry gives %v, want %v", retried.Op, first.Op)
			}
			p.want(want, selectWater)
		})
	}
}

func TestANewRowUnderItsOldKeyLosesNoWriteThatWasAppliedUnderRules2(t *testing.T) {
	applied := func(t *testing.T) pair {
		p := strandByRevocation(t)
		must(0, settle(t, p.founder, "stranded", applyTo("cots")))
		return p.upgradedFrom(2)
	}
	t.Run("not applied", func(t *testing.T) {
		p := strandByRevocation(t).upgradedFrom(2)
		p.write(p.founder, enterNewWater)
		p.want(`[["old" 1] ["new" 1]]`, selectNotes)
	})
	t.Run("refused", func(t *testing.T) {
		p := applied(t)
		Play(t, p.founder, enterNewWater+` => !t ["cots"] (first set its`)
		p.write(p.founder, `UPDATE t SET note = note`, enterNewWater)
		p.want(`[["delivered" 0] ["new" 0]]`, selectNotes)
	})
	t.Run("listed again", func(t *testing.T) {
		p := applied(t)
		p.write(p.member, enterNewWater)
		p.want(`[["old" 1] ["new" 1]]`, selectNotes)
		must(0, settle(t, p.founder, "stranded", applyTo("cots")))
		p.want(`[["delivered" 0] ["new" 0]]`, selectNotes)
	})
}

func TestAnApplicationThatADismissalOfRules2HasUndoneIsListedAgain(t *testing.T) {
	p := applyAndDismiss(t).upgradedFrom(2)
	p.want(`[["" 0 1]]`, selectWater)
	must(0, settle(t, p.founder, "stranded", applyTo()))
	p.want(`[["stale" 5 0]]`, selectWater)
}

func TestLivesOfRules2AreTiedAfterAnUpgrade(t *testing.T) {
	for _, request := range []string{closeTheGym, `INSERT INTO t VALUES ('mop', NULL, 'a', 0)`} {
		t.Run(request, func(t *testing.T) {
			p := twinTasks(t, "").upgradedFrom(2)
			WantCode(t, tidewatch.ErrForbidden, second(p.member.Exec(t.Context(), closeTheGym)))
			p.write(p.founder, request)
			p.want(`[["hall" "b" 405 1]]`, selectTask)
		})
	}
}
