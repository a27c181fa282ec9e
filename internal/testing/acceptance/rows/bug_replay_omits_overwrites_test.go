package rows_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAReplayTellsOfAnOverwriteInADroppedColumn(t *testing.T) {
	knownbug.Expect(t, "replay-omits-overwrites")
	p := newPair(t, notedStock, `INSERT INTO t VALUES ('water', '', 0)`)
	p.write(p.founder, `UPDATE t SET note = 'mine'`)
	p.write(p.member, `UPDATE t SET note = 'theirs'`)
	Carry(t, p.member, p.founder)
	before := overwrites(t, p.founder, 0)
	p.write(p.founder, `ALTER TABLE t DROP COLUMN note`)
	if after := overwrites(t, p.founder, 0); len(after) != len(before) {
		t.Errorf("a replay told of %d overwrites before the drop, and tells of %d after it", len(before), len(after))
	}
}
