package schema

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Compile checks the text of a schema change against the catalog of the operation's own
// past. With a nil past, it checks a genesis under this build's rules. Errors are *Error,
// but for those of a succession.
func Compile(past *Catalog, id op.ID, depth uint32, text string) (_ *Version, err error) {
	if s, ok := ParseSuccession(text); ok && past != nil {
		return compileSuccession(past, id, depth, s)
	}
	defer catch(text, &err)
	return compile(past, id, depth, text).version, nil
}

// CompilePrefix is Compile for the first statements of a valid schema change. It leaves out the rule that only a whole text has to meet.
func CompilePrefix(past *Catalog, id op.ID, depth uint32, text string) (_ *Version, err error) {
	defer catch(text, &err)
	c := newCompiler(past, id, depth)
	c.read(text)
	return c.version, nil
}

// CompileGenesis checks a genesis under the rules that it states.
func CompileGenesis(id op.ID, depth uint32, g op.Genesis) (_ *Version, err error) {
	defer catch(g.Schema, &err)
	c := compileUnder(cmp.Or(g.Rules, limit.Rules), nil, id, depth, g.Schema)
	c.stateFounders(g)
	return c.version, nil
}

// Check says whether text could found a database.
func Check(text string) (err error) {
	if text == "" {
		return &Error{Line: 1, Column: 1, Message: "the schema is empty", Hint: "begin with CREATE TABLE"}
	}
	defer catch(text, &err)
	compile(nil, op.ID{}, 0, text).requireParents()
	return nil
}

// A compiler turns declarations into edits, and applies each to a private
// catalog at once, so that those after it can be checked. In its fields, "this text" is the present stage: see stage.go.
type compiler struct {
	parser
	script script // the declarations that have been read, and not yet checked

	version *Version
	catalog *Catalog
	made    map[[16]byte]int // the ids of what this text declares, and where
	// referents has what the names in each view and trigger meant when this text began, or declared it.
	referents map[[16]byte][]referent
	// stars is the catalog's starGraph when this text began.
	stars starGraph
	// stale is what the catalog's Stale gave then.
	stale map[[16]byte]bool
	// defined has the policies that this text has given a definition.
	defined   map[policyID]bool
	vacancies []vacancy
}

func compile(past *Catalog, id op.ID, depth uint32, text string) *compiler {
	return compileUnder(limit.Rules, past, id, depth, text)
}

func newCompiler(past *Catalog, id op.ID, depth uint32) *compiler {
	v := &Version{Op: id, Depth: depth, wordings: map[policyID]*wording{}}
	if past != nil {
		v.past = past.versions
	}
	c := &compiler{version: v, catalog: Merge(v.past), made: map[[16]byte]int{}, defined: map[policyID]bool{}}
	v.rules = c.catalog.rules
	return c
}

// compileUnder takes the rules number from past, unless that is nil.
func compileUnder(rules uint32, past *Catalog, id op.ID, depth uint32, text string) *compiler {
	c := newCompiler(past, id, depth)
	if past == nil {
		c.stateRules(rules)
	} else if raise, ok := ParseRaise(text); ok {
		c.compileRaise(raise)
		return c
	}
	c.read(text)
	c.requireWholeCells()
	c.version.hasErasable = slices.ContainsFunc(c.columns, func(d columnDecl) bool { return IsErasableType(d.typeName) })
	c.version.hasConfidential = slices.ContainsFunc(c.columns, func(d columnDecl) bool { return readerOfType(d.typeName) != "" })
	return c
}

// compileLeniently is compile for a whole schema that may be the merge of concurrent versions.
func compileLeniently(text string) *compiler {
	c := compile(nil, op.ID{}, 0, "")
	c.catalog.lenient = true
	c.read(text)
	return c
}

// read compiles the statements of a text.
func (c *compiler) read(text string) {
	c.version.rules = c.catalog.rules // A genesis has just stated them.
	c.parser = parser{text: text, tokens: lex(text)}
	c.beginStage()
	for c.peek().kind != tokenEnd {
		if c.accept(";") {
			continue
		}
		if c.acceptsThen() {
			c.nextStage()
		} else {
			c.statement()
		}
		if c.peek().kind != tokenEnd {
			c.expect(";")
		}
	}
	c.endStage()
}

// respells reports whether a merge mends the texts that this version bears on. See basis.go.
func (c *compiler) respells() bool { return c.version.rules < 2 }

// flush checks the declarations that have been read. It goes kind by kind, so a statement
// may mention what is declared further down. Only roles must come in order, which rules
// out cycles.
func (c *compiler) flush() {
	s := c.script
	c.script = script{}
	forEach(s.roles, c.role)
	forEach(s.allowances, c.raiseAllowance)
	forEach(s.replaceable, c.makeReplaceable)
	forEach(s.tables, c.table)
	forEach(s.columns, c.column)
	forEach(s.keys, c.key)
	forEach(s.tables, c.implicitKey)
	forEach(s.columns, c.resolveGenerated)
	forEach(s.partitions, c.partition)
	forEach(s.roles, func(d roleDecl) { c.requireRoot(allowanceDecl{d.name, d.allowance}) })
	forEach(s.allowances, c.requireRoot)
	forEach(s.checks, c.check)
	forEach(s.foreignKeys, c.foreignKey)
	forEach(s.indexes, c.index)
	c.bindForeignKeys(nil)
	forEach(s.fullTexts, c.fullText)
	forEach(s.views, c.view)
	if c.respells() {
		forEach(s.views, c.respellView)
	}
	forEach(s.triggers, c.trigger)
	forEach(s.policies, func(d policyDecl) { lookUpTable(c.catalog, d.table).lay() })
	c.policies(s.drops, s.policies)
}

func forEach[T any](list []T, do func(T)) {
	for _, item := range list {
		do(item)
	}
}

func (c *compiler) edit(e edit) {
	c.version.edits = append(c.version.edits, e)
	e(c.catalog)
}

// editTable edits a table in every catalog that has it. A concurrent version may have dropped it.
func (c *compiler) editTable(t *Table, e func(*Table)) {
	id := t.ID
	c.edit(func(c *Catalog) {
		if t := c.tableIDs[id]; t != nil {
			e(t)
		}
	})
}

// declare returns the id of a new thing, if its name is free and there are
// fewer than most of its kind.
func (c *compiler) declare(name token, kind string, taken bool, count, most int) [16]byte {
	if taken {
		refuse(name.at, "give this "+kind+" another", "the name %s is taken: it already exists", name.text)
	}
	if !c.catalog.lenient {
		requireRoom(name.at, kind, count, most)
	}
	id := deriveID(c.version.Op, name.at)
	c.made[id] = name.at
	return id
}

// declareObject is declare for a table, an index or a view.
func (c *compiler) declareObject(name token, kind string, count, most int) [16]byte {
	checkNewName(name)
	return c.declare(name, kind, c.catalog.hasObject(name.text), count, most)
}

func requireRoom(at int, kind string, count, most int) {
	if count >= most {
		refuse(at, "make do with fewer, or split the table or the database", "this %s is one more than the limit of %d", kind, most)
	}
}

func (c *compiler) isNew(id [16]byte) bool {
	_, made := c.made[id]
	return made
}

func lookUpRole(c *Catalog, name token) *Role {
	r := c.roleNames[fold(name.text)]
	if r == nil {
		refuse(name.at, "declare it first, with CREATE ROLE name GRANTED BY founder", "there is no role %.80q", name.text)
	}
	return r
}

func lookUpTable(c *Catalog, name token) *Table {
	t := c.Table(name.text)
	if t == nil {
		refuse(name.at, "check the spelling, or create it", "there is no table %.80q", name.text)
	}
	return t
}

func (c *compiler) role(d roleDecl) {
	r := Role{Name: d.name.text, allowance: d.allowance, firstAllowance: d.allowance}
	r.ID = c.declare(d.name, "role", c.catalog.hasRole(r.Name), len(c.catalog.Roles), limit.SchemaRoles)
	for _, name := range d.grantedBy {
		if granter := lookUpRole(c.catalog, name); !slices.Contains(r.GrantedBy, granter.ID) {
			r.GrantedBy = append(r.GrantedBy, granter.ID)
		}
	}
	for _, other := range c.catalog.Roles {
		if slices.ContainsFunc(r.GrantedBy, func(g RoleID) bool { return g == other.ID || c.catalog.Outranks(other.ID, g) }) {
			r.above = append(r.above, other.ID)
		}
	}
	c.requireBoundedBelow(&r, d.name.at)
	c.edit(func(c *Catalog) { c.addRole(r) })
}
