package schemas_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const indexedPosts = `CREATE TABLE posts (slug TEXT PRIMARY KEY, body TEXT); CREATE VIRTUAL TABLE search USING fts5(body, content = 'posts')`

func TestAWriteMayPickRowsByTheRowIDOfAnIndex(t *testing.T) {
	db := Found(t, indexedPosts+`; CREATE TABLE alerts (slug TEXT);
		CREATE VIEW hits AS SELECT p.* FROM (SELECT rowid, rank FROM search('flood')) f JOIN posts p ON p.rowid = f.rowid`)
	Play(t, db, `INSERT INTO posts VALUES ('z', 'z'), ('y', 'y'), ('x', 'x'), ('w', 'w'), ('v', 'v')
		WITH h (id) AS (SELECT rowid FROM search('x')) UPDATE posts SET body = NULL WHERE rowid IN h
		WITH h AS (SELECT rowid id FROM search('y')) UPDATE posts SET body = NULL WHERE rowid IN h
		WITH h AS (SELECT rowid FROM search('z') UNION SELECT rowid FROM search('v')) UPDATE posts SET body = NULL WHERE rowid IN h
		SELECT slug FROM posts WHERE body NOTNULL => [["w"]]
		CREATE TRIGGER alert AFTER INSERT ON posts BEGIN INSERT INTO alerts SELECT slug FROM hits; END
		INSERT INTO posts VALUES ('river', 'flood')
		INSERT INTO posts VALUES ('town', 'dry')
		SELECT DISTINCT slug FROM alerts => [["river"]]
		WITH h (id) AS (SELECT rowid FROM search('w OR dry')) DELETE FROM posts WHERE rowid IN h
		SELECT slug FROM posts WHERE body NOTNULL => [["river"]]`)
}

// Whatever a query makes of a rowid within a transaction, it makes the same of it after the commit.
func TestARowIDStaysTheSameWhenItIsSaved(t *testing.T) {
	const numbered = `SELECT group_concat(rowid || slug, ' ') FROM (SELECT rowid, slug FROM posts ORDER BY rowid)`
	queries := []string{
		numbered,
		`SELECT * FROM search_content`,
		`SELECT max(rowid), json_object('id', min(_rowid_)) FROM search`,
		`SELECT (SELECT * FROM (SELECT rowid FROM posts WHERE body = 'z')) + 0`,
		`SELECT * FROM (SELECT rowid, slug FROM posts) FULL JOIN (SELECT rowid FROM search) USING (rowid) ORDER BY 1`,
		`SELECT value, slug FROM posts, generate_series(posts.rowid, posts.rowid) ORDER BY 1`,
		`SELECT slug, search.rowid FROM search('z OR a OR m') JOIN posts ON posts.rowid = search.rowid ORDER BY 1`,
	}
	for writes, want := range map[string]string{
		``:                                       "1old 2zebra 3apple",
		`REPLACE INTO posts VALUES ('old', 'm')`: "2zebra 3apple 4old",
		`UPDATE posts SET slug = 'an ' || slug`:  "1an old 2an zebra 3an apple",
		"DELETE FROM posts\nINSERT INTO posts VALUES ('b', 'z'), ('old', 'a')":                            "1b 2old",
		"SAVEPOINT s\nDELETE FROM posts\nINSERT INTO posts VALUES ('old', '')\nROLLBACK TO s":             "1old 2zebra 3apple",
		"ALTER TABLE posts ADD seen INT\nINSERT INTO posts VALUES ('m', 'm', 1)":                          "1old 2zebra 3apple 4m",
		"ALTER TABLE posts ADD spare\nDELETE FROM posts WHERE slug = 'old'\nALTER TABLE posts DROP spare": "2zebra 3apple",
	} {
		t.Run(writes, func(t *testing.T) {
			t.Parallel()
			db := Found(t, indexedPosts)
			Play(t, db, `INSERT INTO posts VALUES ('old', 'o')`)
			session := db.Session()
			defer session.Close()
			ask := func() (answers string) {
				for _, sql := range queries {
					answers += fmt.Sprintln(must(session.Run(t.Context(), sql)).Rows)
				}
				return answers
			}
			script := "BEGIN\nINSERT INTO posts VALUES ('zebra', 'z'), ('apple', 'a')\n" + writes
			for sql := range strings.Lines(script) {
				must(session.Run(t.Context(), sql))
			}
			unsaved := ask()
			must(session.Run(t.Context(), "COMMIT"))
			if saved := ask(); saved != unsaved {
				t.Errorf("the transaction saw\n%sand after the commit there is\n%s", unsaved, saved)
			}
			Play(t, db, numbered+` => [["`+want+`"]]`)
		})
	}
}

func TestAStoredRowIDNamesTheRowThatItsTransactionMeant(t *testing.T) {
	Play(t, Found(t, indexedPosts+`; CREATE TABLE marks (n INT); CREATE VIEW v AS SELECT rowid AS id, slug FROM posts;
		CREATE TRIGGER mark INSTEAD OF DELETE ON v BEGIN INSERT INTO marks VALUES (old.id); END`), `BEGIN
		INSERT INTO posts VALUES ('zebra', 'z'), ('apple', 'a') RETURNING rowid => [[1] [2]]
		DELETE FROM v WHERE slug = 'zebra'
		COMMIT
		SELECT slug FROM posts JOIN marks ON n = posts.rowid => [["zebra"]]
		INSERT INTO posts (oid, slug) VALUES (7, 'yak') => !cannot be set
		UPDATE posts SET rowid = 88 WHERE slug = 'apple' => !cannot be set`)
}

func TestRowsThatArriveDuringATransactionLeaveItItsRowIDs(t *testing.T) {
	for name, test := range map[string]struct{ before, want string }{
		"beside its own rows": {`INSERT INTO posts VALUES ('own', 'o')`, `[[-1 "apple"] [1 "own"] [2 "zebra"]]`},
		"in an empty table":   {`DELETE FROM posts`, `[[-1 "apple"] [1 "zebra"]]`},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoFounders(t, indexedPosts)
			Play(t, a, test.before)
			Play(t, b, `INSERT INTO posts VALUES ('apple', 'a')`)
			commitAround(t, a, `INSERT INTO posts VALUES ('zebra', 'z')`, b)
			Play(t, a, `SELECT rowid, slug FROM posts ORDER BY 1 => `+test.want+`
				SELECT slug FROM search('a OR z') JOIN posts ON posts.rowid = search.rowid ORDER BY 1 => [["apple"] ["zebra"]]`)
		})
	}
	t.Run("under the same number", func(t *testing.T) {
		a, b := twoFounders(t, indexedPosts)
		Play(t, b, `INSERT INTO posts VALUES ('first', ''), ('second', '')`)
		exchange(t, a, b)
		Play(t, a, `DELETE FROM posts WHERE rowid = -1`)
		exchange(t, a, b)
		Play(t, b, "DELETE FROM posts")
		session := a.Session()
		defer session.Close()
		must(session.Run(t.Context(), "BEGIN"))
		given := must(session.Run(t.Context(), `INSERT INTO posts VALUES ('zebra', 'z') RETURNING rowid`)).Rows
		foldFile(t, a, historyOf(t, b))
		Play(t, b, `INSERT INTO posts VALUES ('apple', 'a')`)
		foldFile(t, a, historyOf(t, b))
		must(session.Run(t.Context(), "COMMIT"))
		Play(t, a, fmt.Sprintf("SELECT rowid FROM search('z') => %v\n", given)+
			`SELECT rowid FROM posts WHERE slug = 'zebra' => [[-1]]
			SELECT slug FROM search('a') JOIN posts ON posts.rowid = search.rowid => [["apple"]]`)
	})
}

// commitAround has a device receive another's history between a write and its COMMIT.
func commitAround(t *testing.T, db *tidewatch.DB, write string, other *tidewatch.DB) {
	t.Helper()
	session := db.Session()
	defer session.Close()
	must(session.Run(t.Context(), "BEGIN"))
	must(session.Run(t.Context(), write))
	foldFile(t, db, historyOf(t, other))
	must(session.Run(t.Context(), "COMMIT"))
}
