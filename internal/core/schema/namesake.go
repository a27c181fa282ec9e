package schema

import (
	"slices"
	"strings"
)

// A view or a trigger is kept as text. If a concurrent version takes a name that the text uses, the thing that its
// author meant shows under a suffix, and SQLite would find the other. So the merge respells such names.
// It does not parse the text. Where it takes one kind of name for another, the result names nothing, and fails when it is used.

// A referent is what a name in a view or a trigger meant to its author.
type referent struct {
	name   string
	object [16]byte // a table, a view or a full-text index
	column ColumnID // or the zero id, for the object itself
}

// referents lists the tables, views and full-text indexes that some texts may name, and the columns of those tables. Target is a trigger's, or "".
func (c *Catalog) referents(target string, texts ...string) (all []referent) {
	names := []string{fold(target)}
	for _, text := range texts {
		tokens := tokenize(text)
		isTable := tablePlaces(tokens)
		for i, t := range tokens {
			if isName(t) || isTable[i] && t.kind == tokenString {
				names = append(names, fold(t.text))
			}
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	for _, name := range names {
		if !c.hasObject(name) {
			continue
		}
		if view := c.View(name); view != nil {
			all = append(all, referent{name: name, object: view.ID})
		}
		if index := c.FullText(name); index != nil {
			all = append(all, referent{name: name, object: index.ID})
		}
		t := c.Table(name)
		if t == nil {
			continue
		}
		all = append(all, referent{name: name, object: t.ID})
		for _, col := range t.all {
			if _, isNamed := slices.BinarySearch(names, fold(col.Name)); isNamed {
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
	return c.referents(c.Target(t), append([]string{t.Event, t.When}, t.Body...)...)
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
func (c *compiler) respellOlder() {
	now := c.catalog.allReferents()
	gainedBy := func(id [16]byte) []referent {
		return slices.DeleteFunc(now[id], func(r referent) bool { return slices.Contains(c.referents[id], r) })
	}
	for _, v := range c.catalog.Views {
		if id, gained := v.ID, gainedBy(v.ID); len(gained) > 0 {
			c.edit(func(c *Catalog) {
				if view := find(c.Views, func(v *View) bool { return v.ID == id }); view != nil {
					view.Rest = view.late.add(c, gained).apply(view.Rest)
				}
			})
		}
	}
	for _, t := range c.catalog.Triggers {
		if id, gained := t.ID, gainedBy(t.ID); len(gained) > 0 {
			c.edit(func(c *Catalog) {
				if trigger := find(c.Triggers, func(t *Trigger) bool { return t.ID == id }); trigger != nil {
					trigger.respell(trigger.late.add(c, gained))
				}
			})
		}
	}
}

// lateReferents are those that a view or a trigger has gained since it was declared.
type lateReferents []referent

// add gives the respelling for some more. If concurrent versions each give one name a meaning,
// the first holds, and the text stays as it is.
func (late *lateReferents) add(c *Catalog, gained []referent) respelling {
	isTaken := func(r referent) bool {
		return slices.ContainsFunc(*late, func(earlier referent) bool {
			isAlike := earlier.name == r.name && (earlier.column == ColumnID{}) == (r.column == ColumnID{})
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

func (t *Trigger) respell(r respelling) {
	t.Event, t.When, t.Body = r.apply(t.Event), r.apply(t.When), slices.Clone(t.Body)
	for i, statement := range t.Body {
		t.Body[i] = r.apply(statement)
	}
}

func isName(t token) bool { return t.kind == tokenWord || t.kind == tokenQuoted }

// A respelling has the present names of the referents whose old ones now mean something else, by the old ones.
type respelling struct{ objects, columns map[string]string }

func (c *Catalog) respelling(referents []referent) respelling {
	r := respelling{map[string]string{}, map[string]string{}}
	for _, each := range referents {
		if each.column == (ColumnID{}) {
			if now := c.objectName(each.object); now != "" && !sameName(now, each.name) && c.hasObject(each.name) {
				r.objects[each.name] = now
				if c.FullText(now) != nil { // It has a hidden column with its own name.
					r.columns[each.name] = now
				}
			}
		} else if t := c.tableIDs[each.object]; t != nil {
			if col := t.anyColumnByID(each.column); col != nil && !sameName(col.Name, each.name) && t.HasColumn(each.name) {
				r.columns[each.name] = col.Name
			}
		}
	}
	return r
}

// apply respells one text.
func (r respelling) apply(text string) string {
	if len(r.objects)+len(r.columns) == 0 {
		return text
	}
	tokens := tokenize(text)
	isTable, isColumn := tablePlaces(tokens), columnPlaces(tokens)
	var b strings.Builder
	copied := 0
	for i, t := range tokens {
		now := r.columns[fold(t.text)]
		if isTable[i] {
			now = r.objects[fold(t.text)]
		}
		isNamed := isColumn[i] || isTable[i] && (isName(t) || t.kind == tokenString) // SQLite takes a string there for a name.
		if now == "" || !isNamed || isTable[i] && definesCommonTable(tokens, t.text) {
			continue
		}
		b.WriteString(text[copied:t.at] + quote(now, `"`))
		copied = t.end
	}
	return b.String() + text[copied:]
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

// definesCommonTable reports whether a WITH gives a name to a query, which then hides the table with that name.
func definesCommonTable(tokens []token, name string) bool {
	for i := 1; i+2 < len(tokens); i++ {
		beginsWith := tokens[i-1].is("WITH", "RECURSIVE")
		isDefinition := tokens[i+1].is("AS") && tokens[i+2].is("(", "NOT", "MATERIALIZED") || tokens[i-1].is(",") && tokens[i+1].is("(")
		if isName(tokens[i]) && sameName(tokens[i].text, name) && (beginsWith || isDefinition) {
			return true
		}
	}
	return false
}

// is reports whether the token is one of some keywords or symbols.
func (t token) is(texts ...string) bool {
	isBare := t.kind == tokenWord || t.kind == tokenSymbol
	return isBare && slices.ContainsFunc(texts, func(text string) bool { return sameName(t.text, text) })
}
