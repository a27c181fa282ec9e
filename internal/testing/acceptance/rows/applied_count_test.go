package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const (
	twiceCountedStock = `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, n COUNTER, m COUNTER);`
	selectCounts      = `SELECT n, m, (SELECT count(*) FROM tidewatch_conflicts) FROM t`
)

// strandAndRetype has a thief strand some writes of the member's. The founder types the row in again, and gives the writes' conflicts.
func strandAndRetype(t *testing.T, writes ...string) (_ pair, thief *tidewatch.DB, conflicts []string) {
	t.Parallel()
	p := newPair(t, twiceCountedStock, `INSERT INTO t VALUES ('water', 'first', 100, 1000)`)
	thief = p.enrol()
	p.write(thief, `DELETE FROM t`)
	for _, sql := range writes {
		p.write(p.member, sql)
		conflicts = append(conflicts, must(p.member.Status()).Heads[0].String()+".0")
	}
	Carry(t, thief, p.founder)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `INSERT INTO t VALUES ('water', 'retyped', 0, 0)`)
	return p, thief, conflicts
}

func (p pair) apply(conflicts ...string) {
	for _, id := range conflicts {
		must(p.founder.Settle(p.t.Context(), tidewatch.Settlement{Conflict: id, Decision: tidewatch.Apply}))
	}
}

func TestAnAppliedCountHasOneEffectWhateverBecomesOfTheThief(t *testing.T) {
	const add, count = `UPDATE t SET n = n + 5`, `UPDATE t SET n = recount(50)`
	for name, test := range map[string]struct {
		writes           []string
		applied, revoked string
	}{
		"an addition":             {[]string{add}, `[[105 0 0]]`, `[[105 1000 0]]`},
		"a count":                 {[]string{count}, `[[50 0 0]]`, `[[50 1000 0]]`},
		"a count and an addition": {[]string{count, add}, `[[55 0 0]]`, `[[55 1000 0]]`},
		"an addition and a count": {[]string{add, count}, `[[50 0 0]]`, `[[50 1000 0]]`},
		"two counters":            {[]string{`UPDATE t SET n = n + 5, m = m + 7`}, `[[105 7 0]]`, `[[105 1007 0]]`},
	} {
		t.Run(name, func(t *testing.T) {
			p, thief, conflicts := strandAndRetype(t, test.writes...)
			p.write(p.founder, `UPDATE t SET n = recount(100)`)
			p.apply(conflicts...)
			p.want(test.applied, selectCounts)
			revocation := p.revoke(thief)
			p.want(test.revoked, selectCounts)
			must(p.founder.Do(t.Context(), tidewatch.Action{Withdraw: revocation}))
			p.want(test.applied, selectCounts)
		})
	}
}

func TestAnAppliedAdditionIsNotPutOnTopOfACountThatReturnsWithIt(t *testing.T) {
	p, thief, conflicts := strandAndRetype(t, `UPDATE t SET n = n + 5`, `UPDATE t SET n = recount(50)`)
	p.apply(conflicts[0])
	p.revoke(thief)
	p.want(`[[50 1000 0]]`, selectCounts)
}

func TestAnAppliedAdditionStaysOnTopOfARecountThatArrivesLate(t *testing.T) {
	p, thief, conflicts := strandAndRetype(t, `UPDATE t SET n = n + 5`)
	counter := p.enrol()
	p.write(counter, `UPDATE t SET n = recount(70)`)
	p.write(p.founder, `UPDATE t SET note = 'later than the count'`)
	p.apply(conflicts...)
	p.revoke(thief)
	p.want(`[[105 1000 0]]`, selectCounts)
	Carry(t, counter, p.founder)
	p.want(`[[75 1000 0]]`, selectCounts)
}

func TestALaterNoteThatAnAppliedCountBeatsStaysListed(t *testing.T) {
	p, thief, conflicts := strandAndRetype(t, `UPDATE t SET note = 'open', n = n + 5`, `UPDATE t SET note = 'closed'`)
	p.write(p.founder, `UPDATE t SET n = recount(100)`)
	p.apply(conflicts[0])
	p.revoke(thief)
	p.want(`[["open" 105 1]]`, selectWater)
	p.want(`[["stranded" "{}" "closed"]]`, selectLapsed)
}
