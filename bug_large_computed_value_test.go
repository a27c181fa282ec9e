package tidewatch_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// docs/schema.md: where SQLite's function would fail on a value, "if a liar, or a device that has not heard of the
// migration, writes it all the same, the function gives NULL".
//
// Nothing guards the size of what a generated column or an index computes. Past the writer's 256 MiB the fold fails, on
// every replica and at every start. Past a reader's 16 MiB the fold succeeds, and every query of the column fails.
func TestBugALargeComputedValueStopsTheFoldOrReads(t *testing.T) {
	knownbug.Expect(t, "large-computed-value")
	const wide = `'aaaaaaaaaaaaaaaa'`
	const twice = `replace(replace(body, 'a', ` + wide + `), 'a', ` + wide + `)`
	const thrice = `replace(` + twice + `, 'a', ` + wide + `)`
	for _, c := range []struct {
		name, derived string
		size          int
	}{
		{"control", `ALTER TABLE notes ADD COLUMN padded AS (` + thrice + `)`, 10},
		{"a column stops the fold", `ALTER TABLE notes ADD COLUMN padded AS (` + thrice + `)`, 512 << 10},
		{"an index stops the fold", `CREATE INDEX padded ON notes (length(` + thrice + `))`, 512 << 10},
		{"a column stops reads", `ALTER TABLE notes ADD COLUMN padded AS (length(` + twice + `))`, 100 << 10},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir := t.TempDir()
			if _, err := tidewatch.Init(dir, `CREATE ROLE volunteer GRANTED BY founder ALLOWANCE 4 MB;
				CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
				CREATE POLICY note ON notes USING (has_role('volunteer'));`+c.derived); err != nil {
				return // To refuse the schema is right too.
			}
			db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
			defer db.Close()
			file := largeComputedLiar(t, db, op.Change{
				Verb: op.Insert, Key: []op.Value{op.Int(1)}, Sets: []op.Set{{Column: 1, Value: op.Text(strings.Repeat("a", c.size))}},
			})
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			report, err := db.Import(ctx, bytes.NewReader(file), 0, nil)
			t.Logf("import: %+v, %v", report, err)
			if _, err := db.Query(ctx, `SELECT * FROM notes`); err != nil {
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
				_, err = db.Query(ctx, `SELECT * FROM notes`)
			}
			if err != nil {
				t.Fatalf("after a restart: %v", err)
			}
		})
	}
}

// largeComputedLiar enrols a key as a volunteer, and returns an export file in which it signs a change that no SQL has vetted.
func largeComputedLiar(t *testing.T, db *tidewatch.DB, change op.Change) []byte {
	t.Helper()
	signer := ledgertest.Signer("liar", t.Name())
	granted := must(db.Grant(t.Context(), tidewatch.Grant{Key: signer.Key(), Role: "volunteer", Scope: "north"}))
	var history, file bytes.Buffer
	must(0, db.Export(t.Context(), &history, tidewatch.Holdings{}))
	for r := opfile.NewReader(&history); ; {
		o, err := r.Next()
		if err != nil {
			break
		}
		ledgertest.Know(o)
	}
	author := &ledgertest.Author{Signer: signer, DB: must(db.Status()).DB, Uses: []op.GrantRef{{Op: *granted.Op}}}
	w := opfile.NewWriter(&file, author.DB)
	must(0, w.Write(author.Next(op.Rows{change}).Op()))
	must(0, w.Close())
	return file.Bytes()
}
