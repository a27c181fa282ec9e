package rows_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAnAmountPassesThroughAViewWithAStar(t *testing.T) {
	knownbug.Expect(t, "star-view-amounts-refused")
	db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER);
		CREATE VIEW v AS SELECT *, 0 AS given, 0 AS taken FROM t;
		CREATE TRIGGER save INSTEAD OF UPDATE ON v BEGIN UPDATE t SET n = n + new.given - new.taken WHERE id = old.id; END;`)
	Play(t, db, `
		INSERT INTO t VALUES ('cots', 44)
		UPDATE v SET given = 2
		SELECT n FROM t => [[46]]`)
}

func TestBugAClientCannotTurnASavedTotalIntoAViewsAmount(t *testing.T) {
	knownbug.Expect(t, "view-amount-erases-additions")
	p, err := writeThroughTrigger(t, "UPDATE", `UPDATE t SET n = n + new.given`, "40 - n")
	t.Logf("the write's error: %v", err)
	p.want(`[[44]]`, `SELECT n FROM t`)
}
