package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/guarantees.md says that a recount to 40 replaces an earlier addition of 4. docs/schema.md says
// that an ORM can save a whole row back without erasing one. These statements are both, and are taken
// for the second, as TestARecountCountsEvenIfItConfirmsTheValue demands. No rule can keep both promises.
func TestBugARecountThatLooksLikeASavedRowLosesToAnEarlierAddition(t *testing.T) {
	knownbug.Expect(t, "same-recount")
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, quantity COUNTER, note TEXT)`
	runRaces(t, schema, `INSERT INTO t VALUES ('cots', 40, '')`, `UPDATE t SET quantity = quantity + 4`, `SELECT quantity FROM t`, []race{
		{`UPDATE t SET quantity = 40, note = 'counted'`, `[[40]]`},
		{`REPLACE INTO t VALUES ('cots', 40, 'counted')`, `[[40]]`},
	})
}
