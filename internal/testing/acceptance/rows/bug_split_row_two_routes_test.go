package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Only the founder knows that the row has been split. Both then bring the same half to one key, by different routes.
func TestBugHalfOfASplitRowThatTakesTwoRoutesAddsUp(t *testing.T) {
	knownbug.Expect(t, "split-row-two-routes-add-up")
	p := splitRow(t, `INSERT INTO t VALUES ('k', 40)`)
	p.write(p.founder, moves("yz")...)
	p.write(p.member, moves("ywz")...)
	p.want(`[[140]]`, `SELECT n FROM t WHERE id = 'z'`)
}

func TestBugHalvesOfASplitRowThatShareAStopoverLoseOnesCounts(t *testing.T) {
	knownbug.Expect(t, "split-row-shared-stopover-loses-counts")
	p := splitRow(t, `INSERT INTO t VALUES ('k', 40)`)
	p.want(`[[41] [140]]`, `SELECT n FROM t ORDER BY id`)
	p.write(p.founder, moves("xtz")...)
	p.write(p.member, moves("ytz")...)
	p.want(`[[181]]`, `SELECT n FROM t WHERE id = 'z'`)
}
