package schemas_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Both founders run the same two migrations while they are apart.
func TestBugAnOlderTriggerOutlivesTwoRemakesByEachFounder(t *testing.T) {
	knownbug.Expect(t, "second-migration-fails-text")
	const (
		log    = `CREATE TABLE log (n INT PRIMARY KEY, note TEXT)`
		tables = log + `; CREATE TABLE t (id INT PRIMARY KEY);
			CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (n, note) VALUES (new.id, 'x'); END`
		remake = "BEGIN\nDROP TABLE log\n" + log + "\nCOMMIT\n"
	)
	inEitherOrder(t, tables, remake+remake, remake+remake, "INSERT INTO t VALUES (1)\nSELECT n FROM log => [[1]]")
}
