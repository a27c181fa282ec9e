package sqldriver_test

import (
	"database/sql"
	"fmt"
	"os"

	"tidewatch.example/tidewatch"
	_ "tidewatch.example/tidewatch/sqldriver"
)

// The driver's tests are in e2e/sqldriver, where they can use sqlx and GORM.

const pantry = `CREATE TABLE items (kitchen TEXT, name TEXT, count COUNTER, PRIMARY KEY (kitchen, name));`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func Example() {
	dir := must(os.MkdirTemp("", "pantry"))
	defer os.RemoveAll(dir)
	must(tidewatch.Init(dir, pantry))

	db := must(sql.Open("tidewatch", dir+"?offline=on"))
	defer db.Close()
	tx := must(db.Begin())
	defer tx.Rollback()
	must(tx.Exec(`INSERT INTO items (kitchen, name, count) VALUES ('home', ?, ?)`, "eggs", 12))
	var left int
	err := tx.QueryRow(`UPDATE items SET count = count - :used RETURNING count`, sql.Named("used", 2)).Scan(&left)
	fmt.Println(left, err, tx.Commit())
	// Output: 10 <nil> <nil>
}
