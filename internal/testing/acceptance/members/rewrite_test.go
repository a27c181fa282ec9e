package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// loseShiftsPhone has a phone take a shift at shelter 1, move that to shelter 2, and claim a free shift. The owner shares a cell with the shelter.
func loseShiftsPhone(t *testing.T) *lostPhone {
	l := &lostPhone{County: foundWithHub(t, `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE shifts (id TEXT PRIMARY KEY, who TEXT, shelter INTEGER, CHECK (shelter IS NULL OR who IS NOT NULL));
		CREATE POLICY own ON shifts USING (has_role('member')) WITH CHECK (who = author());
		CREATE POLICY plan ON shifts USING (has_role('member'))`)}
	l.write(`INSERT INTO shifts VALUES ('monday', author(), 1), ('tuesday', NULL, NULL)`,
		`UPDATE shifts SET shelter = 2 WHERE id = 'monday'`, `UPDATE shifts SET who = author() WHERE id = 'tuesday'`)
	return l
}

func (l *lostPhone) settleAll(want int, decision tidewatch.Decision) {
	l.T.Helper()
	listed := must(l.Hub.Query(l.T.Context(), `SELECT id, kind, recounts FROM tidewatch_conflicts`)).Rows
	if len(listed) != want {
		l.T.Fatalf("the conflicts are %v, and not %d", listed, want)
	}
	for _, row := range listed {
		must(l.Hub.Settle(l.T.Context(), tidewatch.Settlement{Conflict: row[0].Text(), Decision: decision}))
	}
	Play(l.T, l.Hub, `SELECT * FROM tidewatch_conflicts => []`)
}

func (l *lostPhone) wantShelters(owner tidewatch.Key, want string) {
	l.T.Helper()
	WantRows(l.T, want, must(l.Hub.Query(l.T.Context(), `SELECT coalesce(shelter, 0) FROM shifts WHERE who = ? ORDER BY id`, owner)))
}

func TestACellThatAHandoverRewroteFollowsTheCut(t *testing.T) {
	for handovers := 1; handovers <= 2; handovers++ {
		l := loseShiftsPhone(t)
		owner := l.key
		for range handovers {
			owner = replaceKeepingAll(l.County, owner).Key()
		}
		for _, step := range []struct {
			kept, conflicts int
			shelters        string
		}{{3, 0, `[[2] [0]]`}, {2, 1, `[[2]]`}, {1, 1, `[[1]]`}, {3, 2, `[[2] [0]]`}} {
			l.recut(step.kept)
			l.settleAll(step.conflicts, tidewatch.Apply)
			l.wantShelters(owner, step.shelters)
		}
	}
}

func TestAnEditThatAHandoverHasBeatenIsListed(t *testing.T) {
	l := loseShiftsPhone(t)
	first, last := l.offlineMember(), l.offlineMember()
	must(first.Exec(t.Context(), `UPDATE shifts SET shelter = 3 WHERE id = 'monday'`))
	Carry(t, first, last)
	Carry(t, l.Hub, last)
	must(last.Exec(t.Context(), `UPDATE shifts SET shelter = 4 WHERE id = 'monday'`))
	owner := l.successor(3).Key()
	Carry(t, first, l.Hub)
	l.settleAll(1, tidewatch.Dismiss)
	l.wantShelters(owner, `[[2] [0]]`)
	Carry(t, last, l.Hub)
	l.settleAll(1, tidewatch.Apply)
	l.wantShelters(owner, `[[4] [0]]`)
}

func TestARewrittenCellThatIsWrittenOverIsNoConflict(t *testing.T) {
	l := loseShiftsPhone(t)
	owner := l.successor(3).Key()
	l.recut(1)
	Play(t, l.Hub, "UPDATE shifts SET shelter = 5\nSELECT * FROM tidewatch_conflicts => []")
	l.wantShelters(owner, `[[5] [5]]`)
}

func TestANullThatAHandoverOnlyReadIsListedOnceTheParentIsBack(t *testing.T) {
	for _, keys := range []string{`PRIMARY KEY (id, who)`, `PRIMARY KEY (id), UNIQUE (who, shelter)`} {
		l := &lostPhone{County: foundWithHub(t, `CREATE ROLE member GRANTED BY founder;
			CREATE TABLE shelters (id TEXT PRIMARY KEY);
			CREATE TABLE shifts (id TEXT, who TEXT, shelter TEXT REFERENCES shelters ON DELETE SET NULL, `+keys+`);
			CREATE POLICY members ON shelters USING (has_role('member'));
			CREATE POLICY own ON shifts USING (has_role('member')) WITH CHECK (who = author())`)}
		l.write(`INSERT INTO shelters VALUES ('gym')`, `INSERT INTO shifts VALUES ('monday', author(), 'gym'), ('tuesday', author(), NULL)`, `DELETE FROM shelters`)
		l.successor(3)
		l.settleAll(0, tidewatch.Apply)
		l.recut(2)
		l.settleAll(1, tidewatch.Apply)
		Play(t, l.Hub, `SELECT count(shelter) FROM shifts => [[1]]`)
		l.recut(3)
		Play(t, l.Hub, `SELECT count(shelter) FROM shifts => [[0]]`)
	}
}
