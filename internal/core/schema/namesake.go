package schema

import (
	"slices"
	"strings"
)

// A view or a trigger is kept as text. If a concurrent version takes a name that the text uses, the thing that its
// author meant shows under a suffix, and SQLite would find the other. So the merge of versions under rules 1 respells such names.
// It does not parse the text, but follows its scopes: see scope.go. SQLite has the last word: see original.go.

// A referent is what a name in a view or a trigger meant to its author.
type referent struct {
	name   string
	object [16]byte // a table, a view or a full-text index
	column ColumnID // or the zero id, for the object itself
}

// table is the id of a column's table, and zero for anything else.
func (r referent) table() [16]byte {
	if r.column == (ColumnID{}) {
		return [16]byte{}
	}
	return r.object
}

// isSameThing disregards the names.
func (r referent) isSameThing(other referent) bool {
	return r.object == other.object && r.column == other.column
}

// referents lists the tables, views and full-text indexes that some texts may name, and the columns that they may name. Target is a trigger's, or "".
func (c *Catalog) referents(target string, texts ...string) (all []referent) {
	names := []string{fold(target)}
	isNatural := false // A NATURAL join uses columns that it does not name.
	for _, text := range texts {
		for _, t := range tokenize(text) {
			isNatural = isNatural || t.is("NATURAL")
			if mayBeName(t) {
				names = append(names, fold(t.text))
			}
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	var tables []*Table
	isIndirect := false
	for _, name := range names {
		if !c.hasObject(name) {
			continue
		}
		if view := c.View(name); view != nil {
			all, isIndirect = append(all, referent{name: name, object: view.ID}), true
		}
		if index := c.FullText(name); index != nil {
			all, isIndirect = append(all, referent{name: name, object: index.ID}), true
		}
		if t := c.Table(name); t != nil {
			all, tables = append(all, referent{name: name, object: t.ID}), append(tables, t)
		}
	}
	if isIndirect { // A view or an index may pass on the columns of any table.
		tables = c.Tables
	}
	for _, t := range tables {
		for _, col := range t.all {
			if _, isNamed := slices.BinarySearch(names, fold(col.Name)); isNamed || isNatural {
				all = append(all, referent{fold(col.Name), t.ID, col.ID})
			}
		}
	}
	return all
}

func (c *Catalog) viewReferents(v *View) []referent {
	// A view cannot read itself, so its own name in its text is an alias.
	return slices.DeleteFunc(c.referents("", v.Rest), func(r referent) bool { return r.object == v.ID })
}

func (c *Catalog) triggerReferents(t *Trigger) []referent {
	return c.referents(c.Target(t), t.texts()...)
}

// allReferents has those of each view and trigger, by its id.
func (c *Catalog) allReferents() map[[16]byte][]referent {
	all := map[[16]byte][]referent{}
	for _, v := range c.Views {
		all[v.ID] = c.viewReferents(v)
	}
	for _, t := range c.Triggers {
		all[t.ID] = c.triggerReferents(t)
	}
	return all
}

// respellOlder is for the end of a text, which may have given a meaning to a name in an older view
// or trigger. The name keeps that meaning, just as if the view had been declared afterwards.
func (c *compiler) respellOlder(d dependent, referents []referent) {
	id, had := d.id(), map[referent]bool{}
	for _, r := range c.referents[id] {
		had[r] = true
	}
	gained := slices.DeleteFunc(slices.Clone(referents), func(r referent) bool { return had[r] })
	if len(gained) == 0 {
		return
	}
	c.edit(func(c *Catalog) {
		if d := c.dependent(id); d != nil {
			d.provenanceOf().late.add(c, gained).applyTo(d)
		}
	})
}

// lateReferents are those that a view or a trigger has gained since it was declared.
type lateReferents []referent

// add gives the respelling for some more. If concurrent versions each give one name a meaning,
// the first holds, and the text stays as it is.
func (late *lateReferents) add(c *Catalog, gained []referent) respelling {
	isTaken := func(r referent) bool {
		return slices.ContainsFunc(*late, func(earlier referent) bool {
			isAlike := earlier.name == r.name && earlier.table() == r.table()
			return isAlike && sameName(c.nameOf(earlier), r.name)
		})
	}
	gained = slices.DeleteFunc(slices.Clone(gained), isTaken)
	*late = append(*late, gained...)
	return c.respelling(gained)
}

// nameOf is what a referent is called now, or "" if it has been dropped.
func (c *Catalog) nameOf(r referent) string {
	if r.column == (ColumnID{}) {
		return c.objectName(r.object)
	}
	if t := c.tableIDs[r.object]; t != nil && t.anyColumnByID(r.column) != nil {
		return t.anyColumnByID(r.column).Name
	}
	return ""
}

func (r respelling) applyTo(d dependent) {
	texts := d.texts()
	for i, text := range texts {
		texts[i] = r.rewrite(text, d.targetIn(r.catalog), false)
	}
	d.setTexts(r.catalog.relisted(texts, r.catalog))
}

func isName(t token) bool { return t.kind == tokenWord || t.kind == tokenQuoted }

// A respelling has the present names of the referents whose old ones now mean something else, by the old ones.
type respelling struct {
	catalog *Catalog
	objects map[string]string
	columns map[string]map[TableID]string
}

func (c *Catalog) respelling(referents []referent) respelling {
	return c.respellingOf(referents, func(r referent) bool {
		if t := c.tableIDs[r.table()]; t != nil {
			return t.HasColumn(r.name)
		}
		return c.hasObject(r.name)
	})
}

// respellingOf is for those of some referents that have other names by now, and match.
func (c *Catalog) respellingOf(referents []referent, matches func(referent) bool) respelling {
	r := respelling{c, map[string]string{}, map[string]map[TableID]string{}}
	for _, each := range referents {
		switch {
		case !c.hasRenamed(each) || !matches(each):
		case each.column == (ColumnID{}):
			r.objects[each.name] = c.nameOf(each)
		case r.columns[each.name] == nil:
			r.columns[each.name] = map[TableID]string{each.object: c.nameOf(each)}
		default:
			r.columns[each.name][each.object] = c.nameOf(each)
		}
	}
	return r
}

func (r respelling) isEmpty() bool { return len(r.objects)+len(r.columns) == 0 }

// A rewriting is the changes to a text, by token.
type rewriting struct {
	respelling
	text *outlinedText
	// keepsNames asks for only the subqueries of join.go, in a form that changes no name.
	keepsNames bool

	views                  map[*View]*outlinedText
	searches               map[string]*columnSearch
	before, instead, after map[int]string
}

// rewrite respells one text. Target is the present name of a trigger's table or view, or "".
func (r respelling) rewrite(text, target string, keepsNames bool) string {
	if r.isEmpty() {
		return text
	}
	w := &rewriting{respelling: r, text: outline(text, target), keepsNames: keepsNames, views: map[*View]*outlinedText{},
		searches: map[string]*columnSearch{}, before: map[int]string{}, after: map[int]string{}, instead: map[int]string{}}
	w.renameArguments()
	if !keepsNames {
		w.renameTokens()
	}
	w.wrapJoins()
	var b strings.Builder
	copied := 0
	for i, t := range w.text.tokens {
		spelt, isReplaced := w.instead[i]
		if !isReplaced && w.before[i] == "" && w.after[i] == "" {
			continue
		}
		if !isReplaced {
			spelt = text[t.at:t.end]
		}
		b.WriteString(text[copied:t.at] + w.before[i] + spelt + w.after[i])
		copied = t.end
	}
	return b.String() + text[copied:]
}

func (w *rewriting) search(name string) *columnSearch {
	if w.searches[name] == nil {
		w.searches[name] = &columnSearch{w.respelling, name, w.views, map[*scope]string{}}
	}
	return w.searches[name]
}

// renameTokens gives tables and columns their present names. A result column keeps the name that it had.
func (w *rewriting) renameTokens() {
	o := w.text
	for i, t := range o.tokens {
		name, now := fold(t.text), ""
		switch {
		case o.isTable[i]:
			now = w.ofTableName(o, i)
		case o.isColumn[i] && (w.columns[name] != nil || w.objects[name] != ""):
			now = w.search(name).ofToken(o, i)
		}
		if now == "" || sameName(now, name) {
			continue
		}
		w.instead[i] = quote(now, `"`)
		if _, last := o.termAround(i); o.wholeResults[last] == i && i > 0 {
			w.after[last] = " AS " + quote(t.text, `"`)
		}
	}
}

// renameArguments is for the functions that take a table's name as a string.
func (w *rewriting) renameArguments() {
	o := w.text
	for i, t := range o.tokens {
		isArgument := t.kind == tokenString && o.at(i-1).is("(") && o.at(i-2).is("tidewatch_author", "tidewatch_time")
		if now := w.objects[fold(t.text)]; isArgument && now != "" {
			w.instead[i] = quote(now, "'")
		}
	}
}

// ofTableName gives the new name for the token at i, which stands where a table's name does, or "".
func (r respelling) ofTableName(o *outlinedText, i int) string {
	t := o.at(i)
	now := r.objects[fold(t.text)]
	if now == "" || !mayBeName(t) {
		return ""
	}
	if sources := o.qualified(i); o.at(i+1).is(".") && len(sources) > 0 {
		if sources[0].isAliased {
			return ""
		}
		i = sources[0].at
	}
	if _, isCommon := o.commonTable(i); isCommon {
		return ""
	}
	return now
}

// tablePlaces marks the tokens that stand where SQL has the name of a table.
func tablePlaces(tokens []token) []bool {
	places := make([]bool, len(tokens))
	inFrom := []bool{false} // for each level of parentheses
	next := false           // A table's name comes next.
	for i, t := range tokens {
		level := len(inFrom) - 1
		here := next
		places[i] = here || i+1 < len(tokens) && tokens[i+1].is(".")
		next = false
		switch {
		case t.is("("):
			inFrom, next = append(inFrom, here), here
		case t.is(")"):
			inFrom = inFrom[:max(level, 1)]
		case t.is("FROM") && (i == 0 || !tokens[i-1].is("DISTINCT")), t.is("JOIN"):
			inFrom[level], next = true, true
		case t.is(","):
			next = inFrom[level]
		case t.is("SELECT", "VALUES", "WITH", "WHERE", "GROUP", "ORDER", "WINDOW", "LIMIT", "SET", "RETURNING"):
			inFrom[level] = false
		case t.is("INTO", "UPDATE"):
			next = true
		case t.is("IN"):
			next = !tokens[i+1].is("(")
		case t.is("OR", "main", "."), i > 0 && tokens[i-1].is("OR"): // as in UPDATE OR IGNORE t, and FROM main.t
			next = here
		}
	}
	return places
}

// is reports whether the token is one of some keywords or symbols.
func (t token) is(texts ...string) bool {
	isBare := t.kind == tokenWord || t.kind == tokenSymbol
	return isBare && slices.ContainsFunc(texts, func(text string) bool { return sameName(t.text, text) })
}
