package tables

import (
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A wild generator makes histories with random schemas, awkward names and crafted values. They need
// only be valid: no SQLite has vetted a schema or a row, as none has a liar's.
type wild struct{ *rand.Rand }

var (
	wildGroups  = []string{"north", "south"}
	wildTables  = strings.Fields("t u v old new search")
	wildColumns = strings.Fields("a b c d e rank rowid oid _rowid_ search")
	wildTypes   = []string{"INTEGER", "INTEGER", "TEXT", "TEXT", "TEXT COLLATE NOCASE", "TEXT COLLATE RTRIM", "REAL", "BLOB", "NUMERIC", "", "JSON", "COUNTER"}
	wildTexts   = []string{
		"now", "subsec", "2020-02-31", "12:00", "1e", "0x10", " 1", "1.0", "é", "111", "112", "9223372036854775808", "-9223372036854775808",
		`{"a":1}`, `{"a":"now\u0000"}`, `{"a":0xFFFFFFFFFFFFFFFFF}`, `{"a":-9223372036854775808}`, `{"a":1e999}`, "{a:1}", "[1,2]", `"\ud800"`, "false  ",
	}
	wildBlobs = append([]string{"\x00", "\xff\xfe", "now\x00", "\x0c", "\x13x", "\x6c\x19a5e00"}, wildTexts...)
)

func (g wild) of(options ...string) string { return pick(g.Rand, options...) }
func (g wild) oneIn(n int) bool            { return g.IntN(n) == 0 }

// maybe gives one of the options once in n times, and otherwise nothing.
func (g wild) maybe(n int, options ...string) string {
	if g.oneIn(n) {
		return g.of(options...)
	}
	return ""
}

func (g wild) literal() string {
	return g.of("0", "1", "-1", "1.0", "0.5", "'a'", "'A'", "''", "'1'", "NULL", "x'61'", "-9223372036854775808", "1e308", "TRUE", "'{}'")
}

func (g wild) expression(columns []string, depth int) string {
	if depth == 0 {
		return g.of(g.literal(), g.of(columns...), g.of(columns...), g.of(columns...))
	}
	e := func() string { return g.expression(columns, g.IntN(depth)) }
	switch g.IntN(12) {
	case 0:
		return "(" + e() + " " + g.of("+", "-", "*", "/", "%", "||", "||", "&", "=", "<", "IS NOT", "AND", "OR") + " " + e() + ")"
	case 1:
		return g.of("lower", "upper", "trim", "rtrim") + "(" + e() + ")"
	case 2:
		return g.of("coalesce", "nullif", "min", "max", "instr", "trim", "pow") + "(" + e() + ", " + e() + ")"
	case 3:
		return "substr(" + e() + ", " + e() + g.maybe(4, ", "+e()) + ")"
	case 4:
		return g.of("abs", "length", "typeof", "round", "unicode", "hex", "quote", "soundex", "exp", "sin", "char") + "(" + e() + ")"
	case 5:
		return g.of("date", "unixepoch", "json_valid", "json_type", "json_array_length") + "(" + e() + ")"
	case 6, 7:
		return e() + g.of(" ->> '$'", " ->> 'a'", " ->> 'a'", " -> 'a'", " ->> 0")
	case 8:
		return "CASE WHEN " + e() + " THEN " + e() + " ELSE " + e() + " END"
	case 9:
		return "(" + e() + g.of(" IS NULL", " IN ('a', 'b')", " LIKE 'a%'", " GLOB '[a-c]*'", " IS TRUE", " BETWEEN 0 AND 1", " COLLATE NOCASE", " COLLATE RTRIM") + ")"
	case 10:
		return g.of("CAST("+e()+" AS "+g.of("INTEGER", "TEXT", "REAL", "BLOB", "NUMERIC")+")", "(- "+e()+")", "(+ "+e()+")", "(NOT "+e()+")")
	}
	return "replace(" + e() + ", " + g.of("'a'", "''") + ", " + g.of("''", "'aaaaaaaa'") + ")"
}

// text and number give expressions over the columns a and b of a typed table. Unlike most, a UNIQUE may have them.
func (g wild) text(depth int) string {
	if depth == 0 {
		return "a"
	}
	x := g.text(depth - 1)
	return g.of("substr("+x+", "+g.number()+g.maybe(3, ", "+g.number())+")", "substr("+x+", b)", "trim("+x+", a)", "("+x+" || a COLLATE NOCASE)",
		"upper("+x+")", "nullif("+x+", 'a')", "replace("+x+", 'a', '')")
}

func (g wild) number() string { return g.of("b", "b", "-b", "b + 1", "b * b", "instr(a, 'a')", "-1") }

func (g wild) typedTable(name string) string {
	return "CREATE TABLE " + name + " (id INTEGER PRIMARY KEY, a TEXT" + g.maybe(4, " COLLATE NOCASE", " COLLATE RTRIM") + ", b INTEGER); " +
		"CREATE UNIQUE INDEX " + name + "_value ON " + name + " (" + g.text(1+g.IntN(2)) + ")" + g.maybe(4, " WHERE "+g.number()+" < 2")
}

func (g wild) conflict() string { return g.maybe(3, " ON CONFLICT IGNORE", " ON CONFLICT REPLACE") }

func (g wild) column(name string, others, tables []string) string {
	switch {
	case len(others) > 0 && g.oneIn(4):
		return name + " " + g.of(wildTypes...) + " AS (" + g.expression(others, 2) + ")" + g.maybe(2, " STORED") + g.maybe(5, " UNIQUE", " NOT NULL")
	case g.oneIn(5):
		action := g.of("", " ON DELETE CASCADE", " ON DELETE SET NULL")
		return name + " " + g.of("INTEGER", "TEXT", "") + " REFERENCES " + g.of(tables...) + action + g.maybe(3, " UNIQUE")
	}
	return name + " " + g.of(wildTypes...) + g.maybe(2, " DEFAULT "+g.literal()+g.maybe(3, " NOT NULL"+g.conflict())) +
		g.maybe(8, " UNIQUE"+g.conflict()) + g.maybe(8, " CHECK (json_valid("+name+"))", " CHECK ("+g.expression([]string{name}, 1)+")")
}

func (g wild) table(name string, tables []string) string {
	if g.oneIn(6) {
		return g.typedTable(name)
	}
	key, options := g.of("", "id INTEGER PRIMARY KEY, ", "id INTEGER PRIMARY KEY, ", "id "+g.of("TEXT", "TEXT COLLATE NOCASE", "")+" PRIMARY KEY"+g.conflict()+", "), ""
	columns := wildColumns[:2+g.IntN(3)]
	var lines []string
	for i, c := range columns {
		lines = append(lines, g.column(c, columns[:i], append(tables, name)))
	}
	if g.oneIn(4) {
		key, options = "org TEXT, id INTEGER, ", " PARTITION BY (org)"
		lines = append(lines, "PRIMARY KEY (org, id)"+g.maybe(2, ", UNIQUE (org, a)"))
	}
	return "CREATE TABLE " + name + " (" + key + strings.Join(lines, ", ") + ")" + options
}

// statement gives some schema text, which may not be valid.
func (g wild) statement(c *schema.Catalog) string {
	tables := []string{g.of(wildTables...)}
	for _, t := range c.Tables {
		tables = append(tables, t.Name)
	}
	if len(c.Tables) < 2 || g.oneIn(20) {
		return g.table(tables[0], tables[1:])
	}
	t := pick(g.Rand, c.Tables...)
	columns := append(t.ExportedColumns(nil), slices.DeleteFunc(slices.Clone(wildColumns), func(name string) bool { return !t.HasColumn(name) })...)
	alter, column, fresh, index := "ALTER TABLE "+t.Name+" ", g.of(columns...), g.of(wildColumns...), g.of("i", "j", "k", "t")
	switch g.IntN(16) {
	case 0, 1, 2:
		return alter + "ADD " + g.column(fresh, columns, tables)
	case 3:
		return alter + "DROP " + column
	case 4:
		return alter + g.of("RENAME "+column+" TO "+fresh, "RENAME "+column+" TO "+fresh, "RENAME TO "+tables[0])
	case 5, 6:
		column = g.of(column, t.Columns[len(t.Columns)-1].Name)
		return alter + "ALTER " + column + g.of(" SET DEFAULT "+g.literal(), " DROP DEFAULT", " DROP NOT NULL", " SET DEFAULT (random())")
	case 7, 8, 9, 10:
		parts := g.expression(columns, g.IntN(3)) + g.maybe(3, ", "+g.expression(columns, 1)+g.maybe(2, " DESC"))
		return "CREATE " + g.maybe(2, "UNIQUE ") + "INDEX " + index + " ON " + t.Name + " (" + parts + ")" + g.maybe(4, " WHERE "+g.expression(columns, 2))
	case 11:
		return alter + g.of("DROP FOREIGN KEY ("+column+")", "DROP UNIQUE ("+column+")", "DROP CHECK (json_valid("+column+"))", "ADD UNIQUE ("+column+")"+g.conflict())
	case 12:
		return g.of("DROP INDEX "+index, "DROP TABLE "+g.of(tables...))
	case 13, 14:
		option := g.maybe(2, ", tokenize = 'trigram'", ", detail = none", ", prefix = '1 2'", ", tokenize = 'unknown'")
		return "CREATE VIRTUAL TABLE " + tables[0] + " USING fts5(" + column + g.maybe(2, ", "+g.of(columns...)) + ", content = '" + t.Name + "'" + option + ")"
	}
	return g.of("CREATE VIEW "+tables[0]+" AS SELECT "+column+" FROM "+t.Name, "CREATE TRIGGER "+index+" AFTER INSERT ON "+t.Name+" BEGIN DELETE FROM "+t.Name+"; END")
}

// reword gives a statement that rewords a CHECK, which may not be valid. It draws from
// a generator of its own, and so disturbs no other choice.
func reword(c *schema.Catalog, salt int) string {
	g := wild{rand.New(rand.NewPCG(uint64(salt), binary.LittleEndian.Uint64(new(c.Hash())[:])))}
	if len(c.Tables) == 0 {
		return ""
	}
	t := pick(g.Rand, c.Tables...)
	column := pick(g.Rand, t.Columns...).Name
	wordings := []string{"json_valid(" + column + ")", column + " IS NOT 'a'", column + " < 1"}
	return "ALTER TABLE " + t.Name + " ALTER CHECK (" + g.of(wordings[0], g.of(wordings...)) + ") TO (" + g.of(append(wordings, g.expression([]string{column}, 1))...) + ")"
}

// script adds valid statements to a text, which follows past, or is a genesis if that is nil.
func (g wild) script(past *schema.Catalog, text string, statements int) string {
	compile := func(text string) (*schema.Catalog, error) {
		if past != nil {
			return sandbox.Extend(past, text)
		}
		v, err := schema.Compile(nil, op.ID{}, 1, text)
		if err != nil {
			return nil, err
		}
		return schema.Merge([]*schema.Version{v}), nil
	}
	c := must(compile(text))
	for tries := 0; statements > 0 && tries < 200; tries++ { // Views may have taken every name.
		longer := text + g.statement(c) + ";\n"
		if next, err := compile(longer); err == nil {
			c, text, statements = next, longer, statements-1
		}
	}
	for try := range 6 {
		longer := text + reword(c, try) + ";\n"
		if _, err := compile(longer); err == nil && past != nil {
			return longer
		}
	}
	return text
}

func (g wild) value(c *schema.Column, crafted bool) op.Value {
	for {
		v := pick(g.Rand, op.Value{}, op.Int(g.Int64N(3)), op.Int(g.Int64N(3)), op.Real(float64(g.IntN(4))/2),
			op.Text(g.of("a", "A", "a ", "b", "")), op.Blob([]byte(g.of("", "a"))))
		if crafted {
			v = pick(g.Rand, op.Int(pick[int64](g.Rand, math.MinInt64, math.MinInt64, math.MaxInt64, -1, 1<<53+1)),
				op.Real(pick(g.Rand, -1<<63, 1<<63, 1e308, 5e-324, 1<<53, 0.1)), op.Text(g.of(wildTexts...)), op.Blob([]byte(g.of(wildBlobs...))))
		}
		if c.Holds(v) || v == (op.Value{}) && !c.NotNull {
			return v
		}
	}
}

// rows gives valid changes in one partition, or none.
func (g wild) rows(c *schema.Catalog, partition string) (rows op.Rows) {
	if g.oneIn(10) {
		scope := g.of(wildGroups...)
		if partition != schema.Root {
			scope = partition
		}
		rows = append(rows, schema.Naming(founder.Key(), schema.Held{Role: c.Roles[1].ID, Scope: scope}, partition, g.of("Ann", "Bob"), false))
	}
	for range 8 * min(len(c.Tables), 1) {
		t := pick(g.Rand, c.Tables...)
		ch := op.Change{Table: t.Number, Verb: pick(g.Rand, op.Insert, op.Insert, op.Insert, op.Update, op.Update, op.Delete)}
		for _, n := range t.Key {
			v := g.value(t.Columns[n], g.oneIn(10))
			if n == t.PartitionColumn() {
				v = op.Text(partition)
			}
			ch.Key = append(ch.Key, v)
		}
		cells := g.Uint64()
		for n, column := range t.Columns {
			if column.Cell >= 0 && (ch.Verb == op.Insert || ch.Verb == op.Update && cells>>column.Cell&1 != 0) {
				ch.Sets = append(ch.Sets, op.Set{Column: n, Add: column.Counter && g.oneIn(2), Value: g.value(column, g.oneIn(2))})
			}
		}
		if (t.PartitionColumn() >= 0) == (partition != schema.Root) && c.Validate(&ch) == nil {
			rows = append(rows, ch)
		}
	}
	return rows
}

// history has one author, who forks at every operation. Its second operation opens the groups.
func (g wild) history(size int) history {
	const start = "CREATE ROLE member GRANTED BY founder; CREATE TABLE grouped (org TEXT PRIMARY KEY, a TEXT) PARTITION BY (org);\n"
	text := g.script(nil, start, 4+g.IntN(6))
	first := genesis(text)
	db := first.Op().ID
	h := history{{Verified: first, depth: 1, past: map[int]bool{0: true}, version: must(schema.Compile(nil, db, 1, text))}}
	roots := []int{0}
	for migrations := pick(g.Rand, 3, 5, 10); len(h) < size; {
		n := node{past: map[int]bool{len(h): true}}
		d := op.Draft{DB: db, Seq: 2, Prev: db, Uses: []op.GrantRef{{Op: db}}, Time: int64(len(h)/10 + g.IntN(5))}
		for range 1 + g.IntN(2) {
			p := h[roots[max(min(1, len(roots)-1), len(roots)-1-g.IntN(6))]]
			d.Parents, n.depth = append(d.Parents, p.Op().ID), max(n.depth, p.depth+1)
			maps.Copy(n.past, p.past)
		}
		n.catalog = h.catalog(n.past)
		switch {
		case len(h) == 1:
			d.Body = op.Grants{{Key: founder.Key(), Role: "member", Scope: wildGroups[0]}, {Key: founder.Key(), Role: "member", Scope: wildGroups[1]}}
		case g.oneIn(migrations):
			d.Body = op.Schema{Text: g.script(n.catalog, "", 1+g.IntN(2))}
		default:
			if d.Partition = g.maybe(4, wildGroups...); d.Partition != schema.Root {
				d.Seq, d.Prev = 1, op.ID{}
			}
			rows := g.rows(n.catalog, d.Partition)
			h.addSeen(g.Rand, n.catalog, rows, n.depth-1)
			d.Body = rows
		}
		var err error
		n.Verified, err = ledgertest.Sign(founder, d)
		if s, ok := d.Body.(op.Schema); ok && err == nil {
			n.version, err = schema.Compile(n.catalog, n.Op().ID, n.depth, s.Text)
		}
		if err != nil || slices.ContainsFunc(h, func(m node) bool { return m.Op().ID == n.Op().ID }) {
			continue
		}
		if d.Partition == schema.Root {
			roots = append(roots, len(h))
		}
		h = append(h, n)
	}
	return h
}
