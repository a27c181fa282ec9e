package tidewatch_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: a SET that reads a counter is an addition, whose rivals "are kept", or else it is "refused".
// Only what "does not read the column" is a recount. Each statement here adds one to the counter, on a
// device that has not heard of another device's ten.
func TestBugIndirectCounterRecount(t *testing.T) {
	knownbug.Expect(t, "indirect-counter-recount")
	const schema = `
		CREATE ROLE member GRANTED BY founder;
		CREATE TABLE shelters (id TEXT PRIMARY KEY, guests COUNTER, copy AS (guests + 0));
		CREATE POLICY anyone ON shelters USING (has_role('member'));
		CREATE VIEW open_shelters AS SELECT id, guests FROM shelters;
		CREATE TRIGGER through INSTEAD OF UPDATE ON open_shelters BEGIN
			UPDATE shelters SET guests = new.guests WHERE id = old.id;
		END;
		CREATE VIEW doors AS SELECT id, guests, 0 AS arrived FROM shelters;
		CREATE TRIGGER arrival INSTEAD OF UPDATE ON doors BEGIN
			UPDATE shelters SET guests = old.guests + new.arrived WHERE id = old.id;
		END;`
	for name, sql := range map[string]string{
		"control: the table itself":      `UPDATE shelters SET guests = guests + 1`,
		"through an updatable view":      `UPDATE open_shelters SET guests = guests + 1`,
		"a view's old row, in a trigger": `UPDATE doors SET arrived = 1`,
		"a generated column, in a join":  `UPDATE shelters SET guests = other.copy + 1 FROM shelters AS other WHERE other.id = shelters.id`,
	} {
		t.Run(name, func(t *testing.T) {
			a := indirectCounterFound(t, schema)
			must(a.Exec(t.Context(), `INSERT INTO shelters VALUES ('gym', 100)`))
			b := indirectCounterEnrol(t, a)
			must(b.Exec(t.Context(), `UPDATE shelters SET guests = guests + 10`))
			time.Sleep(5 * time.Millisecond) // so that the other write is the later
			if _, err := a.Exec(t.Context(), sql); errors.Is(err, tidewatch.ErrSyntax) {
				return // to refuse it is right too
			} else if err != nil {
				t.Fatal(err)
			}
			indirectCounterSend(t, b, a)
			if got := indirectCounterRows(t, a, `SELECT guests FROM shelters`); got != "[[111]]" {
				t.Fatalf("100 guests, and 10 more, and 1 more, are %s", got)
			}
		})
	}
}

// indirectCounterFound founds a database that stays off the network.
func indirectCounterFound(t *testing.T, schema string) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	if _, err := tidewatch.Init(dir, schema); err != nil {
		t.Fatal(err)
	}
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true, NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

// indirectCounterEnrol starts another device, with the role member in every scope. It stays off the network too.
func indirectCounterEnrol(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "member", Scope: "*"}))
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: must(founder.Status()).DB, Offline: true, NoDiscovery: true}))
	t.Cleanup(func() { db.Close() })
	indirectCounterSend(t, founder, db)
	return db
}

// indirectCounterSend carries all of one device's operations to another, and waits until they show.
func indirectCounterSend(t *testing.T, from, to *tidewatch.DB) {
	t.Helper()
	var file bytes.Buffer
	must(0, from.Export(t.Context(), &file, tidewatch.Holdings{}))
	if report := must(to.Import(t.Context(), &file, 0, nil)); report.Refused > 0 {
		t.Fatalf("%+v", report)
	}
	must(to.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: must(from.Status()).Heads}))
}

func indirectCounterRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
