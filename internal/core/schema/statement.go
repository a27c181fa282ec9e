package schema

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A script is declarations, by kind, each in the order written. No name in it has been
// looked up.
type script struct {
	roles       []roleDecl
	allowances  []allowanceDecl // of ALTER ROLE
	replaceable []token         // the roles that CREATE ROLE or ALTER ROLE declares so
	tables      []tableDecl
	partitions  []partitionDecl
	columns     []columnDecl
	keys        []keyDecl
	foreignKeys []foreignKeyDecl
	checks      []checkDecl
	indexes     []indexDecl
	fullTexts   []fullTextDecl
	views       []viewDecl
	triggers    []triggerDecl
	drops       []policyName
	policies    []policyDecl

	objects map[string]bool // the folded names of its tables, indexes and views
}

type roleDecl struct {
	name      token
	grantedBy []token
	allowance allowance
}

type policyName struct{ table, name token }

type policyDecl struct {
	policyName
	replace      bool
	verbs        verbSet
	of           []token
	using, check *expr // or nil
}

var statementRefusals = []refusal{
	{"CREATE TEMP", "is not supported: connections are shared", "use a WITH clause, or an ordinary table"},
	{"CREATE TEMPORARY", "is not supported: connections are shared", "use a WITH clause, or an ordinary table"},
	{"CREATE PROCEDURE", "goes only in a whole schema", "add it to the schema's file, and give that to tidewatch migrate"},
	{"DROP ROLE", "would change what past grants mean", "revoke its grants"},
	{"ALTER POLICY", "is not supported", "use CREATE OR REPLACE POLICY"},
	{"INSERT", "has no place in a schema", "give the schema as SQLite's .schema prints it, and write rows once the database is running"},
}

// ignored lists the statements that SQLite's tools put round a schema.
var ignored = []string{"PRAGMA", "BEGIN", "COMMIT", "CREATE TABLE sqlite_sequence", "CREATE TABLE sqlite_stat1", "CREATE TABLE sqlite_stat4"}

func (c *compiler) statement() {
	s := &c.script
	switch {
	case c.seesAny(ignored...):
		c.skipUntil(";")
	case c.accept("CREATE ROLE"):
		c.createRole()
	case c.accept("ALTER ROLE"):
		c.alterRole()
	case c.accept("CREATE POLICY"):
		s.policies = append(s.policies, c.parser.policy(false))
	case c.accept("CREATE OR REPLACE POLICY"):
		s.policies = append(s.policies, c.parser.policy(true))
	case c.accept("DROP POLICY"):
		s.drops = append(s.drops, c.policyName())
	case c.accept("ALTER TABLE"):
		c.alterTable()
	case c.seesAny("DROP TABLE", "DROP INDEX", "DROP VIEW", "DROP TRIGGER"):
		c.take()
		c.drop(Upper(c.take().text))
	default:
		c.create()
	}
}

// create reads a CREATE that SQLite has too.
func (c *compiler) create() {
	phrase := c.acceptAny("CREATE TABLE", "CREATE INDEX", "CREATE UNIQUE INDEX", "CREATE VIEW", "CREATE TRIGGER", "CREATE VIRTUAL TABLE")
	if phrase == "" {
		c.refuseAny(statementRefusals)
		c.unexpected("begin a statement with CREATE, ALTER or DROP, and the kind of thing")
	}
	optional := c.accept("IF NOT EXISTS")
	name := c.objectName(fold(phrase[strings.LastIndexByte(phrase, ' ')+1:]))
	s := &c.script
	isOwnTable := slices.ContainsFunc(s.fullTexts, func(d fullTextDecl) bool { return belongsTo(name.text, d.name.text) })
	switch {
	case phrase == "CREATE TRIGGER":
		isDeclared := slices.ContainsFunc(s.triggers, func(d triggerDecl) bool { return sameName(d.name.text, name.text) })
		if optional && (isDeclared || c.catalog.hasTrigger(name.text)) {
			s = new(script)
		}
	case optional && (s.objects[fold(name.text)] || isOwnTable || c.catalog.hasObject(name.text)):
		s = new(script)
	case s.objects == nil:
		s.objects = map[string]bool{fold(name.text): true}
	default:
		s.objects[fold(name.text)] = true
	}
	switch phrase {
	case "CREATE TABLE":
		c.parser.table(s, name)
	case "CREATE VIEW":
		s.views = append(s.views, c.parser.view(name))
	case "CREATE TRIGGER":
		s.triggers = append(s.triggers, c.parser.trigger(name))
	case "CREATE VIRTUAL TABLE":
		s.fullTexts = append(s.fullTexts, c.parser.fullText(name))
	default:
		s.indexes = append(s.indexes, c.parser.index(name, phrase == "CREATE UNIQUE INDEX"))
	}
}

func (c *compiler) createRole() {
	d := roleDecl{name: c.newName("role")}
	c.expect("GRANTED BY")
	c.each(func() { d.grantedBy = append(d.grantedBy, c.name("role")) })
	d.allowance, _ = c.roleOptions(d.name)
	c.script.roles = append(c.script.roles, d)
}

func (c *compiler) alterRole() {
	role := c.name("role")
	raised, isReplaceable := c.roleOptions(role)
	if raised.declared() {
		c.script.allowances = append(c.script.allowances, allowanceDecl{role, raised})
	} else if !isReplaceable {
		c.unexpected("write ALLOWANCE or REPLACEABLE")
	}
}

// roleOptions reads ALLOWANCE and REPLACEABLE, in either order, and notes the second in the script.
func (c *compiler) roleOptions(role token) (a allowance, isReplaceable bool) {
	isReplaceable = c.accept("REPLACEABLE")
	if c.accept("ALLOWANCE") {
		a = c.allowance()
	}
	if isReplaceable = isReplaceable || c.accept("REPLACEABLE"); isReplaceable {
		c.script.replaceable = append(c.script.replaceable, role)
	}
	return a, isReplaceable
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
				listing = verb == op.Update && p.accept("OF")
				if listing {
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
