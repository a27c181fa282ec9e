package sqldriver_test

import (
	"database/sql"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/sqldriver"
)

func TestAReadLeavesTheResultOfTheCallersWrite(t *testing.T) {
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	check(tidewatch.Init(dir, `CREATE TABLE notes (id INTEGER PRIMARY KEY)`))
	db, err := sql.Open("tidewatch", dir+"?offline=on")
	check(db, err)
	defer db.Close()
	db.SetMaxOpenConns(1)

	var result tidewatch.Result
	ctx := sqldriver.WithResult(t.Context(), &result)
	check(db.ExecContext(ctx, `INSERT INTO notes VALUES (1)`))
	own := *result.Op
	check(db.Exec(`INSERT INTO notes VALUES (2)`))
	check(db.ExecContext(ctx, `SELECT count(*) FROM notes`))
	if *result.Op != own {
		t.Error("the result is that of another caller's write")
	}
}
