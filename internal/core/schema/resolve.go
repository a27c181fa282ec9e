package schema

import (
	"regexp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A clause is where an expr stands, which decides what it may read.
type clause uint8

const (
	clauseCheck clause = iota
	clauseUsing
	clauseWithCheck
	clauseUnique  // part of a UNIQUE index, or its WHERE
	clauseDerived // a generated column, or part of another index
)

func (c clause) isPolicy() bool { return c == clauseUsing || c == clauseWithCheck }

// A sort is an expression's static type. Sorts may not mix in a policy, where that is
// more likely a mistake than meant. Nor may they in a UNIQUE, on which our evaluator and
// SQLite's index must agree for every value.
type sort string

const (
	sortAny    sort = "of any type"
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
	if in.isPolicy() {
		r.condition(e.root)
	} else {
		r.resolve(e.root)
	}
	if in.isPolicy() {
		r.split(e.root)
	}
	e.dropQualifiers()
	if in == clauseDerived { // Rules are counted with their table's. SQLite fails on a pattern that is very long.
		checkCost(e.tokens[0].at, e.cost)
	}
	isStored := in == clauseDerived || in == clauseUnique
	if isStored && e.root.height() > limit.StoredHeight { // SQLite would run out of stack.
		refuse(e.tokens[0].at, "simplify it", "a generated column or an index may chain %d operators, with those of the generated columns that it reads", limit.StoredHeight)
	}
}

// dropQualifiers takes "table." out of the tokens, since the table may be renamed.
func (e *expr) dropQualifiers() {
	for i := len(e.tokens) - 1; i > 0; i-- {
		if t := e.tokens[i]; t.kind == tokenSymbol && t.text == "." {
			e.tokens = slices.Delete(e.tokens, i-1, i+1)
			i--
		}
	}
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
		case got != sortAny && got != s && (r.clause.isPolicy() || r.clause == clauseUnique):
			refuse(n.at, "a policy or a UNIQUE converts no types: compare like with like", "this is %s, where %s is needed", got, s)
		}
	}
	return s
}

func (r *resolver) resolve(n *node) sort {
	r.rewriteAuthor(n)
	s := r.resolveOperator(n)
	if n.op == opColumn || n.op == opGenerated || n.op == opCollate {
		return s
	}
	for _, arg := range n.args {
		passesOn := arg.strength == fromCollate || n.op == opPlus || n.op == opCast
		if passesOn && n.strength == 0 {
			n.collation, n.strength = arg.collation, arg.strength
		}
	}
	return s
}

// exactly is want for the operands of a function, which in a UNIQUE must need no conversion.
func (r *resolver) exactly(s sort, nodes ...*node) {
	for _, n := range nodes {
		got := r.want(sortAny, n)
		isStrict := r.clause == clauseUnique || r.clause.isPolicy() && got != sortAny
		if isStrict && s != sortAny && got != s {
			refuse(n.at, "a policy or a UNIQUE converts no types: give the column that type", "this is %s, where %s is needed", got, s)
		}
	}
}

func (r *resolver) resolveOperator(n *node) sort {
	switch n.op {
	case opPlus:
		return r.resolve(n.args[0])
	case opCollate:
		s := r.resolve(n.args[0])
		n.affinity = n.args[0].affinity
		return s
	case opCast:
		if r.clause == clauseUnique {
			refuse(n.at, "give the column that type", "a UNIQUE converts no types")
		}
		r.resolve(n.args[0])
		return sortOf(n.affinity.cast(op.Int(0)).Type())
	case opConcat:
		r.exactly(sortText, n.args...)
		return sortText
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
	case opEqual, opNotEqual, opLess, opLessOrEqual, opGreater, opGreaterOrEqual, opBetween, opIsNull, opIs:
		r.want(sortAny, n.args...)
	default:
		r.want(sortNumber, n.args...)
	}
	return sortNumber
}

const hintClock = "let the app write the time into a column, and check it when reading"

var clockNames = strings.Fields("current_date current_time current_timestamp now")

func refuseClock(n *node) {
	isClock := slices.Contains(clockNames, fold(n.name))
	if f := functions[n.name]; n.op == opCall && f != nil && f.hazard == readsClock {
		isClock = len(n.args) <= f.subject || slices.Contains(presentMoment, fold(n.args[f.subject].value.Text()))
	}
	if isClock {
		refuse(n.at, hintClock, "a rule may not read the time: replicas would judge one write differently")
	}
}

func (r *resolver) column(n *node) sort {
	if n.qualifier != nil && !sameName(n.qualifier.text, r.table.Name) {
		refuse(n.qualifier.at, "name a column of this table", "this reaches for another table, and a rule may not read another row")
	}
	c := r.table.anyColumn(n.name)
	if c == nil {
		refuseClock(n)
		refuse(n.at, "name one of its columns, or put text in 'single quotes'", "%s has no column %.80q", r.table.Name, n.name)
	}
	r.expr.names[n.at] = mention{column: c.ID}
	n.affinity, n.collation, n.strength = c.affinity, c.collation, fromColumn
	if c.generated != nil {
		return r.inline(n, c)
	}
	if c.Counter && (r.clause == clauseCheck || r.clause == clauseUnique) {
		refuse(n.at, "limit each addition with a policy's WITH CHECK, or make the column an INTEGER",
			"a constraint on the counter %s cannot hold: additions that each pass can add up to a total that fails", c.Name)
	}
	if r.clause == clauseUsing && !r.table.inKey(r.table.ColumnByID(c.ID)) {
		refuse(n.at, "move it into the primary key, or test the value being written with WITH CHECK",
			"USING may read only the primary key, not %s: a liar chooses which of its values they have seen", c.Name)
	}
	n.slot = r.slot(c.ID)
	return sortOf(c.Type)
}

func (r *resolver) slot(id ColumnID) int {
	if !slices.Contains(r.expr.columns, id) {
		r.expr.columns = append(r.expr.columns, id)
	}
	return slices.Index(r.expr.columns, id)
}

// inline puts a generated column's expression in the place of its name.
func (r *resolver) inline(n *node, c *Column) sort {
	e := c.generated.resolved(r.catalog, r.table, n.at)
	isCounter := func(id ColumnID) bool { return r.table.Columns[r.table.ColumnByID(id)].Counter }
	switch {
	case r.clause.isPolicy():
		refuse(n.at, "name the columns that it is computed from", "a policy may not read the generated column %s", c.Name)
	case r.clause == clauseDerived:
	case e.opaque || slices.ContainsFunc(e.columns, isCounter) || r.clause == clauseUnique && !c.generated.exact:
		refuse(n.at, "let the app store the value in an ordinary column",
			"a constraint may not rest on the generated column %s: replicas could not all judge it alike", c.Name)
	}
	r.expr.opaque = r.expr.opaque || e.opaque
	r.expr.cost += e.cost
	checkCost(n.at, r.expr.cost)
	n.op, n.args = opGenerated, []*node{r.copyOf(e, e.root)}
	return sortOf(c.Type)
}

// copyOf copies part of another expression, with this one's slots.
func (r *resolver) copyOf(e *expr, n *node) *node {
	copied := *n
	if n.op == opColumn {
		copied.slot = r.slot(e.columns[n.slot])
	}
	copied.args = nil
	for _, arg := range n.args {
		copied.args = append(copied.args, r.copyOf(e, arg))
	}
	return &copied
}

func (r *resolver) cases(n *node) sort {
	args, when, then := n.args, sortNumber, sortAny
	if n.op == opCaseOf {
		args, when = args[1:], r.resolve(args[0])
	}
	for ; len(args) > 1; args = args[2:] {
		when, then = r.want(when, args[0]), r.want(then, args[1])
	}
	return r.result(r.want(then, args[0]))
}

// result is the sort of an operator that gives one of several operands. One of them may
// be of any type, so a UNIQUE may not go on to compute with it.
func (r *resolver) result(common sort) sort {
	if r.clause == clauseUnique && slices.ContainsFunc(r.expr.columns, r.table.isFlexible) {
		return sortAny
	}
	return common
}

func (r *resolver) match(n *node) {
	r.exactly(sortText, n.args[0])
	text := literalText(n.args[1], "a pattern")
	r.expr.cost += len(text)
	if n.op == opLike {
		escape := ""
		if len(n.args) > 2 {
			escape = literalText(n.args[2], "an escape character")
		}
		n.pattern = likePattern(text, escape)
		if n.pattern == nil || len(n.args) > 2 && characters(escape) != 1 {
			refuse(n.at, "escape with one character, and do not end the pattern with it", "this pattern has a bad ESCAPE")
		}
		return
	}
	n.pattern = globPattern(text)
	if n.pattern == nil {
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
	case "iif", "if":
		requireArguments(n, 3, 3, "(condition, x, y)")
		n.op = opCase
		return r.cases(n)
	}
	if choice, ok := choices[n.name]; ok {
		requireArguments(n, 2, choice.most, "(x, y)")
		n.op = choice.op
		return r.result(r.want(sortAny, n.args...))
	}
	refuseClock(n)
	if f := r.catalog.function(n.name); f != nil {
		return r.callFunction(n, f)
	}
	arity, known := opaqueFunctions[n.name]
	if !known {
		refuse(n.at, "see docs/schema.md for the functions that a schema may call", "unknown function %.80q", n.name)
	}
	requireArguments(n, arity[0], arity[1], "(...)")
	r.needSQLite(n)
	r.want(sortAny, n.args...)
	return sortAny
}

// choices are the functions that give one of their arguments.
var choices = map[string]struct {
	op   operator
	most int
}{"coalesce": {opCoalesce, 100}, "ifnull": {opCoalesce, 2}, "nullif": {opNullIf, 2}, "min": {opLeast, 100}, "max": {opGreatest, 100}}

func requireArguments(n *node, least, most int, usage string) {
	if len(n.args) < least || len(n.args) > most {
		refuse(n.at, "write "+n.name+usage, "wrong number of arguments")
	}
}

// needSQLite notes a call that our evaluator cannot compute.
func (r *resolver) needSQLite(n *node) {
	if r.clause != clauseDerived {
		refuse(n.at, "let the app check it, or store the result in a column",
			"this call of %s() may not decide what is valid: replicas could not all compute it alike", n.name)
	}
	r.expr.opaque = true
}

// modifiers matches what a date function may be told, other than to use the device's time zone.
var modifiers = regexp.MustCompile(`^([-+]?[0-9.]+ [a-zA-Z]+|start of [a-z]+|weekday [0-6]|unixepoch|julianday|auto|ceiling|floor)$`)

func (r *resolver) callFunction(n *node, f *function) sort {
	args := n.args
	if f.modifiers && len(args) > len(f.params) {
		for _, arg := range args[len(f.params):min(len(args), 16)] {
			requireLiteral(arg, modifiers, f, n)
		}
		requireArguments(n, 0, 16, f.usage)
		args = args[:len(f.params)]
	} else {
		requireArguments(n, f.required, len(f.params), f.usage)
	}
	if f.compute == nil || len(args) < len(n.args) {
		r.needSQLite(n)
	}
	if r.clause == clauseUnique && !slices.Contains(exactFunctions, n.name) {
		refuse(n.at, "store the result in a column, and make that UNIQUE", "a UNIQUE may not call %s()", n.name)
	}
	if strings.HasPrefix(n.name, "->") {
		abbreviatePath(args[1])
	}
	for i, arg := range args {
		r.exactly(f.params[i], arg)
		if f.literals != nil && i != f.subject {
			requireLiteral(arg, f.literals, f, n)
			r.expr.cost += len(arg.value.Text())
		}
	}
	if f.hazard == parsesJSON && len(args) == 2 {
		requireShortPath(args[1])
	}
	if isHazardous(f, args) {
		r.expr.hazards = append(r.expr.hazards, n)
	}
	n.op, n.function = opFunction, f
	return f.result
}

// exactFunctions are those that give what SQLite's do for every argument of the right type.
var exactFunctions = strings.Fields("lower upper trim ltrim rtrim replace substr substring instr")

func requireLiteral(arg *node, allowed *regexp.Regexp, f *function, call *node) {
	if !allowed.MatchString(literalText(arg, "this argument")) {
		refuse(arg.at, "write "+call.name+f.usage+"; docs/schema.md lists the forms", "%s() cannot take this argument in a schema", call.name)
	}
}

// requireShortPath refuses a path on which SQLite, which recurses for each step, would run out of stack.
func requireShortPath(path *node) {
	if len(jsonStep.FindAllStringIndex(path.value.Text(), -1)) > limit.JSONPathSteps {
		refuse(path.at, "shorten it", "a JSON path may have %d steps", limit.JSONPathSteps)
	}
}

// abbreviatePath turns the 'name' or the 2 after an arrow into a path.
func abbreviatePath(n *node) {
	switch text := n.value.Text(); {
	case n.op != opLiteral || strings.HasPrefix(text, "$"):
	case n.value.Type() == op.TypeInt:
		n.value = op.Text("$[" + toText(n.value) + "]")
	case n.value.Type() == op.TypeText && skipWhile(text, 0, isWordByte) == len(text):
		n.value = op.Text("$." + text)
	}
}

func (r *resolver) needPolicy(n *node) {
	if !r.clause.isPolicy() {
		refuse(n.at, "move the test into a policy", "a constraint is about values, and may not ask who wrote them")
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
// no hex string made for it.
func (r *resolver) rewriteAuthor(n *node) {
	if n.op != opEqual && n.op != opNotEqual && n.op != opIn {
		return
	}
	at := slices.IndexFunc(n.args, func(a *node) bool { return a.op == opCall && a.name == "author" && len(a.args) == 0 })
	if at < 0 || at > 0 && n.op == opIn {
		return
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
