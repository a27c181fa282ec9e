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

// docs/guarantees.md: when one device sets name and another sets capacity, the result is "both". An upsert
// that takes its first ON CONFLICT clause must not also write the columns that only its second names.
func TestBugUpsertWritesOtherClause(t *testing.T) {
	knownbug.Expect(t, "upsert-writes-other-clause")
	const schema = `
		CREATE ROLE member GRANTED BY founder;
		CREATE TABLE people (id TEXT PRIMARY KEY, email TEXT UNIQUE, seen TEXT, note TEXT);
		CREATE POLICY anyone ON people USING (has_role('member'));`
	const upsert = `INSERT INTO people (id, email) VALUES ('ann', 'new@example.org') ON CONFLICT (id) DO UPDATE SET seen = 'today'`
	for name, sql := range map[string]string{
		"control: one clause": upsert,
		"two clauses":         upsert + ` ON CONFLICT (email) DO UPDATE SET note = 'duplicate'`,
	} {
		t.Run(name, func(t *testing.T) {
			a := upsertClausesFound(t, schema)
			must(a.Exec(t.Context(), `INSERT INTO people VALUES ('ann', 'ann@example.org', 'never', 'old')`))
			b := upsertClausesEnrol(t, a)
			must(b.Exec(t.Context(), `UPDATE people SET note = 'needs insulin'`))
			time.Sleep(5 * time.Millisecond) // so that the other write is the later
			if _, err := a.Exec(t.Context(), sql); errors.Is(err, tidewatch.ErrSyntax) {
				return // to refuse it is right too
			} else if err != nil {
				t.Fatal(err)
			}
			upsertClausesSend(t, b, a)
			if got, want := upsertClausesRows(t, a, `SELECT seen, note FROM people`), `[["today" "needs insulin"]]`; got != want {
				t.Fatalf("the row is %s, want %s", got, want)
			}
		})
	}
}

// upsertClausesFound founds a database that stays off the network.
func upsertClausesFound(t *testing.T, schema string) *tidewatch.DB {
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

// upsertClausesEnrol starts another device, with the role member in every scope. It stays off the network too.
func upsertClausesEnrol(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "member", Scope: "*"}))
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: must(founder.Status()).DB, Offline: true, NoDiscovery: true}))
	t.Cleanup(func() { db.Close() })
	upsertClausesSend(t, founder, db)
	return db
}

// upsertClausesSend carries all of one device's operations to another, and waits until they show.
func upsertClausesSend(t *testing.T, from, to *tidewatch.DB) {
	t.Helper()
	var file bytes.Buffer
	must(0, from.Export(t.Context(), &file, tidewatch.Holdings{}))
	if report := must(to.Import(t.Context(), &file, 0, nil)); report.Refused > 0 {
		t.Fatalf("%+v", report)
	}
	must(to.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: must(from.Status()).Heads}))
}

func upsertClausesRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
