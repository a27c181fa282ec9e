package tidewatch_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugMergedBudgetBreaksNotNull(t *testing.T) {
	knownbug.Expect(t, "merged-budget-breaks-not-null")
	// Each column could take 13 MiB, so two fit a table's budget, and three do not.
	column := func(name string) string {
		return fmt.Sprintf(`%s TEXT DEFAULT '', wide_%[1]s AS (replace(%[1]s, 'a', 'aaaaaaaaaaaaa')) STORED NOT NULL`, name)
	}
	a, b := twoFounders(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, `+column("x")+`)`)
	foldFile(t, a, forgedInsert(t, a, 1, op.Text(strings.Repeat("b", 400<<10))))
	add := func(name string) string {
		return "ALTER TABLE t ADD " + strings.Replace(column(name), ", wide", "; ALTER TABLE t ADD wide", 1)
	}
	must(a.Do(t.Context(), tidewatch.Action{Schema: add("y")}))
	must(b.Do(t.Context(), tidewatch.Action{Schema: add("z")}))
	exchange(t, a, b)
	play(t, a, `SELECT count(*) FROM t WHERE wide_x IS NULL => [[0]]`)
}
