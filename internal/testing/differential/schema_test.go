package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// A generator makes schemas and statements. The first letter of a column's name says what
// the column holds, so that the generator needs to know only names.
//
//	k, j  a key: an integer, a text     i, t, r  an integer, a text, a real
//	f, g  a reference to such a key     x, d     any value; JSON
//	n     a counter                     v        generated
type generator struct {
	*rand.Rand
	names  int
	tables []table // as they are now, the log aside
	views  []string
	others []string // "INDEX name" and the like
}

type table struct {
	name         string
	columns, key []string
	numbered     bool // its key is generated
}

// These comments stand where an oracle's schema differs from the replica's.
const (
	numbering = "/* numbering */"
	layout    = "/* layout */"
)

func (g *generator) chance(percent int) bool { return g.IntN(100) < percent }

func (g *generator) pick(options ...string) string { return options[g.IntN(len(options))] }

func (g *generator) maybe(percent int, options ...string) string {
	if g.chance(percent) {
		return g.pick(options...)
	}
	return ""
}

func (g *generator) name(prefix string) string {
	g.names++
	return fmt.Sprint(prefix, g.names)
}

func (g *generator) table() table { return g.tables[g.IntN(len(g.tables))] }

// having lists the table's columns that are of some kinds.
func (t table) having(kinds string) (columns []string) {
	for _, c := range t.columns {
		if strings.Contains(kinds, c[:1]) {
			columns = append(columns, c)
		}
	}
	return columns
}

func (g *generator) schema() []string {
	g.tables = make([]table, 2+g.IntN(3))
	for i := range g.tables {
		g.tables[i] = g.newTable()
	}
	statements := []string{"CREATE TABLE log (what TEXT, x)"}
	for i := range g.tables {
		statements = append(statements, g.createTable(&g.tables[i]))
	}
	for range g.IntN(6) {
		statements = append(statements, g.createOther(true))
	}
	if t := g.table(); len(t.having("t")) > 0 && g.chance(50) && !strings.Contains(strings.Join(statements, ""), "WITHOUT ROWID") {
		statements = append(statements, fmt.Sprintf("CREATE VIRTUAL TABLE search USING fts5(%s, content = '%s')", t.having("t")[0], t.name))
	}
	return statements
}

func (g *generator) newTable() table {
	t := table{name: g.name("table")}
	for _, kind := range g.pick("k", "k", "k", "j", "j", "jk", "") {
		t.key = append(t.key, g.name(string(kind)))
	}
	t.columns = append(t.columns, t.key...)
	return t
}

func (g *generator) createTable(t *table) string {
	var columns, constraints []string
	options := layout
	for _, c := range t.key {
		switch {
		case c[0] == 'j':
			columns = append(columns, c+" "+g.pick("TEXT", "VARCHAR(9)", "UUID")+g.maybe(70, " NOT NULL")+g.maybe(10, " COLLATE NOCASE"))
		case len(t.key) == 1 && g.chance(80):
			columns = append(columns, c+" INTEGER PRIMARY KEY "+numbering)
			options, t.numbered = "", true
		default:
			columns = append(columns, c+" "+g.pick("INT", "BIGINT")+g.maybe(70, " NOT NULL"))
		}
	}
	if len(t.key) == 0 {
		options = ""
	}
	if options != "" {
		constraints = append(constraints, "PRIMARY KEY ("+strings.Join(t.key, ", ")+")"+g.maybe(5, " ON CONFLICT REPLACE", " ON CONFLICT IGNORE"))
		if parent := g.table(); len(parent.key) == 1 && parent.key[0][0] == t.key[0][0] && parent.name != t.name && g.chance(40) {
			constraints = append(constraints, "FOREIGN KEY ("+t.key[0]+") "+g.references(parent, false))
		}
		if g.chance(15) {
			options = "WITHOUT ROWID"
		}
	}
	for range 1 + g.IntN(4) {
		columns = append(columns, g.column(t, false))
	}
	for range g.IntN(3) {
		if parent := g.table(); len(parent.key) == 1 {
			columns = append(columns, g.referringColumn(t, parent))
		} else if len(parent.key) == 2 {
			a, b := g.name("g"), g.name("f")
			t.columns, columns = append(t.columns, a, b), append(columns, a+" TEXT", b+" INT")
			constraints = append(constraints, "FOREIGN KEY ("+a+", "+b+") "+g.references(parent, true))
		}
	}
	if numbers := t.having("ir"); len(numbers) > 1 && g.chance(40) {
		constraints = append(constraints, fmt.Sprintf("CHECK (%s <= %s + 3)", numbers[0], numbers[1]))
	}
	if plain, references := t.having("it"), t.having("fg"); len(plain) > 0 && len(references) > 0 && g.chance(25) {
		constraints = append(constraints, fmt.Sprintf("UNIQUE (%s, %s)", g.pick(references...), g.pick(plain...)))
	}
	return fmt.Sprintf("CREATE TABLE %s (%s) %s", t.name, strings.Join(append(columns, constraints...), ", "), options)
}

func (g *generator) referringColumn(t *table, parent table) string {
	name, typeName := g.name("f"), g.pick("INTEGER", "BIGINT", "")
	if parent.key[0][0] == 'j' {
		name, typeName = g.name("g"), g.pick("TEXT", "")
	}
	t.columns = append(t.columns, name)
	return name + " " + typeName + " " + g.references(parent, true)
}

func (g *generator) references(parent table, nullable bool) string {
	actions := []string{"CASCADE", "CASCADE", "RESTRICT", "NO ACTION"}
	if nullable {
		actions = append(actions, "SET NULL", "SET NULL", "SET DEFAULT")
	}
	return "REFERENCES " + parent.name + g.maybe(80, " ON DELETE "+g.pick(actions...)) + g.maybe(50, " ON UPDATE "+g.pick(actions...)) +
		g.maybe(25, " DEFERRABLE INITIALLY DEFERRED")
}

// column defines a new column of t. One that is added later has only what SQLite allows there.
func (g *generator) column(t *table, later bool) string {
	kind := g.pick("i", "i", "t", "t", "r", "x", "d", "n", "v")
	sources := t.having("itdn")
	if kind == "v" && len(sources) == 0 {
		kind = "i"
	}
	name := g.name(kind)
	t.columns = append(t.columns, name)
	unique := ""
	if !later {
		unique = g.maybe(20, " UNIQUE", " UNIQUE", " UNIQUE ON CONFLICT REPLACE")
	}
	switch kind {
	case "i":
		constraint := g.maybe(30, " CHECK ("+name+" < 5)", " CHECK ("+name+" NOT IN (4, 5))")
		if !later && g.chance(10) {
			return name + " INT DEFAULT (1 + length('a'))" + constraint
		}
		return name + " " + g.pick("INTEGER", "smallint unsigned", "BOOLEAN") + g.maybe(40, " DEFAULT 1", " NOT NULL DEFAULT '2'") + constraint + unique
	case "t":
		return name + " " + g.pick("TEXT", "varchar(20)") + g.maybe(20, " COLLATE NOCASE", " COLLATE RTRIM") +
			g.maybe(30, " DEFAULT 'a'", " NOT NULL ON CONFLICT REPLACE DEFAULT 'b'") + g.maybe(20, " CHECK (length("+name+") < 3)") + unique
	case "r":
		return name + " " + g.pick("REAL", "double precision") + g.maybe(30, " DEFAULT 1")
	case "x":
		return name + " " + g.pick("", "NUMERIC", "DATETIME", "decimal(10, 2)") + g.maybe(10, " CHECK (typeof("+name+") <> 'blob')") + unique
	case "d":
		return name + " " + g.pick("JSON", "TEXT") + g.maybe(40, " CHECK (json_valid("+name+"))")
	case "n":
		return name + " COUNTER NOT NULL DEFAULT 0"
	}
	source := g.pick(sources...)
	if source[0] != 't' {
		unique = ""
	}
	if !later {
		unique = g.maybe(50, " STORED") + unique
	}
	return name + " AS (" + g.derive(source) + ")" + unique
}

// derive computes something from a column.
func (g *generator) derive(column string) string {
	switch column[0] {
	case 't':
		return "lower(" + column + ")"
	case 'd':
		return column + " ->> 'a'"
	}
	return "abs(" + column + " - 2)"
}

// createOther creates an index, a view or a trigger. The tables may be known to be empty.
func (g *generator) createOther(empty bool) string {
	t := g.table()
	c := g.pick(t.having("kjitrxdnfg")...)
	switch g.IntN(6) {
	case 0:
		if strings.Contains("itdn", c[:1]) {
			c = g.pick(c, g.derive(c))
		}
		return fmt.Sprintf("CREATE INDEX %s ON %s (%s%s)", g.name("index"), t.name, c, g.maybe(30, " DESC"))
	case 1:
		if texts, numbers := t.having("t"), t.having("i"); len(texts) > 0 && len(numbers) > 0 && (empty || g.chance(20)) {
			return fmt.Sprintf("CREATE UNIQUE INDEX %s ON %s (%s)%s", g.name("index"), t.name,
				g.pick(texts[0], g.derive(texts[0]), texts[0]+" COLLATE NOCASE"), g.maybe(60, " WHERE "+numbers[0]+" > 1"))
		}
	case 2:
		return fmt.Sprintf("CREATE VIEW %s AS SELECT %s, count(*) AS total FROM %s GROUP BY %[2]s COLLATE BINARY, typeof(%[2]s)", g.name("view"), c, t.name)
	}
	return g.createTrigger(t, c)
}

func (g *generator) createTrigger(t table, column string) string {
	event, row := g.pick("INSERT", "UPDATE", "UPDATE OF "+column, "DELETE"), "new."
	if event == "DELETE" {
		row = "old."
	}
	timing, other := "AFTER", g.table()
	body := fmt.Sprintf("INSERT INTO log VALUES ('%s', %s%s)", event[:6], row, column)
	switch g.IntN(5) {
	case 0:
		timing = g.pick("BEFORE", "AFTER")
		value := g.value(g.pick(t.having("itrxdn")...))
		body = fmt.Sprintf("SELECT RAISE(%s) WHERE %s%s = %s", g.pick("ABORT, 'no'", "FAIL, 'no'", "IGNORE"), row, g.pick(t.having("itrxdn")...), value)
	case 1:
		body = fmt.Sprintf("UPDATE %s SET %s WHERE %s", other.name, g.assignment(g.pick(other.having("itrxdn")...)), g.condition(other))
	case 2:
		body += "; " + g.insertRows(other, g.pick("INSERT OR IGNORE", "INSERT"), 1)
	}
	return fmt.Sprintf("CREATE TRIGGER %s %s %s ON %s BEGIN %s; END", g.name("trigger"), timing, event, t.name, body)
}

// migration changes the schema.
func (g *generator) migration() string {
	t := g.table()
	c := g.pick(t.columns...)
	switch g.IntN(9) {
	case 0, 1:
		return "ALTER TABLE " + t.name + " ADD " + g.column(&t, true)
	case 2:
		if parent := g.table(); len(parent.key) == 1 {
			return "ALTER TABLE " + t.name + " ADD " + g.referringColumn(&t, parent)
		}
	case 3:
		return "ALTER TABLE " + t.name + " RENAME " + c + " TO " + g.name(c[:1])
	case 4:
		return "ALTER TABLE " + t.name + " RENAME TO " + g.name("table")
	case 5:
		if len(t.having("itrxdn")) > 1 {
			return "ALTER TABLE " + t.name + " DROP COLUMN " + c
		}
	case 6:
		if len(g.others) > 0 {
			return "DROP " + g.pick(g.others...)
		}
	case 7:
		if len(g.tables) > 3 {
			return "DROP TABLE " + t.name
		}
		t = g.newTable()
		return g.createTable(&t)
	}
	return g.createOther(false)
}
