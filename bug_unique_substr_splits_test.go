package tidewatch_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// docs/guarantees.md: "Two honest replicas that hold the same set show the same rows and the same state
// hash, whatever the order of arrival".
//
// For a start of -2^63, SQLite's substr leaves out the last character, and the evaluator's does not. The fold
// then takes two rows to have different values and SQLite's index takes them to have one, so INSERT OR REPLACE
// deletes whichever came first. The state hash has both.
func TestBugAUniqueOnSubstrSplitsReplicas(t *testing.T) {
	knownbug.Expect(t, "unique-substr-splits")
	for name, start := range map[string]int64{"control": -1000, "far before the text": math.MinInt64} {
		t.Run(name, func(t *testing.T) {
			a := found(t, `CREATE ROLE volunteer GRANTED BY founder ALLOWANCE 4 MB;
				CREATE TABLE phones (id INTEGER PRIMARY KEY, number TEXT, local_from INTEGER);
				CREATE UNIQUE INDEX by_local ON phones (substr(number, local_from));
				CREATE POLICY own ON phones USING (has_role('volunteer'))`)
			first, second := substrSplitsLiar(t, a, 1), substrSplitsLiar(t, a, 2)
			b := substrSplitsPeer(t, a)
			insert := func(id int64, number string) op.Change {
				return op.Change{Verb: op.Insert, Key: []op.Value{op.Int(id)}, Sets: []op.Set{{Column: 1, Value: op.Text(number)}, {Column: 2, Value: op.Int(start)}}}
			}
			x, y := first(insert(1, "111")), second(insert(2, "112"))
			var shown []string
			for db, files := range map[*tidewatch.DB][][]byte{a: {x, y}, b: {y, x}} {
				var rows tidewatch.Rows
				for _, file := range files {
					must(db.Import(t.Context(), bytes.NewReader(file), 0, nil))
					must(0, db.Ready(t.Context()))
					rows = must(db.Query(t.Context(), `SELECT id, number FROM phones ORDER BY id`))
				}
				shown = append(shown, fmt.Sprint(rows.Rows))
			}
			exchange(t, a, b) // which finds that the state hashes are equal
			if shown[0] != shown[1] {
				t.Fatalf("with the same operations and the same hash, one replica shows %s and the other %s", shown[0], shown[1])
			}
		})
	}
}

// substrSplitsLiar enrols a key as a volunteer. It returns a function with which that key signs changes
// that no SQL has vetted, as an export file.
func substrSplitsLiar(t *testing.T, db *tidewatch.DB, n int) func(changes ...op.Change) []byte {
	t.Helper()
	signer := ledgertest.Signer("liar", t.Name(), n)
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

// substrSplitsPeer enrols a second device, and gives it the history.
func substrSplitsPeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
