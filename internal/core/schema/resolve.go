package schema

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A clause is where an expr stands, which decides what it may read.
type clause uint8

const (
	clauseCheck clause = iota
	clauseUsing
	clauseWithCheck
)

// A sort is an expression's static type. Sorts never mix, so the evaluator
// needs none of SQLite's conversions between numbers and text.
type sort string

const (
	sortAny    sort = "NULL"
	sortNumber sort = "a number"
	sortText   sort = "TEXT"
	sortBlob   sort = "a BLOB"
)

func sortOf(t op.Type) sort {
	return [...]sort{sortAny, sortNumber, sortNumber, sortText, sortBlob}[t]
}

type resolver struct {
	catalog *Catalog
	table   *Table
	clause  clause
	expr    *expr
}

// resolve looks up e's names, checks its types, and splits it into terms.
func (e *expr) resolve(c *Catalog, t *Table, in clause) {
	r := resolver{c, t, in, e}
	e.names = map[int]mention{}
	r.condition(e.root)
	r.split(e.root)
}

// condition is want(n, sortNumber) for a place where has_role may stand:
// under nothing but AND and OR. Holding more grants then never allows less.
func (r *resolver) condition(n *node) {
	switch {
	case n.op == opAnd || n.op == opOr:
		for _, arg := range n.args {
			r.condition(arg)
		}
	case n.op == opCall && n.name == "has_role":
		r.hasRole(n)
	default:
		r.want(sortNumber, n)
	}
}

// want resolves nodes that must all have one sort, which it returns. If s is
// sortAny, the first of them to have a sort decides.
func (r *resolver) want(s sort, nodes ...*node) sort {
	for _, n := range nodes {
		switch got := r.resolve(n); {
		case s == sortAny:
			s = got
		case got != sortAny && got != s:
			refuse(n.at, "a rule converts no types: compare like with like", "this is %s, where %s is needed", got, s)
		}
	}
	return s
}

func (r *resolver) resolve(n *node) sort {
	if r.rewriteAuthor(n) {
		return r.resolve(n)
	}
	switch n.op {
	case opLiteral:
		return sortOf(n.value.Type())
	case opColumn:
		return r.column(n)
	case opCall:
		return r.call(n)
	case opCase, opCaseOf:
		return r.cases(n)
	case opIn:
		r.want(sortAny, n.args...)
		for _, item := range n.args[1:] {
			if item.op != opLiteral {
				refuse(item.at, "write x = a OR x = b", "IN takes a list of literals")
			}
		}
	case opLike, opGlob:
		r.match(n)
	case opIsAuthor:
		r.want(sortText, n.args...)
	case opEqual, opNotEqual, opLess, opLessOrEqual, opGreater, opGreaterOrEqual, opBetween, opIsNull:
		r.want(sortAny, n.args...)
	default:
		r.want(sortNumber, n.args...)
	}
	return sortNumber
}

const hintClock = "let the app write the time into a column, and check it when reading"

var clockNames = strings.Fields("current_date current_time current_timestamp date datetime julianday now strftime time timediff unixepoch")

func refuseClock(n *node) {
	if slices.Contains(clockNames, fold(n.name)) {
		refuse(n.at, hintClock, "a rule may not read the time: replicas would judge one write differently")
	}
}

func (r *resolver) column(n *node) sort {
	number := r.table.Column(n.name)
	if number < 0 {
		refuseClock(n)
		refuse(n.at, "name one of its columns, or put text in 'single quotes'", "%s has no column %.80q", r.table.Name, n.name)
	}
	c := r.table.Columns[number]
	if r.clause == clauseCheck && c.Counter {
		refuse(n.at, "limit each addition with a policy's WITH CHECK, or make the column an INTEGER",
			"a CHECK on the counter %s cannot hold: additions that each pass can add up to a total that fails", c.Name)
	}
	if r.clause == clauseUsing && !r.table.inKey(number) {
		refuse(n.at, "move it into the primary key, or test the value being written with WITH CHECK",
			"USING may read only the primary key, not %s: a liar chooses which of its values they have seen", c.Name)
	}
	if n.slot = slices.Index(r.expr.columns, c.ID); n.slot < 0 {
		n.slot = len(r.expr.columns)
		r.expr.columns = append(r.expr.columns, c.ID)
	}
	r.expr.names[n.at] = mention{column: c.ID}
	return sortOf(c.Type)
}

func (r *resolver) cases(n *node) sort {
	args, when, then := n.args, sortNumber, sortAny
	if n.op == opCaseOf {
		args, when = args[1:], r.resolve(args[0])
	}
	for ; len(args) > 1; args = args[2:] {
		when, then = r.want(when, args[0]), r.want(then, args[1])
	}
	return r.want(then, args[0])
}

func (r *resolver) match(n *node) {
	r.want(sortText, n.args[0])
	text := literalText(n.args[1], "a pattern")
	r.expr.cost += len(text)
	if n.op == opLike {
		n.pattern = likePattern(text)
	} else if n.pattern = globPattern(text); n.pattern == nil {
		refuse(n.args[1].at, "close it with ], write ranges from low to high, and put a literal - first or last", "this pattern has a bad [class]")
	}
}

func literalText(n *node, what string) string {
	if n.op != opLiteral || n.value.Type() != op.TypeText {
		refuse(n.at, "write it in 'single quotes'", "%s must be literal text", what)
	}
	return n.value.Text()
}

func (r *resolver) call(n *node) sort {
	switch n.name {
	case "author":
		r.needPolicy(n)
		refuse(n.at, "write column = author(), column <> author() or author() IN (a, b)", "author() can only be compared")
	case "has_role":
		r.needPolicy(n)
		refuse(n.at, "join it to the rest with AND and OR only",
			"has_role() may not be negated or computed with: an author chooses which grants to show")
	case "coalesce", "ifnull":
		if len(n.args) < 2 || n.name == "ifnull" && len(n.args) > 2 {
			refuse(n.at, "write "+n.name+"(x, fallback)", "wrong number of arguments")
		}
		n.op = opCoalesce
		return r.want(sortAny, n.args...)
	}
	f := functions[n.name]
	if f == nil {
		refuseClock(n)
		refuse(n.at, "a rule may call abs, coalesce, ifnull, instr, length, lower, ltrim, rtrim, substr, trim, upper, author and has_role",
			"unknown function %.80q", n.name)
	}
	if len(n.args) < f.required || len(n.args) > len(f.params) {
		refuse(n.at, "write "+n.name+f.usage, "wrong number of arguments")
	}
	for i, arg := range n.args {
		if got := r.want(f.params[i], arg); f.params[i] == sortAny && got == sortNumber {
			refuse(arg.at, "bound the number itself", "%s() takes TEXT or a BLOB", n.name)
		}
	}
	n.op, n.function = opFunction, f
	return f.result
}

func (r *resolver) needPolicy(n *node) {
	if r.clause == clauseCheck {
		refuse(n.at, "move the test into a policy", "a CHECK is about values, and may not ask who wrote them")
	}
}

func (r *resolver) hasRole(n *node) {
	r.needPolicy(n)
	if len(n.args) != 1 && len(n.args) != 2 {
		refuse(n.at, "write has_role('role', scope), or has_role('role') for any scope", "wrong number of arguments")
	}
	role := lookUpRole(r.catalog, token{text: literalText(n.args[0], "a role's name"), at: n.args[0].at})
	r.expr.names[n.args[0].at] = mention{role: role.ID}
	n.op, n.roles, n.args = opHasRole, append([]RoleID{role.ID}, role.above...), n.args[1:]
	r.want(sortText, n.args...)
}

// rewriteAuthor turns a comparison with author() into opIsAuthor, which needs
// no hex string made for it, and reports whether n was one.
func (r *resolver) rewriteAuthor(n *node) bool {
	if n.op != opEqual && n.op != opNotEqual && n.op != opIn {
		return false
	}
	at := slices.IndexFunc(n.args, func(a *node) bool { return a.op == opCall && a.name == "author" && len(a.args) == 0 })
	if at < 0 || at > 0 && n.op == opIn {
		return false
	}
	r.needPolicy(n.args[at])
	tests := slices.Delete(n.args, at, at+1)
	for i, x := range tests {
		tests[i] = apply(opIsAuthor, n.at, x)
	}
	if n.op == opNotEqual {
		n.op, n.args = opNot, tests
	} else {
		n.op, n.args = opOr, tests
	}
	return true
}

func (r *resolver) split(n *node) {
	if n.op == opAnd {
		for _, arg := range n.args {
			r.split(arg)
		}
		return
	}
	t := term{node: n, slots: r.slotsOutsideKey(n)}
	t.identity = r.testsIdentity(n)
	r.expr.terms = append(r.expr.terms, t)
}

func (r *resolver) testsIdentity(n *node) bool {
	if n.op == opIsAuthor || n.op == opHasRole {
		return len(r.slotsOutsideKey(n)) > 0
	}
	return slices.ContainsFunc(n.args, r.testsIdentity)
}

func (r *resolver) slotsOutsideKey(n *node) (slots []int) {
	n.walk(func(n *node) {
		if n.op == opColumn && !slices.Contains(slots, n.slot) && !r.table.inKey(r.table.ColumnByID(r.expr.columns[n.slot])) {
			slots = append(slots, n.slot)
		}
	})
	return slots
}
