package sandbox

import "testing"

// A statement has ten seconds, so a delete that searches nothing must not spend them on the row's words.
// SQLite counts each page that the index writes as a changed row.
func TestADeleteDoesNotRedoTheIndexingOfAWordyRow(t *testing.T) {
	f := newFixture(t)
	indexed, err := Extend(f.catalog, `CREATE VIRTUAL TABLE search USING fts5(body, content = 'notes', content_rowid = 'id')`)
	must(t, err)
	f.commit(`WITH RECURSIVE word(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM word LIMIT 60000)
		INSERT INTO notes SELECT 2, group_concat(n, ' ') FROM word`)
	f.reshape(indexed)
	workOf := func(sql string) int64 {
		s := f.begin()
		defer s.Close()
		before := s.conn.db.TotalChanges()
		_, err := execAll(t.Context(), s, sql+"; SAVEPOINT flushed")
		must(t, err)
		return s.conn.db.TotalChanges() - before
	}
	if short, wordy := workOf(`DELETE FROM notes WHERE id = 1`), workOf(`DELETE FROM notes WHERE id = 2`); wordy > 2*short {
		t.Errorf("deleting one word makes %d changes, and deleting 60,000 makes %d", short, wordy)
	}
}

func TestASearchFindsNoStaleCopyOfALongRow(t *testing.T) {
	f := newFixture(t)
	indexed, err := Extend(f.catalog, `CREATE VIRTUAL TABLE search USING fts5(body, content = 'notes', content_rowid = 'id')`)
	must(t, err)
	f.commit(`INSERT INTO notes VALUES (2, replace(hex(zeroblob(20000)), '00', 'soup '))`)
	f.reshape(indexed)
	const purge = `CREATE VIEW purge AS SELECT 1 AS id; CREATE TRIGGER purges INSTEAD OF INSERT ON purge BEGIN
		DELETE FROM notes WHERE id = new.id; SELECT RAISE(ABORT, 'the trigger finds a stale copy') FROM search('soup'); END;`
	const shorten = `UPDATE notes SET body = 'bread' WHERE id = 2;`
	for sql, want := range map[string]string{
		`DELETE FROM notes WHERE id = 2`:                                     "/",
		purge + `INSERT INTO purge VALUES (2)`:                               "/",
		`UPDATE notes SET id = 3 WHERE id = 2`:                               "3/",
		`REPLACE INTO notes VALUES (2, 'bread')`:                             "/2",
		shorten:                                                              "/2",
		shorten + `UPDATE notes SET body = 'soup, bread' WHERE id = 2`:       "2/2",
		shorten + `CREATE TABLE later (a TEXT)`:                              "/2",
		shorten + `SAVEPOINT s; SELECT * FROM search('soup'); ROLLBACK TO s`: "/2",
		`SAVEPOINT s;` + shorten + `ROLLBACK TO s`:                           "2/",
	} {
		s := f.begin()
		_, err := execAll(t.Context(), s, sql)
		must(t, err)
		found, err := s.Run(t.Context(), Statement{SQL: `SELECT concat((SELECT rowid FROM search('soup')), '/', (SELECT rowid FROM search('bread')))`})
		must(t, err)
		if got := found.Rows[0][0].Text(); got != want {
			t.Errorf("after %s, the rows with soup and with bread are %s, want %s", sql, got, want)
		}
		s.Close()
	}
}
