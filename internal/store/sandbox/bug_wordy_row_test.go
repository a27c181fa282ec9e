package sandbox

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A statement has ten seconds, so a delete that searches nothing must not spend them on the row's words.
// SQLite counts each page that the index writes as a changed row.
func TestBugADeleteRedoesTheIndexingOfAWordyRow(t *testing.T) {
	knownbug.Expect(t, "wordy-row-cannot-be-deleted")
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
