package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugViewReadsNamesake(t *testing.T) {
	knownbug.Expect(t, "view-reads-namesake")
	a, b := twoFounders(t, `CREATE TABLE other (id INTEGER PRIMARY KEY)`)
	play(t, a, "CREATE TABLE t (x)\nCREATE VIEW of_a AS SELECT x FROM t\nINSERT INTO t VALUES ('a')")
	play(t, b, "CREATE TABLE t (x)\nCREATE VIEW of_b AS SELECT x FROM t\nINSERT INTO t VALUES ('b')")
	exchange(t, a, b)
	// A view may fail until it is replaced, but it may not read the other founder's table.
	for view, want := range map[string]string{"of_a": "a", "of_b": "b"} {
		if result, err := a.Query(t.Context(), "SELECT x FROM "+view); err == nil && result.Rows[0][0].Text() != want {
			t.Errorf("%s gives %v, want %q", view, result.Rows, want)
		}
	}
}
