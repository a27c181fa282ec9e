package tidewatch_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch"
)

const pantry = `
CREATE ROLE cook GRANTED BY founder;
CREATE TABLE items (
  kitchen TEXT NOT NULL,
  name    TEXT NOT NULL,
  count   COUNTER NOT NULL DEFAULT 0,
  PRIMARY KEY (kitchen, name)
);
CREATE POLICY stock ON items FOR ALL USING (has_role('cook', kitchen));`

// Two devices share a table. (must panics on an error.)
func Example() {
	ctx, dir := context.Background(), must(os.MkdirTemp("", "pantry"))
	defer os.RemoveAll(dir)
	laptopDir, phoneDir := filepath.Join(dir, "laptop"), filepath.Join(dir, "phone")

	// The laptop founds the database, and lets the phone in.
	id := must(tidewatch.Init(laptopDir, pantry))
	laptop := must(tidewatch.Open(laptopDir, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true}))
	defer laptop.Close()
	must(laptop.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(phoneDir)), Role: "cook", Scope: "home"}))
	must(laptop.Exec(ctx, `INSERT INTO items VALUES ('home', 'eggs', 12)`))

	// The phone fetches it.
	phone := must(tidewatch.Open(phoneDir, tidewatch.Options{DB: id, Peers: must(laptop.Status()).Addrs, NoDiscovery: true}))
	defer phone.Close()
	if err := phone.Ready(ctx); err != nil {
		panic(err)
	}
	_, err := phone.Exec(ctx, `INSERT INTO items VALUES ('work', 'tea', 1)`)
	fmt.Println("forbidden:", errors.Is(err, tidewatch.ErrForbidden))

	// Each takes some eggs while they are apart, and both count.
	phone.Pause()
	must(phone.Exec(ctx, `UPDATE items SET count = count - ? WHERE name = 'eggs'`, 2))
	must(laptop.Exec(ctx, `UPDATE items SET count = count - ? WHERE name = 'eggs'`, 3))
	for update, err := range laptop.Subscribe(ctx, tidewatch.Query{SQL: `SELECT count FROM items`}) {
		if err != nil {
			panic(err)
		}
		if !update.Reset && len(update.Added) == 0 {
			continue // Only update.Answer.Synced has changed, as the phone left or came back.
		}
		fmt.Println("eggs:", update.Answer.Rows[0][0].Int())
		if !update.Reset {
			break
		}
		phone.Resume()
	}
	// Output:
	// forbidden: true
	// eggs: 9
	// eggs: 7
}

// openPantry founds a database with a dozen eggs in it, for the other examples.
func openPantry() (db *tidewatch.DB, remove func()) {
	dir := must(os.MkdirTemp("", "pantry"))
	must(tidewatch.Init(dir, pantry))
	db = must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	must(db.Exec(context.Background(), `INSERT INTO items VALUES ('home', 'eggs', 12)`))
	return db, func() { db.Close(); os.RemoveAll(dir) }
}

func ExampleOpen() {
	dir := must(os.MkdirTemp("", "pantry"))
	defer os.RemoveAll(dir)

	options := tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true}
	db, err := tidewatch.Open(dir, options)
	if errors.Is(err, tidewatch.ErrNotFound) { // the app's first run
		must(tidewatch.Init(dir, pantry))
		db, err = tidewatch.Open(dir, options)
	}
	if err != nil {
		panic(err)
	}
	defer db.Close()
	fmt.Println(db.Ready(context.Background()))
	// Output: <nil>
}

func ExampleDB_Exec() {
	db, remove := openPantry()
	defer remove()
	ctx := context.Background()

	result := must(db.Exec(ctx, `INSERT INTO items VALUES ('home', ?, ?)`, "tea", 1))
	fmt.Println(result.RowsAffected, "row,", must(db.Op(ctx, *result.Op)).Status)

	_, err := db.Exec(ctx, `INSERT INTO items VALUES ('home', 'tea', 2)`)
	fmt.Println("there already:", errors.Is(err, tidewatch.ErrConstraint))
	// Output:
	// 1 row, live
	// there already: true
}

// A request id makes it safe to repeat a write whose answer was lost.
func ExampleDB_Write() {
	db, remove := openPantry()
	defer remove()
	ctx := context.Background()

	bake := tidewatch.Transaction{RequestID: "order-17", Statements: []tidewatch.Statement{
		{SQL: `UPDATE items SET count = count - ? WHERE name = 'eggs'`, Args: []any{3}},
		{SQL: `INSERT INTO items VALUES ('home', 'cake', 1)`},
	}}
	first, again := must(db.Write(ctx, bake)), must(db.Write(ctx, bake))
	fmt.Println(*first.Op == *again.Op, must(db.Query(ctx, `SELECT name, count FROM items ORDER BY name`)).Rows)
	// Output: true [["cake" 1] ["eggs" 9]]
}

func ExampleDB_Query() {
	db, remove := openPantry()
	defer remove()

	answer := must(db.Query(context.Background(), `SELECT name, count FROM items WHERE kitchen = ?`, "home"))
	for _, row := range answer.Rows {
		fmt.Println(row[0].Text(), row[1].Int())
	}
	// Output: eggs 12
}

func ExampleDB_Subscribe() {
	db, remove := openPantry()
	defer remove()
	ctx := context.Background()

	for update, err := range db.Subscribe(ctx, tidewatch.Query{SQL: `SELECT name, count FROM items`}) {
		if err != nil {
			panic(err)
		}
		if !update.Reset {
			fmt.Println("removed", update.Removed, "added", update.Added)
			break
		}
		fmt.Println("at first", update.Answer.Rows)
		must(db.Exec(ctx, `UPDATE items SET count = count - 1`)) // here, or on any other device
	}
	// Output:
	// at first [["eggs" 12]]
	// removed [["eggs" 12]] added [["eggs" 11]]
}

// phoneKey is what DeviceKey returned on another device.
var phoneKey = must(tidewatch.ParseKey("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"))

func ExampleDB_Grant() {
	db, remove := openPantry()
	defer remove()
	ctx := context.Background()

	must(db.Grant(ctx, tidewatch.Grant{Key: phoneKey, Role: "cook", Scope: "home"}))
	fmt.Println(must(db.Query(ctx, `SELECT role, scope FROM tidewatch_grants WHERE key = ?`, phoneKey)).Rows)
	// Output: [["cook" "home"]]
}

// A phone was stolen four hours ago.
func ExampleDB_Revoke() {
	db, remove := openPantry()
	defer remove()
	ctx := context.Background()
	must(db.Grant(ctx, tidewatch.Grant{Key: phoneKey, Role: "cook", Scope: "home"}))

	revoked := must(db.Revoke(ctx, tidewatch.Revocation{Key: phoneKey, Since: time.Now().Add(-4 * time.Hour)}))

	// It turns up under the sofa. Whatever was cancelled comes back.
	_, err := db.Do(ctx, tidewatch.Action{Withdraw: revoked.Op})
	fmt.Println(err)
	// Output: <nil>
}

func ExampleDB_Status() {
	db, remove := openPantry()
	defer remove()

	status := must(db.Status()) // replicas with the same StateHash show the same tables
	fmt.Println(status.Position, "operations,", len(status.Peers), "peers, ready:", status.Ready)
	// Output: 2 operations, 0 peers, ready: true
}
