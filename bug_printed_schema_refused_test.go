package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugPrintedSchemaRefused(t *testing.T) {
	knownbug.Expect(t, "printed-schema-refused")
	a, b := twoFounders(t, `CREATE ROLE volunteer GRANTED BY founder; CREATE TABLE t (id INTEGER PRIMARY KEY, x TEXT, y TEXT)`)
	play(t, a, `CREATE UNIQUE INDEX by_both ON t (x, y)`)
	play(t, b, `CREATE POLICY part ON t FOR UPDATE OF x USING (has_role('volunteer'))`)
	exchange(t, a, b)
	if _, err := a.DryRun(t.Context(), tidewatch.Action{Schema: must(a.Schema(t.Context())) + "CREATE TABLE more (x)"}); err != nil {
		t.Errorf("adding to the schema that the database prints: %v", err)
	}
}
