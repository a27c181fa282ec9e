package tables

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// SQLite compiles an expression by recursion, on a small stack, and goes into each generated column that it reads.
func TestTheDeepestValidExpressionsCanBeFolded(t *testing.T) {
	for _, operators := range []string{"", " + 1", " BETWEEN 1 AND 2", strings.Repeat(" BETWEEN 1 AND 2", 20), " ->> '$' + 0"} {
		chain := func(length int) string {
			text := "CREATE TABLE t (id INTEGER PRIMARY KEY, g0 TEXT"
			for i := range length {
				text += fmt.Sprintf(", g%d AS (g%d%s)", i+1, i, operators)
			}
			return text + fmt.Sprintf("); CREATE INDEX i ON t (g%d); CREATE VIRTUAL TABLE s USING fts5(g%[1]d, content = 't')", length)
		}
		length := 1
		for schema.Check(chain(length+1)) == nil {
			length++
		}
		r := founded(t, chain(length))
		for time, verb := range []op.Verb{op.Insert, op.Update} {
			r.write(founder, int64(time), op.Rows{{Verb: verb, Key: []op.Value{op.Int(1)}, Sets: []op.Set{{Column: 1, Value: op.Text(fmt.Sprint(time))}}}})
		}
		r.expect(fmt.Sprintf("SELECT count(g%d) FROM t", length), "1")
	}
}
