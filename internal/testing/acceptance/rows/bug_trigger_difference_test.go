package rows_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The founder read the row at 40, and saves it with a new note after the member's 4 have arrived.
func TestBugATriggerThatAddsADifferenceInTwoStatementsErasesAnAddition(t *testing.T) {
	knownbug.Expect(t, "trigger-difference-erases-additions")
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, difference INTEGER, n COUNTER);
		CREATE VIEW v AS SELECT id, note, n FROM t;
		CREATE TRIGGER save INSTEAD OF INSERT ON v BEGIN
			UPDATE t SET note = new.note, difference = new.n - n WHERE id = new.id;
			UPDATE t SET n = n + difference WHERE id = new.id;
		END;`
	p := newPair(t, schema, `INSERT INTO t VALUES ('cots', '', 0, 40)`)
	p.write(p.member, `UPDATE t SET n = n + 4`)
	p.want(`[[44]]`, `SELECT n FROM t`)
	if _, err := p.founder.Exec(t.Context(), `INSERT INTO v VALUES ('cots', 'new', 40)`); !errors.Is(err, tidewatch.ErrConstraint) {
		must(0, err)
	}
	p.want(`[[44]]`, `SELECT n FROM t`)
}
