package calls_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Two replicas have the same operations in different orders, as one has before and after a restore.
func TestBugABarePositionMissesChanges(t *testing.T) {
	knownbug.Expect(t, "safety-is-opt-in")
	before, after := TwoFounded(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`, `INSERT INTO t VALUES (0)`)
	must(before.Exec(t.Context(), `INSERT INTO t VALUES (1)`))
	seen := must(before.Status()).Position
	unseen := *must(after.Exec(t.Context(), `INSERT INTO t VALUES (2)`)).Op
	Carry(t, before, after)
	lines, err := firstBatch(after.Changes(t.Context(), seen))
	if err == nil && !slices.ContainsFunc(lines, func(c tidewatch.Change) bool { return c.Op == unseen }) {
		t.Error("the stream resumed, and left out a write")
	}
}
