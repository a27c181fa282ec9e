package schema

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// Views, triggers and full-text indexes decide nothing about what is valid or which rows
// show. So their SQL is kept as it was written, for each device's SQLite to understand.

// A View is a named query.
type View struct {
	ID   [16]byte
	Name string
	Rest string // what follows the name in CREATE VIEW

	provenance
}

// A Trigger runs on the device that writes, and its effects are ordinary changes.
type Trigger struct {
	ID    [16]byte
	Name  string
	Event string   // what stands between the name and ON
	When  string   // what stands between the table's name and BEGIN
	Body  []string // its statements

	target [16]byte // a table or a view
	provenance
}

// A FullText is an FTS5 index of a table's columns, which every device keeps by itself.
type FullText struct {
	ID    [16]byte
	Name  string
	Table TableID

	columns   []ColumnID
	unindexed []bool   // for each of columns
	options   []string // such as tokenize = 'porter'
}

// HasTriggersOn reports whether any write to a table may fire a trigger.
func (c *Catalog) HasTriggersOn(t *Table) bool {
	return slices.ContainsFunc(c.Triggers, func(trigger *Trigger) bool { return trigger.target == t.ID })
}

// View finds a view by name, or returns nil.
func (c *Catalog) View(name string) *View {
	return find(c.Views, func(v *View) bool { return sameName(v.Name, name) })
}

// Trigger finds a trigger by name, or returns nil.
func (c *Catalog) Trigger(name string) *Trigger {
	return find(c.Triggers, func(t *Trigger) bool { return sameName(t.Name, name) })
}

// FullText finds a full-text index by name, or returns nil.
func (c *Catalog) FullText(name string) *FullText {
	return find(c.FullTexts, func(f *FullText) bool { return sameName(f.Name, name) })
}

func find[T any](list []*T, matches func(*T) bool) *T {
	if i := slices.IndexFunc(list, matches); i >= 0 {
		return list[i]
	}
	return nil
}

// Target is the name of the table or the view that a trigger of the catalog is on.
func (c *Catalog) Target(t *Trigger) string { return c.objectName(t.target) }

// objectName is the name of the table, the view or the full-text index with an id, or "".
func (c *Catalog) objectName(id [16]byte) string {
	if table := c.tableIDs[id]; table != nil {
		return table.Name
	}
	if view := find(c.Views, func(v *View) bool { return v.ID == id }); view != nil {
		return view.Name
	}
	if index := find(c.FullTexts, func(f *FullText) bool { return f.ID == id }); index != nil {
		return index.Name
	}
	return ""
}

// shadowSuffixes end the names of the tables in which SQLite keeps a full-text index.
var shadowSuffixes = []string{"_data", "_idx", "_docsize", "_config", "_content"}

// InFullText reports whether a name is that of a full-text index, or of one of its own tables.
func (c *Catalog) InFullText(name string) bool {
	return slices.ContainsFunc(c.FullTexts, func(f *FullText) bool { return belongsTo(name, f.Name) })
}

func belongsTo(name, fullText string) bool {
	suffix, found := strings.CutPrefix(fold(name), fold(fullText))
	return found && (suffix == "" || slices.Contains(shadowSuffixes, suffix))
}

type viewDecl struct {
	name token
	rest string
}

func (p *parser) view(name token) viewDecl {
	if !p.seesAny("(", "AS") {
		p.unexpected("write AS and a SELECT here")
	}
	return viewDecl{name, p.skipUntil(";")}
}

func (c *compiler) view(d viewDecl) {
	id := c.declareObject(d.name, "view", len(c.catalog.Views), limit.SchemaTables)
	author := c.version
	c.edit(func(c *Catalog) {
		c.Views = append(c.Views, &View{ID: id, Name: c.takeName(d.name.text, id), Rest: d.rest, provenance: provenance{author: author}})
	})
}

// respellView comes after all the views of a run are declared, since one may read another that is further down.
func (c *compiler) respellView(d viewDecl) {
	declared := c.catalog.View(d.name.text)
	id, referents := declared.ID, declared.referentsIn(c.catalog)
	c.referents[id] = referents
	c.edit(func(c *Catalog) { c.respelling(referents).applyTo(c.dependent(id)) })
}

type triggerDecl struct {
	name, table token
	Trigger
}

func (p *parser) trigger(name token) triggerDecl {
	d := triggerDecl{name: name}
	d.Event = p.skipUntil("ON", ";")
	p.expect("ON")
	d.table = p.objectName("table")
	d.When = p.skipUntil("BEGIN", ";")
	p.expect("BEGIN")
	for !p.accept("END") {
		d.Body = append(d.Body, p.skipUntil(";"))
		p.expect(";")
	}
	return d
}

func (c *compiler) trigger(d triggerDecl) {
	trigger := d.Trigger
	trigger.author = c.version
	if view := c.catalog.View(d.table.text); view != nil {
		trigger.target = view.ID
	} else {
		trigger.target = lookUpTable(c.catalog, d.table).ID
	}
	checkNewName(d.name)
	trigger.ID = c.declare(d.name, "trigger", c.catalog.hasTrigger(d.name.text), len(c.catalog.Triggers), limit.SchemaTables)
	referents := trigger.referentsIn(c.catalog)
	c.referents[trigger.ID] = referents
	if !c.respells() {
		referents = nil
	}
	c.edit(func(c *Catalog) {
		added := trigger
		c.respelling(referents).applyTo(&added)
		added.Name = freeName(d.name.text, added.ID, c.hasTrigger)
		if c.Target(&added) != "" {
			c.Triggers = append(c.Triggers, &added)
		}
	})
}

func (c *Catalog) hasTrigger(name string) bool { return c.Trigger(name) != nil }

type fullTextDecl struct {
	name, table, rowID token
	columns            []token
	FullText
}

const hintFullText = "keep the text in an ordinary table, and index it with USING fts5(column, content = 'table')"

// fullText reads what follows the name in CREATE VIRTUAL TABLE.
func (p *parser) fullText(name token) fullTextDecl {
	d := fullTextDecl{name: name}
	p.expect("USING")
	if !p.accept("fts5") {
		refuse(p.peek().at, hintFullText, "the only kind of virtual table is fts5")
	}
	p.list(func() {
		first := p.next
		word := p.name("column")
		switch {
		case !p.accept("="):
			d.columns, d.unindexed = append(d.columns, word), append(d.unindexed, p.accept("UNINDEXED"))
		case sameName(word.text, "content"):
			d.table = p.name("table")
		case sameName(word.text, "content_rowid"):
			d.rowID = p.name("column")
		default:
			p.skipUntil(",", ")")
			d.options = append(d.options, p.since(first))
		}
	})
	if d.table.text == "" || len(d.columns) == 0 {
		refuse(name.at, hintFullText, "a full-text index needs columns, and a content table: each device builds the index from the rows that it shows")
	}
	return d
}

func (c *compiler) fullText(d fullTextDecl) {
	t, index := lookUpTable(c.catalog, d.table), d.FullText
	namesKey := t.GeneratesKey && t.Column(d.rowID.text) == t.Key[0]
	namesRowID := d.rowID.text == "" || sameName(d.rowID.text, "rowid")
	if !namesKey && (!namesRowID || t.options.withoutRowID) {
		refuse(d.name.at, "give "+t.Name+" an INTEGER PRIMARY KEY, and name that as content_rowid", "a full-text index finds its rows by their rowid")
	}
	for _, name := range d.columns {
		index.columns = append(index.columns, lookUpAnyColumn(t, name).ID)
	}
	checkNewName(d.name)
	index.Table, index.Name = t.ID, d.name.text
	for _, col := range t.all {
		if index.reserves(t, col.ID, col.Name) {
			index.refuseName(token{text: col.Name, at: d.name.at})
		}
	}
	index.ID = c.declare(d.name, "full-text index", c.catalog.clashesWithFullText(d.name.text), len(c.catalog.FullTexts), limit.TableParts)
	c.version.changesColumns = true
	c.editTable(t, func(t *Table) {
		if !t.hasColumns(index.columns) {
			return
		}
		added, c := index, t.catalog
		added.Name = freeName(d.name.text, added.ID, c.clashesWithFullText)
		c.FullTexts = append(c.FullTexts, &added)
		for _, col := range t.all { // A concurrent version may have given one a name that the index needs.
			if added.reserves(t, col.ID, col.Name) {
				col.Name = t.freeColumnName(col.Name, col.ID)
			}
		}
	})
}

// clashesWithFullText reports whether any name that a full-text index would need is taken.
func (c *Catalog) clashesWithFullText(name string) bool {
	return c.hasObject(name) || slices.ContainsFunc(shadowSuffixes, func(suffix string) bool { return c.hasObject(name + suffix) })
}
