package tidewatch_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/guarantees.md: "Two honest replicas that hold the same set show the same rows and the same state
// hash, whatever the order of arrival".
//
// The evaluator fails on a || or a replace of more than 1 MiB, and Unique.Value takes that to mean that the row has
// no value. SQLite computes it, and puts the row in its index. So the fold hides neither of two rows that clash, and
// its INSERT OR REPLACE deletes whichever came first. Both devices here are honest, and use only SQL.
func TestBugALongTextInAPartialUniqueSplitsReplicas(t *testing.T) {
	knownbug.Expect(t, "long-text-in-unique-splits")
	for _, c := range []struct {
		name, where string
		size        int
	}{
		{"control", `replace(body, '&', '&amp;') <> ''`, 1000},
		{"concatenation", `body || ' ' || body <> ' '`, 512 << 10},
		{"replace", `replace(body, '&', '&amp;') <> ''`, 300 << 10},
	} {
		t.Run(c.name, func(t *testing.T) {
			a, _ := longUniqueFound(t, `CREATE ROLE volunteer GRANTED BY founder ALLOWANCE 4 MB;
				CREATE TABLE pages (id INTEGER PRIMARY KEY, slug TEXT, body TEXT);
				CREATE POLICY edit ON pages USING (has_role('volunteer'))`+
				`; CREATE UNIQUE INDEX by_slug ON pages (slug) WHERE `+c.where)
			b := longUniquePeer(t, a)
			text := strings.Repeat("&", c.size)
			for id, db := range []*tidewatch.DB{a, b} {
				if _, err := db.Exec(t.Context(), `INSERT INTO pages VALUES (?, 'gym', ?)`, id+1, text); err != nil {
					t.Skipf("the writer refuses it, and a liar's insert needs a test of its own: %v", err)
				}
			}
			exchange(t, a, b) // which finds that the state hashes are equal
			shown := func(db *tidewatch.DB) string {
				return fmt.Sprint(must(db.Query(t.Context(), `SELECT id, slug FROM pages ORDER BY id`)).Rows,
					" with ", must(db.Query(t.Context(), `SELECT count(*) FROM tidewatch_hidden`)).Rows, " hidden")
			}
			if shown(a) != shown(b) {
				t.Fatalf("with the same operations and the same hash, one replica shows %s and the other %s", shown(a), shown(b))
			}
		})
	}
}

// longUniqueFound founds a database that stays off the network.
func longUniqueFound(t *testing.T, schema string) (*tidewatch.DB, string) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}

// longUniquePeer enrols a second device as a volunteer, and gives it the history.
func longUniquePeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
