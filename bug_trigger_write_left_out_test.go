package tidewatch_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: what a trigger does "becomes ordinary changes in the same operation", and a clash gives "each
// device's effects, merged like any writes". Of two updates of a column, "the later value" shows. A statement's own
// SET is written even if the value is the same, and a trigger's is not.
func TestBugTriggerWriteLeftOut(t *testing.T) {
	knownbug.Expect(t, "trigger-write-left-out")
	const tables = `
		CREATE ROLE member GRANTED BY founder;
		CREATE TABLE roads (id TEXT PRIMARY KEY, state TEXT, edited_by TEXT);`
	const schema = tables + `
		CREATE POLICY anyone ON roads USING (has_role('member'));
		CREATE TABLE reports (id INTEGER PRIMARY KEY, road TEXT, state TEXT);
		CREATE TRIGGER latest AFTER INSERT ON reports BEGIN UPDATE roads SET state = new.state WHERE id = new.road; END;`
	for name, sql := range map[string]string{
		"control: the statement sets it": `UPDATE roads SET state = 'flooded'`,
		"a trigger sets it":              `INSERT INTO reports (road, state) VALUES ('A1', 'flooded')`,
	} {
		t.Run(name, func(t *testing.T) {
			a := triggerLeftOutFound(t, schema)
			must(a.Exec(t.Context(), `INSERT INTO roads VALUES ('A1', 'flooded', NULL)`))
			b := triggerLeftOutEnrol(t, a)
			must(b.Exec(t.Context(), `UPDATE roads SET state = 'open'`))
			time.Sleep(5 * time.Millisecond) // so that the other write is the later
			must(a.Exec(t.Context(), sql))
			triggerLeftOutSend(t, b, a)
			if got := triggerLeftOutRows(t, a, `SELECT state FROM roads`); got != `[["flooded"]]` {
				t.Fatalf("the later write said flooded, and the road is %s", got)
			}
		})
	}

	t.Run("a trigger sets what a policy demands", func(t *testing.T) {
		a := triggerLeftOutFound(t, tables+`
			CREATE POLICY signed ON roads USING (has_role('member')) WITH CHECK (edited_by = author());
			CREATE TRIGGER sign AFTER UPDATE OF state ON roads BEGIN UPDATE roads SET edited_by = author() WHERE id = new.id; END;`)
		must(a.Exec(t.Context(), `INSERT INTO roads VALUES ('A1', 'open', NULL)`))
		b := triggerLeftOutEnrol(t, a)
		must(b.Exec(t.Context(), `UPDATE roads SET state = 'flooded'`))
		if _, err := b.Exec(t.Context(), `UPDATE roads SET state = 'open'`); err != nil {
			t.Fatalf("the same member's second update: %v", err)
		}
	})
}

// triggerLeftOutFound founds a database that stays off the network.
func triggerLeftOutFound(t *testing.T, schema string) *tidewatch.DB {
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

// triggerLeftOutEnrol starts another device, with the role member in every scope. It stays off the network too.
func triggerLeftOutEnrol(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "member", Scope: "*"}))
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: must(founder.Status()).DB, Offline: true, NoDiscovery: true}))
	t.Cleanup(func() { db.Close() })
	triggerLeftOutSend(t, founder, db)
	return db
}

// triggerLeftOutSend carries all of one device's operations to another, and waits until they show.
func triggerLeftOutSend(t *testing.T, from, to *tidewatch.DB) {
	t.Helper()
	var file bytes.Buffer
	must(0, from.Export(t.Context(), &file, tidewatch.Holdings{}))
	if report := must(to.Import(t.Context(), &file, 0, nil)); report.Refused > 0 {
		t.Fatalf("%+v", report)
	}
	must(to.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: must(from.Status()).Heads}))
}

func triggerLeftOutRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
