package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugOnlyATableThatIsReadCountsAsCopied(t *testing.T) {
	knownbug.Expect(t, "copy-check-misreads-names")
	const tables = `CREATE TABLE tags (name TEXT PRIMARY KEY); CREATE TABLE posts (id INTEGER PRIMARY KEY, tags TEXT)`
	play(t, found(t, tables), `BEGIN
		UPDATE posts SET tags = lower(tags)
		DROP TABLE tags`)
	play(t, found(t, tables), `BEGIN
		UPDATE posts SET tags = (SELECT name FROM 'tags')
		DROP TABLE tags => !seems to be a copy`)
}
