package schema

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	totalsql "tidewatch.example/tidewatch/internal/store/total"
)

// everything uses the parts of SQLite's language that the other examples do not.
const everything = `PRAGMA foreign_keys=OFF; BEGIN TRANSACTION;
CREATE TABLE IF NOT EXISTS main."posts" (
  id integer PRIMARY KEY AUTOINCREMENT, author REFERENCES people DEFERRABLE INITIALLY DEFERRED,
  title varchar(80) NOT NULL ON CONFLICT IGNORE DEFAULT "none", price decimal(10, 2) DEFAULT '1.0', flags smallint unsigned DEFAULT 0x10,
  at timestamp with time zone DEFAULT CURRENT_TIMESTAMP, token DEFAULT (lower(hex(randomblob(4)))),
  doc JSON CHECK (json_valid("posts"."doc")), extra TEXT, gone DATETIME,
  slug TEXT GENERATED ALWAYS AS (lower(title)) STORED UNIQUE NOT NULL, kind AS (abs(extra -> 'a' ->> 0)), day AS (date(at, '+1 day')),
  CONSTRAINT one UNIQUE (author, title COLLATE NOCASE DESC) ON CONFLICT REPLACE CHECK (flags & 3 = 0)
);
CREATE TABLE sqlite_sequence(name,seq);
CREATE TABLE people (email TEXT COLLATE NOCASE PRIMARY KEY, bio TEXT);
CREATE TABLE log (line);
CREATE UNIQUE INDEX live ON posts (lower(title)) WHERE gone IS NULL;
CREATE INDEX by_tag ON posts (json_extract(doc, '$.tag'), json_extract(extra, '$.tag')) WHERE abs(flags) > 1;
CREATE VIRTUAL TABLE search USING fts5(title, extra UNINDEXED, content=posts, content_rowid='id', tokenize = 'porter ascii');
CREATE TABLE IF NOT EXISTS 'search_data'(id INTEGER PRIMARY KEY, block BLOB);
CREATE VIRTUAL TABLE bios USING fts5(bio, content='people');
CREATE VIEW titles (title) AS SELECT title FROM posts;
CREATE TRIGGER noted AFTER UPDATE OF title ON posts FOR EACH ROW WHEN new.title <> old.title BEGIN
  INSERT INTO log VALUES (CASE WHEN 1 THEN ';' END); DELETE FROM log WHERE line IS NULL;
END;
COMMIT;`

func openSQLite(t *testing.T, statements []string) *sqlite3.Conn {
	t.Helper()
	db, err := sqlite3.Open(":memory:")
	if err == nil {
		t.Cleanup(func() { db.Close() })
		functions, failure := totalsql.Register(db)
		t.Cleanup(functions.Close)
		err = errors.Join(failure, fts5.Register(db), db.CreateFunction(FitsFunction, -1, sqlite3.INNOCUOUS, func(ctx sqlite3.Context, _ ...sqlite3.Value) { ctx.ResultBool(true) }))
	}
	for i := 0; err == nil && i < len(statements); i++ {
		if err = db.Exec(statements[i]); err != nil {
			err = fmt.Errorf("%s: %w", statements[i], err)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return db
}

// wantSQLiteToTake creates a catalog in each of SQLite's dialects, and returns the stored one.
func wantSQLiteToTake(t *testing.T, c *Catalog) *sqlite3.Conn {
	t.Helper()
	var plain, bare, stored []string
	tables, rest := c.SQLite()
	for _, d := range append(tables, rest...) {
		plain = append(plain, d.SQL)
	}
	for _, table := range c.Tables {
		s, head := table.Stored(), "CREATE TABLE "+quote(table.Name, `"`)
		bare, stored = append(bare, head+s.BareBody), append(stored, head+s.Body)
		for _, index := range s.Indexes {
			stored = append(stored, index.SQL)
		}
		for _, f := range table.StoredFullTexts() {
			stored = append(stored, f.SQL, f.Fill)
		}
	}
	for _, f := range c.FullTexts {
		stored = append(stored, c.FullTextTriggers(f))
	}
	openSQLite(t, plain).Close()
	openSQLite(t, bare).Close()
	return openSQLite(t, stored)
}

func TestOtherToolsSchemasLoad(t *testing.T) {
	texts := map[string]string{"everything": everything}
	files, _ := filepath.Glob("testdata/*.sql")
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		texts[file] = string(text)
	}
	for name, text := range texts {
		t.Run(name, func(t *testing.T) {
			c := load(t, text)
			wantSQLiteToTake(t, c)
			for _, again := range []string{text, c.SQL()} {
				if m, err := Diff(c, again); err != nil || m.Text != "" {
					t.Errorf("%s\ndiffers from its own catalog by %q, %v", again, m.Text, err)
				}
			}
		})
	}
}

func TestNoValidRowMakesAStoredExpressionFail(t *testing.T) {
	db := wantSQLiteToTake(t, load(t, everything))
	const insert = `INSERT INTO posts (title, at, extra, flags) VALUES ('a', 'NOW', '{', -9223372036854775808), ('b', x'6e6f77', '{"a":[-9223372036854775808]}', 4)`
	if err := db.Exec(`PRAGMA foreign_keys = OFF;` + insert); err == nil {
		t.Error("a writer could store what SQLite refuses")
	}
	if err := db.Exec(`PRAGMA ignore_check_constraints = ON;` + insert + `; SELECT * FROM posts; DELETE FROM posts`); err != nil {
		t.Error(err)
	}
}

func TestUniqueValuesAreEqualWhereSQLitesAre(t *testing.T) {
	table := load(t, `CREATE TABLE t (id INT PRIMARY KEY, a TEXT COLLATE NOCASE, x, hidden);
		CREATE UNIQUE INDEX u ON t (a, x) WHERE hidden IS NULL`).Tables[0]
	value := func(row ...op.Value) string {
		b, ok := table.Uniques[0].Value(nil, append([]op.Value{null}, row...))
		return fmt.Sprint(ok && len(b) > 0, b[:len(b)*int(boolean(ok).Int())])
	}
	none, first := value(op.Text("a"), null, null), value(op.Text("Ab"), op.Int(1), null)
	same(t, "case and whole numbers", value(op.Text("aB"), op.Real(1), null), first)
	same(t, "a text is no number", value(op.Text("Ab"), op.Text("1"), null) == first, false)
	same(t, "outside the index", value(op.Text("Ab"), op.Int(1), op.Int(0)), none)
	same(t, "cells", fmt.Sprint(table.Cells), "[{[1 2 3]}]")
}

func TestConcurrentVersionsStopAtTheColumnsThatAnOperationCanNumber(t *testing.T) {
	base := load(t, "CREATE TABLE t (id INT PRIMARY KEY)")
	var branches []*Catalog
	for branch := range 9 {
		text := ""
		for i := range limit.TableColumns - 1 {
			text += fmt.Sprintf("ALTER TABLE t ADD c%d_%d INT CHECK (c%[1]d_%[2]d > 0);", branch, i)
		}
		_, c := extend(t, base, text+fmt.Sprintf("CREATE INDEX i ON t (c%d_200)", branch))
		branches = append(branches, c)
	}
	all := join(branches...)
	same(t, "columns", len(all.Tables[0].Columns), limit.Columns)
	wantSQLiteToTake(t, all)
}

// If SQLite changed a valid value, or took two valid keys for one, a liar could stop the fold.
func TestValidKeysOfAnyTypeStayApartInSQLite(t *testing.T) {
	c := load(t, "CREATE TABLE numeric (k NUMERIC PRIMARY KEY); CREATE TABLE untyped (k PRIMARY KEY)")
	db := wantSQLiteToTake(t, c)
	values := []op.Value{op.Int(1), op.Int(0), op.Int(math.MinInt64), op.Int(math.MaxInt64), op.Blob([]byte("1"))}
	for _, f := range []float64{1, 0.5, -1 << 63, 1 << 63, 1 << 53, 1e300} {
		values = append(values, op.Real(f))
	}
	parts := []string{"", "", " ", "\t", "\v", "+", "-", "1", "0", ".", "e", "E", "x", "_", "999", "Inf", "\u00a0"}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		values = append(values, op.Text(pick(rng, parts)+pick(rng, parts)+pick(rng, parts)+pick(rng, parts)+pick(rng, parts)))
	}
	for _, table := range c.Tables {
		seen := map[op.Value]bool{}
		for _, v := range values {
			if seen[v] || c.Validate(&op.Change{Table: table.Number, Verb: op.Insert, Key: []op.Value{v}}) != nil {
				continue
			}
			seen[v] = true
			insert, _, err := db.Prepare(fmt.Sprintf("INSERT INTO %s VALUES (%s) RETURNING typeof(k)", table.Name, spellValue(v)))
			if err != nil || !insert.Step() || insert.ColumnText(0) != fold(v.Type().String()) {
				t.Fatalf("the %v %v in %s: %v %v", v.Type(), v, table.Name, err, insert.Err())
			}
			insert.Close()
		}
	}
}

func TestWarnings(t *testing.T) {
	const text = `CREATE TABLE p (id TEXT PRIMARY KEY); CREATE TABLE c (p TEXT REFERENCES p);
		CREATE POLICY grow ON p FOR INSERT, UPDATE USING (TRUE); CREATE POLICY grow ON c FOR INSERT, UPDATE USING (TRUE)`
	same(t, "warnings", len(Warnings(text)), 1)
	same(t, "the flood schema's", len(Warnings(examples.Flood)), 0)
}

const alterations = `ALTER TABLE posts ADD late INT DEFAULT 1 CHECK (late > 0); ALTER TABLE posts ALTER CHECK (late > 0) TO (late >= 0);
ALTER TABLE posts RENAME title TO heading; ALTER TABLE posts ALTER price TO price NUMERIC DEFAULT (1 + 1); ALTER TABLE posts DROP token;
ALTER TABLE posts DROP UNIQUE (author, heading COLLATE NOCASE); ALTER TABLE posts DROP FOREIGN KEY (author); ALTER TABLE people RENAME TO folk;
CREATE POLICY p ON posts FOR UPDATE OF late WITH CHECK (late IS NOT 3); DROP TABLE bios; DROP TABLE folk; DROP VIEW titles; DROP TRIGGER noted; DROP INDEX live`

// Whatever text compiles, a replica must be able to store its tables, and to judge by it.
func TestDamagedSchemasAreRefusedOrWork(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under an emulator")
	}
	rng := rand.New(rand.NewPCG(1, 2))
	whole := everything + alterations
	load(t, whole)
	var words []string
	for _, token := range lex(whole) {
		words = append(words, whole[token.at:token.end])
	}
	compiled := 0
	for range 3000 {
		damaged := slices.Clone(words)
		for range 1 + rng.IntN(2) {
			damaged[rng.IntN(len(damaged))] = pick(rng, []string{"", pick(rng, words), pick(rng, words) + " " + pick(rng, words)})
		}
		text := strings.Join(damaged, " ")
		if _, err := tryExtend(nil, text); err != nil {
			continue
		}
		compiled++
		c := load(t, text)
		var statements []string
		for _, table := range c.Tables {
			statements = append(statements, "CREATE TABLE "+quote(table.Name, `"`)+table.Stored().BareBody)
		}
		openSQLite(t, statements).Close()
		if _, err := tryExtend(nil, c.SQL()); err != nil {
			t.Fatalf("%v\n%s", err, c.SQL())
		}
		for _, ch := range changesOf(c, "x", 1) {
			_, _ = c.Validate(ch), c.Allows(ch, me, nil)
		}
	}
	same(t, "some compile", compiled > 100, true)
}
