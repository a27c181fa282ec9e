package tidewatch_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// These tests ask that statements mean in one transaction what they would in several.

func TestBugAReferenceToAReplacedParentIsLostIfACascadeThenRemovesItsRow(t *testing.T) {
	knownbug.Expect(t, "netting-still-differs")
	runRaces(t, ownedTasks, ownedTaskRows, giveTaskToCy, `SELECT helper FROM t WHERE id = 1`, []race{
		{`REPLACE INTO people VALUES ('bob'); UPDATE t SET helper = 'bob' WHERE id = 1; ` + deleteAnn, `[["bob"]]`},
	})
}

// The other device gives the task to Cy later by the clock, so it should outlast Ann.
func TestBugACascadeAfterAReplaceDeletesTheRowForGood(t *testing.T) {
	knownbug.Expect(t, "netting-still-differs")
	mine, theirs := twoFounded(t, ownedTasks, ownedTaskRows)
	must(mine.Write(t.Context(), transactionOf(`REPLACE INTO t VALUES (1, 'ann', 'cy', 'a', 10); `+deleteAnn)))
	time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
	play(t, theirs, giveTaskToCy)
	carry(t, theirs, mine)
	wantRows(t, `[[10]]`, must(mine.Query(t.Context(), `SELECT n FROM t WHERE id = 1`)))
}
