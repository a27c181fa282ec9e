package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md says that a view fails if it names what was dropped concurrently.
func TestBugAViewReadsTheColumnThatTookADroppedName(t *testing.T) {
	knownbug.Expect(t, "dropped-name-changes-hands")
	inEitherOrder(t, twoColumns, `CREATE VIEW v AS SELECT a FROM t`,
		"ALTER TABLE t DROP COLUMN a\nALTER TABLE t ADD a TEXT DEFAULT 'new'",
		"INSERT INTO t (id) VALUES (1)\nSELECT * FROM v => !")
}
