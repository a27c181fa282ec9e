package sandbox

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Kind is what a statement is for.
type Kind uint8

const (
	Read   Kind = iota // SELECT, VALUES or EXPLAIN, or text that is no statement
	Write              // INSERT, REPLACE, UPDATE or DELETE
	Define             // CREATE, ALTER or DROP
	Pragma
	Begin
	Commit
	Rollback
	Savepoint
	Release
	RollbackTo
	Maintain // ANALYZE, ATTACH, DETACH, REINDEX or VACUUM
)

var kindsByFirstWord = map[string]Kind{
	"INSERT": Write, "REPLACE": Write, "UPDATE": Write, "DELETE": Write,
	"CREATE": Define, "ALTER": Define, "DROP": Define, "PRAGMA": Pragma,
	"BEGIN": Begin, "COMMIT": Commit, "END": Commit, "ROLLBACK": Rollback, "SAVEPOINT": Savepoint, "RELEASE": Release,
	"ANALYZE": Maintain, "ATTACH": Maintain, "DETACH": Maintain, "REINDEX": Maintain, "VACUUM": Maintain,
}

// KindOf tells a statement's kind from its keywords, without compiling it.
func KindOf(sql string) Kind {
	first := firstToken(sql)
	kind := kindsByFirstWord[strings.ToUpper(first.text)]
	switch {
	case first.is("WITH") && hasWord(sql, "INTO", "UPDATE", "DELETE"):
		return Write
	case kind == Rollback && hasWord(sql, "TO"):
		return RollbackTo
	}
	return kind
}

// IsWrite reports whether a statement changes rows or the schema, so that a caller
// can choose between executing it and querying.
func IsWrite(sql string) bool {
	kind := KindOf(sql)
	return kind == Write || kind == Define
}

// Words lists a statement's tokens in capitals, without comments and semicolons.
func Words(sql string) (words []string) {
	for t := range tokens(sql) {
		if !t.is(";") {
			words = append(words, schema.Upper(t.text))
		}
	}
	return words
}

// hasWord reports whether one of some keywords stands outside all parentheses.
func hasWord(sql string, words ...string) bool {
	for t := range tokens(sql) {
		if t.depth == 0 && t.is(words...) {
			return true
		}
	}
	return false
}

// Split cuts a script into the statements that a semicolon ends, and the rest,
// which is empty if it holds only white space and comments. The semicolons in the
// body of a trigger end nothing.
// A comment that hides a line stays with what follows it, so that running that fails.
func Split(script string) (statements []string, rest string) {
	current := make([]token, 0, 64)
	ended := 0 // the offset after the last semicolon that ended a statement
	through := func(end int) string {
		start := end
		if len(current) > 0 {
			start = current[0].start
		}
		if RefuseHiddenLines(script[ended:start]) != nil {
			start = ended
		}
		return script[start:end]
	}
	for t := range tokens(script) {
		if !t.is(";") || isOpenTrigger(current) {
			current = append(current, t)
			continue
		}
		if statement := through(t.start); statement != "" {
			statements = append(statements, statement)
		}
		current, ended = current[:0], t.end()
	}
	return statements, through(len(script))
}

// isOpenTrigger reports whether tokens begin a CREATE TRIGGER, and stop short of its "; END".
func isOpenTrigger(ts []token) bool {
	if len(ts) < 3 || !ts[0].is("CREATE") {
		return false
	}
	isTrigger := ts[1].is("TRIGGER") || ts[1].is("TEMP", "TEMPORARY") && ts[2].is("TRIGGER")
	isClosed := ts[len(ts)-2].is(";") && ts[len(ts)-1].is("END")
	return isTrigger && !isClosed
}

// A write is an INSERT, UPDATE or DELETE, taken apart.
type write struct {
	sql       string
	with      string // the WITH clause before the verb, or ""
	inserts   bool
	mayIgnore bool            // it has a conflict clause
	replaces  bool            // which is REPLACE
	ignores   bool            // or IGNORE
	trigger   *schema.Trigger // whose body it is in, or nil
	table     string
	alias     string // what the statement calls the table

	columns     []string // an insert's list of columns, or nil
	source      []token  // an insert's VALUES, SELECT or DEFAULT VALUES
	afterTarget int      // the offset at which the list of columns is, or would be

	clauses     []setClause  // an upsert may have several
	assignments []assignment // of every SET clause
	from        []token      // what follows an update's FROM
}

// A setClause is where a SET clause is in its statement.
type setClause struct {
	end   int     // the offset after its last assignment
	where []token // an upsert's condition, if it has one
}

// An assignment is one column of a SET clause, and its expression.
type assignment struct {
	clause      int // its place in clauses
	column      string
	value       []token
	sharesValue bool // value is a subquery that gives several columns
}

// parseWrite takes apart a write. It does not check the grammar, which is SQLite's job.
func parseWrite(sql string) *write {
	all := slices.AppendSeq(make([]token, 0, 32), tokens(sql))
	_, rest := cut(all, 0, "UPDATE", "DELETE", "INSERT", "INTO")
	w := &write{sql: sql}
	if len(rest) == 0 {
		return w
	}
	verb := len(all) - len(rest)
	if rest[0].is("INTO") && verb > 0 {
		verb-- // REPLACE, which is not reserved
	}
	w.with = sql[firstToken(sql).start:all[verb].start]
	w.replaces = all[verb].is("REPLACE")
	w.mayIgnore = w.replaces
	w.inserts = rest[0].is("INSERT", "INTO")
	rest = w.parseTarget(all[verb+1:])
	if w.inserts {
		rest = w.parseSource(rest)
	}
	w.parseSets(rest)
	return w
}

// parseTarget reads from after the verb to after the table's name and alias.
func (w *write) parseTarget(ts []token) (rest []token) {
	if len(ts) > 2 && ts[0].is("OR") {
		w.mayIgnore, w.replaces, w.ignores = true, ts[1].is("REPLACE"), ts[1].is("IGNORE")
		ts = ts[2:]
	}
	if len(ts) > 1 && ts[0].is("INTO", "FROM") {
		ts = ts[1:]
	}
	if len(ts) > 2 && ts[1].is(".") {
		ts = ts[2:]
	}
	if len(ts) == 0 {
		return nil
	}
	w.table = ts[0].name()
	if len(ts) > 2 && ts[1].is("AS") {
		ts = ts[2:]
	}
	w.alias, w.afterTarget = ts[0].name(), ts[0].end()
	return ts[1:]
}

// parseSource reads an insert's columns and rows.
func (w *write) parseSource(ts []token) (rest []token) {
	if len(ts) > 0 && ts[0].is("(") {
		names, after := cut(ts[1:], 0, ")")
		for _, name := range list(names, 1) {
			if len(name) > 0 {
				w.columns = append(w.columns, name[0].name())
			}
		}
		ts = after[min(1, len(after)):]
	}
	for i, t := range ts {
		isUpsert := t.is("ON") && i+2 < len(ts) && ts[i+1].is("CONFLICT") && ts[i+2].is("(", "DO")
		if t.depth == 0 && (isUpsert || t.is("RETURNING", ";")) {
			w.source = ts[:i]
			return ts[i:]
		}
	}
	w.source = ts
	return nil
}

func (w *write) parseSets(ts []token) {
	for {
		_, ts = cut(ts, 0, "SET")
		if len(ts) == 0 {
			return
		}
		var sets []token
		sets, ts = cut(ts[1:], 0, "FROM", "WHERE", "RETURNING", "ON", "ORDER", "LIMIT", ";")
		if len(ts) > 0 && ts[0].is("FROM") {
			w.from, _ = cut(ts[1:], 0, "WHERE", "RETURNING", "ORDER", "LIMIT", ";")
		}
		if len(sets) == 0 {
			return
		}
		clause := setClause{end: sets[len(sets)-1].end()}
		if w.inserts && len(ts) > 0 && ts[0].is("WHERE") {
			clause.where, _ = cut(ts[1:], 0, "ON", "RETURNING", ";")
		}
		for _, set := range list(sets, 0) {
			w.assign(len(w.clauses), set)
		}
		w.clauses = append(w.clauses, clause)
	}
}

// assign notes "a = x", "(a, b) = (x, y)" or "(a, b) = (SELECT ...)". As in SQLite,
// the last of a clause's assignments to one column counts.
func (w *write) assign(clause int, set []token) {
	left, right := cut(set, 0, "=")
	for len(right) > 0 && right[0].is("=") {
		right = right[1:]
	}
	names, values := list(unwrap(left), 1), list(unwrap(right), 1)
	isOneValue := len(names) < 2 || len(values) != len(names) || isSubquery(right)
	if isOneValue {
		values = slices.Repeat([][]token{right}, len(names))
	}
	for i, name := range names {
		if len(name) == 0 {
			continue
		}
		column := name[0].name()
		w.assignments = slices.DeleteFunc(w.assignments, func(a assignment) bool {
			return a.clause == clause && strings.EqualFold(a.column, column)
		})
		w.assignments = append(w.assignments, assignment{clause, column, values[i], isOneValue && len(names) > 1})
	}
}

// text is the part of the statement that some of its tokens span.
func (w *write) text(ts []token) string {
	if len(ts) == 0 {
		return ""
	}
	return w.sql[ts[0].start:ts[len(ts)-1].end()]
}

// cut splits tokens before the first of some words at a depth.
func cut(ts []token, depth int, words ...string) (before, rest []token) {
	for i, t := range ts {
		isOperator := i > 0 && t.is("FROM") && ts[i-1].is("DISTINCT")
		if t.depth == depth && t.is(words...) && !isOperator {
			return ts[:i], ts[i:]
		}
	}
	return ts, nil
}

// list splits tokens at the commas at a depth.
func list(ts []token, depth int) (items [][]token) {
	for {
		item, rest := cut(ts, depth, ",")
		items = append(items, item)
		if len(rest) == 0 {
			return items
		}
		ts = rest[1:]
	}
}

// unwrap drops one pair of parentheses, if it encloses all the rest.
func unwrap(ts []token) []token {
	if len(ts) > 2 && ts[0].is("(") {
		if inside, rest := cut(ts[1:], ts[0].depth, ")"); len(rest) == 1 {
			return inside
		}
	}
	return ts
}

func isSubquery(ts []token) bool {
	return len(ts) > 1 && ts[0].is("(") && ts[1].is("SELECT", "WITH", "VALUES")
}
