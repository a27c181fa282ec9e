package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The new view may fail, but must not sort by another column.
func TestBugANewViewSortsByTheColumnThatItsAuthorNumbered(t *testing.T) {
	knownbug.Expect(t, "position-escapes-check")
	a, b := twoFounders(t, twoColumns+`; CREATE VIEW base AS SELECT a, b FROM t`)
	play(t, a, `INSERT INTO t VALUES (1, 'first', 'z'), (2, 'second', 'y')
		CREATE VIEW v AS SELECT * FROM base ORDER BY 1 LIMIT 1`)
	play(t, b, "DROP VIEW base\nCREATE VIEW base AS SELECT b, a, id FROM t")
	exchange(t, a, b)
	if _, err := a.Exec(t.Context(), `SELECT a FROM v`); err == nil {
		play(t, a, `SELECT a FROM v => [["first"]]`)
	}
}
