package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The other device has given the task to Cy, so it outlasts Ann.
func TestBugAnUpdateIsLostIfACascadeThenRemovesItsRow(t *testing.T) {
	knownbug.Expect(t, "netting-misses-two-cases")
	runRaces(t, ownedTasks, ownedTaskRows, giveTaskToCy, `SELECT helper, tag, n FROM t WHERE id = 1`, []race{
		{`UPDATE t SET n = n + 1000; ` + deleteAnn, `[["cy" "a" 1010]]`},
		{`UPDATE t SET helper = 'bob', tag = 'x' WHERE id = 1; ` + deleteAnn, `[["bob" "x" 10]]`},
		{`UPDATE t SET owner = 'ann' WHERE id = 1; ` + deleteAnn, `[]`},
	})
}
