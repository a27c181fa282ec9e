package transfer_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAnUpdateOverrulesATriggersClause(t *testing.T) {
	knownbug.Expect(t, "csv-update-overrules-triggers-clause")
	db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY ON CONFLICT REPLACE, kind TEXT); CREATE TABLE kinds (kind TEXT PRIMARY KEY);
		CREATE TRIGGER note AFTER INSERT ON t BEGIN INSERT OR IGNORE INTO kinds VALUES (new.kind); END`)
	if _, refusal := load(t, db, "id,kind\na,food\nb,food\n", true); refusal != "" {
		t.Error(refusal)
	}
}
