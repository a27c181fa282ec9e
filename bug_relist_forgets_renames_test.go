package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Both renames follow the merge, and the view does not name the column.
func TestBugRenamingAColumnUndoesEarlierRenamesInAJoinByName(t *testing.T) {
	knownbug.Expect(t, "relist-forgets-renames")
	inEitherOrder(t, twoColumns, `ALTER TABLE t ADD m TEXT`,
		"ALTER TABLE t ADD m TEXT\nCREATE VIEW v AS SELECT t.id FROM t JOIN log USING (m)",
		`ALTER TABLE log RENAME TO audit
		SELECT * FROM v => []
		ALTER TABLE t RENAME a TO x
		SELECT * FROM v => []`)
}
