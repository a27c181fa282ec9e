package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The new view may fail, but must not give one column's values under the other's name.
func TestBugANewViewDoesNotSwapTheColumnsOfAReorderedView(t *testing.T) {
	knownbug.Expect(t, "reordered-view-swaps-new-view")
	a, b := twoFounders(t, twoColumns+`; CREATE VIEW base AS SELECT a, b FROM t`)
	play(t, a, `INSERT INTO t VALUES (1, 'aa', 'bb')
		CREATE VIEW named (a, b) AS SELECT * FROM base`)
	play(t, b, `DROP VIEW base
		CREATE VIEW base AS SELECT b, a FROM t`)
	exchange(t, a, b)
	if _, err := a.Exec(t.Context(), `SELECT a, b FROM named`); err == nil {
		play(t, a, `SELECT a, b FROM named => [["aa" "bb"]]`)
	}
}

