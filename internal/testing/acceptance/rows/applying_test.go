package rows_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// These tests are of one rule: to apply a write is to do what it did, and no more.

const (
	depotTables = `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, n COUNTER);
		CREATE TABLE trucks (id TEXT PRIMARY KEY);
		CREATE TABLE loads (id TEXT PRIMARY KEY, truck TEXT REFERENCES trucks ON DELETE CASCADE ON UPDATE CASCADE, amount INTEGER);
		CREATE TRIGGER arrived AFTER INSERT ON loads BEGIN UPDATE t SET n = n + new.amount; END;
		CREATE TRIGGER retired AFTER DELETE ON trucks BEGIN UPDATE t SET n = n - 1; END;
		CREATE POLICY members ON trucks USING (has_role('member'));
		CREATE POLICY members ON loads USING (has_role('member'));`
	depotRows = `INSERT INTO t VALUES ('water', '', 40)
		INSERT INTO trucks VALUES ('red'), ('blue'), ('old')
		INSERT INTO loads VALUES ('first', 'red', 0), ('second', 'old', 0)`
	dropDepotPolicies = `DROP POLICY members ON t; DROP POLICY members ON trucks; DROP POLICY members ON loads`
	selectDepot       = `SELECT note, n, (SELECT group_concat(id ORDER BY id) FROM trucks),
		(SELECT group_concat(id || ' on ' || truck ORDER BY id) FROM loads), (SELECT count(*) FROM tidewatch_conflicts) FROM t`
)

func (p pair) listed() (ids []string) {
	for _, row := range must(p.founder.Query(p.t.Context(), `SELECT id FROM tidewatch_conflicts`)).Rows {
		ids = append(ids, row[0].Text())
	}
	return ids
}

// applyAll applies the conflicts in a random order. It comes back to those that are refused, for as long as any other is taken.
func (p pair) applyAll(random *rand.Rand) {
	for hasApplied := true; hasApplied; {
		hasApplied = false
		ids := p.listed()
		random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		for _, id := range ids {
			_, err := p.founder.Settle(p.t.Context(), tidewatch.Settlement{Conflict: id, Decision: tidewatch.Apply})
			if !errors.Is(err, tidewatch.ErrConstraint) {
				hasApplied = must(true, err)
			}
		}
	}
}

func TestApplyingBarredWritesInAnyOrderGivesTheRowsOfNoBar(t *testing.T) {
	for seed := range uint64(long.Count(16, 4)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			barred, free := newPair(t, depotTables, depotRows), newPair(t, depotTables, depotRows)
			// No policy change bars the third device, and its writes arrive last.
			late := map[pair]*tidewatch.DB{barred: barred.enrolKeeper(), free: free.enrolKeeper()}
			once := []string{`UPDATE trucks SET id = 'scarlet' WHERE id = 'red'`, `DELETE FROM trucks WHERE id = 'old'`}
			var story []string
			for step := range 9 {
				choices := []string{
					fmt.Sprintf(`UPDATE t SET n = n + %d`, 1<<step), fmt.Sprintf(`UPDATE t SET n = recount(%d)`, 1000*(1+step)),
					fmt.Sprintf(`UPDATE t SET note = 'step %d'`, step), fmt.Sprintf(`INSERT INTO loads VALUES ('load %d', 'blue', %d)`, step, 1<<step),
				}
				writer := random.IntN(4)
				if writer > 1 {
					choices = append(choices, once...)
				}
				sql := choices[random.IntN(len(choices))]
				once = slices.DeleteFunc(once, func(other string) bool { return other == sql })
				story = append(story, fmt.Sprint(writer, ": ", sql))
				for _, p := range []pair{barred, free} {
					p.write([]*tidewatch.DB{p.founder, late[p], p.member, p.member}[writer], sql)
				}
			}
			t.Log(story)
			barred.write(barred.founder, dropDepotPolicies)
			for _, p := range []pair{barred, free} {
				Carry(t, p.member, p.founder)
				p.applyAll(random)
				Carry(t, late[p], p.founder)
			}
			barred.want(fmt.Sprint(must(free.founder.Query(t.Context(), selectDepot)).Rows), selectDepot)
		})
	}
}

// enrolKeeper adds a device whose role has policies of its own.
func (p pair) enrolKeeper() *tidewatch.DB {
	p.write(p.founder, `CREATE ROLE keeper GRANTED BY founder; CREATE POLICY keepers ON t USING (has_role('keeper')); `+
		`CREATE POLICY keepers ON loads USING (has_role('keeper'))`)
	db := OpenOffline(p.t, p.t.TempDir())
	must(p.founder.Grant(p.t.Context(), tidewatch.Grant{Key: db.Key(), Role: "keeper", Scope: "*"}))
	Carry(p.t, p.founder, db)
	Carry(p.t, p.founder, p.member)
	return db
}

func TestAnAppliedRecountKeepsLaterAdditions(t *testing.T) {
	for kind, removal := range map[string]string{
		"barred":   `DROP POLICY members ON t`,
		"stranded": `DELETE FROM t; INSERT INTO t VALUES ('water', '', 0); UPDATE t SET n = recount(40)`,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, depotTables, depotRows)
			keeper := p.enrolKeeper()
			p.write(p.member, `UPDATE t SET n = recount(400)`)
			p.write(p.founder, removal, `UPDATE t SET n = n + 5`)
			Carry(t, p.founder, keeper)
			p.write(keeper, `UPDATE t SET n = n + 20`)
			p.want(`[[1]]`, `SELECT reason LIKE 'it recounted n, and %' FROM tidewatch_conflicts`)
			must(0, settle(t, p.founder, kind, applyTo()))
			Carry(t, keeper, p.founder)
			p.want(`[["" 425 0]]`, selectWater)
		})
	}
}

func TestAnAppliedDeleteTakesNoMoreThanItDid(t *testing.T) {
	for name, test := range map[string]struct{ barred, since, want string }{
		"a child that it moved": {`UPDATE loads SET truck = 'blue'; DELETE FROM trucks WHERE id = 'red'`, `UPDATE t SET note = ''`, `[[2]]`},
		"a later child":         {`DELETE FROM trucks WHERE id = 'red'`, `INSERT INTO loads VALUES ('third', 'red', 0)`, `[[3]]`},
		"a later insert":        {`DELETE FROM trucks WHERE id = 'blue'`, `REPLACE INTO trucks VALUES ('blue')`, `[[2]]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, depotTables, depotRows)
			p.write(p.member, test.barred)
			p.write(p.founder, test.since, dropDepotPolicies)
			Carry(t, p.member, p.founder)
			id := must(p.founder.Query(t.Context(), `SELECT id FROM tidewatch_conflicts WHERE table_name = 'trucks'`)).Rows[0][0].Text()
			_, err := p.founder.Settle(t.Context(), tidewatch.Settlement{Conflict: id, Decision: tidewatch.Apply})
			WantCode(t, tidewatch.ErrConstraint, err)
			p.want(test.want, `SELECT count(*) FROM loads WHERE (SELECT count(*) FROM trucks) = 3`)
		})
	}
}

func TestAnAppliedInsertRunsNoTriggerAgain(t *testing.T) {
	t.Parallel()
	p := newPair(t, depotTables, depotRows)
	p.write(p.member, `INSERT INTO loads VALUES ('third', 'old', 300)`)
	p.write(p.founder, `DELETE FROM trucks WHERE id = 'old'`)
	Carry(t, p.member, p.founder)
	must(0, settle(t, p.founder, "stranded", tidewatch.Settlement{Decision: tidewatch.Apply, Set: map[string]any{"truck": "blue"}}))
	p.want(`[["" 339 "blue,red" "first on red,third on blue" 0]]`, selectDepot)
}

func TestAnAppliedWriteIsListedAgainUnlessItsRemoverShowedIt(t *testing.T) {
	for kind, removal := range map[string]string{"barred": `DROP POLICY members ON t`, "stranded": `DELETE FROM t; INSERT INTO t VALUES ('water', '', 40)`} {
		for isRevoked, want := range map[bool]string{true: `[[1]]`, false: `[[0]]`} {
			t.Run(fmt.Sprint(kind, isRevoked), func(t *testing.T) {
				t.Parallel()
				p := newPair(t, notedStock, `INSERT INTO t VALUES ('water', '', 40)`)
				p.write(p.member, `UPDATE t SET n = n + 300`)
				p.write(p.founder, removal)
				Carry(t, p.member, p.founder)
				must(0, settle(t, p.founder, kind, applyTo()))
				if isRevoked {
					revocation := p.revoke(p.member)
					p.write(p.founder, `DELETE FROM t`)
					must(p.founder.Do(t.Context(), tidewatch.Action{Withdraw: revocation}))
				} else {
					p.write(p.founder, `DELETE FROM t`)
				}
				p.want(want, `SELECT count(*) FROM tidewatch_conflicts`)
			})
		}
	}
}

func TestAnAppliedBarredWriteIsLiveForCutsAndDryRuns(t *testing.T) {
	p := bar(t, `UPDATE t SET n = n + 5`)
	must(0, settle(t, p.founder, "barred", applyTo()))
	everything := tidewatch.Revocation{Key: p.member.Key(), KeepNone: true}
	if effect := must(p.founder.DryRun(t.Context(), tidewatch.Action{Revoke: &everything})); effect.Cancelled != 1 {
		t.Errorf("the dry run says that %d operations would be cancelled", effect.Cancelled)
	}
	must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: p.member.Key(), KeepAll: true}))
	must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: p.member.Key(), KeepLive: true, Move: true}))
	Play(t, p.founder, selectAllStock+` => [["water" "first" 105 0]]`)
}

func TestAWriteThatIsBarredForItsValuesCanBeSettledByAMember(t *testing.T) {
	const tighten = `DROP POLICY members ON t; CREATE POLICY members ON t USING (has_role('member')) WITH CHECK (note IN ('first', 'hall') AND n < 100)`
	hall := map[string]any{"note": "hall"}
	for name, test := range map[string]struct {
		write      string
		settlement tidewatch.Settlement
		want       string
	}{
		"a value":     {`UPDATE t SET note = 'annex'`, dismissal, `[["water" "first" 40 0]]`},
		"an amount":   {`UPDATE t SET n = n + 300`, dismissal, `[["water" "first" 40 0]]`},
		"an insert":   {`INSERT INTO t VALUES ('cots', 'annex', 1)`, tidewatch.Settlement{Decision: tidewatch.Dismiss, Set: hall}, `[["water" "first" 40 0]]`},
		"a new value": {`UPDATE t SET note = 'annex', n = n + 1`, tidewatch.Settlement{Decision: tidewatch.Apply, Set: hall}, `[["water" "hall" 41 0]]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, notedStock, `INSERT INTO t VALUES ('water', 'first', 40)`)
			p.write(p.member, test.write)
			p.write(p.founder, tighten)
			Carry(t, p.founder, p.member)
			WantCode(t, tidewatch.ErrForbidden, settle(t, p.member, "barred", applyTo()))
			must(0, settle(t, p.member, "barred", test.settlement))
			p.want(test.want, selectAllStock)
		})
	}
}

func TestAHiddenRowHasAnAppliedAdditionOnce(t *testing.T) {
	t.Parallel()
	p := newPair(t, `CREATE TABLE halls (id TEXT PRIMARY KEY);
		CREATE TABLE t (id TEXT PRIMARY KEY, hall TEXT REFERENCES halls ON DELETE CASCADE, n COUNTER)`, "INSERT INTO halls VALUES ('gym')\nINSERT INTO t VALUES ('water', 'gym', 0)")
	thief := p.enrol()
	p.write(p.member, `UPDATE t SET n = n + 16`)
	p.write(thief, `DELETE FROM t; INSERT INTO t VALUES ('water', 'gym', 0)`)
	Carry(t, thief, p.founder)
	Carry(t, p.member, p.founder)
	must(0, settle(t, p.founder, "stranded", applyTo()))
	p.write(p.founder, `DELETE FROM halls`)
	p.revoke(thief)
	p.want(`[[16]]`, `SELECT row ->> 'n' FROM tidewatch_hidden`)
}

func TestTwoSettlersKeepAStrandedRecountAfterTheEarlierCounts(t *testing.T) {
	for _, earlier := range []string{`UPDATE t SET n = n + 900`, `UPDATE t SET n = recount(70)`} {
		t.Run(earlier, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, notedStock, `INSERT INTO t VALUES ('watre', '', 40)`)
			other := p.enrol()
			p.write(p.member, earlier, `UPDATE t SET n = recount(50)`)
			p.write(p.founder, `DELETE FROM t; INSERT INTO t VALUES ('water', '', 0); UPDATE t SET n = recount(40)`)
			Carry(t, p.member, p.founder)
			Carry(t, p.founder, other)
			ids := p.listed()
			apply := func(db *tidewatch.DB, id string) error {
				return second(db.Settle(t.Context(), tidewatch.Settlement{Conflict: id, Decision: tidewatch.Apply, Row: []any{"water"}}))
			}
			p.write(p.founder, slices.Repeat([]string{`UPDATE t SET note = ''`}, 4)...) // so that its settlement is the deepest
			must(0, apply(p.founder, ids[0]))
			WantCode(t, tidewatch.ErrConstraint, apply(other, ids[1]))
			must(0, errors.Join(apply(other, ids[0]), apply(other, ids[1])))
			Carry(t, other, p.founder)
			p.want(`[["" 50 0]]`, selectWater)
		})
	}
}

// The member added 900 and then counted 50. No two settlers may make 950 of that.
func TestAStrandedRecountIsRefusedAfterAnEarlierCountWasDismissed(t *testing.T) {
	t.Parallel()
	p := newPair(t, notedStock, `INSERT INTO t VALUES ('watre', '', 40)`)
	other := p.enrol()
	p.write(p.member, `UPDATE t SET n = n + 900`, `UPDATE t SET n = recount(50)`)
	p.write(p.founder, `DELETE FROM t; INSERT INTO t VALUES ('water', '', 0); UPDATE t SET n = recount(40)`)
	Carry(t, p.member, p.founder)
	Carry(t, p.founder, other)
	ids := p.listed()
	addition, recount, water := ids[0], ids[1], []any{"water"}

	p.write(p.founder, slices.Repeat([]string{`UPDATE t SET note = ''`}, 4)...) // so that its settlement is the deepest
	must(p.founder.Settle(t.Context(), tidewatch.Settlement{Conflict: addition, Decision: tidewatch.Apply, Row: water}))
	must(other.Settle(t.Context(), tidewatch.Settlement{Conflict: addition, Decision: tidewatch.Dismiss}))
	applying := tidewatch.Settlement{Conflict: recount, Decision: tidewatch.Apply, Row: water}
	WantCode(t, tidewatch.ErrConstraint, second(other.Settle(t.Context(), applying)))

	Carry(t, p.founder, other) // The addition now counts here too, so the recount can follow it.
	must(other.Settle(t.Context(), applying))
	Carry(t, other, p.founder)
	p.want(`[["" 50 0]]`, selectWater)
}
