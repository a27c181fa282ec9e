package rows_test

import (
	"errors"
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
	CREATE VIEW above AS SELECT * FROM split;
	CREATE TRIGGER above_update INSTEAD OF UPDATE ON above BEGIN
		UPDATE split SET note = new.note, n = new.n WHERE id = old.id;
	END;`

func TestARowThatWasReadBeforeAnAdditionCannotEraseIt(t *testing.T) {
	const row = ` INTO t VALUES ('cots', 'gym', 'new', NULL, NULL, COUNT, 0)`
	for name, save := range map[string]string{
		"every column":     `UPDATE t SET hall = 'gym', note = 'new', donor = NULL, size = NULL, n = COUNT, m = 0`,
		"one column":       `UPDATE t SET note = 'new', n = COUNT`,
		"the key":          `UPDATE t SET id = 'cots', n = COUNT`,
		"a view":           `UPDATE v SET note = 'new', n = COUNT`,
		"a view that adds": `UPDATE adding SET note = 'new', n = COUNT`,
		"a split trigger":  `UPDATE split SET note = 'new', n = COUNT`,
		"two views":        `UPDATE above SET note = 'new', n = COUNT`,
		"a REPLACE":        `REPLACE` + row,
		"an upsert":        `INSERT` + row + ` ON CONFLICT DO UPDATE SET note = excluded.note, n = excluded.n`,
		"with its parent":  `REPLACE INTO halls VALUES ('gym'); INSERT` + row,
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

// An app that saves a row of only a key and counters sends the same statement as one that recounts.
func TestAStatementThatSetsOnlyCountersIsARecount(t *testing.T) {
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER, m COUNTER);`, `INSERT INTO t VALUES ('cots', 40, 1)`)
	p.write(p.member, `UPDATE t SET n = n + 4`)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `UPDATE t SET n = 40, m = 2`)
	p.want(`[[40 2]]`, `SELECT n, m FROM t`)
}

func TestAViewStillTakesAdditionsAndRecounts(t *testing.T) {
	const fill = "INSERT INTO halls VALUES ('gym')\nINSERT INTO t (id, hall, n) VALUES ('cots', 'gym', 40)"
	runRaces(t, wideStock, fill, `UPDATE t SET n = n + 4`, `SELECT n, m FROM t`, []race{
		{`UPDATE adding SET note = 'new', n = n + 1`, `[[45 0]]`},
		{`UPDATE adding SET note = 'new', arrived = 2`, `[[46 0]]`},
		{`UPDATE split SET n = 7, m = 8`, `[[7 8]]`},
		{`UPDATE split SET note = 'new'`, `[[44 0]]`},
		{`UPDATE above SET n = 7`, `[[7 0]]`},
	})
}

// A count of 40 and a row that is saved back at 40 are one statement. So no app that works can mean a count by that statement.
func TestOnlyAStatementOfItsOwnCanMeanACount(t *testing.T) {
	runRaces(t, notedStock, `INSERT INTO t VALUES ('cots', '', 40)`, `UPDATE t SET n = n + 4`, `SELECT n, (SELECT group_concat(kind) FROM tidewatch_conflicts) FROM t`, []race{
		{`UPDATE t SET note = 'counted', n = 39`, refused},
		{`UPDATE t SET note = 'counted', n = 41`, refused},
		{`UPDATE t SET note = 'counted', n = 40`, `[[44 "saved_back"]]`},
		{`UPDATE t SET note = 'counted'; UPDATE t SET n = 40`, `[[40 NULL]]`},
	})
}

// An insert of 400 may be a delivery, which must stay, or a total that is typed in again.
func TestATotalThatIsTypedInAgainIsStatedByARecount(t *testing.T) {
	const enter = `INSERT INTO t VALUES ('water', '', 400)`
	for sql, want := range map[string]string{
		enter:                            `[["" 800 1]]`,
		enter + `; UPDATE t SET n = 400`: `[["" 400 0]]`,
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
