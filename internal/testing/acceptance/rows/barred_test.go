package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const selectAllStock = `SELECT *, (SELECT count(*) FROM tidewatch_conflicts) FROM t ORDER BY id`

// bar has the founder take the members' rights away, unaware of a write of the member's. The member hears of that before it sends the write.
func bar(t *testing.T, write string) pair {
	t.Parallel()
	p := newPair(t, notedStock, `INSERT INTO t VALUES ('water', 'first', 100)`)
	p.write(p.member, write)
	p.write(p.founder, `DROP POLICY members ON t`)
	Carry(t, p.founder, p.member)
	p.want(`[["water" "first" 100 1]]`, selectAllStock)
	return p
}

func TestAWriteThatAPolicyChangeCancelsCanBeAppliedOrDismissed(t *testing.T) {
	for write, applied := range map[string]string{
		`UPDATE t SET note = 'boil it', n = n + 5`: `[["water" "boil it" 105 0]]`,
		`INSERT INTO t VALUES ('cots', 'new', 7)`:  `[["cots" "new" 7 0] ["water" "first" 100 0]]`,
		`DELETE FROM t`: `[]`,
	} {
		for decision, want := range map[tidewatch.Decision]string{tidewatch.Apply: applied, tidewatch.Dismiss: `[["water" "first" 100 0]]`} {
			t.Run(string(decision)+" "+write, func(t *testing.T) {
				p := bar(t, write)
				WantCode(t, tidewatch.ErrForbidden, settle(t, p.member, "barred", tidewatch.Settlement{Decision: decision}))
				must(0, settle(t, p.founder, "barred", tidewatch.Settlement{Decision: decision}))
				p.want(want, selectAllStock)
			})
		}
	}
}

func TestABarredWriteStaysItsAuthors(t *testing.T) {
	p := bar(t, `UPDATE t SET n = n + 5`)
	revocation := p.revoke(p.member)
	Play(t, p.founder, selectAllStock+` => [["water" "first" 100 0]]`)
	must(p.founder.Do(t.Context(), tidewatch.Action{Withdraw: revocation}))
	must(0, settle(t, p.founder, "barred", applyTo()))
	Play(t, p.founder, selectAllStock+` => [["water" "first" 105 0]]`)
	p.revoke(p.member)
	Play(t, p.founder, selectAllStock+` => [["water" "first" 100 0]]`)
}

func TestABarredWriteReachesAPeerOverALink(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(tidewatch.Init(dir, `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE t (id TEXT PRIMARY KEY); CREATE POLICY clerks ON t USING (has_role('clerk'))`))
	founder := OpenOffline(t, dir)
	clerk, _ := EnrolClerk(t, founder)
	must(clerk.Exec(t.Context(), `INSERT INTO t VALUES ('cots')`))
	must(founder.Exec(t.Context(), `DROP POLICY clerks ON t`))
	Carry(t, founder, clerk)
	Link(clerk, founder)
	Within(t, Convergence, "the founder lists the write", func() bool {
		listed, err := founder.Query(t.Context(), `SELECT 1 FROM tidewatch_conflicts WHERE kind = 'barred'`)
		return err == nil && len(listed.Rows) == 1
	})
}
