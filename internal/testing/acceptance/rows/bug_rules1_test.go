package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Each of these runs a test that passes under rules 2.

func TestBugUnderRulesOneAStaleInsertAddsUp(t *testing.T) {
	knownbug.Expect(t, "stale-insert-adds-up")
	TestAnUnseenInsertUnderAnOldParentIsNotAddedToTheNewRow(t)
}

func TestBugUnderRulesOneAStaleInsertGivesItsChildren(t *testing.T) {
	knownbug.Expect(t, "stale-insert-merges-by-column")
	TestAnUnseenTaskAtAnOldShelterGivesTheNewOneNoAssignments(t)
}
