package transfer

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A dump is the transaction that sqlite3's .dump prints, sorted by what each statement does.
//
// SQLite loads a dump with foreign keys off, indexes rows that are already there, and has
// its own tables written directly. A replica allows none of that, so the statements must be rearranged.
type dump struct {
	definitions []string            // of tables and indexes
	tables      []string            // their names in capitals, in the order of their first rows
	parents     map[string][]string // the tables that each table points at
	created     map[string]string   // the definition of each table
	rows        map[string][]string // the inserts into each table
	finishing   []string            // views, triggers and full-text indexes
	fullTexts   int                 // how many of those are full-text indexes
	insides     []string            // the tables in which SQLite keeps those indexes
}

// IsDumpsOwn reports whether a statement is one by which a dump gets at SQLite's own tables.
func IsDumpsOwn(sql string) bool {
	return startsWith(sandbox.Words(sql), "PRAGMA WRITABLE_SCHEMA", "ANALYZE SQLITE_SCHEMA", "ANALYZE SQLITE_MASTER")
}

// PlanDump gives the transactions that load a dump, which are several only if the dump is large. IsDump is false
// unless the statements begin by making a table, and then only make things and insert rows that no trigger would see.
func PlanDump(statements []string) (transactions [][]string, isDump bool) {
	if len(statements) == 0 || !startsWith(sandbox.Words(statements[0]), "CREATE TABLE") {
		return nil, false
	}
	d := &dump{created: map[string]string{}, parents: map[string][]string{}, rows: map[string][]string{}}
	for _, sql := range statements { // After a VACUUM, an index's tables come before it.
		if definition := fullTextIn(sql); definition != "" {
			d.noteInsides(definition)
		}
	}
	for _, sql := range statements {
		if !d.add(sql) {
			return nil, false
		}
	}
	// Rows that point at later ones, in their own table or in a cycle of tables, must be in one transaction with those.
	const deferKeys = "PRAGMA defer_foreign_keys = ON"
	transactions = [][]string{append(d.definitions, deferKeys)}
	rows, bytes, mostRows := 0, 0, limit.Changes
	inserts := d.rowsParentsFirst()
	if len(inserts) > mostRows {
		mostRows-- // Each of several transactions leaves room for a row that says how far the load has come.
	}
	for _, sql := range inserts {
		if rows > 0 && (rows == mostRows || bytes+len(sql) > limit.OpBytes/4) {
			transactions, rows, bytes = append(transactions, []string{deferKeys}), 0, 0
		}
		last := &transactions[len(transactions)-1]
		*last, rows, bytes = append(*last, sql), rows+1, bytes+len(sql)
	}
	last := &transactions[len(transactions)-1]
	*last = append(*last, d.finishing...)
	return transactions, true
}

// TablesMadeBy lists the tables that some statements create, by their names in capitals.
func TablesMadeBy(statements []string) (tables []string) {
	for _, sql := range statements {
		if table := tableMadeBy(sandbox.Words(sql)); table != "" {
			tables = append(tables, table)
		}
	}
	return tables
}

// tableMadeBy is empty unless a statement's words create a table with a list of columns.
func tableMadeBy(words []string) string {
	if list := slices.Index(words, "("); list > 0 && startsWith(words, "CREATE TABLE") {
		return sandbox.Unquote(words[list-1])
	}
	return ""
}

// add sorts a statement, and reports whether a dump could have it there.
func (d *dump) add(sql string) bool {
	words := sandbox.Words(sql)
	switch {
	case startsWith(words, "INSERT INTO") && len(words) > 2:
		return d.addInsert(sql, words)
	case tableMadeBy(words) != "":
		table := tableMadeBy(words)
		if d.isSQLites(table) {
			return true
		}
		d.definitions, d.created[table], d.parents[table] = append(d.definitions, sql), sql, nil
		for i, word := range words[:len(words)-1] {
			if word == "REFERENCES" {
				d.parents[table] = append(d.parents[table], sandbox.Unquote(words[i+1]))
			}
		}
	case startsWith(words, "CREATE INDEX", "CREATE UNIQUE INDEX"):
		d.definitions = append(d.definitions, sql)
	case startsWith(words, "CREATE VIEW", "CREATE TRIGGER"):
		d.finishing = append(d.finishing, sql)
	default:
		return IsDumpsOwn(sql) || startsWith(words, "DELETE FROM SQLITE_SEQUENCE")
	}
	return true
}

func (d *dump) addInsert(sql string, words []string) bool {
	table := sandbox.Unquote(words[2])
	_, isMade := d.parents[table]
	switch definition := fullTextIn(sql); {
	case definition != "":
		d.finishing, d.fullTexts = append(d.finishing, definition), d.fullTexts+1
	case d.isSQLites(table):
	case !isMade || len(d.finishing) > d.fullTexts || !hasOnlyLiterals(words[3:]):
		return false
	default:
		if d.rows[table] == nil {
			d.tables = append(d.tables, table)
		}
		d.rows[table] = append(d.rows[table], sql)
	}
	return true
}

// fullTextIn is the definition of the full-text index that a statement puts into SQLite's own schema, or "".
func fullTextIn(sql string) string {
	start := strings.Index(sql, "'CREATE VIRTUAL TABLE")
	if start < 0 || !startsWith(sandbox.Words(sql), "INSERT INTO SQLITE_SCHEMA", "INSERT INTO SQLITE_MASTER") {
		return ""
	}
	return strings.ReplaceAll(sql[start+1:max(start+1, strings.LastIndex(sql, "'"))], "''", "'")
}

// noteInsides notes just the tables that an index's options have SQLite make. Any other table is the user's.
func (d *dump) noteInsides(definition string) {
	words := sandbox.Words(definition)
	name := sandbox.Unquote(words[max(slices.Index(words, "USING"), 1)-1])
	d.insides = append(d.insides, name+"_DATA", name+"_IDX", name+"_CONFIG")
	if optionOf(words, "COLUMNSIZE") != "0" {
		d.insides = append(d.insides, name+"_DOCSIZE")
	}
	if optionOf(words, "CONTENT") == "" {
		d.insides = append(d.insides, name+"_CONTENT")
	}
}

func optionOf(words []string, option string) string {
	for i := range len(words) - 2 {
		if words[i] == option && words[i+1] == "=" {
			return sandbox.Unquote(words[i+2])
		}
	}
	return ""
}

// hasOnlyLiterals reports whether an insert's rows are the same in any order of the statements. Words follow the table's name.
func hasOnlyLiterals(words []string) bool {
	for i, word := range words {
		isCall := word == "(" && i > 0 && !slices.Contains([]string{"VALUES", "REPLACE", "CHAR", "UNISTR", ","}, words[i-1])
		if isCall || word == "SELECT" || word == "ON" {
			return false
		}
	}
	return true
}

// isSQLites reports whether a table holds SQLite's counts of keys, its statistics, or the insides of a full-text index.
// A replica needs none of those from a dump.
func (d *dump) isSQLites(table string) bool {
	return slices.Contains(d.insides, table) || table == "SQLITE_SEQUENCE" || strings.HasPrefix(table, "SQLITE_STAT")
}

func (d *dump) rowsParentsFirst() (inserts []string) {
	isVisited := map[string]bool{}
	var visit func(table string)
	visit = func(table string) {
		if isVisited[table] {
			return
		}
		isVisited[table] = true
		for _, parent := range d.parents[table] {
			visit(parent)
		}
		inserts = append(inserts, numbered(d.created[table], d.rows[table])...)
	}
	for _, table := range d.tables {
		visit(table)
	}
	return inserts
}

// startsWith reports whether a statement's words begin with any of the phrases.
func startsWith(words []string, phrases ...string) bool {
	return slices.ContainsFunc(phrases, func(phrase string) bool {
		prefix := strings.Fields(phrase)
		return len(words) >= len(prefix) && slices.Equal(words[:len(prefix)], prefix)
	})
}
