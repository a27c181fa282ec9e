package tidewatch_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// docs/guarantees.md says that while an observer's or a volunteer's key is stolen, honest writes are "hardly slower".
//
// SQLite's trim takes the product of its arguments' lengths, and the fold computes every generated column and index
// with no limit on time. One valid insert holds up every write on every replica. The two values here have 40 KiB
// each, so that the test ends. At the 500 KiB that one operation has room for, it takes 156 times as long.
func TestBugOneInsertHoldsUpTheFoldThroughTrim(t *testing.T) {
	knownbug.Expect(t, "quadratic-fold")
	const size = 40 << 10
	// longestWait imports a liar's insert, and returns the longest that a local write took meanwhile.
	longestWait := func(body string) (longest time.Duration) {
		dir := t.TempDir()
		if _, err := tidewatch.Init(dir, `CREATE ROLE volunteer GRANTED BY founder ALLOWANCE 4 MB;
			CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT, padding TEXT, bare AS (trim(body, padding)));
			CREATE TABLE shelters (id INTEGER PRIMARY KEY, name TEXT);
			CREATE POLICY note ON notes USING (has_role('volunteer'))`); err != nil {
			return 0 // To refuse the schema is right too.
		}
		db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
		defer db.Close()
		file := quadraticFoldLiar(t, db, op.Change{Verb: op.Insert, Key: []op.Value{op.Int(1)}, Sets: []op.Set{
			{Column: 1, Value: op.Text(body)}, {Column: 2, Value: op.Text(strings.Repeat("b", size) + "a")},
		}})
		imported := make(chan error, 1)
		go func() { imported <- second(db.Import(t.Context(), bytes.NewReader(file), 0, nil)) }()
		for done := false; !done; time.Sleep(20 * time.Millisecond) {
			done = len(imported) > 0
			began := time.Now()
			if _, err := db.Exec(t.Context(), `INSERT INTO shelters (name) VALUES ('gym')`); err != nil {
				t.Errorf("an honest write: %v", err)
			}
			longest = max(longest, time.Since(began))
		}
		return longest
	}
	control, hostile := longestWait(strings.Repeat("c", size)), longestWait(strings.Repeat("a", size))
	if hostile > max(3*time.Second, 20*control) {
		t.Errorf("one insert of %d KB held up a write to another table for %v; a harmless one of that size, for %v", 2*size>>10, hostile, control)
	}
}

// quadraticFoldLiar enrols a key as a volunteer, and returns an export file in which it signs a change that no SQL has vetted.
func quadraticFoldLiar(t *testing.T, db *tidewatch.DB, change op.Change) []byte {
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
