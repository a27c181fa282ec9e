package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAHiddenRowIsRestoredWithTheChildThatItPointsAt(t *testing.T) {
	for _, action := range []string{"", "ON DELETE CASCADE", "ON DELETE SET NULL", "DEFERRABLE INITIALLY DEFERRED"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT UNIQUE, site TEXT REFERENCES t, warden TEXT REFERENCES t `+action+`, n COUNTER);`, `SELECT 1`)
			p.write(p.member, `INSERT INTO t (id, name, site) VALUES ('gym', 'Gym', NULL), ('vera', NULL, 'gym')`, `UPDATE t SET warden = 'vera' WHERE id = 'gym'`)
			p.takeName("Gym")
			Carry(t, p.member, p.founder)
			restore := func(set map[string]any) error {
				return settle(t, p.founder, "hidden", tidewatch.Settlement{Decision: tidewatch.Apply, Set: set})
			}
			WantCode(t, tidewatch.ErrConstraint, restore(nil))
			WantCode(t, tidewatch.ErrConstraint, restore(map[string]any{"name": "Old gym", "site": "nowhere"}))
			must(0, restore(map[string]any{"name": "Old gym", "site": "other Gym"}))
			p.want(`[["gym" "other Gym" "vera"] ["vera" "gym" NULL]]`, `SELECT id, site, warden FROM t WHERE site NOT NULL ORDER BY id`)
			p.want(`[]`, `SELECT kind FROM tidewatch_conflicts`)
		})
	}
}

func TestAHiddenRowWhoseParentHasGoneIsRestoredOnlyIfItCanShow(t *testing.T) {
	for action, canShow := range map[string]bool{"CASCADE": false, "SET NULL": true} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT UNIQUE, site TEXT REFERENCES t ON DELETE `+action+`, n COUNTER);`, `INSERT INTO t (id) VALUES ('east')`)
			p.write(p.member, `INSERT INTO t (id, name, site) VALUES ('gym', 'Gym', 'east')`)
			p.takeName("Gym")
			p.write(p.founder, `DELETE FROM t`)
			Carry(t, p.member, p.founder)
			if err := settle(t, p.founder, "hidden", applyTo()); canShow {
				must(0, err)
				p.want(`[["gym" NULL]]`, `SELECT id, site FROM t`)
			} else {
				WantCode(t, tidewatch.ErrConstraint, err)
			}
		})
	}
}
