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

// The evaluator reads a blob as the text of a JSON document, and SQLite reads this one as JSONB, which
// is malformed. So the row passes CHECK (json_valid(data)) here, though SQLite says that it fails.
func TestBugABlobGetsPastCheckJSONValid(t *testing.T) {
	knownbug.Expect(t, "json-check-blob")
	const roles = `CREATE ROLE volunteer GRANTED BY founder ALLOWANCE 4 MB;
		CREATE POLICY own ON settings USING (has_role('volunteer'));`
	insert := op.Change{Verb: op.Insert, Key: []op.Value{op.Int(1)}, Sets: []op.Set{{Column: 1, Value: op.Blob([]byte("false  "))}}}

	// docs/guarantees.md: "Every read satisfies the schema: types, NOT NULL, each CHECK".
	t.Run("the CHECK is broken", func(t *testing.T) {
		db, _ := jsonCheckBlobFound(t, roles+`CREATE TABLE settings (id INTEGER PRIMARY KEY, data JSON CHECK (json_valid(data)))`)
		file := jsonCheckBlobLiar(t, db)(insert)
		must(db.Import(t.Context(), bytes.NewReader(file), 0, nil))
		wantRows(t, `[[0]]`, must(db.Query(t.Context(), `SELECT count(*) FROM settings WHERE NOT json_valid(data)`)))
	})
	// That CHECK takes the guard off the column's JSON functions.
	t.Run("the fold halts", func(t *testing.T) {
		db, dir := jsonCheckBlobFound(t, roles+`CREATE TABLE settings (id INTEGER PRIMARY KEY, data JSON CHECK (json_valid(data)), value AS (data ->> '$'))`)
		jsonCheckBlobSurvives(t, db, dir, jsonCheckBlobLiar(t, db)(insert), `SELECT * FROM settings`)
	})
}

// jsonCheckBlobLiar enrols a key as a volunteer. It returns a function with which that key signs changes
// that no SQL has vetted, as an export file.
func jsonCheckBlobLiar(t *testing.T, db *tidewatch.DB) func(changes ...op.Change) []byte {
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

// jsonCheckBlobSurvives imports a file, and demands that the replica answers afterwards, and after a restart too.
func jsonCheckBlobSurvives(t *testing.T, db *tidewatch.DB, dir string, file []byte, query string) {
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

func jsonCheckBlobFound(t *testing.T, schema string) (*tidewatch.DB, string) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}
