package transfer_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAnUpdateLeavesATriggerItsOwnClause(t *testing.T) {
	t.Parallel()
	for _, clause := range []string{"REPLACE", "IGNORE"} {
		db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY ON CONFLICT `+clause+`, kind TEXT); CREATE TABLE kinds (kind TEXT PRIMARY KEY);
			CREATE TRIGGER note AFTER INSERT ON t BEGIN INSERT OR IGNORE INTO kinds VALUES (new.kind); END;
			CREATE TRIGGER renote AFTER UPDATE ON t BEGIN INSERT OR REPLACE INTO kinds VALUES (new.kind); END`)
		for _, file := range []string{"id,kind\na,food\nb,food\n", "id,kind\na,cots\nb,cots\n"} {
			if _, refusal := load(t, db, file, true); refusal != "" {
				t.Error(clause, refusal)
			}
		}
		Play(t, db, `SELECT kind FROM kinds ORDER BY 1 => [["cots"] ["food"]]`)
	}
}

func TestAnUpdateKeepsAnUnseenEditOfAColumnThatItDoesNotChange(t *testing.T) {
	t.Parallel()
	founder, member := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT, state TEXT)`, `INSERT INTO t VALUES ('a', 'Gym', 'open')`)
	Play(t, member, `UPDATE t SET state = 'closed'`)
	if _, refusal := load(t, founder, "id,name,state\na,East gym,open\n", true); refusal != "" {
		t.Fatal(refusal)
	}
	Carry(t, member, founder)
	Play(t, founder, `SELECT name, state FROM t => [["East gym" "closed"]]`)
}

func TestAnUpdateDisplacesNoRowThroughATrigger(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT, slug TEXT UNIQUE ON CONFLICT REPLACE);
		CREATE TRIGGER fill AFTER INSERT ON t BEGIN UPDATE t SET slug = lower(new.name) WHERE id = new.id; END`)
	Play(t, db, `INSERT INTO t (id, name) VALUES ('a', 'Gym')`)
	if report, _ := load(t, db, "id,name\na,Gym\nb,GYM\n", true); report.Failed != 1 {
		t.Errorf("the report is %+v", report)
	}
	Play(t, db, `SELECT id FROM t => [["a"]]`)
}
