package tidewatch_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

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
