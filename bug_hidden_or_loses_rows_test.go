package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// SQLite runs one scan for each arm of the OR, and takes rows with the same rowid for one.
func TestBugAnOrOfTwoTablesMissesHiddenRows(t *testing.T) {
	knownbug.Expect(t, "hidden-or-loses-rows")
	play(t, found(t, `CREATE TABLE p (id INTEGER PRIMARY KEY);
		CREATE TABLE c (id INTEGER PRIMARY KEY, p REFERENCES p ON DELETE CASCADE);
		CREATE TABLE d (id INTEGER PRIMARY KEY, p REFERENCES p ON DELETE CASCADE)`), `
		INSERT INTO p VALUES (1)
		INSERT INTO c VALUES (1, 1), (2, 1), (3, 1)
		INSERT INTO d VALUES (1, 1), (2, 1)
		DELETE FROM p
		SELECT count(*) FROM tidewatch_hidden => [[5]]
		SELECT count(*) FROM tidewatch_hidden WHERE (table_name = 'c' AND hidden = 1) OR (table_name = 'd' AND key <> '') => [[5]]
		SELECT count(*) FROM (SELECT 'd' n) RIGHT JOIN tidewatch_hidden ON table_name = n WHERE n IS NULL AND table_name = 'c' => [[3]]`)
}
