package contract

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/check/replica"
)

// A mirror is a database that both a replica and SQLite are given.
type mirror struct {
	schema string
	// queries read all of it.
	queries []string
	// templates are the random statements. Each # becomes a small number, so that keys often clash, and each $ a way to resolve a conflict.
	// Semicolons part statements that go together.
	templates []string
}

var (
	keysMirror     = mirror{keysSchema, keysQueries, keysTemplates}
	featuresMirror = mirror{featuresSchema, featuresQueries, featuresTemplates}
)

// keysSchema has each action of a foreign key, a table that points at itself, a CHECK over two columns, defaults and a counter.
const keysSchema = `
CREATE TABLE teams (id INTEGER PRIMARY KEY, name TEXT NOT NULL DEFAULT 'team', low INTEGER NOT NULL DEFAULT 0, high INTEGER NOT NULL DEFAULT 5,
  score COUNTER, CHECK (low <= high)) STRICT;
CREATE TABLE people (id INTEGER PRIMARY KEY, team INTEGER NOT NULL REFERENCES teams ON DELETE CASCADE, boss INTEGER REFERENCES people ON DELETE SET NULL) STRICT;
CREATE TABLE tools (id INTEGER PRIMARY KEY, holder INTEGER REFERENCES people, weight REAL) STRICT;
CREATE TABLE shifts (person INTEGER NOT NULL REFERENCES people ON DELETE CASCADE, day INTEGER NOT NULL, note TEXT, PRIMARY KEY (person, day)) STRICT;`

var keysQueries = []string{
	"SELECT * FROM teams ORDER BY id",
	"SELECT * FROM people ORDER BY id",
	"SELECT * FROM tools ORDER BY id",
	"SELECT * FROM shifts ORDER BY person, day",
}

var keysTemplates = []string{
	// A row that is replaced must keep its count.
	"INSERT $ INTO teams (id, score) SELECT column1, coalesce((SELECT score FROM teams WHERE id = column1), 0) FROM (VALUES (#))",
	"INSERT $ INTO teams SELECT column1, column2, column3, column4, coalesce((SELECT score FROM teams WHERE id = column1), column5) " +
		"FROM (VALUES (#, 'n#', #, # + 2, #), (#, 'm#', 0, #, 1))",
	"INSERT INTO teams (id, score) VALUES (#, #) ON CONFLICT DO UPDATE SET score = score + excluded.score",
	"UPDATE teams SET score = score - # WHERE id >= #",
	"UPDATE teams SET score = recount(#) WHERE id = #",
	"UPDATE $ teams SET low = low + 1 WHERE id <> #",
	"UPDATE $ teams SET name = nullif('n#', 'n#')",
	"UPDATE $ teams SET id = # WHERE id = #",
	"DELETE FROM teams WHERE id = #",
	"INSERT $ INTO people VALUES (#, #, NULL)",
	"INSERT $ INTO people VALUES (#, #, #)",
	"INSERT $ INTO people SELECT id + #, id, NULL FROM teams ORDER BY id",
	"UPDATE people SET boss = # WHERE team = #",
	"UPDATE $ people SET id = # WHERE id = #",
	"UPDATE people SET team = (SELECT max(id) FROM teams) WHERE id > #",
	"DELETE FROM people WHERE id = # OR boss = #",
	"INSERT $ INTO tools VALUES (#, #, #.5)",
	"UPDATE tools SET holder = NULL, weight = '#' WHERE id >= #",
	"UPDATE tools SET weight = 'heavy' WHERE id = #",
	"DELETE FROM tools WHERE id <= #",
	"INSERT $ INTO shifts VALUES (#, #, (SELECT count(*) FROM people))",
	"UPDATE $ shifts SET day = # WHERE person = #",
	"DELETE FROM shifts WHERE day = #",
}

// featuresSchema has UNIQUE in three forms, a generated column, a BLOB, ON UPDATE, a deferred foreign key, triggers and a view.
const featuresSchema = `
CREATE TABLE users (id INTEGER PRIMARY KEY, mail TEXT NOT NULL UNIQUE, desk INTEGER, active INTEGER NOT NULL DEFAULT 1, photo BLOB,
  loud TEXT GENERATED ALWAYS AS (upper(mail))) STRICT;
CREATE UNIQUE INDEX one_at_a_desk ON users (desk) WHERE active = 1;
CREATE TABLE posts (id INTEGER PRIMARY KEY, writer INTEGER NOT NULL REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE, slug TEXT COLLATE NOCASE,
  UNIQUE (writer, slug)) STRICT;
CREATE TABLE pins (id INTEGER PRIMARY KEY, post INTEGER REFERENCES posts DEFERRABLE INITIALLY DEFERRED) STRICT;
CREATE TABLE tallies (kind TEXT PRIMARY KEY, n COUNTER) STRICT;
CREATE TRIGGER posted AFTER INSERT ON posts BEGIN INSERT INTO tallies VALUES ('posted', 1) ON CONFLICT DO UPDATE SET n = n + 1; END;
CREATE TRIGGER removed AFTER DELETE ON posts BEGIN INSERT INTO tallies VALUES ('removed', 1) ON CONFLICT DO UPDATE SET n = n + 1; END;
CREATE TRIGGER guarded BEFORE UPDATE OF desk ON users WHEN new.desk = 5 BEGIN SELECT RAISE(ABORT, 'not that desk'); END;
CREATE VIEW busy AS SELECT users.id, count(posts.id) AS posts FROM users LEFT JOIN posts ON writer = users.id GROUP BY users.id;`

var featuresQueries = []string{
	"SELECT id, mail, desk, active, hex(photo), loud FROM users ORDER BY id",
	"SELECT * FROM posts ORDER BY id",
	"SELECT * FROM pins ORDER BY id",
	"SELECT * FROM tallies ORDER BY kind",
	"SELECT * FROM busy ORDER BY id",
}

var featuresTemplates = []string{
	"INSERT $ INTO users (id, mail, desk) VALUES (#, 'm#', #)",
	"INSERT $ INTO users (id, mail, active, photo) VALUES (#, 'M#', # % 2, x'0#00')",
	"INSERT INTO users (id, mail) VALUES (#, 'm#') ON CONFLICT (mail) DO UPDATE SET desk = #",
	"UPDATE $ users SET mail = 'm#' WHERE id = #",
	"UPDATE $ users SET desk = #, active = 1 WHERE id = #",
	"UPDATE $ users SET active = 1 - active WHERE id = #",
	"UPDATE $ users SET id = # WHERE id = #",
	"DELETE FROM users WHERE id = # AND id IN (SELECT id FROM busy WHERE posts < 2)",
	"INSERT $ INTO posts VALUES (#, #, 's#')",
	"INSERT $ INTO posts VALUES (#, #, nullif('S#', 'S#'))",
	"UPDATE $ posts SET writer = # WHERE id = #",
	"DELETE FROM posts WHERE id = #",
	"INSERT $ INTO pins VALUES (#, #); INSERT OR IGNORE INTO posts VALUES (#, #, NULL)",
	"DELETE FROM pins WHERE id <= #",
	"SAVEPOINT trial; DELETE FROM users WHERE id >= #; ROLLBACK TO trial; RELEASE trial",
	"SAVEPOINT trial; UPDATE tallies SET n = n - #; RELEASE trial",
}

var conflictClauses = []string{"", "", "", "OR IGNORE", "OR REPLACE", "OR ABORT"}

func (f *fixture) randomTransaction(templates []string) (statements []string) {
	for range 1 + f.rng.IntN(3) {
		var sql strings.Builder
		for _, c := range templates[f.rng.IntN(len(templates))] {
			switch c {
			case '#':
				fmt.Fprint(&sql, 1+f.rng.IntN(5))
			case '$':
				sql.WriteString(conflictClauses[f.rng.IntN(len(conflictClauses))])
			default:
				sql.WriteRune(c)
			}
		}
		statements = append(statements, strings.Split(sql.String(), "; ")...)
	}
	return statements
}

// through is the case that compares a mirror with SQLite, by one way of sending a transaction.
func (m mirror) through(execute func(*device, []string) error) func(*fixture) error {
	return func(f *fixture) error { return f.compareWithSQLite(m, execute) }
}

// forSQLite spells a mirror's schema for SQLite. On a replica, a table with a key of two columns has no rowid. With one, SQLite would
// update its rows in the order of their insertion, and so let another row win under OR IGNORE.
var forSQLite = strings.NewReplacer("COUNTER", "INTEGER NOT NULL DEFAULT 0", "(person, day)) STRICT", "(person, day)) STRICT, WITHOUT ROWID")

// killGap is the number of transactions after which a comparison kills its replica.
const killGap = 97

// compareWithSQLite sends random transactions to a replica and to SQLite. The replica may refuse one in twenty of those
// that SQLite takes, and must otherwise have the same rows after each, and after a kill. So must a second replica, from the operations alone.
func (f *fixture) compareWithSQLite(m mirror, execute func(*device, []string) error) error {
	d, err := f.found(m.schema)
	if err != nil {
		return err
	}
	oracle, err := sqlite3.Open(":memory:")
	if err != nil {
		return err
	}
	defer oracle.Close()
	if err := oracle.Exec("PRAGMA foreign_keys = ON;" + forSQLite.Replace(m.schema)); err != nil {
		return err
	}
	var accepted, position int
	var refusals []error
	var committed []string
	for n := range f.Transactions {
		statements := f.randomTransaction(m.templates)
		text := strings.Join(statements, "; ")
		theirs := tryInSQLite(oracle, strings.ReplaceAll(text, "recount(", "("))
		ours := execute(d, statements)
		end := "ROLLBACK"
		switch {
		case ours != nil && replica.StatusOf(ours)/100 != 4:
			return fmt.Errorf("%s: %w", text, ours)
		case ours == nil && theirs != nil:
			return fmt.Errorf("%s was taken, and SQLite says: %w", text, theirs)
		case ours == nil:
			accepted++
			end = "COMMIT"
			committed = append(committed, text)
		case theirs == nil:
			accepted++
			refusals = append(refusals, fmt.Errorf("%s: %w", text, ours))
		}
		if n%killGap == killGap-1 {
			if err := d.restart(); err != nil {
				return err
			}
		}
		if err := errors.Join(oracle.Exec(end), d.sameRowsAs(oracle, m.queries)); err != nil {
			return fmt.Errorf("after %s: %w; the last to commit were %q", text, err, committed[max(0, len(committed)-6):])
		}
		now, err := d.query("SELECT 1")
		if position > 0 && now.Position > position+1 || err != nil {
			return fmt.Errorf("%s made %d operations: %v", text, now.Position-position, err)
		}
		position = now.Position
	}
	if 20*len(refusals) > accepted {
		return fmt.Errorf("it refused %d of the %d transactions that SQLite takes, such as %w", len(refusals), accepted, refusals[0])
	}
	twin, err := f.copyOf(d)
	if err != nil {
		return err
	}
	return twin.sameRowsAs(oracle, m.queries)
}

// tryInSQLite leaves a transaction open, and reports whether it could commit.
func tryInSQLite(oracle *sqlite3.Conn, text string) error {
	if err := oracle.Exec("BEGIN; " + text); err != nil {
		return err
	}
	unresolved, _, err := oracle.Status(sqlite3.DBSTATUS_DEFERRED_FKS, false)
	if unresolved > 0 {
		return errors.New("a deferred foreign key is broken")
	}
	return err
}

// copyOf starts a device that has imported all that another one holds.
func (f *fixture) copyOf(d *device) (*device, error) {
	twin, err := f.newDevice()
	if err != nil {
		return nil, err
	}
	file := d.folder.Dir + ".ops"
	if err := errors.Join(d.folder.Run("export", file), twin.folder.Run("import", file)); err != nil {
		return nil, err
	}
	return twin, twin.start()
}

func (d *device) sameRowsAs(oracle *sqlite3.Conn, queries []string) error {
	for _, sql := range queries {
		statement, _, err := oracle.Prepare(sql)
		if err != nil {
			return err
		}
		var rows [][]any
		for statement.Step() {
			row := make([]any, statement.ColumnCount())
			err = errors.Join(err, statement.Columns(row...))
			rows = append(rows, row)
		}
		if err := errors.Join(err, statement.Close(), d.expectRows(sql, fmt.Sprint(rows))); err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) generatedKeys() error {
	d, err := f.found(notesSchema)
	if err != nil {
		return err
	}
	for range 20 {
		if _, err := d.write("INSERT INTO notes (body) VALUES ('a'), ('b')", "INSERT INTO notes VALUES (NULL, 'c')"); err != nil {
			return err
		}
	}
	return d.expectRows("SELECT count(*) FROM notes WHERE id BETWEEN 0 AND (1 << 53) - 1", "[[60]]")
}

func (f *fixture) schemaChanges() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	_, err = member.write("CREATE TABLE mine (id INTEGER PRIMARY KEY)")
	if err := expectRefusal(err, http.StatusForbidden, "forbidden"); err != nil {
		return fmt.Errorf("a member's CREATE TABLE: %w", err)
	}
	_, err = founder.write("CREATE TABLE half (id INTEGER PRIMARY KEY)", "INSERT INTO notes VALUES (1, NULL)")
	if err := errors.Join(expectRefusal(err, http.StatusConflict, "constraint"), founder.expectRows("SELECT name FROM sqlite_master WHERE name = 'half'", "[]")); err != nil {
		return fmt.Errorf("a CREATE TABLE in a transaction that fails: %w", err)
	}
	op, err := founder.write("ALTER TABLE notes ADD COLUMN stars INTEGER DEFAULT 3", "INSERT INTO notes VALUES (1, 'a', 5)", "INSERT INTO notes (id, body) VALUES (2, 'b')")
	if err != nil {
		return err
	}
	return errors.Join(member.await(op), member.expectRows("SELECT * FROM notes ORDER BY id", "[[1 a 5] [2 b 3]]"))
}
