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
// SQLite's json_valid(x, 10) accepts a JSON5 number in hex that has more than 64 bits, and its
// json_extract then fails on it. The fold fails with it, on every replica and at every start.
func TestBugJSONGuardHaltsEveryReplica(t *testing.T) {
	knownbug.Expect(t, "json-guard-halts")
	const base = `CREATE ROLE volunteer GRANTED BY founder ALLOWANCE 4 MB;
		CREATE TABLE reports (id INTEGER PRIMARY KEY, data TEXT);
		CREATE POLICY report ON reports USING (has_role('volunteer'));`
	const column = `ALTER TABLE reports ADD COLUMN depth AS (data ->> 'depth')`
	const index = `CREATE INDEX by_depth ON reports (json_extract(data, '$.depth'))`
	const query = `SELECT * FROM reports`
	for name, data := range map[string]string{"control": `{"depth": not JSON`, "hex": `{"depth":0xFFFFFFFFFFFFFFFFF}`} {
		t.Run(name+"/a volunteer who lies", func(t *testing.T) {
			db, dir := jsonGuardFound(t, base+index)
			insert := op.Change{Verb: op.Insert, Key: []op.Value{op.Int(1)}, Sets: []op.Set{{Column: 1, Value: op.Text(data)}}}
			jsonGuardSurvives(t, db, dir, jsonGuardLiar(t, db)(insert), query)
		})
		t.Run(name+"/an honest device that has not heard of the migration", func(t *testing.T) {
			db, dir := jsonGuardFound(t, base)
			phone := jsonGuardPeer(t, db)
			must(db.Exec(t.Context(), column))
			must(phone.Exec(t.Context(), `INSERT INTO reports VALUES (1, ?)`, data))
			var file bytes.Buffer
			must(0, phone.Export(t.Context(), &file, tidewatch.Holdings{}))
			jsonGuardSurvives(t, db, dir, file.Bytes(), query)
		})
	}
}

// jsonGuardLiar enrols a key as a volunteer. It returns a function with which that key signs changes
// that no SQL has vetted, as an export file.
func jsonGuardLiar(t *testing.T, db *tidewatch.DB) func(changes ...op.Change) []byte {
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

// jsonGuardSurvives imports a file, and demands that the replica answers afterwards, and after a restart too.
func jsonGuardSurvives(t *testing.T, db *tidewatch.DB, dir string, file []byte, query string) {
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

func jsonGuardFound(t *testing.T, schema string) (*tidewatch.DB, string) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}

// jsonGuardPeer enrols a second device, and gives it the history.
func jsonGuardPeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
