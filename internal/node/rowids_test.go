package node

import (
	"math/rand/v2"
	"testing"
)

func TestLocalRowIDsOutlastACrashDuringARebuild(t *testing.T) {
	const query = `SELECT rowid, slug FROM posts ORDER BY slug`
	h := withRows(t, 1)
	must(h.Execute(h.ctx(), statementsOf(`CREATE TABLE posts (slug TEXT PRIMARY KEY); CREATE VIRTUAL TABLE search USING fts5(slug, content = 'posts')`), nil, ""))
	h.migrateAndHold(`ALTER TABLE site DROP COLUMN spare`)
	must(h.answer(h.ctx(), `INSERT INTO posts VALUES ('flood'), ('dam')`))
	must(h.answer(h.ctx(), `INSERT INTO posts VALUES ('ebb')`))
	restart := func() {
		t.Helper()
		want := must(h.answer(h.ctx(), query))
		h = startHost(t, h.fs.Crash(rand.New(rand.NewPCG(1, 1))), Config{Signer: h.config.Signer, Offline: true, standInBytes: 1})
		if got := must(h.answer(h.ctx(), query)); got != want {
			t.Errorf("after the crash the rows are %s, want %s", got, want)
		}
	}
	restart()

	// Once the rebuild is over, the journal's numbers must not come back.
	h.eventually("the rebuild ends", func() bool { return !h.shown.Last().IsRebuilding() })
	must(h.answer(h.ctx(), `DELETE FROM posts WHERE slug = 'flood'`))
	must(h.answer(h.ctx(), `INSERT INTO posts VALUES ('flood')`))
	restart()
}
