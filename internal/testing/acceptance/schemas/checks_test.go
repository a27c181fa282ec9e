package schemas_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const selectHidden = `SELECT table_name, key, reason FROM tidewatch_hidden ORDER BY 1, 2`

// tightenedOverALateWrite has a founder tighten a CHECK, while a phone that has not heard of that writes what fails it.
func tightenedOverALateWrite(t *testing.T) (founder, phone *tidewatch.DB) {
	founder = Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, cots INTEGER CHECK (cots >= 0), guests COUNTER);
		CREATE TABLE rooms (id INTEGER PRIMARY KEY, shelter INTEGER REFERENCES t ON DELETE CASCADE)`)
	Play(t, founder, "INSERT INTO t VALUES (2, 20, 7), (3, 30, 0)\nINSERT INTO rooms VALUES (1, 2)")
	phone = volunteerOf(t, founder)
	Play(t, phone, "INSERT INTO t VALUES (1, 500, 0)\nUPDATE t SET cots = 200 WHERE id = 2\nUPDATE t SET cots = 40 WHERE id = 3")
	Play(t, founder, `ALTER TABLE t ALTER CHECK (cots >= 0) TO (cots BETWEEN 0 AND 100)`)
	exchange(t, founder, phone)
	return founder, phone
}

func TestARowThatFailsATightenedCheckIsHidden(t *testing.T) {
	founder, phone := tightenedOverALateWrite(t)
	const reason = "it fails CHECK (cots BETWEEN 0 AND 100)"
	for _, db := range []*tidewatch.DB{founder, phone} {
		Play(t, db, `SELECT id, cots FROM t => [[3 40]]
			SELECT count(*) FROM rooms => [[0]]
			`+selectHidden+` => [["rooms" "[1]" "the row of t that it points at has gone"] ["t" "[1]" "`+reason+`"] ["t" "[2]" "`+reason+`"]]`)
	}
}

func TestARowThatACheckHidesIsNotLost(t *testing.T) {
	t.Parallel()
	const selectAll = `SELECT id, cots, guests, (SELECT count(*) FROM rooms WHERE shelter = t.id) FROM t ORDER BY id => `
	for change, want := range map[string]string{
		`ALTER TABLE t ALTER CHECK (cots BETWEEN 0 AND 100) TO (cots BETWEEN 0 AND 200)`: `[[2 200 7 1] [3 40 0 0]]`,
		`ALTER TABLE t DROP CHECK (cots BETWEEN 0 AND 100)`:                              `[[1 500 0 0] [2 200 7 1] [3 40 0 0]]`,
		`INSERT INTO t VALUES (2, 100, 7)`:                                               `[[2 100 7 0] [3 40 0 0]]`,
	} {
		t.Run(change, func(t *testing.T) {
			founder, phone := tightenedOverALateWrite(t)
			Play(t, founder, change+"\n"+selectAll+want)
			exchange(t, founder, phone)
			Play(t, phone, selectAll+want)
		})
	}
	t.Run("a revocation", func(t *testing.T) {
		founder, phone := tightenedOverALateWrite(t)
		must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepNone: true}))
		Play(t, founder, selectAll+`[[2 20 7 1] [3 30 0 0]]`)
	})
}

// The founder holds the row, but a thief has hidden it while the CHECK is tightened.
func TestARevocationRevealsNoRowThatFailsACheck(t *testing.T) {
	founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY);
		CREATE TABLE rooms (id INTEGER PRIMARY KEY, shelter INTEGER REFERENCES t ON DELETE CASCADE, cots INTEGER CHECK (cots < 100))`)
	Play(t, founder, "INSERT INTO t VALUES (1)\nINSERT INTO rooms VALUES (1, 1, 50), (2, 1, 5)")
	thief := volunteerOf(t, founder)
	Play(t, thief, `DELETE FROM t`)
	exchange(t, founder, thief)
	Play(t, founder, `ALTER TABLE rooms ALTER CHECK (cots < 100) TO (cots < 10)`)
	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	Play(t, founder, `SELECT id FROM rooms => [[2]]
		`+selectHidden+` => [["rooms" "[1]" "it fails CHECK (cots < 10)"]]`)
}

func TestARowIsHiddenIfAMergedBudgetLeavesANotNullColumnUncomputed(t *testing.T) {
	// Each column could take 13 MiB, so two fit a table's budget, and three do not.
	column := func(name string) string {
		return fmt.Sprintf(`%s TEXT DEFAULT '', wide_%[1]s AS (replace(%[1]s, 'a', 'aaaaaaaaaaaaa')) STORED NOT NULL`, name)
	}
	a, b := twoFounders(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, `+column("x")+`)`)
	foldFile(t, a, forgedInsert(t, a, 1, op.Text(strings.Repeat("b", 400<<10))))
	add := func(name string) string {
		return "ALTER TABLE t ADD " + strings.Replace(column(name), ", wide", "; ALTER TABLE t ADD wide", 1)
	}
	must(a.Do(t.Context(), tidewatch.Action{Schema: add("y")}))
	must(b.Do(t.Context(), tidewatch.Action{Schema: add("z")}))
	exchange(t, a, b)
	Play(t, a, `INSERT INTO t (id, x) VALUES (2, 'b')
		SELECT id, wide_x FROM t => [[2 "b"]]
		`+selectHidden+` => [["t" "[1]" "each value that wide_x is computed from may have 262144 bytes"]]
		ALTER TABLE t DROP COLUMN wide_z
		SELECT id, length(wide_x) FROM t ORDER BY id => [[1 409600] [2 1]]`)
}

// The rows come back only once the schema change is saved, so the rest of its transaction would miss them.
func TestATransactionDoesNotWriteOverRowsThatItBringsBack(t *testing.T) {
	for _, write := range []string{`UPDATE t SET cots = 1`, `INSERT INTO t VALUES (2, 5, 3)`} {
		founder, _ := tightenedOverALateWrite(t)
		Play(t, founder, `BEGIN
			ALTER TABLE t DROP CHECK (cots BETWEEN 0 AND 100)
			`+write+` => !brings back hidden rows of t
			ROLLBACK
			BEGIN
			ALTER TABLE t ALTER CHECK (cots BETWEEN 0 AND 100) TO (cots BETWEEN 0 AND 150)
			UPDATE t SET cots = 150
			ALTER TABLE t DROP CHECK (cots BETWEEN 0 AND 150)
			COMMIT
			SELECT id, cots FROM t ORDER BY id => [[1 500] [2 200] [3 150]]`)
	}
}

func TestAWriteThatACheckCouldHideIsChargedForTheChildren(t *testing.T) {
	_, phone := tightenedOverALateWrite(t)
	spent := func() int64 {
		return must(phone.Query(t.Context(), `SELECT max(spent) FROM tidewatch_grants`)).Rows[0][0].Int()
	}
	before := spent()
	Play(t, phone, `UPDATE t SET cots = 41`)
	if cost := spent() - before; cost < limit.HidingCost {
		t.Errorf("the write cost %d", cost)
	}
}

func TestNothingThatDependsOnRowsFollowsTheirReturn(t *testing.T) {
	t.Parallel()
	const (
		drop    = `ALTER TABLE t DROP CHECK (cots <= 100)`
		loosen  = `ALTER TABLE t ALTER CHECK (cots <= 100) TO (cots <= 900)`
		refusal = "brings back hidden rows of t"
	)
	founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT CHECK (length(name) < 50), cots INTEGER CHECK (cots <= 1000));
		CREATE TABLE c (id INTEGER PRIMARY KEY, t INTEGER REFERENCES t ON DELETE CASCADE, n INTEGER CHECK (n < 50));
		CREATE TABLE s (id INTEGER PRIMARY KEY, t INTEGER REFERENCES t ON DELETE SET NULL)`)
	Play(t, founder, "INSERT INTO t VALUES (2, 'a long name', 10)\nINSERT INTO c VALUES (1, 2, 9)\nINSERT INTO s VALUES (1, 2)")
	phone := volunteerOf(t, founder)
	Play(t, phone, `UPDATE t SET cots = 500`)
	Play(t, founder, `ALTER TABLE t ALTER CHECK (cots <= 1000) TO (cots <= 100)`)
	exchange(t, founder, phone)
	for _, then := range []string{
		`ALTER TABLE c DROP FOREIGN KEY (t)`,
		`ALTER TABLE s DROP FOREIGN KEY (t)`,
		`ALTER TABLE t ALTER CHECK (length(name) < 50) TO (length(name) < 5)`,
		`ALTER TABLE c ALTER CHECK (n < 50) TO (n < 5)`,
		`CREATE UNIQUE INDEX i ON t (name)`,
		`CREATE INDEX i ON t (json_extract(name, '$.a'))`,
		`UPDATE t SET cots = 100 WHERE cots > 100`,
		`DELETE FROM t WHERE id = 2`,
		`SELECT count(*) FROM t`,
	} {
		for _, first := range []string{drop, loosen} {
			if _, err := founder.Write(t.Context(), TransactionOf(first+"; "+then)); !strings.Contains(fmt.Sprint(err), refusal) {
				t.Fatalf("%s; %s: sent whole, the transaction gives %v", first, then, err)
			}
			if !strings.HasPrefix(then, "ALTER") && !strings.HasPrefix(then, "CREATE") {
				Play(t, founder, "BEGIN\n"+first+"\n"+then+" => !"+refusal+"\n"+then+" => !"+refusal+"\nROLLBACK")
				continue
			}
			Play(t, founder, "BEGIN\n"+first+"\n"+then+"\nCOMMIT => !"+refusal)
			migration := tidewatch.Action{Schema: first + ";" + then}
			_, done := founder.Do(t.Context(), migration)
			_, tried := founder.DryRun(t.Context(), migration)
			if !strings.Contains(fmt.Sprint(done), refusal) || !strings.Contains(fmt.Sprint(tried), refusal) {
				t.Fatalf("%s: the migration gives %v, and its dry run %v", migration.Schema, done, tried)
			}
		}
	}
	must(founder.Do(t.Context(), tidewatch.Action{Schema: loosen + "; ALTER TABLE t ADD note TEXT; CREATE INDEX i ON t (name)"}))
	Play(t, founder, `SELECT t.cots, c.id, s.id FROM t JOIN c ON c.t = t.id JOIN s ON s.t = t.id => [[500 1 1]]`)
}
