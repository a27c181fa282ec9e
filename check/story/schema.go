package story

import (
	"fmt"
	"strconv"
	"strings"
)

var schemaStories = []Story{
	{"defaults change in a batch", []int{3, 41, 72, 74}, defaultsInABatch},
	{"two founders take one name", []int{3, 77}, twoFoundersTakeOneName},
	{"a column takes a name that a full-text index needs", []int{29, 62, 77}, nameOfAFullTextIndex},
	{"two founders each drop one of the last two columns", []int{29, 77}, lastTwoColumns},
	{"a table with a full-text index is called new", []int{29, 62, 74}, tableCalledNew},
	{"crafted values arrive under new indexes", []int{3, 29, 62, 74, 106}, craftedValues},
	{"a generated column is never NULL", []int{41}, generatedNotNull},
	{"a dropped foreign key hides no row", []int{56, 70, 75}, droppedForeignKey},
	{"migrate changes only what differs, and refuses what is unsafe", []int{63, 73, 76, 79}, migrations},
	{"a tighter policy cancels only what it forbids", []int{42, 78, 80}, tighterPolicy},
	{"concurrent writes merge as documented", []int{66, 67, 68, 69, 71}, concurrentWrites},
	{"a recount to the value held is a recount", []int{60, 67}, sameRecount},
	{"a CHECK is not tightened over rows that fail it", []int{41, 75}, tightenedCheck},
	{"a merged schema that passes a limit can still be changed", []int{73, 77}, mergeBeyondALimit},
	{"a view keeps its table when two tables have one name", []int{62, 77}, viewOfATwinTable},
	{"a table has the name of a pragma's function", []int{56}, tableCalledPragma},
	{"a dump of a schema loads, and a refusal says where", []int{79}, loadedSchemas},
	{"a new UNIQUE hides what an older schema wrote", []int{70, 75}, uniqueUnderAnOlderWrite},
	{"a late write that fails the present CHECK does not show", []int{41, 71, 75}, lateWriteUnderACheck},
	{"a column has the name of a pragma's function", []int{56, 106}, columnCalledPragma},
	{"two founders each add a column called end, with a trigger", []int{61, 77, 152}, twinKeywordColumns},
	{"they do so under rules 1", []int{61, 77, 145}, twinKeywordColumnsUnderRules1},
	{"a transaction that changes the schema is one operation", []int{42, 72}, schemaTransaction},
	{"two founders' renames neither double a trigger nor revive one", []int{61, 77}, renamesUnderTriggers},
	{"a row that an older schema enters anew has a new column's default", []int{68, 74}, reusedKeyAndNewColumn},
	{"a tighter policy keeps the writes of those who were promoted in time", []int{3, 78}, promotedWriters},
}

const memberRole = "CREATE ROLE member GRANTED BY founder;"

// openTo lets every member write some tables.
func openTo(tables ...string) (policies string) {
	for _, table := range tables {
		policies += fmt.Sprintf("CREATE POLICY anyone ON %s USING (has_role('member'));", table)
	}
	return policies
}

// notes is for the stories that need only somewhere to write.
var notes = memberRole + "CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT NOT NULL);" + openTo("notes")

func defaultsInABatch(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	founder.write("INSERT INTO notes VALUES (1, 'old')")
	meet(founder, phone)
	phone.write("INSERT INTO notes VALUES (2, 'offline')")
	founder.write("ALTER TABLE notes ADD COLUMN state TEXT DEFAULT 'closed'")
	founder.write("ALTER TABLE notes ALTER COLUMN state SET DEFAULT 'open'")
	founder.write("ALTER TABLE notes ADD COLUMN kind TEXT NOT NULL DEFAULT 'x'", "ALTER TABLE notes ALTER COLUMN kind DROP DEFAULT",
		"INSERT INTO notes (id, body, kind) VALUES (3, 'new', 'y')")
	s.agree(founder, phone)
	phone.expect("SELECT id, state, kind FROM notes ORDER BY id", "[[1 closed x] [2 closed x] [3 open y]]")
}

func twoFoundersTakeOneName(s *stage) {
	first, second := s.foundWithTwo(notes+"CREATE TABLE old (id INTEGER PRIMARY KEY, a TEXT, b TEXT);", 1)
	first.write("CREATE TABLE due (id INTEGER PRIMARY KEY)", "INSERT INTO due VALUES (1)", "ALTER TABLE old DROP COLUMN a")
	second.write("CREATE TABLE due (id TEXT PRIMARY KEY)", "INSERT INTO due VALUES ('two')", "CREATE INDEX by_a ON old (a)")
	first.write("ALTER TABLE notes RENAME COLUMN body TO words")
	second.write("INSERT INTO notes VALUES (1, 'kept')")
	s.agree(first, second)
	second.expect("SELECT count(*) FROM sqlite_master WHERE type = 'table' AND name LIKE 'due%'", "[[2]]")
	second.expect("SELECT count(*) FROM sqlite_master WHERE name = 'by_a'", "[[0]]")
	second.expect("SELECT words FROM notes", "[[kept]]")
}

func nameOfAFullTextIndex(s *stage) {
	first, second := s.foundWithTwo("CREATE TABLE posts (id TEXT PRIMARY KEY, title TEXT, source TEXT);", 1)
	first.write("ALTER TABLE posts RENAME COLUMN title TO rank", "ALTER TABLE posts RENAME COLUMN source TO rowid")
	second.write("CREATE VIRTUAL TABLE search USING fts5(title, content = 'posts')")
	first.write("INSERT INTO posts VALUES ('a', 'flood warning', 'radio')")
	s.agree(first, second)
	second.write("INSERT INTO posts VALUES ('b', 'flood over', 'web')")
	s.agree(first, second)
	first.expect("SELECT count(*) FROM search WHERE search MATCH 'flood'", "[[2]]")
}

func lastTwoColumns(s *stage) {
	first, second := s.foundWithTwo("CREATE TABLE pairs (a TEXT, b TEXT);", 1)
	first.write("INSERT INTO pairs VALUES ('a', 'b')", "ALTER TABLE pairs DROP COLUMN a")
	second.write("ALTER TABLE pairs DROP COLUMN b")
	s.agree(first, second)
	second.write("ALTER TABLE pairs ADD COLUMN c TEXT DEFAULT 'c'")
	s.agree(first, second)
	first.expect("SELECT c FROM pairs", "[[c]]")
}

func tableCalledNew(s *stage) {
	founder := s.found(notes + "CREATE VIRTUAL TABLE search USING fts5(body, content = 'notes', content_rowid = 'id');")
	phone := founder.enrol("phone", "member", "*")
	phone.write("INSERT INTO notes VALUES (1, 'offline water')")
	founder.write(`ALTER TABLE notes RENAME TO "new"`)
	founder.write(`INSERT INTO "new" VALUES (2, 'food')`)
	founder.write(`UPDATE "new" SET body = 'more water'`)
	s.agree(founder, phone)
	phone.expect("SELECT rowid FROM search WHERE search MATCH 'water' ORDER BY rowid", "[[1] [2]]")
}

// craftedValues has a device that has not heard of some indexes write values on which their functions fail.
func craftedValues(s *stage) {
	founder := s.found(memberRole + "CREATE TABLE reports (id INTEGER PRIMARY KEY, body);" + openTo("reports"))
	phone := founder.enrol("phone", "member", "*")
	founder.write("ALTER TABLE reports ADD COLUMN depth AS (json_extract(body, '$.depth'))")
	founder.write("ALTER TABLE reports ADD COLUMN size AS (abs(body))")
	founder.write("ALTER TABLE reports ADD COLUMN day AS (date(body))")
	for _, name := range []string{"depth", "size", "day"} {
		founder.write(fmt.Sprintf("CREATE INDEX by_%s ON reports (%[1]s)", name))
	}
	values := []string{
		`'{"depth": 3}'`, `'not JSON'`, `'{"depth":0xFFFFFFFFFFFFFFFFF}'`, `'{"depth":1e999}'`, `'now'`, `x'6e6f7700'`, `x'cb'`, `x'00'`,
		`-9223372036854775808`, `-9223372036854775808.0`, `1e308`, `NULL`, `printf('%.2000c', '[')`, `'{"depth":"\u0000"}'`,
	}
	for i, value := range values {
		phone.write(fmt.Sprintf("INSERT INTO reports VALUES (%d, %s)", i, value))
	}
	s.agree(founder, phone)
	phone.expect("SELECT count(*) FROM reports", fmt.Sprintf("[[%d]]", len(values)))
	phone.expect("SELECT depth FROM reports WHERE id IN (0, 1) ORDER BY id", "[[3] [<nil>]]")
	require(strings.HasPrefix(string(phone.fetch("POST /v1/export/sqlite", nil)), "SQLite format 3"), "the export is no SQLite database")
}

func generatedNotNull(s *stage) {
	founder := s.found(memberRole + "CREATE TABLE people (id INTEGER PRIMARY KEY, phone TEXT, mail TEXT, contact AS (coalesce(phone, mail)) NOT NULL);" + openTo("people"))
	founder.write("INSERT INTO people VALUES (1, '555', 'a@b')")
	phone := founder.enrol("phone", "member", "*")
	founder.write("UPDATE people SET phone = NULL")
	phone.write("UPDATE people SET mail = NULL")
	s.agree(founder, phone)
	phone.expect("SELECT count(contact) FROM people", "[[1]]")
}

func droppedForeignKey(s *stage) {
	founder := s.found(memberRole + `
		CREATE TABLE beds (id INTEGER PRIMARY KEY);
		CREATE TABLE guests (id INTEGER PRIMARY KEY, bed INTEGER UNIQUE REFERENCES beds ON DELETE SET NULL);` + openTo("guests"))
	founder.write("INSERT INTO beds VALUES (7)")
	phone := founder.enrol("phone", "member", "*")
	founder.write("INSERT INTO guests VALUES (1, 7)")
	phone.write("INSERT INTO guests VALUES (2, 7)")
	meet(founder, phone)
	founder.expect("SELECT count(*), count(bed) FROM guests", "[[2 1]]")
	before := founder.rows("SELECT * FROM guests ORDER BY id")
	founder.write("ALTER TABLE guests DROP FOREIGN KEY (bed)")
	s.agree(founder, phone)
	phone.expect("SELECT * FROM guests ORDER BY id", before)
}

func migrations(s *stage) {
	founder := s.found(notes + "CREATE TABLE tags (id INTEGER PRIMARY KEY, tag TEXT CHECK (tag <> ''));")
	founder.write("INSERT INTO notes VALUES (1, 'a')", "INSERT INTO tags VALUES (1, 'a')")
	printed := founder.call("GET /v1/schema", nil).text("schema")
	require(founder.call("POST /v1/schema", object{"schema": printed})["op"] == nil, "the printed schema differs from itself")
	_, err := founder.try("POST /v1/schema", object{"schema": notes})
	require(err != nil, "a table that was left out was taken for one to drop")
	_, err = founder.try("POST /v1/schema", object{"schema": printed + "\nCREATE TABLE bad (n COUNTER UNIQUE);"})
	require(err != nil && strings.Contains(err.Error(), "line"), "a UNIQUE counter is not refused with its line: %v", err)
	founder.rejects("CREATE UNIQUE INDEX one_of_each ON notes (body)")
	founder.rejects("ALTER TABLE tags ALTER COLUMN tag SET NOT NULL")
	founder.rejects("ALTER TABLE tags ALTER COLUMN tag TO tag INTEGER CHECK (tag <> '')")
	founder.rejects("ALTER TABLE tags ALTER COLUMN tag TO tag TEXT")

	founder.call("POST /v1/schema", object{"schema": printed + "\nCREATE TABLE more (id TEXT PRIMARY KEY, n COUNTER);"})
	founder.expect("SELECT name, pk FROM pragma_table_info('more')", "[[id 1] [n 0]]")
	founder.expect("SELECT name FROM sqlite_master WHERE type = 'table' ORDER BY name", "[[more] [notes] [tags]]")
	founder.expect("SELECT author(), has_role('member'), tidewatch_author('notes', 1)", fmt.Sprintf("[[%s 1 %[1]s]]", founder.key))
	s.agree(founder)
}

func tighterPolicy(s *stage) {
	founder := s.found(notes + "CREATE TABLE secrets (id INTEGER PRIMARY KEY);")
	phone := founder.enrol("phone", "member", "*")
	phone.rejects("INSERT INTO notes VALUES (9, 'a')", "INSERT INTO secrets VALUES (1)")
	phone.rejects("CREATE TABLE mine (id INTEGER PRIMARY KEY)")
	phone.write("INSERT INTO notes VALUES (1, 'seen, and long')")
	founder.take(phone)
	phone.write("INSERT INTO notes VALUES (2, 'unseen, and long'), (3, 'with')")
	phone.write("INSERT INTO notes VALUES (4, 'short')")
	founder.write("CREATE OR REPLACE POLICY anyone ON notes USING (has_role('member')) WITH CHECK (length(body) < 6)")
	s.agree(founder, phone)
	phone.expect("SELECT id FROM notes ORDER BY id", "[[1] [4]]")
}

func concurrentWrites(s *stage) {
	founder := s.found(relief)
	founder.write("INSERT INTO shelters VALUES ('cells', 'a', 0), ('gone', 'a', 0), ('reused', 'a', 0)")
	phone := founder.enrol("phone", "coordinator", "north")
	phone.write("UPDATE shelters SET people = people + 3 WHERE id = 'cells'", "INSERT INTO shelters VALUES ('twice', 'earlier', 1)",
		"INSERT INTO supplies VALUES ('reused', 'water', 9)")
	founder.write("UPDATE shelters SET name = 'b', people = people + 4 WHERE id = 'cells'", "INSERT INTO shelters VALUES ('twice', 'later', 2)",
		"DELETE FROM shelters WHERE id IN ('gone', 'reused')")
	founder.write("INSERT INTO shelters VALUES ('reused', 'new', 0)")
	phone.write("UPDATE shelters SET name = 'too late' WHERE id = 'gone'")
	s.agree(founder, phone)
	phone.expect(allShelters, "[[cells b 7] [reused new 0] [twice later 3]]")
	phone.expect(allSupplies, "[]")
	phone.expect("SELECT table_name, key FROM tidewatch_hidden", `[[supplies ["reused","water"]]]`)
	phone.write("INSERT INTO supplies VALUES ('reused', 'water', 9)")
	s.agree(founder, phone)
	founder.expect(allSupplies, "[[reused water 9]]")
}

func sameRecount(s *stage) {
	founder := s.found(relief)
	founder.write("INSERT INTO shelters VALUES ('counted', 'a', 40), ('saved', 'a', 40)")
	phone := founder.enrol("phone", "coordinator", "north")
	phone.write("UPDATE shelters SET people = people + 4")
	founder.write("UPDATE shelters SET people = recount(40) WHERE id = 'counted'")
	founder.write("UPDATE shelters SET name = 'b', people = 40 WHERE id = 'saved'")
	s.agree(founder, phone)
	phone.expect(allShelters, "[[counted a 40] [saved b 44]]")
}

func tightenedCheck(s *stage) {
	founder := s.found("CREATE TABLE beds (id INTEGER PRIMARY KEY, size INTEGER CHECK (size < 100));")
	founder.write("INSERT INTO beds VALUES (1, 50)")
	founder.rejects("ALTER TABLE beds ALTER CHECK (size < 100) TO (size < 10)")
	founder.write("ALTER TABLE beds ALTER CHECK (size < 100) TO (size < 1000)", "INSERT INTO beds VALUES (2, 500)")
	s.agree(founder)
}

func mergeBeyondALimit(s *stage) {
	first, second := s.foundWithTwo("CREATE TABLE wide (id INTEGER PRIMARY KEY);", 1)
	for prefix, founder := range map[string]*device{"a": first, "b": second} {
		columns := ""
		for n := range 130 {
			columns += fmt.Sprintf(", %s%d INTEGER", prefix, n)
		}
		founder.call("POST /v1/schema", object{"schema": "CREATE TABLE wide (id INTEGER PRIMARY KEY" + columns + ");"})
	}
	s.agree(first, second)
	first.write("INSERT INTO wide (id, a0, b129) VALUES (1, 2, 3)")
	printed := first.call("GET /v1/schema", nil).text("schema")
	require(first.call("POST /v1/schema", object{"schema": printed})["op"] == nil, "the printed schema differs from itself")
}

func viewOfATwinTable(s *stage) {
	first, second := s.foundWithTwo(notes, 1)
	first.write("CREATE TABLE due (id TEXT PRIMARY KEY)", "CREATE VIEW of_first AS SELECT id FROM due", "INSERT INTO due VALUES ('first')")
	second.write("CREATE TABLE due (id TEXT PRIMARY KEY)", "CREATE VIEW of_second AS SELECT id FROM due", "INSERT INTO due VALUES ('second')")
	s.agree(first, second)
	// A view of a table that was renamed meanwhile may fail, but must not give another table's rows.
	for _, whose := range []string{"first", "second"} {
		answer, err := first.try(query, object{"sql": "SELECT id FROM of_" + whose})
		require(err != nil || answer.text("rows") == "[["+whose+"]]", "the view of the %s founder's table gives %v", whose, answer["rows"])
	}
}

func tableCalledPragma(s *stage) {
	founder := s.found(notes)
	if _, err := founder.try(execute, transaction("CREATE TABLE pragma_table_info (id INTEGER PRIMARY KEY)")); err == nil {
		founder.write("INSERT INTO pragma_table_info VALUES (1)")
		founder.expect("SELECT id FROM pragma_table_info", "[[1]]")
	}
	s.agree(founder)
}

func loadedSchemas(s *stage) {
	founder := s.found(`
		PRAGMA foreign_keys=OFF;
		BEGIN TRANSACTION;
		CREATE TABLE IF NOT EXISTS "User" (
			"id" INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT,
			"email" varchar(254) NOT NULL,
			"active" BOOLEAN NOT NULL DEFAULT true,
			"createdAt" DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP);
		CREATE TABLE sqlite_sequence(name,seq);
		CREATE TABLE "Post" (
			"id" TEXT NOT NULL PRIMARY KEY,
			"userId" INTEGER NOT NULL,
			CONSTRAINT "Post_userId_fkey" FOREIGN KEY ("userId") REFERENCES "User" ("id") ON DELETE RESTRICT ON UPDATE CASCADE);
		CREATE UNIQUE INDEX "User_email_key" ON "User"("email");
		COMMIT;`)
	founder.write("INSERT INTO User (email) VALUES ('a@b')", "INSERT INTO Post VALUES ('p', last_insert_rowid())")
	_, err := founder.try(execute, transaction("CREATE TABLE bad (\n  n COUNTER CHECK (n > 0))"))
	require(err != nil && strings.Contains(err.Error(), "line 2, column"), "a CHECK on a counter is not refused with its place: %v", err)
	wide := func(columns int) string {
		sql := "CREATE TABLE wide (id INTEGER PRIMARY KEY"
		for n := 1; n < columns; n++ {
			sql += fmt.Sprintf(", c%d INTEGER", n)
		}
		return sql + ")"
	}
	founder.rejects(wide(251))
	founder.write(wide(250))
	s.agree(founder)
}

func uniqueUnderAnOlderWrite(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	phone.write("INSERT INTO notes VALUES (1, 'offline')")
	founder.write("CREATE UNIQUE INDEX one_of_each ON notes (body)")
	s.agree(founder, phone)
	phone.expect("SELECT (SELECT count(*) FROM notes), key FROM tidewatch_hidden", "[[0 [1]]]")
}

func lateWriteUnderACheck(s *stage) {
	founder := s.found(memberRole + "CREATE TABLE halls (id INTEGER PRIMARY KEY, cots INTEGER CHECK (cots >= 0));" + openTo("halls"))
	phone := founder.enrol("phone", "member", "*")
	founder.write("ALTER TABLE halls ALTER CHECK (cots >= 0) TO (cots BETWEEN 0 AND 100)")
	phone.write("INSERT INTO halls VALUES (1, 500), (2, 50)")
	s.agree(founder, phone)
	phone.expect("SELECT id FROM halls", "[[2]]")
	phone.expect("SELECT table_name FROM tidewatch_hidden", "[[halls]]")
	founder.write("ALTER TABLE halls ALTER CHECK (cots BETWEEN 0 AND 100) TO (cots BETWEEN 0 AND 1000)")
	s.agree(founder, phone)
	phone.expect("SELECT * FROM halls ORDER BY id", "[[1 500] [2 50]]")
}

func columnCalledPragma(s *stage) {
	founder := s.found("CREATE TABLE files (id INTEGER PRIMARY KEY, pragma_encoding TEXT);")
	founder.write("INSERT INTO files (id, pragma_encoding) VALUES (1, 'a')")
	founder.expect("SELECT pragma_encoding FROM files", "[[a]]")
	founder.fetch("POST /v1/export/sqlite", nil)
}

const shiftsAndAudit = "CREATE TABLE shifts (id INTEGER PRIMARY KEY); CREATE TABLE audit (who TEXT PRIMARY KEY, open INTEGER);"

func auditTrigger(n int) string {
	return fmt.Sprintf(`CREATE TRIGGER audited_%d AFTER INSERT ON shifts BEGIN
		INSERT INTO audit VALUES ('%[1]d', CASE WHEN new.end IS NULL THEN 1 ELSE 0 END); END`, n)
}

func addTwinKeywordColumns(founders ...*device) {
	for n, founder := range founders {
		founder.write("ALTER TABLE shifts ADD COLUMN end TEXT", auditTrigger(n))
	}
	meet(founders...)
}

// twinKeywordColumns has one trigger lose its column's name. That trigger must refuse writes, until it is created again.
func twinKeywordColumns(s *stage) {
	first, second := s.foundWithTwo(shiftsAndAudit, 1)
	addTwinKeywordColumns(first, second)
	first.rejects("INSERT INTO shifts (id) VALUES (1)")
	for _, founder := range []*device{first, second} {
		founder.awaitAlert("failing_text")
	}
	first.write("DROP TRIGGER audited_0", auditTrigger(0), "DROP TRIGGER audited_1", auditTrigger(1))
	first.write("INSERT INTO shifts (id) VALUES (1)")
	s.agree(first, second)
	second.expect("SELECT * FROM audit ORDER BY who", "[[0 1] [1 1]]")
}

func twinKeywordColumnsUnderRules1(s *stage) {
	first, second := s.device("founder"), s.device("second founder")
	past := s.foundUnderRules1(shiftsAndAudit, first, second)
	for n, founder := range []*device{first, second} {
		added := past.change("ALTER TABLE shifts ADD COLUMN end TEXT")
		past.upgrade(founder, added, past.change(auditTrigger(n), added))
	}
	meet(first, second)
	first.write("INSERT INTO shifts (id) VALUES (1)")
	first.expect("SELECT * FROM audit ORDER BY who", "[[0 1] [1 1]]")
	first.write("DELETE FROM audit", "INSERT INTO shifts (id) VALUES (2)")
	s.agree(first, second)
	second.expect("SELECT * FROM audit ORDER BY who", "[[0 1] [1 1]]")
}

func schemaTransaction(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	founder.write("INSERT INTO notes VALUES (1, 'a')")
	phone.take(founder)
	phone.write("UPDATE notes SET body = 'from the phone'")
	before, _ := strconv.Atoi(founder.status().text("position"))
	founder.rejects("CREATE TABLE half (id INTEGER PRIMARY KEY)", "INSERT INTO half VALUES (1)", "INSERT INTO notes VALUES (1, 'taken')")
	request := transaction(
		"INSERT INTO notes VALUES (2, 'b')", "ALTER TABLE notes ADD COLUMN size INTEGER DEFAULT 7", "UPDATE notes SET size = 1 WHERE id = 2",
		"CREATE TABLE tags (note INTEGER PRIMARY KEY REFERENCES notes ON DELETE CASCADE, uses COUNTER)", "INSERT INTO tags SELECT id, size FROM notes",
		"ALTER TABLE notes RENAME COLUMN body TO words", "UPDATE tags SET uses = uses + 10 RETURNING note",
	)
	request["request_id"] = "a migration"
	first := founder.call(execute, request)
	require(founder.status().text("position") == fmt.Sprint(before+1), "the transaction is not one operation")
	founder.restart()
	again := founder.call(execute, request)
	require(fmt.Sprint(again) == fmt.Sprint(first), "its retry gives %v, and not %v", again, first)
	s.agree(founder, phone)
	phone.expect("SELECT id, words, size, uses FROM notes JOIN tags ON note = id ORDER BY id", "[[1 from the phone 7 17] [2 b 1 11]]")
}

func renamesUnderTriggers(s *stage) {
	first, second := s.foundWithTwo(`
		CREATE TABLE sales (id INTEGER PRIMARY KEY, amount INTEGER, note TEXT, memo TEXT);
		CREATE TABLE totals (id INTEGER PRIMARY KEY, sold COUNTER, noted COUNTER);
		CREATE TRIGGER sold AFTER INSERT ON sales BEGIN UPDATE totals SET sold = sold + new.amount; END;
		CREATE TRIGGER noted AFTER INSERT ON sales WHEN new.note = new.memo BEGIN UPDATE totals SET noted = noted + 1; END;`, 1)
	first.write("INSERT INTO totals VALUES (1, 0, 0)")
	first.write("ALTER TABLE sales RENAME COLUMN note TO remark")
	second.write("ALTER TABLE sales RENAME COLUMN memo TO reminder")
	meet(first, second)
	first.write("INSERT INTO sales VALUES (1, 5, 'a', 'a')")
	first.expect("SELECT sold, noted FROM totals", "[[5 1]]")

	second.write("DROP TRIGGER sold")
	first.write("ALTER TABLE sales RENAME COLUMN remark TO note")
	s.agree(first, second)
	first.write("INSERT INTO sales VALUES (2, 5, 'a', 'a')")
	first.expect("SELECT sold, noted FROM totals", "[[5 2]]")
}

func reusedKeyAndNewColumn(s *stage) {
	founder := s.found(notes)
	founder.write("INSERT INTO notes VALUES (1, 'Ann')")
	phone := founder.enrol("phone", "member", "*")
	founder.write("ALTER TABLE notes ADD COLUMN medicine TEXT DEFAULT 'none'")
	founder.write("UPDATE notes SET medicine = 'insulin'")
	phone.write("DELETE FROM notes")
	phone.write("INSERT INTO notes VALUES (1, 'Bob')")
	s.agree(founder, phone)
	founder.expect("SELECT * FROM notes", "[[1 Bob none]]")
}

// promotedWriters has members write offline while the founder keeps the table for editors. Each write uses a member's grant.
func promotedWriters(s *stage) {
	founder := s.found(`
		CREATE ROLE lead GRANTED BY founder;
		CREATE ROLE member GRANTED BY lead;
		CREATE ROLE editor GRANTED BY lead;
		CREATE TABLE notes (id TEXT PRIMARY KEY);` + openTo("notes"))
	lead := founder.enrol("lead", "lead", "*")
	writer := func(name string) *device {
		d := founder.enrol(name, "member", "*")
		d.write(fmt.Sprintf("INSERT INTO notes VALUES ('%s')", name))
		return d
	}
	early, meanwhile, demoted, late := writer("early"), writer("meanwhile"), writer("demoted"), writer("late")
	const notes = "SELECT id FROM notes ORDER BY id"

	// One key is revoked, and comes back as a member alone. Its write follows that.
	former := s.device("former editor")
	founder.grant(former, "editor", "*")
	founder.revoke(former, "")
	founder.grant(former, "member", "*")
	former.startWith(founder.export())
	former.write("INSERT INTO notes VALUES ('former')")

	founder.grant(early, "editor", "*")
	founder.write("CREATE OR REPLACE POLICY anyone ON notes USING (has_role('editor'))")
	founder.grant(late, "editor", "*")
	founder.take(early, meanwhile, demoted, late, former)
	founder.expect(notes, "[[early]]")

	// The lead has not heard of the policy.
	kept := lead.grant(meanwhile, "editor", "*")
	lead.grant(demoted, "editor", "*")
	founder.take(lead)
	founder.expect(notes, "[[demoted] [early] [meanwhile]]")
	revocation := founder.revoke(lead, kept)
	s.agree(founder, early, meanwhile, demoted, late, former)
	late.expect(notes, "[[early] [meanwhile]]")

	// One who leaves keeps what the promotion let through.
	founder.call("POST /v1/revocations", object{"key": early.key, "keep_all": true})
	founder.call("DELETE /v1/revocations/"+revocation, nil)
	s.agree(founder, meanwhile, demoted, late)
	late.expect(notes, "[[demoted] [early] [meanwhile]]")
}
