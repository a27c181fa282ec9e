package tidewatch_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// TestARespeltTriggerReadsAViewThatHasBeenReplaced has the neighbouring cases, which work.
func TestBugARespeltTriggerFailsOnceItsViewSelectsAll(t *testing.T) {
	knownbug.Expect(t, "later-star-view-fails-trial")
	const clash = `ALTER TABLE t ADD line TEXT DEFAULT '@'
		CREATE TRIGGER on_@ AFTER INSERT ON t BEGIN INSERT INTO log (m) SELECT new.line || k FROM n; END`
	inEitherOrder(t, twoColumns+"; CREATE VIEW n AS SELECT count(*) k FROM t", strings.ReplaceAll(clash, "@", "a"), strings.ReplaceAll(clash, "@", "b"),
		`DROP VIEW n
		CREATE VIEW n AS SELECT * FROM (SELECT count(line) k FROM t)
		INSERT INTO t (id) VALUES (1)
		SELECT m FROM log ORDER BY m => [["a1"] ["b1"]]`)
}
