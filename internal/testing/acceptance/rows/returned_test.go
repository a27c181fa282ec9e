package rows_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests are of what was done while a thief's delete was live, and of what its revocation then leaves.

// enrol gives a further member all that the founder has.
func (p pair) enrol() *tidewatch.DB {
	db := OpenOffline(p.t, p.t.TempDir())
	must(p.founder.Grant(p.t.Context(), tidewatch.Grant{Key: db.Key(), Role: "member", Scope: "*"}))
	Carry(p.t, p.founder, db)
	return db
}

// revoke cancels all of a device's work, and gives the revocation.
func (p pair) revoke(db *tidewatch.DB) *tidewatch.ID {
	return must(p.founder.Revoke(p.t.Context(), tidewatch.Revocation{Key: db.Key(), KeepNone: true})).Op
}

// applyToRetypedRow has a thief strand a write of the member's. The founder types the row in again, and applies the write.
func applyToRetypedRow(t *testing.T, write string) (_ pair, thief *tidewatch.DB) {
	t.Parallel()
	p := newPair(t, notedStock, `INSERT INTO t VALUES ('water', 'first', 0)`)
	thief = p.enrol()
	p.write(p.founder, `UPDATE t SET n = n + 100`)
	p.write(thief, `DELETE FROM t`)
	p.write(p.member, write)
	Carry(t, thief, p.founder)
	must(0, settle(t, p.founder, "stranded", dismissal))
	Carry(t, p.member, p.founder)
	p.write(p.founder, `INSERT INTO t VALUES ('water', 'retyped', 0)`)
	must(0, settle(t, p.founder, "stranded", applyTo()))
	return p, thief
}

func TestAnAppliedEditOutlastsTheThiefWhoStrandedIt(t *testing.T) {
	p, thief := applyToRetypedRow(t, `UPDATE t SET note = 'boil it', n = n + 5`)
	p.want(`[["boil it" 5 0]]`, selectWater)
	revocation := p.revoke(thief)
	p.want(`[["boil it" 105 0]]`, selectWater)
	must(p.founder.Do(t.Context(), tidewatch.Action{Withdraw: revocation}))
	p.want(`[["boil it" 5 0]]`, selectWater)
	p.revoke(thief)
	p.revoke(p.member)
	Play(t, p.founder, selectWater+` => [["retyped" 100 0]]`)
}

func TestDismissingAWriteThatHasReturnedChangesNoRow(t *testing.T) {
	p, thief := applyToRetypedRow(t, `UPDATE t SET note = 'boil it', n = 0`)
	p.revoke(thief)
	p.want(`[["boil it" 100 1]]`, selectWater)
	must(0, settle(t, p.founder, "saved_back", dismissal))
	p.want(`[["boil it" 100 0]]`, selectWater)
}

// applyTheFirstOfTwo is applyToRetypedRow, where a second write of the member's is stranded too.
func applyTheFirstOfTwo(t *testing.T, first, second string) (_ pair, thief *tidewatch.DB) {
	t.Parallel()
	p := newPair(t, notedStock, `INSERT INTO t VALUES ('water', 'first', 100)`)
	thief = p.enrol()
	p.write(thief, `DELETE FROM t`)
	request := applyTo()
	request.Conflict = must(p.member.Exec(t.Context(), first)).Op.String() + ".0"
	p.write(p.member, second)
	Carry(t, thief, p.founder)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `INSERT INTO t VALUES ('water', 'retyped', 0)`)
	must(p.founder.Settle(t.Context(), request))
	return p, thief
}

func TestAnAppliedRecountWipesNoAdditionThatReturnsWithIt(t *testing.T) {
	p, thief := applyTheFirstOfTwo(t, `UPDATE t SET n = recount(50)`, `UPDATE t SET n = n + 5`)
	must(0, settle(t, p.founder, "stranded", applyTo()))
	p.want(`[["retyped" 55 0]]`, selectWater)
	p.revoke(thief)
	p.want(`[["retyped" 55 0]]`, selectWater)
}

func TestAnEditThatReturnsBehindAnEarlierOnesApplicationStaysListed(t *testing.T) {
	p, thief := applyTheFirstOfTwo(t, `UPDATE t SET note = 'open'`, `UPDATE t SET note = 'closed'`)
	p.revoke(thief)
	p.want(`[["stranded" "{}" "closed"]]`, selectLapsed)
	must(0, settle(t, p.founder, "stranded", applyTo()))
	p.want(`[["closed" 100 0]]`, selectWater)
}

const selectLapsed = `SELECT kind, amounts, (SELECT group_concat(value) FROM json_each(written)) FROM tidewatch_conflicts`

// dropAfterTheft has the founder drop the foreign key of tasks whose sites a thief and a member have deleted. The thief is then revoked.
func dropAfterTheft(t *testing.T, action string) pair {
	t.Parallel()
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, site TEXT REFERENCES t ON DELETE `+action+`);`,
		`INSERT INTO t VALUES ('gym', NULL), ('hall', NULL), ('mop', 'hall'), ('sweep', 'gym')`)
	thief := p.enrol()
	p.write(thief, `DELETE FROM t WHERE id = 'gym'`)
	p.write(p.member, `DELETE FROM t WHERE id = 'hall'`)
	Carry(t, thief, p.founder)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `ALTER TABLE t DROP FOREIGN KEY (site)`)
	p.want(`[]`, selectLapsed)
	p.revoke(thief)
	return p
}

const selectSites = `SELECT * FROM t WHERE site NOT NULL`

const (
	enterNewWater = `INSERT INTO t VALUES ('water', 'new', 0)`
	selectNotes   = `SELECT note, (SELECT count(*) FROM tidewatch_conflicts) FROM t ORDER BY id`
)

// strandByRevocation leaves the founder with the cots, and with a stranded note on a row that only a thief had entered.
func strandByRevocation(t *testing.T) pair {
	t.Parallel()
	p := newPair(t, notedStock, `INSERT INTO t VALUES ('cots', 'old', 100)`)
	thief := p.enrol()
	p.write(thief, `INSERT INTO t VALUES ('water', 'fake', 7)`)
	Carry(t, thief, p.founder)
	p.write(p.founder, `UPDATE t SET note = 'delivered' WHERE id = 'water'`)
	p.revoke(thief)
	return p
}

func TestANewRowUnderItsOldKeyUndoesNoAppliedWrite(t *testing.T) {
	for _, hasHeard := range []bool{true, false} {
		t.Run(fmt.Sprint("its writer has heard: ", hasHeard), func(t *testing.T) {
			p := strandByRevocation(t)
			must(0, settle(t, p.founder, "stranded", applyTo("cots")))
			p.write(map[bool]*tidewatch.DB{true: p.founder, false: p.member}[hasHeard], enterNewWater)
			p.want(`[["delivered" 0] ["new" 0]]`, selectNotes)
		})
	}
}

func TestANewRowUnderItsOldKeyLeavesAStrandedWriteListed(t *testing.T) {
	p := strandByRevocation(t)
	p.write(p.founder, enterNewWater)
	p.want(`[["old" 1] ["new" 1]]`, selectNotes)
	must(0, settle(t, p.founder, "stranded", applyTo()))
	p.want(`[["old" 0] ["delivered" 0]]`, selectNotes)
}
