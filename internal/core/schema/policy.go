package schema

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Policy allows some changes to a table.
type Policy struct {
	Name string

	id policyID // kept when it is replaced
	// definitions has one entry, or several after concurrent replacements.
	// Then a change must satisfy them all, so that no tightening is lost.
	definitions []definition
}

type definition struct {
	version      op.ID
	verbs        verbSet
	of           []int // the columns that an update may write; nil for any
	using, check rule

	ofIDs []ColumnID
	// orphaned says that it reads a column that a concurrent version dropped. It then allows nothing.
	orphaned bool
	// testsAuthor says that its verdict can depend on the writer's identity.
	testsAuthor bool
}

// boundTo gives the definition with a table's present numbering.
func (d definition) boundTo(t *Table) definition {
	d.using, d.check = t.bind(d.using.expr), t.bind(d.check.expr)
	d.orphaned = !t.canCompute(d.using.expr) || !t.canCompute(d.check.expr)
	d.of = slices.DeleteFunc(t.numbers(d.ofIDs), func(number int) bool { return number < 0 })
	return d
}

type verbSet uint8

const allVerbs verbSet = 1<<op.Insert | 1<<op.Update | 1<<op.Delete

func (s verbSet) has(v op.Verb) bool { return s&(1<<v) != 0 }

func (t *Table) policy(name string) *Policy {
	for _, p := range t.Policies {
		if sameName(p.Name, name) {
			return p
		}
	}
	return nil
}

func (t *Table) hasPolicy(name string) bool { return t.policy(name) != nil }

// policies treats dropping and creating one name in one text as replacing it.
func (c *compiler) policies(drops []policyName, decls []policyDecl) {
	dropped := map[*Policy]bool{}
	for _, d := range drops {
		t := lookUpTable(c.catalog, d.table)
		p := t.policy(d.name.text)
		if p == nil || dropped[p] {
			refuse(d.name.at, "check the spelling, and drop it once", "%s has no policy %.80q", t.Name, d.name.text)
		}
		dropped[p] = true
		i := slices.IndexFunc(decls, func(e policyDecl) bool {
			return sameName(e.name.text, p.Name) && sameName(e.table.text, t.Name)
		})
		if i >= 0 {
			decls[i].replace = true
		} else {
			c.dropPolicy(t, p.id)
		}
	}
	forEach(decls, c.policy)
	for _, d := range decls {
		t := c.catalog.Table(d.table.text)
		t.checkCost(d.name.at)
		requireExactScopes(t, d.name.at)
		for _, ix := range t.Indexes {
			if ix.unique {
				requireSoundUnique(t, &ix, d.name.at)
			}
		}
	}
}

// dropPolicy is final: it beats a concurrent replacement, whichever sorts first.
func (c *compiler) dropPolicy(t *Table, id policyID) {
	c.version.barrier, c.version.wordings[id] = true, &wording{dropped: true, amends: true}
	c.editTable(t, func(t *Table) {
		t.Policies = slices.DeleteFunc(t.Policies, func(p *Policy) bool { return p.id == id })
	})
}

func (c *compiler) policy(d policyDecl) {
	t := lookUpTable(c.catalog, d.table)
	define, old := c.definition(t, d), t.policy(d.name.text)
	scoped := scoping{c.version, define(t).scopes()}
	c.editTable(t, func(t *Table) { t.scopings = append(t.scopings, scoped) })
	if d.replace && old != nil && !c.defined[old.id] {
		c.replacePolicy(t, old, define)
		return
	}
	checkNewName(d.name)
	id := c.declare(d.name, "policy", old != nil, len(t.Policies), limit.TableParts)
	c.word(t, id, define(t))
	c.editTable(t, func(t *Table) {
		t.Policies = append(t.Policies, &Policy{freeName(d.name.text, id, t.hasPolicy), id, []definition{define(t)}})
	})
}

// replacePolicy removes the definitions that its author had seen, and no others.
func (c *compiler) replacePolicy(t *Table, old *Policy, define func(*Table) definition) {
	c.version.barrier = true
	c.word(t, old.id, define(t))
	id, seen := old.id, []op.ID{}
	for _, d := range old.definitions {
		seen = append(seen, d.version)
	}
	c.editTable(t, func(t *Table) {
		for _, p := range t.Policies {
			if p.id == id {
				p.definitions = slices.DeleteFunc(p.definitions, func(d definition) bool { return slices.Contains(seen, d.version) })
				p.definitions = append(p.definitions, define(t))
			}
		}
	})
}

// definition checks d, and returns what binds it to any catalog's numbering.
func (c *compiler) definition(t *Table, d policyDecl) func(*Table) definition {
	if d.using != nil {
		d.using.resolve(c.catalog, t, clauseUsing)
	}
	if d.check != nil {
		d.check.resolve(c.catalog, t, clauseWithCheck)
	}
	unbound := definition{version: c.version.Op, verbs: d.verbs, using: rule{expr: d.using}, check: rule{expr: d.check}}
	unbound.testsAuthor = d.using.testsAuthor() || d.check.testsAuthor()
	unbound.ofIDs = t.ids(updatableColumns(t, d.of))
	define := unbound.boundTo
	refuseTraps(t, define(t), d.name.at)
	return define
}

func updatableColumns(t *Table, names []token) []int {
	numbers := lookUpColumns(t, names)
	for i, number := range numbers {
		col := t.Columns[number]
		if col.Cell < 0 {
			refuse(names[i].at, "leave it out; changing a key is a DELETE and an INSERT", "%s is in the key, which no update writes", col.Name)
		}
		for _, fellow := range t.Cells[col.Cell].Columns {
			if other := t.Columns[fellow].Name; !slices.Contains(numbers, fellow) && !t.catalog.lenient {
				refuse(names[i].at, "list "+other+" too", "%s shares a constraint with %s, so they are always written together", col.Name, other)
			}
		}
	}
	return numbers
}

// requireWholeCells refuses a new UNIQUE that would leave a policy for UPDATE OF a part of a cell. That would allow nothing.
func (c *compiler) requireWholeCells() {
	for _, t := range c.catalog.Tables {
		for _, ix := range t.Indexes {
			if !ix.unique || !c.isNew(ix.ID) || len(t.Policies) == 0 {
				continue
			}
			t.lay()
			for _, id := range ix.mentioned() {
				if number := t.ColumnByID(id); number >= 0 && !t.inKey(number) {
					requireWholeCell(t, t.Cells[t.Columns[number].Cell], c.made[ix.ID])
				}
			}
		}
	}
}

func requireWholeCell(t *Table, cell Cell, at int) {
	for _, p := range t.Policies {
		for _, d := range p.definitions {
			left := slices.DeleteFunc(slices.Clone(cell.Columns), func(n int) bool { return slices.Contains(d.of, n) })
			if len(left) > 0 && len(left) < len(cell.Columns) {
				s := speller{table: t}
				refuse(at, "first replace the policy with one that lists "+s.columns(left)+" too",
					"this UNIQUE would have %s always written together, and the policy %s updates only some of them", s.columns(cell.Columns), p.Name)
			}
		}
	}
}

// refuseTraps refuses a policy that would seem to protect what it does not.
func refuseTraps(t *Table, d definition, at int) {
	inserts, updates := d.verbs.has(op.Insert), d.verbs.has(op.Update)
	if inserts && (!updates || d.of != nil) && !d.using.tiesKeyToAuthor() && !d.check.tiesKeyToAuthor() {
		refuse(at, "write FOR INSERT, UPDATE, or give each author their own rows with USING (key_column = author())",
			"this policy allows INSERT without UPDATE of every column, but a liar can insert again over any row")
	}
	if d.check.expr == nil || inserts {
		return
	}
	if !updates {
		refuse(at, "move the test into USING", "a DELETE writes no values for WITH CHECK to test")
	}
	for _, p := range d.check.places {
		if p.key < 0 && d.of != nil && !slices.Contains(d.of, p.column) {
			refuse(at, "list it after UPDATE OF, or leave it out of the test",
				"WITH CHECK sees only what is being written, and this policy never writes %s", t.Columns[p.column].Name)
		}
	}
}

// requireExactScopes is requireSoundUnique for the Unique of a collated key. No later version can change a key or a collation.
func requireExactScopes(t *Table, at int) {
	if t.catalog.lenient {
		return
	}
	for _, id := range t.scopes() {
		if col := t.anyColumnByID(id); col.collation != binaryCollation {
			refuse(at, "declare "+col.Name+" without COLLATE",
				"the key of %s compares %s by %s, and that column decides who may write a row: anyone could hide another's row by spelling its key differently",
				t.Name, col.Name, collationNames[col.collation])
		}
	}
}

// tiesKeyToAuthor reports whether r can hold only where the key names the author.
func (r rule) tiesKeyToAuthor() bool { return r.expr != nil && r.ties(r.root) }

func (r rule) ties(n *node) bool {
	switch n.op {
	case opAnd:
		return slices.ContainsFunc(n.args, r.ties)
	case opOr:
		return !slices.ContainsFunc(n.args, func(arg *node) bool { return !r.ties(arg) })
	case opIsAuthor:
		key, others := false, false
		n.walk(func(n *node) {
			if n.op == opColumn {
				key, others = key || r.places[n.slot].key >= 0, others || r.places[n.slot].key < 0
			}
		})
		return key && !others
	}
	return false
}
