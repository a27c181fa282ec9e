package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Both founders add one.line, and each joins its own to log.line.
func TestBugAJoinByColumnNameLosesItsColumnInAMerge(t *testing.T) {
	knownbug.Expect(t, "using-join-not-respelt")
	for _, join := range []string{`NATURAL JOIN log`, `JOIN log USING (line)`} {
		t.Run(join, func(t *testing.T) {
			db := mergedTwins(t, `ALTER TABLE one ADD line TEXT DEFAULT '@'
				CREATE VIEW of_@ AS SELECT log.line FROM one `+join)
			play(t, db, `INSERT INTO one (id) VALUES (1)
				INSERT INTO log VALUES ('a'), ('b')
				SELECT * FROM of_a UNION ALL SELECT * FROM of_b => [["a"] ["b"]]`)
		})
	}
}
