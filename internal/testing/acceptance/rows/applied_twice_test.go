package rows_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
)

// The founder applies a write and its author's correction. Later the member, who has not heard of that, applies the write or both.
func TestASecondSettlerOfAWriteUndoesNoCorrectionOfIt(t *testing.T) {
	const schema = `CREATE TABLE halls (id TEXT PRIMARY KEY);
		CREATE TABLE t (hall TEXT REFERENCES halls ON DELETE CASCADE, id TEXT, note TEXT NOT NULL, shelf TEXT UNIQUE, n COUNTER, PRIMARY KEY (hall, id));`
	const enter = `INSERT INTO t VALUES ('gym', 'cots', 'wrong', NULL, 7)`
	for name, c := range map[string]struct {
		before, write, correction string
		appliedAgain              int
		want                      string
	}{
		"both, to a new row": {`SELECT 1`, enter, `UPDATE t SET note = 'right', n = n + 100`, 2, `[["right" NULL 107]]`},
		"one, to a new row":  {`SELECT 1`, enter, `UPDATE t SET note = 'right', n = n + 100`, 1, `[["right" NULL 107]]`},
		"a UNIQUE value": {`INSERT INTO t VALUES ('gym', 'cots', '', NULL, 0), ('annex', 'cots', '', NULL, 0)`,
			`UPDATE t SET shelf = 'wrong' WHERE hall = 'gym'`, `UPDATE t SET shelf = 'right' WHERE hall = 'gym'`, 1, `[["" "right" 0]]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, schema, "INSERT INTO halls VALUES ('gym'), ('annex')\n"+c.before)
			p.write(p.member, c.write, c.correction)
			p.write(p.founder, `DELETE FROM halls WHERE id = 'gym'`)
			p.want(`[[2]]`, `SELECT count(*) FROM tidewatch_conflicts`)
			listed := must(p.founder.Query(t.Context(), `SELECT id FROM tidewatch_conflicts ORDER BY time`)).Rows
			apply := func(db *tidewatch.DB, count int) {
				for _, row := range listed[:count] {
					time.Sleep(2 * time.Millisecond) // so that the clocks tell the settlements apart
					must(db.Settle(t.Context(), tidewatch.Settlement{Conflict: row[0].Text(), Decision: tidewatch.Apply, Row: []any{"annex", "cots"}}))
				}
			}
			apply(p.founder, 2)
			apply(p.member, c.appliedAgain)
			p.want(c.want, `SELECT note, shelf, n FROM t`)
			p.want(`[]`, `SELECT kind FROM tidewatch_conflicts`)
		})
	}
}
