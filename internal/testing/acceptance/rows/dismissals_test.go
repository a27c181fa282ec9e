package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests are of which writes go with a hidden row whose conflict is dismissed.

const (
	nestedStock = `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT UNIQUE,
		site TEXT REFERENCES t ON DELETE CASCADE, donor TEXT REFERENCES t ON DELETE CASCADE, n COUNTER);`
	selectListedWater = `SELECT kind, amounts ->> 'n' FROM tidewatch_conflicts WHERE amounts ->> 'n' <> 0`
)

// takeName has the founder hide the member's row of some name, by a deeper claim.
func (p pair) takeName(name string) {
	p.write(p.founder, `INSERT INTO t (id) VALUES ('other `+name+`')`)
	for range 5 {
		p.write(p.founder, `UPDATE t SET n = n + 1 WHERE id = 'other `+name+`'`)
	}
	p.write(p.founder, `UPDATE t SET name = '`+name+`' WHERE id = 'other `+name+`'`)
}

func TestADismissalDoesNotStandForARowThatIsMovedUnderItsOwn(t *testing.T) {
	t.Parallel()
	p := newPair(t, nestedStock, `INSERT INTO t (id, site, n) VALUES ('hall', NULL, 0), ('water', 'hall', 70)`)
	p.write(p.member, `INSERT INTO t (id, name) VALUES ('gym', 'Gym')`)
	p.takeName("Gym")
	Carry(t, p.member, p.founder)
	must(0, settle(t, p.founder, "hidden", dismissal))
	p.write(p.member, `UPDATE t SET site = 'gym' WHERE id = 'water'`)
	p.want(`[["stranded" 70]]`, selectListedWater)
}

func TestADismissalDoesNotStandForARowThatAThiefHadDeleted(t *testing.T) {
	t.Parallel()
	p := newPair(t, nestedStock, `SELECT 1`)
	kept := must(p.member.Exec(t.Context(), `INSERT INTO t (id, name, site, n) VALUES ('gym', 'Gym', NULL, 0), ('water', NULL, 'gym', 70)`))
	p.write(p.member, `DELETE FROM t WHERE id = 'water'`)
	p.takeName("Gym")
	Carry(t, p.member, p.founder)
	must(0, settle(t, p.founder, "hidden", dismissal))
	must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: p.member.Key(), KeepThrough: []tidewatch.ID{*kept.Op}}))
	Play(t, p.founder, selectListedWater+` => [["stranded" 70]]`)
}

func TestADismissalStandsForARowThatAnotherConflictHidesToo(t *testing.T) {
	t.Parallel()
	p := newPair(t, nestedStock, `SELECT 1`)
	p.write(p.member, `INSERT INTO t VALUES ('gym', 'Gym', NULL, NULL, 0), ('ann', 'Ann', NULL, NULL, 0), ('water', NULL, 'gym', 'ann', 70)`)
	p.takeName("Gym")
	p.takeName("Ann")
	Carry(t, p.member, p.founder)
	for _, left := range []string{`[[1]]`, `[[0]]`} {
		first := must(p.founder.Query(t.Context(), `SELECT min(id) FROM tidewatch_conflicts`)).Rows[0][0].Text()
		must(p.founder.Settle(t.Context(), tidewatch.Settlement{Conflict: first, Decision: tidewatch.Dismiss}))
		p.want(left, `SELECT count(*) FROM tidewatch_conflicts`)
	}
}
