package node

import (
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugLocalRowIDsOutlastACrashDuringARebuild(t *testing.T) {
	knownbug.Expect(t, "rowids-change")
	const query = `SELECT rowid, slug FROM posts ORDER BY slug`
	h := withRows(t, 1)
	must(h.Execute(h.ctx(), statementsOf(`CREATE TABLE posts (slug TEXT PRIMARY KEY); CREATE VIRTUAL TABLE search USING fts5(slug, content = 'posts')`), nil, ""))
	h.migrateAndHold(`ALTER TABLE site DROP COLUMN spare`)
	must(h.answer(h.ctx(), `INSERT INTO posts VALUES ('flood')`))
	want := must(h.answer(h.ctx(), query))
	again := startHost(t, h.fs.Crash(rand.New(rand.NewPCG(1, 1))), Config{Signer: h.config.Signer, Offline: true, standInBytes: 1})
	if got := must(again.answer(again.ctx(), query)); got != want {
		t.Errorf("after the crash the rows are %s, want %s", got, want)
	}
}
