package transfer_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/transfer"
)

func TestADumpThatNoOperationHoldsLoadsParentsFirst(t *testing.T) {
	t.Parallel()
	const rows = 5500
	dump := []string{`CREATE TABLE loans (id INTEGER PRIMARY KEY, boat INTEGER REFERENCES "Boats" (id))`}
	for id := range rows {
		dump = append(dump, fmt.Sprintf("INSERT INTO loans VALUES(%d,%d)", id, rows-1-id))
	}
	dump = append(dump, `CREATE TABLE boats (id INTEGER PRIMARY KEY)`)
	for id := range rows {
		dump = append(dump, fmt.Sprintf("INSERT INTO boats VALUES(%d)", id))
	}
	transactions, isDump := transfer.PlanDump(dump)
	if !isDump || len(transactions) < 2 {
		t.Fatalf("the dump takes %d transactions", len(transactions))
	}
	db := Found(t, `CREATE ROLE member GRANTED BY founder`)
	for _, statements := range transactions {
		var transaction tidewatch.Transaction
		for _, sql := range statements {
			transaction.Statements = append(transaction.Statements, tidewatch.Statement{SQL: sql})
		}
		if _, err := db.Write(t.Context(), transaction); err != nil {
			t.Fatal(err)
		}
	}
	Play(t, db, `SELECT count(*) FROM loans JOIN boats ON boats.id = boat => [[5500]]`)
}

func TestAScriptWhoseOrderMattersIsNoDump(t *testing.T) {
	for _, script := range []string{
		`INSERT INTO b VALUES (last_insert_rowid())`,
		`INSERT INTO b SELECT * FROM a`,
		`INSERT INTO b VALUES (1) ON CONFLICT DO NOTHING`,
		`INSERT INTO older VALUES (1)`,
		`CREATE TRIGGER t AFTER INSERT ON a BEGIN DELETE FROM b; END; INSERT INTO a VALUES (1)`,
		`UPDATE a SET v = 1`,
		`DROP TABLE a`,
	} {
		if _, isDump := transfer.PlanDump(tidewatch.SplitSQL(`CREATE TABLE a (v); CREATE TABLE b (v); ` + script)); isDump {
			t.Errorf("%s is taken for a part of a dump", script)
		}
	}
}
