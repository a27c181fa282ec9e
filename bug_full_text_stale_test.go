package tidewatch_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: a full-text index has no clashes, since it follows from the rows.
//
// In a column of no type, 5 and 5.0 are equal to the trigger that feeds the index, and are different
// texts to the index. A replica that sees the update by itself keeps the old text.
func TestBugAFullTextIndexMissesAnUpdateToAnEqualNumber(t *testing.T) {
	knownbug.Expect(t, "full-text-stale")
	for name, value := range map[string]string{"control": "6.0", "an equal number": "5.0"} {
		t.Run(name, func(t *testing.T) {
			founder := found(t, `CREATE ROLE volunteer GRANTED BY founder;
				CREATE TABLE facts (id INTEGER PRIMARY KEY, value);
				CREATE VIRTUAL TABLE search USING fts5(value, content = 'facts', content_rowid = 'id')`)
			play(t, founder, "INSERT INTO facts VALUES (1, 5)\nUPDATE facts SET value = "+value+"\n"+`SELECT typeof(value) FROM facts => [["real"]]`)
			phone := fullTextStalePeer(t, founder) // it takes both writes in one step
			const query = `SELECT rowid FROM search WHERE search MATCH '0'`
			here, there := fmt.Sprint(must(founder.Query(t.Context(), query)).Rows), fmt.Sprint(must(phone.Query(t.Context(), query)).Rows)
			if here != there {
				t.Fatalf("with the same operations, one replica finds %s and the other %s", here, there)
			}
		})
	}
}

// fullTextStalePeer enrols a second device, and gives it the history.
func fullTextStalePeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
