package schemas_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// everyPrefix makes 32 terms of each word of rareWords.
const everyPrefix = `prefix = '5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32 33 34 35'`

// rareWords is a text of so many different words, each of 36 letters.
func rareWords(random *rand.Rand, count int) string {
	text := make([]byte, 37*count)
	for i := range text {
		if text[i] = byte('a' + random.IntN(26)); i%37 == 36 {
			text[i] = ' '
		}
	}
	return string(text)
}

// The writes are made by a phone that has not heard of the index, as a liar's could be.
func TestARowWithTooManyWordsStopsOnlyTheSearchesOfItsIndex(t *testing.T) {
	long.Test(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b TEXT, c TEXT, d TEXT, e TEXT, f TEXT)`)
	Play(t, founder, `INSERT INTO t (id, a) VALUES (1, 'water'), (2, 'soup')`)
	phone := volunteerOf(t, founder)
	for _, column := range "abcdef" {
		must(phone.Exec(t.Context(), fmt.Sprintf(`UPDATE t SET %c = ? WHERE id = 2`, column), "water "+rareWords(random, 14_000)))
	}
	Play(t, founder, `CREATE VIRTUAL TABLE search USING fts5(a, b, c, d, e, f, content = 't', content_rowid = 'id', `+everyPrefix+`)
		CREATE VIEW wet AS SELECT rowid FROM search('water')
		SELECT * FROM wet => [[1]]`)

	must(founder.Import(t.Context(), bytes.NewReader(historyOf(t, phone)), 0, nil))
	Play(t, founder, `SELECT count(f) FROM t => [[1]]
		SELECT rowid FROM search('water') => !the row 2 of t has more different words
		SELECT * FROM wet => !search cannot be searched`)
	must(0, founder.ExportSQLite(t.Context(), new(bytes.Buffer)))
	Play(t, founder, `DELETE FROM t WHERE id = 2
		SELECT * FROM wet => [[1]]`)
}

// The other indexes make the budget small, and so the statements quick.
func TestAClientMayWriteALongTextOnlyIfItsWordsFit(t *testing.T) {
	t.Parallel()
	schema := `CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT); CREATE TABLE u (body TEXT);
		CREATE VIRTUAL TABLE search USING fts5(body, content = 't', content_rowid = 'id', ` + everyPrefix + `);`
	for i := range 63 {
		schema += fmt.Sprintf("CREATE VIRTUAL TABLE other%d USING fts5(body, content = 'u');", i)
	}
	db := Found(t, schema)
	_, err := db.Exec(t.Context(), `INSERT INTO t VALUES (1, ?)`, rareWords(rand.New(rand.NewPCG(1, 2)), 9000))
	WantCode(t, tidewatch.ErrTooLarge, err)
	must(db.Exec(t.Context(), `INSERT INTO t VALUES (2, ?)`, strings.Repeat("soup ", 10_000)+"water"))
	Play(t, db, `SELECT rowid FROM search('water') => [[2]]`)
}

func TestManyIndexesCannotCopyARowUntilMemoryRunsOut(t *testing.T) {
	t.Parallel()
	var columns, indexed, indexes string
	for i := range 15 {
		columns, indexed = columns+fmt.Sprintf(", g%d TEXT AS (hex(hex(body)))", i), indexed+fmt.Sprintf("g%d UNINDEXED, ", i)
	}
	for i := range 16 {
		indexes += fmt.Sprintf("CREATE VIRTUAL TABLE s%d USING fts5(title, %s content = 't', content_rowid = 'id')\n", i, indexed)
	}
	founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT UNIQUE, body TEXT`+columns+`)`)
	phone := volunteerOf(t, founder)
	must(phone.Exec(t.Context(), `INSERT INTO t VALUES (1, 'one', ?1), (2, 'two', ?1)`, strings.Repeat("soup ", 52_000)))
	Play(t, founder, indexes)
	must(founder.Import(t.Context(), bytes.NewReader(historyOf(t, phone)), 0, nil))
	Play(t, founder, `SELECT count(*) FROM t => [[2]]
		BEGIN
		REPLACE INTO t VALUES (3, 'one', '')
		SELECT rowid FROM s0('two') => !the row 2 of t`)
}

func TestAFullTextIndexThatIsMadeAgainSearchesItsNewColumn(t *testing.T) {
	t.Parallel()
	const index = `CREATE VIRTUAL TABLE search USING fts5(body, content = 't', content_rowid = 'id')`
	founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT, body_en TEXT);`+index)
	Play(t, founder, `INSERT INTO t VALUES (1, 'agua', 'water')`)
	phone := volunteerOf(t, founder)
	const find = "SELECT body FROM search('water') => [[\"water\"]]\nSELECT body FROM search('agua') => []"
	Play(t, founder, "BEGIN\nDROP TABLE search\nALTER TABLE t RENAME body TO body_es\nALTER TABLE t RENAME body_en TO body\n"+index+"\n"+find+"\nCOMMIT")
	exchange(t, founder, phone)
	Play(t, phone, find)
	playEverywhere(t, founder, find)
}
