package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestRevokingAThiefUndoesACascadeWhoseKeyWasDropped(t *testing.T) {
	for _, action := range []string{"CASCADE", "SET NULL"} {
		t.Run(action, func(t *testing.T) {
			p := dropAfterTheft(t, action)
			p.want(`[["sweep" "gym"]]`, selectSites)
			p.want(`[]`, selectLapsed)
		})
	}
}

func TestRevokingAThiefUndoesACascadeThroughTwoDroppedKeys(t *testing.T) {
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY);
		CREATE TABLE shelters (id TEXT PRIMARY KEY, town TEXT REFERENCES t ON DELETE CASCADE);
		CREATE TABLE tasks (id TEXT PRIMARY KEY, shelter TEXT REFERENCES shelters ON DELETE CASCADE, n COUNTER);`,
		`INSERT INTO t VALUES ('north'), ('south')`)
	p.write(p.founder, `INSERT INTO shelters VALUES ('gym', 'north'), ('hall', 'south')`)
	p.write(p.founder, `INSERT INTO tasks VALUES ('sweep', 'gym', 4), ('mop', 'hall', 5)`)
	thief := p.enrol()
	p.write(thief, `DELETE FROM t WHERE id = 'north'`)
	Carry(t, thief, p.founder)
	p.write(p.founder, `DELETE FROM t WHERE id = 'south'`)
	p.write(p.founder, `ALTER TABLE shelters DROP FOREIGN KEY (town)`)
	p.write(p.founder, `ALTER TABLE tasks DROP FOREIGN KEY (shelter)`)
	p.want(`[]`, `SELECT * FROM tasks`)
	revocation := must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	p.want(`[["sweep" "gym" 4]]`, `SELECT * FROM tasks`)
	p.want(`[]`, `SELECT kind FROM tidewatch_conflicts`)
	must(p.founder.Do(t.Context(), tidewatch.Action{Withdraw: revocation.Op}))
	p.want(`[]`, `SELECT * FROM tasks`)
}
