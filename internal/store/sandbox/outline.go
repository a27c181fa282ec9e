package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// An outline is an empty SQLite database that has just an app's schema, as the app wrote
// it. It answers for sqlite_master and the pragmas, where the real tables would show what
// the engine has added.
type outline struct {
	conn *conn
	hash [32]byte
}

func newOutline(ctx context.Context, store *pages.Store, catalog *schema.Catalog) (*outline, error) {
	c, err := dial(store, false, 0)
	if err != nil {
		return nil, err
	}
	c.isOutline = true
	o := &outline{c, catalog.Hash()}
	err = c.guardedOwn(ctx, func() error {
		for _, d := range slices.Concat(catalog.SQLite()) {
			if err := execOne(c.db.Conn, d.SQL); err != nil && !errors.Is(err, sqlite3.ERROR) {
				return err
			}
		}
		return cmp.Or(o.setSizesApart(), c.db.Enforce(true))
	})
	if err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}

// setSizesApart has sqlite_master say "decimal (10,2)", where the pragmas go on saying "decimal(10,2)" as it was declared.
// GORM reads the second spelling as a type of length 10, takes that for a change, and tries to copy the table at each start.
func (o *outline) setSizesApart() error {
	var tables Result
	if err := o.conn.runOwn(&tables, "SELECT name, sql FROM sqlite_master WHERE type = 'table'"); err != nil {
		return err
	}
	script := "PRAGMA writable_schema = ON;"
	for _, table := range tables.Rows {
		var spaces []insertion
		ts := slices.Collect(tokens(table[1].Text()))
		for i := 1; i+2 < len(ts); i++ {
			if ts[i].is("(") && ts[i].depth == 1 && ts[i-1].end() == ts[i].start && isDigit(ts[i+1].text[0]) && ts[i+2].is(",") {
				spaces = append(spaces, insertion{ts[i].start, " "})
			}
		}
		if len(spaces) > 0 {
			sql := op.Text(inserted(table[1].Text(), spaces))
			script += fmt.Sprintf("UPDATE sqlite_master SET sql = %s WHERE type = 'table' AND name = %s;", literal(sql), literal(table[0]))
		}
	}
	return o.conn.db.Exec(script + "PRAGMA writable_schema = OFF")
}

func (o *outline) close() {
	if o != nil {
		_ = o.conn.db.Close()
	}
}

// withOutline lends f the outline of a catalog. The Box keeps the last that was used.
func (b *Box) withOutline(ctx context.Context, catalog *schema.Catalog, f func(*outline) error) (err error) {
	var o *outline
	select {
	case o = <-b.outline:
	default:
	}
	if o == nil || o.hash != catalog.Hash() {
		o.close()
		if o, err = newOutline(ctx, b.queries.store, catalog); err != nil {
			return err
		}
	}
	err = f(o)
	if o.conn.broken || o.conn.swollen || b.queries.isClosed() {
		o.close()
		return err
	}
	select {
	case b.outline <- o:
	default:
		o.close()
	}
	return err
}

var (
	// describingPragmas take the name of a table or an index, or nothing.
	describingPragmas = strings.Fields(`collation_list compile_options database_list foreign_key_check foreign_key_list function_list
		index_info index_list index_xinfo table_info table_list table_xinfo`)
	// fixedPragmas may be read, or set to the value that they have.
	fixedPragmas = strings.Fields(`application_id case_sensitive_like defer_foreign_keys encoding foreign_keys ignore_check_constraints
		legacy_alter_table query_only read_uncommitted recursive_triggers user_version`)
	// tuningPragmas change no answer, so setting one does nothing.
	tuningPragmas = strings.Fields(`analysis_limit auto_vacuum busy_timeout cache_size journal_mode journal_size_limit locking_mode mmap_size
		optimize page_size synchronous temp_store wal_autocheckpoint wal_checkpoint`)

	errMixedOutline = fmt.Errorf("%w: sqlite_master and the pragmas can only be read, in a statement that uses no other table", schema.ErrForbidden)
)

// asksForOutline reports whether a statement is a pragma, or names one or sqlite_master as a table.
// As in SQLite, a table or a view of the app's hides the pragma that has its name.
func asksForOutline(c *schema.Catalog, sql string) bool {
	if !containsFold(sql, "pragma") && !containsFold(sql, "sqlite_") {
		return false
	}
	var places tablePlaces
	for t := range tokens(sql) {
		name := strings.ToLower(t.name())
		isTable := places.next(t)
		pragma, isPragma := strings.CutPrefix(name, "pragma_")
		isPragma = isPragma && (slices.Contains(describingPragmas, pragma) || slices.Contains(fixedPragmas, pragma))
		isPragma = isPragma && c.Table(name) == nil && c.View(name) == nil && c.FullText(name) == nil
		if t.isName() && (isPragma && isTable || name == "sqlite_master" || name == "sqlite_schema") {
			return true
		}
	}
	return KindOf(sql) == Pragma
}

// tablePlaces follows a statement's tokens, to tell where a table's name may stand.
type tablePlaces struct {
	last    token
	expects bool         // The next token may name a table.
	inFrom  map[int]bool // By depth, whether a FROM clause is open.
}

// next takes the next token, and reports whether it stands in such a place.
func (p *tablePlaces) next(t token) (isTable bool) {
	if p.inFrom == nil {
		p.inFrom = map[int]bool{}
	}
	isTable, p.expects = p.expects, false
	switch {
	case t.is("FROM") && !p.last.is("DISTINCT"), t.is("JOIN"):
		p.inFrom[t.depth], p.expects = true, true
	case t.is("SELECT", "VALUES", "WHERE", "GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "RETURNING"):
		p.inFrom[t.depth] = false
	case t.is("("):
		p.expects = isTable && !p.last.is("IN")
		p.inFrom[t.depth+1] = p.expects
	case t.is(","):
		p.expects = p.inFrom[t.depth]
	case t.is("IN"):
		p.expects = true
	case t.is("."), strings.EqualFold(t.name(), "main"), strings.EqualFold(t.name(), "temp"):
		p.expects = isTable
	}
	p.last = t
	return isTable
}

// containsFold looks for a word of ASCII, in any case.
func containsFold(s, word string) bool {
	const caseBit = 0x20
	for i := range len(s) - len(word) + 1 {
		if s[i]|caseBit == word[0]|caseBit && strings.EqualFold(s[i:i+len(word)], word) {
			return true
		}
	}
	return false
}

// A pragma is a PRAGMA statement's name and argument, in lowercase.
type pragma struct{ name, argument string }

func parsePragma(sql string) (p pragma) {
	ts := slices.DeleteFunc(slices.Collect(tokens(sql)), func(t token) bool { return t.is(";", "=", "(", ")") })[1:]
	if len(ts) > 2 && ts[1].is(".") {
		ts = ts[2:]
	}
	for i, t := range ts {
		if i == 0 {
			p.name = strings.ToLower(t.name())
		} else {
			p.argument += strings.ToLower(t.name())
		}
	}
	return p
}

// pragmaForm is the grammar of a pragma, with "w" for each word or value.
var pragmaForm = regexp.MustCompile(`^;*ww(\.w)?(==?[-+]?w|\([-+]?w\))?(;|$)`)

// checkPragma refuses a pragma that is malformed, or that anything follows. Most pragmas never reach SQLite, which would notice that.
func checkPragma(sql string) error {
	var form strings.Builder
	for t := range tokens(sql) {
		if t.is(";", ".", "=", "(", ")", "-", "+") {
			form.WriteString(t.text)
		} else {
			form.WriteByte('w')
		}
	}
	first := pragmaForm.FindString(form.String())
	switch {
	case first == "":
		return fmt.Errorf("%w: a pragma is PRAGMA name, PRAGMA name = value or PRAGMA name(value); is a semicolon missing?", ErrSyntax)
	case strings.Trim(form.String()[len(first):], ";") != "":
		return errManyStatements
	}
	return nil
}

func (p pragma) isOn() bool  { return slices.Contains([]string{"1", "on", "true", "yes"}, p.argument) }
func (p pragma) isOff() bool { return slices.Contains([]string{"0", "off", "false", "no"}, p.argument) }

// describeSchema runs a statement for which asksForOutline holds.
func (b *Box) describeSchema(ctx context.Context, v Version, st Statement, result *Result) error {
	*result = emptyResult(st)
	if KindOf(st.SQL) == Pragma {
		if err := checkPragma(st.SQL); err != nil {
			return err
		}
		p := parsePragma(st.SQL)
		isFixed := slices.Contains(fixedPragmas, p.name)
		switch {
		case slices.Contains(describingPragmas, p.name):
		case isFixed && p.argument == "":
			st.SQL = "PRAGMA " + p.name // An empty string as its value would set it.
		case slices.Contains(tuningPragmas, p.name):
			return nil
		case p.name == "foreign_keys":
			result.Tally.wantsNoActions = !p.isOn()
			return nil
		case isFixed && (p.isOff() || p.name == "defer_foreign_keys" || p.argument == "utf-8"):
			return nil
		default:
			return fmt.Errorf("%w: this PRAGMA %.40s is not supported: only those that describe the schema are; keep a version number in a table", schema.ErrForbidden, p.name)
		}
	}
	return b.withOutline(ctx, v.Catalog, func(o *outline) error {
		o.conn.catalog, o.conn.device = v.Catalog, v.Device
		defer func() { o.conn.device = nil }()
		return o.conn.query(ctx, st, result)
	})
}

// authorizeOutline is authorize for an outline, whose tables are empty and so must not be read.
func authorizeOutline(action sqlite3.AuthorizerActionCode, name string) error {
	name = strings.ToLower(name)
	switch action {
	case sqlite3.AUTH_SELECT, sqlite3.AUTH_RECURSIVE, sqlite3.AUTH_FUNCTION:
		return nil
	case sqlite3.AUTH_PRAGMA:
		if slices.Contains(describingPragmas, name) || slices.Contains(fixedPragmas, name) {
			return nil
		}
	case sqlite3.AUTH_READ:
		if strings.HasPrefix(name, "sqlite_") || strings.HasPrefix(name, "pragma_") || strings.HasPrefix(name, "json_") {
			return nil
		}
	}
	return errMixedOutline
}

// checkOpensNoTable refuses a query of the outline that would read one of its empty tables
// without the authorizer hearing of it, as in a join with USING.
func (c *conn) checkOpensNoTable(sql string) error {
	first := firstToken(sql)
	if first.is("EXPLAIN") {
		return nil
	}
	program, _, err := c.db.Prepare("EXPLAIN " + sql[first.start:])
	if err != nil {
		return err
	}
	const opcode, rootPage, schemaPage = 1, 3, 1 // two of EXPLAIN's columns, and where sqlite_master is
	for program.Step() {
		opens := program.ColumnText(opcode) == "OpenRead" || program.ColumnText(opcode) == "ReopenIdx"
		if opens && program.ColumnInt(rootPage) != schemaPage {
			err = errMixedOutline
		}
	}
	return cmp.Or(err, program.Close())
}

// definitions gives the text of each view and trigger, by its kind and name.
func (o *outline) definitions() (texts map[[2]string]string, err error) {
	var result Result
	err = o.conn.runOwn(&result, "SELECT upper(type), name, sql FROM sqlite_master WHERE type IN ('view', 'trigger')")
	texts = map[[2]string]string{}
	for _, row := range result.Rows {
		texts[[2]string{row[0].Text(), row[1].Text()}] = row[2].Text()
	}
	return texts, err
}

// SetsForeignKeys reports whether a statement sets that pragma, and whether to on.
func SetsForeignKeys(sql string) (sets, on bool) {
	if KindOf(sql) != Pragma || checkPragma(sql) != nil {
		return false, false
	}
	p := parsePragma(sql)
	return p.name == "foreign_keys" && p.argument != "", p.isOn()
}

// RefuseForgottenPragma refuses a request that turns foreign keys off and writes nothing. Its client means that for later requests, which would not know of it.
func RefuseForgottenPragma(request ...Statement) error {
	turnsOff := func(st Statement) bool {
		sets, on := SetsForeignKeys(st.SQL)
		return sets && !on
	}
	if slices.ContainsFunc(request, func(st Statement) bool { return IsWrite(st.SQL) }) || !slices.ContainsFunc(request, turnsOff) {
		return nil
	}
	return fmt.Errorf("%w: PRAGMA foreign_keys = OFF ends with its request; put it before the writes, in the same request", ErrSyntax)
}
