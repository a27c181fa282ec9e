package schema

import "tidewatch.example/tidewatch/internal/core/op"

// A script is a text's declarations, by kind, each in the order written. No
// name in it has been looked up.
type script struct {
	roles        []roleDecl
	allowances   []allowanceDecl // of ALTER ROLE
	tables       []token
	withoutRowID []token
	partitions   []partitionDecl
	columns      []columnDecl
	keys         []keyDecl
	foreignKeys  []foreignKeyDecl
	checks       []checkDecl
	indexes      []indexDecl
	drops        []policyName
	policies     []policyDecl
}

type roleDecl struct {
	name      token
	grantedBy []token
	allowance allowance
}

type columnDecl struct {
	table, name      token
	typ              op.Type
	counter, notNull bool
	integer          bool
	value            *node // the DEFAULT, or nil
}

type keyDecl struct {
	table   token
	columns []token
}

type checkDecl struct {
	table token
	expr  *expr
}

type indexDecl struct {
	table, name token
	columns     []token
	descending  []bool
}

type policyName struct{ table, name token }

type policyDecl struct {
	policyName
	replace      bool
	verbs        verbSet
	of           []token
	using, check *expr // or nil
}

const (
	hintUnique = "make those columns the PRIMARY KEY, so that the two writes are one row"
	hintKeep   = "keep it, and stop using it"
)

var statementRefusals = []refusal{
	{"CREATE UNIQUE", "cannot hold: two devices can write the same value while apart", hintUnique},
	{"CREATE TRIGGER", "is not supported: a rule may not read or write another row", "make both changes in one transaction"},
	{"CREATE VIEW", "is not supported", "put its SELECT in the query, as a WITH clause"},
	{"DROP TABLE", "would lose what other devices are writing", hintKeep},
	{"DROP ROLE", "would change what past grants mean", "revoke its grants"},
	{"DROP INDEX", "is not supported", "keep the index"},
	{"ALTER POLICY", "is not supported", "use CREATE OR REPLACE POLICY"},
	{"INSERT", "has no place in a schema", "write rows once the database is running"},
}

var constraintRefusals = []refusal{
	{"UNIQUE", "cannot hold: two devices can write the same value while apart", hintUnique},
	{"AUTOINCREMENT", "would give two devices the same key", "let the app choose random keys"},
	{"COLLATE", "is not supported: text compares byte by byte", "use COLLATE in queries, or store lower(text)"},
	{"GENERATED", "columns are not supported", "compute the value in the query"},
	{"AS", "makes a generated column, which is not supported", "compute the value in the query"},
	{"ON CONFLICT", "is not supported here", "use an upsert in the INSERT"},
}

func parse(text string) *script {
	p, s := &parser{tokens: lex(text)}, &script{}
	for p.peek().kind != tokenEnd {
		if p.accept(";") {
			continue
		}
		p.statement(s)
		if p.peek().kind != tokenEnd {
			p.expect(";")
		}
	}
	return s
}

func (p *parser) statement(s *script) {
	switch {
	case p.accept("CREATE ROLE"):
		s.roles = append(s.roles, p.role())
	case p.accept("ALTER ROLE"):
		role := p.name("role")
		p.expect("ALLOWANCE")
		s.allowances = append(s.allowances, allowanceDecl{role, p.allowance()})
	case p.accept("CREATE TABLE"):
		p.table(s)
	case p.accept("ALTER TABLE"):
		p.alteration(s)
	case p.accept("CREATE INDEX"):
		s.indexes = append(s.indexes, p.index())
	case p.accept("CREATE POLICY"):
		s.policies = append(s.policies, p.policy(false))
	case p.accept("CREATE OR REPLACE POLICY"):
		s.policies = append(s.policies, p.policy(true))
	case p.accept("DROP POLICY"):
		s.drops = append(s.drops, p.policyName())
	default:
		p.refuseAny(statementRefusals)
		p.unexpected("begin a statement with CREATE TABLE, CREATE INDEX, CREATE ROLE, CREATE POLICY, ALTER TABLE or DROP POLICY")
	}
}

func (p *parser) role() roleDecl {
	d := roleDecl{name: p.newName("role")}
	p.expect("GRANTED BY")
	p.each(func() { d.grantedBy = append(d.grantedBy, p.name("role")) })
	if p.accept("ALLOWANCE") {
		d.allowance = p.allowance()
	}
	return d
}

func (p *parser) table(s *script) {
	p.accept("IF NOT EXISTS")
	table := p.newName("table")
	s.tables = append(s.tables, table)
	p.list(func() {
		if !p.tableConstraint(s, table) {
			p.column(s, table)
		}
	})
	if p.sees("STRICT") || p.sees("WITHOUT ROWID") { // every table is both
		p.each(func() {
			if !p.accept("STRICT") {
				p.expect("WITHOUT ROWID")
				s.withoutRowID = append(s.withoutRowID, table)
			}
		})
	}
	if p.accept("PARTITION BY") {
		s.partitions = append(s.partitions, p.partition(table))
	}
}

func (p *parser) alteration(s *script) {
	table := p.name("table")
	if !p.accept("ADD") {
		p.unexpected("a table can only grow, since other devices are writing to it as it was: use ADD COLUMN")
	}
	if p.accept("COLUMN") || !p.tableConstraint(s, table) {
		p.column(s, table)
	}
}

// tableConstraint reads one, if one comes next.
func (p *parser) tableConstraint(s *script, table token) bool {
	named := p.constraintName()
	switch {
	case p.accept("PRIMARY KEY"):
		s.keys = append(s.keys, keyDecl{table, p.columnList()})
	case p.accept("FOREIGN KEY"):
		columns := p.columnList()
		p.expect("REFERENCES")
		p.references(s, table, columns)
	case p.accept("CHECK"):
		s.checks = append(s.checks, checkDecl{table, p.condition()})
	case named || p.sees("UNIQUE"):
		p.refuseAny(constraintRefusals)
		p.unexpected("write PRIMARY KEY, FOREIGN KEY or CHECK here")
	default:
		return false
	}
	p.refuseAny(constraintRefusals)
	return true
}

func (p *parser) constraintName() bool {
	if !p.accept("CONSTRAINT") {
		return false
	}
	p.name("constraint")
	return true
}

func (p *parser) column(s *script, table token) {
	d := columnDecl{table: table, name: p.newName("column")}
	d.counter = p.sees("COUNTER")
	d.integer = p.sees("INTEGER")
	d.typ = p.columnType()
	for {
		named := p.constraintName()
		switch {
		case p.accept("NOT NULL"):
			d.notNull = true
		case p.accept("NULL"):
		case d.value == nil && p.accept("DEFAULT"):
			d.value = p.defaultValue()
		case p.accept("PRIMARY KEY"):
			s.keys = append(s.keys, keyDecl{table, []token{d.name}})
		case p.accept("CHECK"):
			s.checks = append(s.checks, checkDecl{table, p.condition()})
		case p.accept("REFERENCES"):
			p.references(s, table, []token{d.name})
		default:
			p.refuseAny(constraintRefusals)
			if named {
				p.unexpected("write the constraint here")
			}
			s.columns = append(s.columns, d)
			return
		}
	}
}

// typeNames has phrases before their own first words.
var typeNames = []struct {
	typ   op.Type
	names []string
}{
	{op.TypeInt, []string{"INTEGER", "COUNTER", "INT", "BIGINT", "MEDIUMINT", "SMALLINT", "TINYINT", "BOOLEAN", "BOOL"}},
	{op.TypeReal, []string{"REAL", "DOUBLE PRECISION", "DOUBLE", "FLOAT"}},
	{op.TypeText, []string{"TEXT", "VARCHAR", "NVARCHAR", "CHARACTER VARYING", "CHARACTER", "CHAR", "NCHAR", "CLOB"}},
	{op.TypeBlob, []string{"BLOB", "BYTEA"}},
}

func (p *parser) columnType() op.Type {
	for _, t := range typeNames {
		for _, name := range t.names {
			if p.accept(name) {
				p.typeSize()
				return t.typ
			}
		}
	}
	p.unexpected("write the column's type here: INTEGER, REAL, TEXT, BLOB or COUNTER (keep times as INTEGER or TEXT, and money as INTEGER cents)")
	return op.TypeNull
}

// typeSize skips the (20) of VARCHAR(20), as SQLite does.
func (p *parser) typeSize() {
	if p.accept("(") {
		if p.peek().kind != tokenNumber {
			p.unexpected("write a size here")
		}
		p.take()
		p.expect(")")
	}
}

func (p *parser) defaultValue() *node {
	const hint = "a DEFAULT is a number, a 'text', an x'blob', TRUE, FALSE or NULL; let the app supply times and random values"
	parenthesised := p.accept("(")
	n := p.literal()
	if n == nil || parenthesised && !p.accept(")") {
		p.unexpected(hint)
	}
	return n
}

func (p *parser) index() indexDecl {
	p.accept("IF NOT EXISTS")
	d := indexDecl{name: p.newName("index")}
	p.expect("ON")
	d.table = p.name("table")
	p.list(func() {
		d.columns = append(d.columns, p.name("column"))
		d.descending = append(d.descending, !p.accept("ASC") && p.accept("DESC"))
		if !p.sees(",") && !p.sees(")") {
			p.unexpected("an index lists plain columns, each with ASC or DESC if you like")
		}
	})
	p.refuseAny([]refusal{{"WHERE", "makes a partial index, which is not supported", "index every row"}})
	return d
}

func (p *parser) policyName() policyName {
	name := p.name("policy")
	p.expect("ON")
	return policyName{table: p.name("table"), name: name}
}

func (p *parser) policy(replace bool) policyDecl {
	d := policyDecl{policyName: p.policyName(), replace: replace, verbs: allVerbs}
	if p.accept("FOR") && !p.accept("ALL") {
		p.verbs(&d)
	}
	p.refuseAny([]refusal{{"TO", "is not how a policy names a role", "write USING (has_role('role', scope))"}})
	if p.accept("USING") {
		d.using = p.condition()
	}
	if p.accept("WITH CHECK") {
		d.check = p.condition()
	}
	if d.using == nil && d.check == nil {
		p.unexpected("say whom the policy is for, with USING (has_role('role', scope)), or USING (TRUE) for every member")
	}
	return d
}

// verbs reads a list such as INSERT, UPDATE OF a, b, DELETE.
func (p *parser) verbs(d *policyDecl) {
	d.verbs = 0
	listing := false
	p.each(func() {
		for verb := op.Insert; verb <= op.Delete; verb++ {
			if !d.verbs.has(verb) && p.accept(verb.String()) {
				d.verbs |= 1 << verb
				if listing = verb == op.Update && p.accept("OF"); listing {
					d.of = append(d.of, p.name("column"))
				}
				return
			}
		}
		p.refuseAny([]refusal{{"SELECT", "cannot be limited: every member holds the whole database", "keep secrets in another database, or encrypt them"}})
		if !listing {
			p.unexpected("write ALL, or some of INSERT, UPDATE and DELETE, each once")
		}
		d.of = append(d.of, p.name("column"))
	})
}
