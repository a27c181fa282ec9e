package tidewatch_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// docs/schema.md: where SQLite's function would fail on a value, "if a liar, or a device that has not
// heard of the migration, writes it all the same, the function gives NULL".
//
// SQLite's date functions read their argument up to its first NUL, and the guard compares all of it.
// So "now" and a NUL gets past the guard, and the fold fails on every replica and at every start.
func TestBugDateGuardHaltsEveryReplica(t *testing.T) {
	knownbug.Expect(t, "date-guard-halts")
	const roles = `CREATE ROLE volunteer GRANTED BY founder ALLOWANCE 4 MB;
		CREATE POLICY report ON reports USING (has_role('volunteer'));`
	const dated = `CREATE TABLE reports (id INTEGER PRIMARY KEY, seen DATETIME); CREATE INDEX by_day ON reports (date(seen))`
	const inJSON = `CREATE TABLE reports (id INTEGER PRIMARY KEY, data TEXT CHECK (json_valid(data)), day TEXT AS (date(data ->> 'seen')))`
	for _, c := range []struct {
		name, table string
		value       op.Value
	}{
		{"control", dated, op.Blob([]byte("now"))},
		{"a blob in a DATETIME column", dated, op.Blob([]byte("now\x00"))},
		{"control in JSON", inJSON, op.Text(`{"seen":"now"}`)},
		{"an escape in JSON", inJSON, op.Text(`{"seen":"now\u0000"}`)},
	} {
		t.Run(c.name, func(t *testing.T) {
			db, dir := dateGuardFound(t, roles+c.table)
			insert := op.Change{Verb: op.Insert, Key: []op.Value{op.Int(1)}, Sets: []op.Set{{Column: 1, Value: c.value}}}
			dateGuardSurvives(t, db, dir, dateGuardLiar(t, db)(insert), `SELECT * FROM reports`)
		})
	}
}

// dateGuardLiar enrols a key as a volunteer. It returns a function with which that key signs changes
// that no SQL has vetted, as an export file.
func dateGuardLiar(t *testing.T, db *tidewatch.DB) func(changes ...op.Change) []byte {
	t.Helper()
	signer := ledgertest.Signer("liar", t.Name())
	granted := must(db.Grant(t.Context(), tidewatch.Grant{Key: signer.Key(), Role: "volunteer", Scope: "north"}))
	var history bytes.Buffer
	must(0, db.Export(t.Context(), &history, tidewatch.Holdings{}))
	for r := opfile.NewReader(&history); ; {
		o, err := r.Next()
		if err != nil {
			break
		}
		ledgertest.Know(o)
	}
	author := &ledgertest.Author{Signer: signer, DB: must(db.Status()).DB, Uses: []op.GrantRef{{Op: *granted.Op}}}
	return func(changes ...op.Change) []byte {
		var file bytes.Buffer
		w := opfile.NewWriter(&file, author.DB)
		must(0, w.Write(author.Next(op.Rows(changes)).Op()))
		must(0, w.Close())
		return file.Bytes()
	}
}

// dateGuardSurvives imports a file, and demands that the replica answers afterwards, and after a restart too.
func dateGuardSurvives(t *testing.T, db *tidewatch.DB, dir string, file []byte, query string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	report, err := db.Import(ctx, bytes.NewReader(file), 0, nil)
	t.Logf("import: %+v, %v", report, err)
	if _, err := db.Query(ctx, query); err != nil {
		t.Errorf("after the import: %v", err)
	}
	db.Close()
	if db, err = tidewatch.Open(dir, tidewatch.Options{Offline: true}); err != nil {
		t.Fatalf("the replica cannot start again: %v", err)
	}
	defer db.Close()
	ctx, cancel = context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if err = db.Ready(ctx); err == nil {
		_, err = db.Query(ctx, query)
	}
	if err != nil {
		t.Fatalf("after a restart: %v", err)
	}
}

func dateGuardFound(t *testing.T, schema string) (*tidewatch.DB, string) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}
