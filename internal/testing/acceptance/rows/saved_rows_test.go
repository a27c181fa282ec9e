package rows_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const wideStock = `CREATE TABLE halls (id TEXT PRIMARY KEY);
	CREATE TABLE t (id TEXT PRIMARY KEY, hall TEXT REFERENCES halls ON DELETE CASCADE, note TEXT, donor TEXT, size TEXT, n COUNTER, m COUNTER);
	CREATE VIEW v AS SELECT id, note, n FROM t;
	CREATE TRIGGER v_update INSTEAD OF UPDATE ON v BEGIN UPDATE t SET note = new.note, n = new.n WHERE id = old.id; END;
	CREATE VIEW adding AS SELECT id, note, n, m, 0 AS arrived FROM t;
	CREATE TRIGGER adding_update INSTEAD OF UPDATE ON adding BEGIN
		UPDATE t SET note = new.note, n = n + new.n - old.n + new.arrived, m = m + new.m - old.m WHERE id = old.id;
	END;
	CREATE VIEW split AS SELECT t.id, halls.id AS hall, note, n, m FROM t JOIN halls ON halls.id = hall;
	CREATE TRIGGER split_update INSTEAD OF UPDATE ON split BEGIN
		UPDATE t SET note = new.note WHERE id = old.id;
		UPDATE t SET n = new.n, m = new.m WHERE id = old.id;
	END;
	CREATE VIEW upserting AS SELECT id, note, n FROM t;
	CREATE TRIGGER upserting_update INSTEAD OF UPDATE ON upserting BEGIN
		INSERT INTO t (id, n) VALUES (new.id, new.n) ON CONFLICT DO UPDATE SET n = excluded.n;
	END;
	CREATE VIEW reentering AS SELECT id, note, n FROM t;
	CREATE TRIGGER reentering_update INSTEAD OF UPDATE ON reentering BEGIN
		DELETE FROM t WHERE id = old.id;
		INSERT INTO t (id, note, n) VALUES (new.id, new.note, new.n);
	END;
	CREATE VIEW above AS SELECT * FROM split;
	CREATE TRIGGER above_update INSTEAD OF UPDATE ON above BEGIN
		UPDATE split SET note = new.note, n = new.n WHERE id = old.id;
	END;`

func TestARowThatWasReadBeforeAnAdditionCannotEraseIt(t *testing.T) {
	const row = ` INTO t VALUES ('cots', 'gym', 'new', NULL, NULL, COUNT, 0)`
	for name, save := range map[string]string{
		"every column":          `UPDATE t SET hall = 'gym', note = 'new', donor = NULL, size = NULL, n = COUNT, m = 0`,
		"one column":            `UPDATE t SET note = 'new', n = COUNT`,
		"only counters":         `UPDATE t SET n = COUNT, m = 0`,
		"only a view's counter": `UPDATE adding SET n = COUNT`,
		"a view's upsert":       `UPDATE upserting SET note = 'new', n = COUNT`,
		"a view's new insert":   `UPDATE reentering SET note = 'new', n = COUNT`,
		"the key":               `UPDATE t SET id = 'cots', n = COUNT`,
		"a view":                `UPDATE v SET note = 'new', n = COUNT`,
		"a view that adds":      `UPDATE adding SET note = 'new', n = COUNT`,
		"a split trigger":       `UPDATE split SET note = 'new', n = COUNT`,
		"two views":             `UPDATE above SET note = 'new', n = COUNT`,
		"a REPLACE":             `REPLACE` + row,
		"an upsert":             `INSERT` + row + ` ON CONFLICT DO UPDATE SET note = excluded.note, n = excluded.n`,
		"with its parent":       `REPLACE INTO halls VALUES ('gym'); INSERT` + row,
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, wideStock, "INSERT INTO halls VALUES ('gym')\nINSERT INTO t (id, hall, n) VALUES ('cots', 'gym', 40)")
			p.write(p.member, `UPDATE t SET n = n + 4`)
			Carry(t, p.member, p.founder)
			p.write(p.member, `UPDATE t SET n = n + 100`)
			_, err := p.founder.Write(t.Context(), TransactionOf(strings.ReplaceAll(save, "COUNT", "40")))
			if !errors.Is(err, tidewatch.ErrConstraint) || !strings.Contains(err.Error(), "holds 44") {
				t.Errorf("saving the old count gives %v", err)
			}
			p.write(p.founder, strings.ReplaceAll(save, "COUNT", "44"))
			p.want(`[[144]]`, `SELECT n FROM t`)
		})
	}
}

func TestARowWithACountIsNotDisplacedByOneWithAnotherKey(t *testing.T) {
	const schema = `CREATE TABLE t (id INTEGER PRIMARY KEY, item TEXT UNIQUE, n COUNTER);
		CREATE VIEW v AS SELECT item, n FROM t;
		CREATE TRIGGER again INSTEAD OF UPDATE ON v BEGIN DELETE FROM t WHERE item = old.item; INSERT INTO t (item, n) VALUES (new.item, new.n); END;`
	runRaces(t, schema, `INSERT INTO t VALUES (1, 'water', 40), (2, 'cots', 0)`, `UPDATE t SET n = n + 4 WHERE id = 1`, `SELECT n FROM t WHERE item = 'water'`, []race{
		{`REPLACE INTO t (item, n) VALUES ('water', 40)`, refused},
		{`REPLACE INTO t (item) VALUES ('water')`, refused},
		{`UPDATE OR REPLACE t SET item = 'water' WHERE id = 2`, refused},
		{`INSERT INTO t VALUES (3, 'soup', 7); UPDATE OR REPLACE t SET id = 1, item = 'water' WHERE id = 3`, refused},
		{`UPDATE v SET n = 40 WHERE item = 'water'`, refused},
		{`REPLACE INTO t VALUES (1, 'water', 40)`, `[[44]]`},
		{`INSERT INTO t (item) VALUES ('soup'); REPLACE INTO t (item, n) VALUES ('soup', 3)`, `[[44]]`},
	})
}

func TestAViewThatPassesACountOnSavesNothingBack(t *testing.T) {
	const fill = "INSERT INTO halls VALUES ('gym')\nINSERT INTO t (id, hall, n) VALUES ('cots', 'gym', 40)"
	runRaces(t, wideStock, fill, `UPDATE t SET n = n + 4`, `SELECT n, (SELECT count(*) FROM tidewatch_conflicts) FROM t`, []race{
		{`UPDATE v SET note = 'new'`, `[[44 0]]`},
		{`UPDATE above SET note = 'new'`, `[[44 0]]`},
		{`UPDATE upserting SET note = 'new'`, `[[44 0]]`},
		{`UPDATE v SET n = 40`, `[[44 1]]`},
	})
}

func TestAViewTakesAdditionsAndNoRecounts(t *testing.T) {
	const fill = "INSERT INTO halls VALUES ('gym')\nINSERT INTO t (id, hall, n) VALUES ('cots', 'gym', 40)"
	runRaces(t, wideStock, fill, `UPDATE t SET n = n + 4`, `SELECT n, m FROM t`, []race{
		{`UPDATE adding SET note = 'new', n = n + 1`, `[[45 0]]`},
		{`UPDATE adding SET note = 'new', arrived = 2`, `[[46 0]]`},
		{`UPDATE split SET n = 7, m = 8`, refused},
		{`UPDATE split SET note = 'new'`, `[[44 0]]`},
		{`UPDATE above SET n = 7`, refused},
	})
}

// A count of 40 and a row that is saved back at 40 are one statement. So no app that works can mean a count by that statement.
func TestOnlyARecountCanMeanACount(t *testing.T) {
	runRaces(t, notedStock, `INSERT INTO t VALUES ('cots', '', 40)`, `UPDATE t SET n = n + 4`, `SELECT n, (SELECT group_concat(kind) FROM tidewatch_conflicts) FROM t`, []race{
		{`UPDATE t SET note = 'counted', n = 39`, refused},
		{`UPDATE t SET note = 'counted', n = 41`, refused},
		{`UPDATE t SET n = 41`, refused},
		{`UPDATE t SET n = 40`, `[[44 "saved_back"]]`},
		{`UPDATE t SET note = 'counted', n = 40`, `[[44 "saved_back"]]`},
		{`UPDATE t SET note = 'counted'; UPDATE t SET n = recount(40)`, `[[40 NULL]]`},
	})
}

// An insert of 400 may be a delivery, which must stay, or a total that is typed in again.
func TestATotalThatIsTypedInAgainIsStatedByARecount(t *testing.T) {
	const enter = `INSERT INTO t VALUES ('water', '', 400)`
	for sql, want := range map[string]string{
		enter: `[["" 800 1]]`,
		enter + `; UPDATE t SET n = recount(400)`: `[["" 400 0]]`,
	} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, notedStock, enter)
			thief := p.enrol()
			p.write(thief, `DELETE FROM t`)
			Carry(t, thief, p.founder)
			p.write(p.founder, sql)
			p.revoke(thief)
			p.want(want, selectWater)
		})
	}
}

// ledgeredStock has a view that shows the counter, and a table whose rows add to the counter.
const ledgeredStock = `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, gap INTEGER, n COUNTER);
	CREATE TABLE moves (id TEXT, before INTEGER, amount INTEGER);
	CREATE TRIGGER moved AFTER INSERT ON moves BEGIN UPDATE t SET n = n + new.amount WHERE id = new.id; END;
	CREATE TABLE orders (id TEXT, n INTEGER);
	CREATE TABLE audit (was INTEGER, now INTEGER);
	CREATE POLICY anyone ON audit USING (has_role('member'));
	CREATE TRIGGER audited AFTER UPDATE OF n ON t BEGIN INSERT INTO audit VALUES (old.n, new.n); END;
	CREATE VIEW base AS SELECT id, note, n, n + 0 AS shown, 0 AS given, CAST(0 AS INTEGER) taken, length(id) / 4 AS pack FROM t;
	CREATE VIEW v AS SELECT * FROM base;`

// writeThroughTrigger gives the view a trigger with that body, and the value to the view's column "given". Another device's 4 have arrived by then.
func writeThroughTrigger(t *testing.T, event, body, value string) (pair, error) {
	p := newPair(t, ledgeredStock+"CREATE TRIGGER save INSTEAD OF "+event+" ON v BEGIN "+body+"; END;", `INSERT INTO t VALUES ('cots', '', 0, 40)`)
	p.write(p.member, `UPDATE t SET n = n + 4`)
	Carry(t, p.member, p.founder)
	sql := map[string]string{"INSERT": `INSERT INTO v (id, note, given) VALUES ('cots', 'new', VALUE_)`, "UPDATE": `UPDATE v SET note = 'new', given = VALUE_`}[event]
	_, err := p.founder.Exec(t.Context(), strings.ReplaceAll(sql, "VALUE_", value))
	return p, err
}

func TestATriggerCannotTurnASavedTotalIntoAnAddition(t *testing.T) {
	for body, event := range map[string]string{
		`UPDATE t SET gap = new.given - n; UPDATE t SET n = n + gap`:                            "INSERT",
		`UPDATE t SET gap = n; UPDATE t SET n = n + new.given - gap`:                            "INSERT",
		`INSERT INTO moves SELECT id, n, new.given - n FROM t`:                                  "INSERT",
		`INSERT INTO moves SELECT * FROM (SELECT id, n, new.given - n FROM base)`:               "INSERT",
		`UPDATE t SET n = n + 0; UPDATE t SET n = n + new.given - (SELECT max(now) FROM audit)`: "INSERT",
		`UPDATE t SET n = n + coalesce(new.given, new.n) - old.n`:                               "UPDATE",
		`UPDATE t SET n = n + iif(new.given IS NULL, new.n, new.given) - old.n`:                 "UPDATE",
		`UPDATE t SET n = n + new.given - (SELECT x.shown FROM v AS x)`:                         "INSERT",
		`UPDATE t SET n = n + new.given - old.n`:                                                "UPDATE",
		`UPDATE t SET n = n + new.given - new.n`:                                                "UPDATE",
		`UPDATE t SET n = n + new.given - new.shown`:                                            "UPDATE",
		`UPDATE t SET n = n - old.n; UPDATE t SET n = n + new.given`:                            "UPDATE",
		`INSERT INTO moves VALUES (old.id, old.n, new.given - old.n)`:                           "UPDATE",
	} {
		t.Run(body, func(t *testing.T) {
			t.Parallel()
			p, err := writeThroughTrigger(t, event, body, "40")
			WantCode(t, tidewatch.ErrConstraint, err)
			p.want(`[[44]]`, `SELECT n FROM t`)
		})
	}
}

func TestATriggerThatReadsTheCountMayStillAddAnAmount(t *testing.T) {
	for body, event := range map[string]string{
		`INSERT INTO orders VALUES (new.id, new.given); UPDATE t SET n = n + (SELECT o.n FROM orders o WHERE o.id = new.id)`: "INSERT",
		`INSERT INTO orders VALUES (new.id, new.given); UPDATE t SET n = n + (SELECT n FROM orders)`:                         "INSERT",
		`INSERT INTO orders VALUES (new.id, new.given); UPDATE t SET n = t.n + o.n FROM orders AS o`:                         "INSERT",
		`UPDATE t SET n = n + new.given * (SELECT pack FROM v WHERE n > 0)`:                                                  "INSERT",
		`INSERT INTO moves SELECT v.id, 0, new.given FROM v JOIN t ON t.n > 0`:                                               "INSERT",
		`UPDATE t SET n = n - coalesce(old.n, 0) + new.given * new.pack + coalesce(new.n, 0)`:                                "UPDATE",
		`UPDATE t SET gap = n, n = n + new.given`:                                                                            "INSERT",
		`UPDATE t SET gap = new.given; UPDATE t SET n = n + gap WHERE n >= 0`:                                                "INSERT",
		`INSERT INTO moves SELECT id, n, new.given FROM t WHERE n >= new.given`:                                              "INSERT",
		`INSERT INTO moves VALUES (new.id, (SELECT n FROM t), new.given)`:                                                    "INSERT",
		`INSERT INTO t (id, n) VALUES (new.id, new.given) ON CONFLICT DO UPDATE SET n = n + excluded.n`:                      "INSERT",
		`UPDATE t SET note = new.note, n = n + new.given - new.taken`:                                                        "UPDATE",
		`UPDATE t SET n = t.n + (new.n - old.n) + new.given`:                                                                 "UPDATE",
		`INSERT INTO moves VALUES (old.id, old.n, new.given)`:                                                                "UPDATE",
	} {
		t.Run(body, func(t *testing.T) {
			t.Parallel()
			p, err := writeThroughTrigger(t, event, body, "2")
			must(0, err)
			p.want(`[[46]]`, `SELECT n FROM t`)
		})
	}
}

func TestAViewThatHidesTheCounterCannotTurnATotalIntoAnAddition(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER);
		CREATE VIEW saving AS SELECT NULL AS id, NULL AS n WHERE 0;
		CREATE TRIGGER save INSTEAD OF INSERT ON saving BEGIN UPDATE t SET n = n + new.n - (SELECT n FROM t WHERE id = new.id) WHERE id = new.id; END;
		CREATE VIEW copying (source, target) AS SELECT NULL, NULL WHERE 0;
		CREATE TRIGGER copy INSTEAD OF INSERT ON copying BEGIN UPDATE t SET n = n + (SELECT n FROM t WHERE id = new.source) WHERE id = new.target; END;`
	runRaces(t, schema, `INSERT INTO t VALUES ('cots', 40), ('mats', 2)`, `UPDATE t SET n = n + 4`, `SELECT n FROM t WHERE id = 'cots'`, []race{
		{`INSERT INTO saving VALUES ('cots', 36)`, refused},
		{`INSERT INTO saving VALUES ('cots', 40)`, `[[44]]`},
		{`INSERT INTO copying VALUES ('mats', 'cots')`, `[[46]]`},
	})
}

// The plan for such a view once took longer than a write may.
func TestAWideViewWithManyCountersTakesAnAddition(t *testing.T) {
	t.Parallel()
	var columns, sets []string
	for i := range 100 {
		columns, sets = append(columns, fmt.Sprintf("c%d TEXT", i)), append(sets, fmt.Sprintf("c%d = new.c%[1]d", i))
	}
	for i := range 20 {
		columns, sets = append(columns, fmt.Sprintf("n%d COUNTER", i)), append(sets, fmt.Sprintf("n%d = n%[1]d + new.n%[1]d - old.n%[1]d", i))
	}
	db := Found(t, fmt.Sprintf(`CREATE TABLE t (id TEXT PRIMARY KEY, %s); CREATE VIEW v AS SELECT * FROM t;
		CREATE TRIGGER save INSTEAD OF UPDATE ON v BEGIN UPDATE t SET %s WHERE id = old.id; END;`, strings.Join(columns, ", "), strings.Join(sets, ", ")))
	Play(t, db, `
		INSERT INTO t (id) VALUES ('cots')
		UPDATE v SET c0 = 'new', n0 = n0 + 1
		SELECT c0, n0 FROM t => [["new" 1]]`)
}
