package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Two devices move one row to two keys. Much later they move those two rows, which have both grown, to one key.
func TestBugTwoRowsThatWereOnceOneAreTakenForOneMove(t *testing.T) {
	knownbug.Expect(t, "split-row-keeps-one-source")
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER)`, `INSERT INTO t VALUES ('k', 40)`)
	p.write(p.founder, `UPDATE t SET id = 'x'`, `UPDATE t SET n = n + 1`)
	p.write(p.member, `UPDATE t SET id = 'y'`, `UPDATE t SET n = n + 100`)
	p.want(`[[41] [140]]`, `SELECT n FROM t ORDER BY id`)
	p.write(p.founder, `UPDATE t SET id = 'z' WHERE id = 'x'`)
	p.write(p.member, `UPDATE t SET id = 'z' WHERE id = 'y'`)
	p.want(`[[181]]`, `SELECT n FROM t`)
}
