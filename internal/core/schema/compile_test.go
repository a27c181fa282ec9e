package schema

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
)

// library uses every part of the language that the flood schema does not.
const library = "\ufeff" + `/* Books, and who has them. */
create role Clerk granted by FOUNDER;
create role auditor granted by founder;
create role "night reader" granted by clerk, Auditor;;
CREATE POLICY own ON loans FOR INSERT, DELETE WITH CHECK (author() = substr("who", 1, 64));
CREATE TABLE IF NOT EXISTS loans (
  who VARCHAR(80), isbn BIGINT CONSTRAINT known REFERENCES [the books],
  start INT, end INT, "check" BOOLEAN DEFAULT TRUE, "délai" DOUBLE PRECISION DEFAULT (-1),
  shelf TEXT NULL, room INT,
  CONSTRAINT pk PRIMARY KEY (isbn, who),
  FOREIGN KEY (shelf, room) REFERENCES shelves (name, room),
  CHECK (end == NULL OR start - -1 != end), CHECK (CASE "check" WHEN 1 THEN end > 0 END)
) STRICT, WITHOUT ROWID;
CREATE TABLE "the books" (
  isbn INTEGER PRIMARY KEY, cover BLOB DEFAULT x'00Ff', reads COUNTER, ` + "`a\"b`" + ` TEXT DEFAULT 'it''s'
    CHECK ("a""b" NOT GLOB '*[^ -~]*' AND "a""b" NOT LIKE '%!')
);
CREATE TABLE shelves (room INT, name TEXT, PRIMARY KEY (room, name));
CREATE INDEX IF NOT EXISTS by_end ON loans (end DESC, start ASC);
CREATE POLICY edit ON "THE BOOKS" FOR UPDATE OF reads, cover, DELETE USING (has_role('Night Reader'))`

func TestAnotherAppsSchema(t *testing.T) {
	c := load(t, library)
	const want = `CREATE ROLE Clerk GRANTED BY founder;
CREATE ROLE auditor GRANTED BY founder;
CREATE ROLE "night reader" GRANTED BY Clerk, auditor;

CREATE TABLE loans (
  who VARCHAR(80),
  isbn BIGINT,
  start INT,
  end INT,
  "check" BOOLEAN DEFAULT TRUE,
  délai DOUBLE PRECISION DEFAULT (-1),
  shelf TEXT,
  room INT,
  CONSTRAINT pk PRIMARY KEY (isbn, who),
  CONSTRAINT known FOREIGN KEY (isbn) REFERENCES "the books" (isbn),
  FOREIGN KEY (room, shelf) REFERENCES shelves (room, name),
  CHECK (end = NULL OR start - -1 <> end),
  CHECK (CASE "check" WHEN 1 THEN end > 0 END)
) STRICT, WITHOUT ROWID;
CREATE INDEX by_end ON loans (end DESC, start);
CREATE POLICY own ON loans FOR INSERT, DELETE
  WITH CHECK (author() = substr(who, 1, 64));

CREATE TABLE "the books" (
  isbn INTEGER,
  cover BLOB DEFAULT x'00Ff',
  reads COUNTER NOT NULL DEFAULT 0,
  "a""b" TEXT DEFAULT 'it''s',
  PRIMARY KEY (isbn),
  CHECK ("a""b" NOT GLOB '*[^ -~]*' AND "a""b" NOT LIKE '%!')
);
CREATE POLICY edit ON "the books" FOR UPDATE OF cover, reads, DELETE
  USING (has_role('night reader'));

CREATE TABLE shelves (
  room INT,
  name TEXT,
  PRIMARY KEY (room, name)
);
`
	if got := c.SQL(); got != want {
		t.Errorf("got\n%s", got)
	}
	if got := fmt.Sprint(c.Table("loans").Cells); got != "[{[2 3 4]} {[5]} {[6 7]}]" {
		t.Errorf("cells are %s", got)
	}
	held := holding(c, "clerk@x auditor@x")
	reader, _ := c.Role("NIGHT READER")
	if !c.Outranks(held[0].Role, reader) || !c.Outranks(held[1].Role, reader) || c.Outranks(held[0].Role, held[1].Role) {
		t.Error("wrong ranks")
	}
	shelf := change(c, op.Insert, "shelves", row{"room": 1, "name": "a"})
	expect(t, c.Allows(shelf, me, held), ErrForbidden, "only founders", "a table with no policy")
}

// refused checks that text without its ^ mark is refused at the mark.
func refused(t *testing.T, try func(string) error, marked, want string) {
	t.Helper()
	before, after, _ := strings.Cut(marked, "^")
	e, ok := errors.AsType[*Error](try(before + after))
	if !ok {
		t.Errorf("accepted %.200s", marked)
		return
	}
	lines := strings.Split(before, "\n")
	if e.Line != len(lines) || e.Column != 1+utf8.RuneCountInString(lines[len(lines)-1]) || !strings.Contains(e.Message, want) || e.Hint == "" {
		t.Errorf("%.200s\n got %v\nwant %s", marked, e, want)
	}
}

func TestRefusals(t *testing.T) {
	const table = "CREATE ROLE r GRANTED BY founder;\nCREATE TABLE t (id TEXT PRIMARY KEY, a INT, b INT, /* é */ n COUNTER"
	column := func(s string) string { return table + ", " + s + ")" }
	policy := func(s string) string { return table + ", x INT, y INT CHECK (x < y));\nCREATE POLICY " + s }
	for _, test := range [][2]string{
		// What cannot survive concurrent writes.
		{column("CHECK (^n >= 0)"), "counter"},
		{"CREATE TABLE t (id INT PRIMARY KEY, up INT NOT NULL REFERENCES ^t ON DELETE SET NULL)", "which is NOT NULL"},
		{"CREATE TABLE t (id INT PRIMARY KEY, up INT REFERENCES ^t ON DELETE SET NULL CHECK (up > 0))", "in a CHECK"},
		{column("CHECK (a < ^unixepoch())"), "the time"},
		{column("CHECK (id < ^CURRENT_DATE)"), "the time"},
		{column("CHECK (a IN (^SELECT 1))"), "other rows"},
		{column("CHECK (^u.a)"), "another row"},
		{column("CHECK (^random())"), "unknown function"},
		{"CREATE TABLE t (^id COUNTER PRIMARY KEY)", "counter"},
		{policy("p ON t USING (^a = 1)"), "only the primary key"},
		{policy("p ON t USING (has_role('r', id) AND ^EXISTS (SELECT 1))"), "other rows"},
		{policy("^p ON t FOR INSERT USING (TRUE)"), "insert again"},
		{policy("^p ON t FOR INSERT, UPDATE OF a USING (TRUE)"), "insert again"},
		{policy("^p ON t FOR INSERT USING (id = author() OR has_role('r'))"), "insert again"},
		{policy("^p ON t FOR INSERT USING (id <> author())"), "insert again"},
		{policy("^p ON t FOR INSERT USING ('k' = author())"), "insert again"},
		{policy("^p ON t FOR INSERT WITH CHECK (substr(id, a) = author())"), "insert again"},
		{"CREATE TABLE ^t (id INT) WITHOUT ROWID", "no PRIMARY KEY"},
		{"CREATE TABLE t (^id TEXT PRIMARY KEY AUTOINCREMENT)", "can be generated"},
		{"CREATE TABLE t (id TEXT PRIMARY KEY, up REFERENCES ^u)", "no table"},
		{column("UNIQUE (^n)"), "counter"},
		{column("CHECK (^sqrt(a) > 1)"), "could not all compute"},
		{column("g AS (sqrt(a)) CHECK (^g > 1)"), "could not all judge"},
		{column("g AS (h), h AS (^g)"), "depends on itself"},
		{column("g AS (^date('now'))"), "the time"},
		{column("g AS (date(id, ^'localtime'))"), "cannot take"},
		{column("j JSON") + "; CREATE UNIQUE INDEX i ON t (lower(^j))", "where TEXT is needed"},
		{column("UNIQUE (a)") + "; CREATE POLICY ^p ON t USING (id = author())", "leaves out id"},
		{column("x TEXT REFERENCES t ON DELETE SET NULL") + "; CREATE UNIQUE INDEX ^i ON t (a) WHERE x IS NULL", "SET NULL"},
		{"CREATE VIRTUAL TABLE ^f USING fts5(body)", "content table"},
		{"^CREATE TEMP TABLE t (a)", "shared"},
		// Policies that would not mean what they seem to.
		{policy("p ON t USING (NOT ^has_role('r'))"), "negated"},
		{policy("p ON t USING (^has_role('r') = 0)"), "negated"},
		{policy("^p ON t FOR UPDATE OF a WITH CHECK (b = 1)"), "never writes b"},
		{policy("^p ON t FOR DELETE WITH CHECK (b = 1)"), "writes no values"},
		{policy("p ON t FOR UPDATE OF ^x USING (TRUE)"), "written together"},
		{policy("p ON t FOR UPDATE OF ^id USING (TRUE)"), "in the key"},
		{policy("p ON t FOR ^SELECT USING (TRUE)"), "whole database"},
		{policy("p ON t ^TO r USING (TRUE)"), "TO"},
		{policy("p ON t FOR ALL^;"), "unexpected"},
		{policy("p ON t USING (length(^author()))"), "only be compared"},
		{policy("p ON t USING (has_role(^id))"), "literal"},
		{column("CHECK (id = ^author())"), "who wrote"},
		// Names.
		{"CREATE TABLE ^_TW_x (id INT PRIMARY KEY)", "engine's"},
		{"CREATE TABLE ^sqlite (id INT PRIMARY KEY)", "engine's"},
		{column(`^"tidewatch_x" INT`), "engine's"},
		{column("^\"a\x1b\" INT"), "control"},
		{column("^" + strings.Repeat("n", 129) + " INT"), "128 bytes"},
		{column("^A INT"), "taken"},
		{column("^null INT"), "unexpected"},
		{table + "); CREATE INDEX ^T ON t (a)", "taken"},
		{"CREATE ROLE ^Founder GRANTED BY founder", "taken"},
		{"CREATE ROLE a GRANTED BY ^a", "no role"},
		{"CREATE ROLE a GRANTED BY ^b; CREATE ROLE b GRANTED BY a", "no role"},
		{policy("p ON t USING (has_role(^'q'))"), "no role"},
		{policy("p ON ^u USING (TRUE)"), "no table"},
		{policy("p ON t USING (TRUE); CREATE OR REPLACE POLICY ^P ON t USING (TRUE)"), "taken"},
		{column(`CHECK (id = ^"open")`), "no column"},
		{column("PRIMARY KEY (^a)"), "already"},
		{"CREATE TABLE t (a INT, PRIMARY KEY (a, ^a))", "twice"},
		// Types.
		{column("c INT DEFAULT ^1.5"), "default is REAL"},
		{policy("p ON t USING (id = ^1)"), "a number, where TEXT"},
		{policy("p ON t USING (^id)"), "TEXT, where a number"},
		{column("CHECK (^substr(id))"), "arguments"},
		{column("CHECK (a IN (1, ^b))"), "literals"},
		{column("CHECK (id GLOB ^'[a')"), "class"},
		{table + "); CREATE TABLE u (^id INT PRIMARY KEY REFERENCES t)", "unlike t.id"},
		{table + "); CREATE TABLE u (id INT PRIMARY KEY REFERENCES ^t (a))", "whole primary key"},
		// Text, and bounds.
		{"^", "empty"},
		{"\n\n ^'x", "never ends"},
		{"^/* x", "never ends"},
		{"-- ^\xff", "UTF-8"},
		{"-- ^\x00", "UTF-8"},
		{"CREATE TABLE t (^", "ends too soon"},
		{column("CHECK (a < ^1e999)"), "too large"},
		{column("CHECK (" + strings.Repeat("(", 33) + "^" + strings.Repeat("(", 99999)), "nest"},
		{column("CHECK (" + strings.Repeat("NOT ", 33) + "^a)"), "nest"},
		{column("CHECK (^1" + strings.Repeat("+1", 99999) + ")"), "tokens"},
		{column("CHECK (^id LIKE '" + strings.Repeat("%a", 5000) + "')"), "tokens"},
		{column(strings.Repeat("CHECK (a), ", 8192) + "CHECK (^a)"), "tokens"},
		{"^" + strings.Repeat(" ", 1<<18+1), "bytes"},
	} {
		refused(t, Check, test[0], test[1])
	}
}

func TestRefusedChanges(t *testing.T) {
	flood := load(t, examples.Flood)
	try := func(text string) error {
		_, err := tryExtend(flood, text)
		return err
	}
	for _, test := range [][2]string{
		{"ALTER TABLE tasks ADD CHECK (^priority < 5)", "old column priority"},
		{"ALTER TABLE tasks ADD due INT CHECK (^due > priority)", "old column priority"},
		{"ALTER TABLE tasks ADD due TEXT CHECK (^due <> id)", "old column id"},
		{"ALTER TABLE tasks ADD due INT DEFAULT 0 CHECK (^due > 0)", "fails this CHECK"},
		{"ALTER TABLE tasks ADD COLUMN ^due INT NOT NULL", "no value"},
		{"ALTER TABLE tasks ADD COLUMN ^n COUNTER DEFAULT 1", "starts at 0"},
		{"ALTER TABLE tasks ADD ^n INT PRIMARY KEY", "already"},
		{"ALTER TABLE tasks ADD FOREIGN KEY (org, title) REFERENCES ^shelters", "cannot gain"},
		{"ALTER TABLE tasks ADD ^at TEXT DEFAULT CURRENT_TIMESTAMP", "computed"},
		{"ALTER TABLE tasks DROP COLUMN ^shelter", "foreign key"},
		{"ALTER TABLE assignments DROP COLUMN ^status", "policy respond"},
		{"ALTER TABLE tasks ALTER ^title TO title INT", "only the default"},
		{"ALTER TABLE tasks ADD x INT; ALTER TABLE tasks ALTER ^x SET NOT NULL", "cannot become"},
		{"ALTER TABLE shelters ALTER CHECK (capacity >= 0) TO (^capacity >= closed)", "may not read closed"},
		{"DROP TABLE ^tasks", "assignments points at it"},
		{"DROP INDEX IF EXISTS ^tasks", "no such index"},
		{"CREATE ROLE ^lead GRANTED BY founder", "taken"},
		{"CREATE POLICY ^manage ON tasks USING (TRUE)", "taken"},
		{"DROP POLICY ^report ON tasks", "no policy"},
		{"DROP POLICY manage ON tasks; DROP POLICY ^manage ON tasks", "no policy"},
	} {
		refused(t, try, test[0], test[1])
	}
}

// FuzzCompile holds that no text panics, as a genesis, a change or a wanted
// schema, and that whatever compiles can be printed, read back and judged by.
func FuzzCompile(f *testing.F) {
	f.Add(examples.Flood, "north", int64(5))
	f.Add(everything, "{}", int64(0))
	f.Add(library, "", int64(-1<<63))
	f.Add("ALTER TABLE tasks ADD due REAL DEFAULT 1e3 CHECK (due > 0); DROP POLICY report ON shelters", "x", int64(0))
	f.Add("CREATE OR REPLACE POLICY stock ON supplies WITH CHECK (quantity % 2 OR note = author())", "é", int64(1))
	flood := load(f, examples.Flood)
	f.Fuzz(func(t *testing.T, text, s string, i int64) {
		if m, err := Diff(flood, text); err == nil {
			extend(t, flood, m.Text)
		}
		for _, past := range []*Catalog{nil, flood} {
			if _, err := tryExtend(past, text); err != nil {
				continue
			}
			v, c := extend(t, past, text)
			if slices.ContainsFunc(c.Tables, func(t *Table) bool { return len(t.pending) > 0 }) {
				continue
			}
			if m, err := Diff(c, c.SQL()); len(text) < 50_000 && (err != nil || m.Text != "") {
				t.Fatalf("%s\ndiffers from its own catalog by %q, %v", c.SQL(), m.Text, err)
			}
			for _, ch := range changesOf(c, s, i) {
				_, _ = c.Validate(ch), c.Allows(ch, me, nil)
			}
			for _, ch := range changesOf(flood, s, i) {
				v.Permits(flood, ch, me, holding(flood, "volunteer@north"))
			}
		}
	})
}

// changesOf makes, for each table, an insert, a delete and an update of each column.
func changesOf(c *Catalog, s string, i int64) (changes []*op.Change) {
	values := []op.Value{null, op.Int(i), op.Real(float64(i) / 4), op.Text(strings.ToValidUTF8(s, "?")), op.Blob([]byte(s))}
	for _, t := range c.Tables {
		all := row{}
		for _, col := range t.Columns {
			all[col.Name] = values[col.Type]
		}
		insert := change(c, op.Insert, t.Name, all)
		changes = append(changes, insert, &op.Change{Table: t.Number, Verb: op.Delete, Key: insert.Key})
		for n := range insert.Sets {
			changes = append(changes, &op.Change{Table: t.Number, Verb: op.Update, Key: insert.Key, Sets: insert.Sets[n : n+1]})
		}
	}
	return changes
}

func TestTheReferencesExampleLoads(t *testing.T) {
	page, err := os.ReadFile("../../../docs/schema.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(page), "```sql")
	example, _, _ = strings.Cut(example, "```")
	same(t, "tables", len(load(t, example).Tables), 2)
}

// Ids, suffixes and the hash are part of the protocol.
func TestIdsAreAsDocumented(t *testing.T) {
	const text = "CREATE TABLE t (id INT PRIMARY KEY)"
	genesis, base := extend(t, nil, "CREATE ROLE r GRANTED BY founder")
	first, _ := Compile(base, op.ID{2}, 2, text)
	second, _ := Compile(base, op.ID{1}, 3, text)
	c := Merge([]*Version{second, first, genesis})
	id := sha256.Sum256([]byte("tidewatch name\x00" + string(second.Op[:]) + "\x00\x00\x00\x0d"))
	same(t, "id", c.Tables[1].ID, TableID(id[:16]))
	same(t, "name", c.Tables[1].Name, fmt.Sprintf("t_%x", id[:4]))
	same(t, "hash", c.Hash(), sha256.Sum256(slices.Concat([]byte("tidewatch catalog\x00"), genesis.Op[:], first.Op[:], second.Op[:])))
}
