package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The same statements work if the founders meet before the first rename.
func TestBugATriggerFailsOnceARenamedTableIsMadeAnew(t *testing.T) {
	knownbug.Expect(t, "remade-table-fails-trial")
	inEitherOrder(t, twoColumns, `CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES (new.b); END`,
		`ALTER TABLE t RENAME TO u`,
		`ALTER TABLE log RENAME TO audit
		DROP TABLE audit
		CREATE TABLE audit (m TEXT)
		INSERT INTO u (id, b) VALUES (1, 'b')
		SELECT m FROM audit => [["b"]]`)
}
