package tidewatch_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// mergedTwins has two founders play one transcript apart, each with its own letter for "@", and gives a replica that has both.
func mergedTwins(t *testing.T, transcript string) *tidewatch.DB {
	t.Helper()
	a, b := twoFounders(t, `CREATE TABLE one (id INTEGER PRIMARY KEY); CREATE TABLE log (line TEXT)`)
	play(t, a, strings.ReplaceAll(transcript, "@", "a"))
	play(t, b, strings.ReplaceAll(transcript, "@", "b"))
	exchange(t, a, b)
	return a
}

func TestBugRespeltTriggerDoesNotFire(t *testing.T) {
	knownbug.Expect(t, "respelling-misreads")
	db := mergedTwins(t, `ALTER TABLE one ADD "end" TEXT DEFAULT '@'
		CREATE TRIGGER on_@ AFTER INSERT ON one BEGIN INSERT INTO log VALUES (CASE WHEN 1 THEN new."end" END); END`)
	play(t, db, `INSERT INTO one (id) VALUES (1)
		SELECT line FROM log ORDER BY line => [["a"] ["b"]]`)
}

func TestBugViewBeforeItsTableReadsTheTwin(t *testing.T) {
	knownbug.Expect(t, "respelling-misreads")
	db := mergedTwins(t, `CREATE VIEW of_@ AS SELECT line FROM due
		CREATE TABLE due (line TEXT)
		INSERT INTO due VALUES ('@')`)
	play(t, db, `SELECT * FROM of_a, of_b => [["a" "b"]]`)
}
