package differential

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// An outcome is what one statement did.
type outcome struct {
	err          error
	columns      []string
	rows         [][]op.Value
	affected     int64
	lastInsertID *int64
}

// A state is the rows of every table and view, by name.
type state map[string]outcome

// isLarge reports whether triggers have so multiplied some rows that a write may meet the limit.
func (s state) isLarge() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s)), func(o outcome) bool { return len(o.rows) > 500 })
}

// An oracle is plain SQLite, in memory.
type oracle struct {
	*sqlite3.Conn
	clustered bool // its tables are laid out by key, with an index on each foreign key
}

// newOracle makes a database that has a schema and rows.
func newOracle(schema []string, rows state, clustered bool) (oracle, error) {
	o := oracle{must(sqlite3.Open(":memory:")), clustered}
	must(0, fts5.Register(o.Conn))
	for _, statement := range schema {
		if err := o.run(statement).err; err != nil {
			return o, fmt.Errorf("%s: %w", statement, err)
		}
	}
	must(o.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false))
	must(0, o.Exec("PRAGMA foreign_keys = OFF; PRAGMA ignore_check_constraints = ON"))
	for _, name := range o.names("type = 'table'") {
		if err := o.load(name, rows[name]); err != nil {
			return o, fmt.Errorf("load %s: %w", name, err)
		}
	}
	_ = o.Exec("INSERT INTO search (search) VALUES ('rebuild')") // if there is one
	must(o.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, true))
	// A client that has just connected has inserted and changed nothing.
	must(0, o.Exec("PRAGMA foreign_keys = ON; PRAGMA ignore_check_constraints = OFF; DELETE FROM log WHERE 0"))
	o.SetLastInsertRowID(0)
	return o, nil
}

func (o oracle) load(name string, table outcome) error {
	for _, row := range table.rows {
		var columns []string
		var values []op.Value
		for i, column := range table.columns {
			if column[0] != 'v' {
				columns, values = append(columns, column), append(values, row[i])
			}
		}
		insert := fmt.Sprintf("INSERT OR ABORT INTO %s (%s) VALUES (?%s)", name, strings.Join(columns, ", "), strings.Repeat(", ?", len(values)-1))
		if err := o.run(insert, values...).err; err != nil {
			return err
		}
	}
	return nil
}

func (o oracle) run(sql string, params ...op.Value) (out outcome) {
	sql = strings.NewReplacer(numbering, "AUTOINCREMENT", "recount(", "(").Replace(sql)
	if o.clustered {
		sql = strings.ReplaceAll(sql, layout, "WITHOUT ROWID")
	}
	stmt, _, err := o.Prepare(sql)
	if err != nil {
		return outcome{err: err}
	}
	for i, v := range params {
		must(0, sandbox.Bind(stmt, i+1, v))
	}
	for i := range stmt.ColumnCount() {
		out.columns = append(out.columns, stmt.ColumnName(i))
	}
	for stmt.Step() {
		row := make([]op.Value, len(out.columns))
		for i := range row {
			row[i] = sandbox.Column(stmt, i)
		}
		out.rows = append(out.rows, row)
	}
	out.err = stmt.Err()
	_ = stmt.Close()
	if sandbox.KindOf(sql) == sandbox.Write {
		out.affected, out.lastInsertID = o.Changes(), new(o.LastInsertRowID())
	}
	if name, ok := strings.CutPrefix(sql, "CREATE TABLE "); ok && out.err == nil && strings.Contains(sql, "AUTOINCREMENT") {
		id := o.LastInsertRowID() // SQLite's generated keys begin above the replica's
		must(0, o.Exec(fmt.Sprintf("INSERT INTO sqlite_sequence VALUES ('%s', 1 << 54)", strings.Fields(name)[0])))
		o.SetLastInsertRowID(id)
	}
	return out
}

// indexChildren gives SQLite the indexes by which a replica finds a parent's children.
func (o oracle) indexChildren() {
	const keys = `SELECT m.name, group_concat(k."from") FROM sqlite_master m, pragma_foreign_key_list(m.name) k GROUP BY m.name, k.id`
	// The fuzzer's queries pass over these names. One that began with "sqlite_" would make every rename fail.
	for i, row := range o.run(keys).rows {
		must(0, o.Exec(fmt.Sprintf("CREATE INDEX sqlitechildren%d ON %s (%s)", i, row[0].Text(), row[1].Text())))
	}
}

// declareLast moves a table to the end of the schema, with the indexes and triggers of all tables after it.
func (o oracle) declareLast(name string) {
	must(0, o.Exec(`PRAGMA writable_schema = ON;
		UPDATE sqlite_schema SET rowid = rowid + 1000 WHERE tbl_name = '`+name+`' OR type <> 'table';
		PRAGMA writable_schema = RESET`))
}

func (o oracle) strings(query string) (texts []string) {
	for _, row := range o.run(query).rows {
		texts = append(texts, row[0].Text())
	}
	return texts
}

const ownNames = "SELECT name FROM sqlite_master WHERE name NOT LIKE 'sqlite%' AND name NOT LIKE 'search%' AND "

func (o oracle) names(condition string) []string { return o.strings(ownNames + condition) }

// describe tells a generator what the schema has now.
func (o oracle) describe(g *generator) {
	g.tables, g.views = nil, o.names("type = 'view'")
	g.others = o.strings("SELECT type || ' ' || name FROM sqlite_master WHERE type <> 'table' AND name NOT LIKE 'sqlite%'")
	for _, name := range o.names("type = 'table' AND name <> 'log'") {
		g.tables = append(g.tables, table{
			name:     name,
			columns:  o.strings("SELECT name FROM pragma_table_xinfo('" + name + "')"),
			key:      o.strings("SELECT name FROM pragma_table_xinfo('" + name + "') WHERE pk ORDER BY pk"),
			numbered: len(o.names("name = '"+name+"' AND sql LIKE '%AUTOINCREMENT%'")) > 0,
		})
	}
}

// readState reads every table and view with a query function.
func readState(query func(string) outcome) state {
	s := state{}
	names := query(ownNames + "type IN ('table', 'view')")
	if names.err != nil {
		return state{"error: " + names.err.Error(): names}
	}
	for _, row := range names.rows {
		s[row[0].Text()] = query("SELECT * FROM " + row[0].Text())
	}
	return s
}

// A mask spells values so that any two new generated keys are alike. It has the old ones.
type mask map[op.Value]bool

func maskOf(s state) mask {
	m := mask{}
	for _, table := range s {
		for _, v := range slices.Concat(table.rows...) {
			m[v] = true
		}
	}
	return m
}

func (m mask) value(v op.Value) string {
	if v.Type() == op.TypeInt && v.Int() > 1000 && !m[v] {
		return "new key"
	}
	return fmt.Sprint(v.Type().String()[:1], v)
}

// rows spells an outcome's rows, whose order is not compared.
func (m mask) rows(o outcome) string {
	var lines []string
	for _, row := range o.rows {
		line := "\n   "
		for _, v := range row {
			line += " " + m.value(v)
		}
		lines = append(lines, line)
	}
	slices.Sort(lines)
	return fmt.Sprint(o.columns, o.err != nil, strings.Join(lines, ""))
}

func (m mask) state(s state) string {
	text := ""
	for _, name := range slices.Sorted(maps.Keys(s)) {
		text += "\n  " + name + " " + m.rows(s[name])
	}
	return text
}

// difference describes the first table that differs, or returns nil.
func (m mask) difference(got, want state) error {
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want))) {
		if got, want := m.rows(got[name]), m.rows(want[name]); got != want {
			return fmt.Errorf("%s has %s\nand not %s", name, got, want)
		}
	}
	return nil
}
