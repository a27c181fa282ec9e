package calls_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAWriteMayPickRowsByTheRowIDOfAnIndex(t *testing.T) {
	knownbug.Expect(t, "rowid-join-refused")
	db := Found(t, indexedPosts+`; CREATE TABLE alerts (slug TEXT);
		CREATE VIEW hits AS SELECT p.* FROM (SELECT rowid, rank FROM search('flood')) f JOIN posts p ON p.rowid = f.rowid`)
	Play(t, db, `WITH h (id) AS (SELECT rowid FROM search('x')) UPDATE posts SET body = NULL WHERE rowid IN h
		WITH h AS (SELECT rowid id FROM search('x')) UPDATE posts SET body = NULL WHERE rowid IN h
		WITH h AS (SELECT rowid FROM search('x') UNION SELECT rowid FROM search('y')) UPDATE posts SET body = NULL WHERE rowid IN h
		CREATE TRIGGER alert AFTER INSERT ON posts BEGIN INSERT INTO alerts SELECT slug FROM hits; END
		INSERT INTO posts VALUES ('river', 'flood')`)
}

func TestBugNoQueryGivesARowIDThatChangesWhenItIsSaved(t *testing.T) {
	knownbug.Expect(t, "unsaved-rowid-gets-out")
	Play(t, Found(t, indexedPosts), `BEGIN
		INSERT INTO posts VALUES ('zebra', 'z'), ('apple', 'a')
		SELECT * FROM search_content => !name rows by their key
		SELECT (SELECT * FROM (SELECT rowid FROM posts)) + 0 => !name rows by their key
		SELECT * FROM (SELECT rowid, slug FROM posts) FULL JOIN (SELECT rowid FROM search) USING (rowid) => !name rows by their key`)
}

func TestBugADeleteFromAViewPassesNoUnsavedRowIDToItsTrigger(t *testing.T) {
	knownbug.Expect(t, "unsaved-rowid-gets-out")
	Play(t, Found(t, indexedPosts+`; CREATE TABLE marks (n INT); CREATE VIEW v AS SELECT rowid AS id FROM posts;
		CREATE TRIGGER mark INSTEAD OF DELETE ON v BEGIN INSERT INTO marks VALUES (old.id); END`), `BEGIN
		INSERT INTO posts VALUES ('zebra', 'z'), ('apple', 'a')
		DELETE FROM v => !name rows by their key`)
}
