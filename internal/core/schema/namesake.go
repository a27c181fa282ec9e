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
		tokens := lex(text)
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
	tokens := lex(text)
	isTable := tablePlaces(tokens)
	var b strings.Builder
	copied := 0
	for i, t := range tokens {
		now := r.columns[fold(t.text)]
		if isTable[i] {
			now = r.objects[fold(t.text)]
		}
		isNamed := isName(t) || isTable[i] && t.kind == tokenString // SQLite takes a string there for a name.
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
