package contract

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/check/replica"
)

// mirrorSchema has each action of a foreign key, a table that points at itself, a CHECK over two columns, defaults and a counter.
const mirrorSchema = `
CREATE TABLE teams (id INTEGER PRIMARY KEY, name TEXT NOT NULL DEFAULT 'team', low INTEGER NOT NULL DEFAULT 0, high INTEGER NOT NULL DEFAULT 5,
  score COUNTER, CHECK (low <= high)) STRICT;
CREATE TABLE people (id INTEGER PRIMARY KEY, team INTEGER NOT NULL REFERENCES teams ON DELETE CASCADE, boss INTEGER REFERENCES people ON DELETE SET NULL) STRICT;
CREATE TABLE tools (id INTEGER PRIMARY KEY, holder INTEGER REFERENCES people, weight REAL) STRICT;
CREATE TABLE shifts (person INTEGER NOT NULL REFERENCES people ON DELETE CASCADE, day INTEGER NOT NULL, note TEXT, PRIMARY KEY (person, day)) STRICT;`

var mirrorQueries = []string{
	"SELECT * FROM teams ORDER BY id",
	"SELECT * FROM people ORDER BY id",
	"SELECT * FROM tools ORDER BY id",
	"SELECT * FROM shifts ORDER BY person, day",
}

// templates are the random statements. Each # becomes a small number, so that keys often clash, and each $ a way to resolve a conflict.
var templates = []string{
	"INSERT $ INTO teams (id) VALUES (#)",
	"INSERT $ INTO teams VALUES (#, 'n#', #, # + 2, #), (#, 'm#', 0, #, 1)",
	"INSERT INTO teams (id, score) VALUES (#, #) ON CONFLICT DO UPDATE SET score = score + excluded.score",
	"UPDATE teams SET score = score - # WHERE id >= #",
	"UPDATE teams SET score = # WHERE id = #",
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

var conflictClauses = []string{"", "", "", "OR IGNORE", "OR REPLACE", "OR ABORT"}

func (f *fixture) randomTransaction() (statements []string) {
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
		statements = append(statements, sql.String())
	}
	return statements
}

// compareWithSQLite sends random transactions to a replica and to SQLite. The replica may refuse one in twenty of those
// that SQLite takes, and must otherwise have the same rows after each. So must a second replica, from the operations alone.
func (f *fixture) compareWithSQLite(execute func(*device, []string) error) error {
	d, err := f.found(mirrorSchema)
	if err != nil {
		return err
	}
	oracle, err := sqlite3.Open(":memory:")
	if err != nil {
		return err
	}
	defer oracle.Close()
	if err := oracle.Exec("PRAGMA foreign_keys = ON;" + strings.ReplaceAll(mirrorSchema, "COUNTER", "INTEGER NOT NULL DEFAULT 0")); err != nil {
		return err
	}
	var accepted, position int
	var refusals []error
	var committed []string
	for range f.Transactions {
		statements := f.randomTransaction()
		text := strings.Join(statements, "; ")
		theirs, ours := oracle.Exec("BEGIN; "+text), execute(d, statements)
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
		if err := errors.Join(oracle.Exec(end), d.sameRowsAs(oracle)); err != nil {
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
	return twin.sameRowsAs(oracle)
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

func (d *device) sameRowsAs(oracle *sqlite3.Conn) error {
	for _, sql := range mirrorQueries {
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
