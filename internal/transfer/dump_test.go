package transfer_test

import (
	"fmt"
	"strings"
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
	if err := save(t, db, transactions); err != nil {
		t.Fatal(err)
	}
	Play(t, db, `SELECT count(*) FROM loans JOIN boats ON boats.id = boat => [[5500]]`)
}

func save(t *testing.T, db *tidewatch.DB, transactions [][]string) error {
	for _, statements := range transactions {
		var transaction tidewatch.Transaction
		for _, sql := range statements {
			transaction.Statements = append(transaction.Statements, tidewatch.Statement{SQL: sql})
		}
		if _, err := db.Write(t.Context(), transaction); err != nil {
			return err
		}
	}
	return nil
}

func TestRowsWithNoKeyKeepTheDumpsOrder(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE ROLE member GRANTED BY founder`)
	transactions, _ := transfer.PlanDump(tidewatch.SplitSQL(`CREATE TABLE IF NOT EXISTS "the people" (name TEXT, loud AS (upper(name)), age);
		INSERT INTO "the people" VALUES('Ann',1); INSERT INTO "the people" VALUES(replace('B-b','-',char(111)),2); INSERT INTO "the people" VALUES('Cy',3);`))
	if err := save(t, db, transactions); err != nil {
		t.Fatal(err)
	}
	Play(t, db, `SELECT rowid, name FROM "the people" ORDER BY age => [[1 "Ann"] [2 "Bob"] [3 "Cy"]]`)
}

func TestAUsersTableIsNotTakenForTheInsideOfAnIndex(t *testing.T) {
	t.Parallel()
	for _, table := range []string{"docs_content", "docs_docsize"} {
		transactions, _ := transfer.PlanDump(tidewatch.SplitSQL(`CREATE TABLE pages (id INTEGER PRIMARY KEY, body TEXT);
			INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','docs','docs',0,
				'CREATE VIRTUAL TABLE docs USING fts5(body, content=''pages'', columnsize=0)');
			CREATE TABLE ` + table + ` (body TEXT); INSERT INTO ` + table + ` VALUES('mine');`))
		if err := save(t, Found(t, `CREATE ROLE member GRANTED BY founder`), transactions); err == nil || !strings.Contains(err.Error(), "docs") {
			t.Errorf("a dump with the table %s gives %v", table, err)
		} else {
			t.Log(err)
		}
	}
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
