package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// In SQLite, a view that selects * has the columns that its table gains.
func TestBugAJoinByNameLacksAColumnThatIsAddedLater(t *testing.T) {
	knownbug.Expect(t, "wrapped-star-misses-column")
	inEitherOrder(t, twoColumns, `ALTER TABLE t ADD m TEXT`,
		"ALTER TABLE t ADD m TEXT\nCREATE VIEW v AS SELECT * FROM t JOIN log USING (m)",
		"ALTER TABLE t ADD z TEXT\nSELECT z FROM v => []")
}
