package replica

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestRowIDsOutlastASharedCommitAndASpeculation(t *testing.T) {
	const posts = `CREATE TABLE posts (slug TEXT PRIMARY KEY); CREATE VIRTUAL TABLE search USING fts5(slug, content = 'posts')`
	fs := disktest.New()
	must(Found(fs, founder, op.Genesis{Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: posts}, epoch))
	d := openDevice(t, fs, founder)
	defer d.Close()
	wantNumbers := func() {
		t.Helper()
		result, _, err := d.latest.Query(t.Context(), sandbox.Statement{SQL: `SELECT posts.rowid, posts.slug FROM posts JOIN search ON search.rowid = posts.rowid AND search.slug = posts.slug ORDER BY 1`})
		if got, want := fmt.Sprint(must(result, err).Rows), `[[1 "old"] [2 "zebra"] [3 "apple"]]`; got != want {
			t.Fatalf("the rows are %s, want %s", got, want)
		}
	}
	d.exec(`INSERT INTO posts VALUES ('old')`)
	speculation := must(d.Speculate(bitmap.Set{}))
	must(0, d.group(&txn{sql: `INSERT INTO posts VALUES ('zebra'), ('yak')`}, &txn{sql: `DELETE FROM posts WHERE slug = 'yak'`}, &txn{sql: `INSERT INTO posts VALUES ('apple')`}))
	wantNumbers()

	must(0, speculation.Follow(t.Context(), d.latest))
	d.latest.Release()
	d.latest = must(d.ShowFrom(speculation, must(d.Commit(epoch))))
	wantNumbers()
}
