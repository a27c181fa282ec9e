package tidewatch_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: what arrives during an interactive transaction "merges with it as a concurrent write does".
// docs/guarantees.md: if one device deletes a parent and inserts its key again, while another inserts a child
// of the old one, "the new parent does not inherit it".
func TestBugTransactionChildGetsNewParent(t *testing.T) {
	knownbug.Expect(t, "transaction-child-gets-new-parent")
	const schema = `
		CREATE ROLE member GRANTED BY founder;
		CREATE TABLE beds (id TEXT PRIMARY KEY, patient TEXT);
		CREATE TABLE doses (id TEXT PRIMARY KEY, bed TEXT REFERENCES beds ON DELETE CASCADE);
		CREATE POLICY anyone ON beds USING (has_role('member'));`
	for name, arrivesMeanwhile := range map[string]bool{"control: it arrives after the commit": false, "it arrives before the commit": true} {
		t.Run(name, func(t *testing.T) {
			ctx := t.Context()
			a := txNewParentFound(t, schema)
			must(a.Exec(ctx, `INSERT INTO beds VALUES ('7', 'Ann')`))
			b := txNewParentEnrol(t, a)
			must(b.Exec(ctx, `DELETE FROM beds`))
			must(b.Exec(ctx, `INSERT INTO beds VALUES ('7', 'Bob')`))

			tx := must(a.Begin(ctx))
			defer tx.Rollback()
			must(tx.Exec(ctx, `INSERT INTO doses SELECT 'insulin', id FROM beds WHERE patient = 'Ann'`))
			if arrivesMeanwhile {
				txNewParentSend(t, b, a)
			}
			if _, err := tx.Commit(); errors.Is(err, tidewatch.ErrOverloaded) || errors.Is(err, tidewatch.ErrConstraint) {
				return // to refuse it is right too
			} else if err != nil {
				t.Fatal(err)
			}
			txNewParentSend(t, b, a)
			if got := txNewParentRows(t, a, `SELECT doses.id, patient FROM doses JOIN beds ON beds.id = bed`); got != "[]" {
				t.Fatalf("the child of the old parent shows under the new one: %s", got)
			}
		})
	}
}

// txNewParentFound founds a database that stays off the network.
func txNewParentFound(t *testing.T, schema string) *tidewatch.DB {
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

// txNewParentEnrol starts another device, with the role member in every scope. It stays off the network too.
func txNewParentEnrol(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "member", Scope: "*"}))
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: must(founder.Status()).DB, Offline: true, NoDiscovery: true}))
	t.Cleanup(func() { db.Close() })
	txNewParentSend(t, founder, db)
	return db
}

// txNewParentSend carries all of one device's operations to another, and waits until they show.
func txNewParentSend(t *testing.T, from, to *tidewatch.DB) {
	t.Helper()
	var file bytes.Buffer
	must(0, from.Export(t.Context(), &file, tidewatch.Holdings{}))
	if report := must(to.Import(t.Context(), &file, 0, nil)); report.Refused > 0 {
		t.Fatalf("%+v", report)
	}
	must(to.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: must(from.Status()).Heads}))
}

func txNewParentRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
