package schema

import (
	"maps"
	"slices"
	"strings"
)

// A NATURAL or USING join needs one name on both sides. So a source whose column has gained a suffix
// is put in a subquery that gives the column its old name, and the join itself stays as it was written.

// listMark follows the SELECT of such a subquery. Where that lists a table's columns, relist keeps the list up to date.
const listMark = " /* tidewatch: every column */ "

// isJoinedBy reports whether a source may be joined to another by the name that is searched for.
func (c *columnSearch) isJoinedBy(o *outlinedText, from source) bool {
	if from.at == wholeText || !o.at(o.startOf(from)-1).is("FROM", "JOIN", ",", "(") {
		return false
	}
	s := o.scopes[from.at]
	if !s.isNatural && !slices.Contains(s.using, c.name) {
		return false
	}
	return slices.ContainsFunc(s.sources, func(other source) bool {
		return other.at != from.at && c.ofBareSource(o, other) != ""
	})
}

// noteJoin adds to a scope the names that the keyword at i joins by.
func (o *outlinedText) noteJoin(s *scope, i int) {
	if o.at(i).is("NATURAL") {
		s.isNatural = true
	}
	if o.at(i).is("USING") {
		o.declareColumns(i + 1)
		for each := i + 2; each < o.closers[i+1]; each += 2 {
			s.using = append(s.using, fold(o.at(each).text))
		}
	}
}

// startOf is the first token of a source, which may be the name of its schema.
func (o *outlinedText) startOf(from source) int {
	if o.at(from.at - 1).is(".") {
		return from.at - 2
	}
	return from.at
}

// wrapJoins adds the subqueries by which joins by name keep their columns.
func (w *rewriting) wrapJoins() {
	o := w.text
	names, seen := slices.Sorted(maps.Keys(w.columns)), map[*scope]bool{}
	for _, s := range o.scopes {
		if seen[s] || !s.isNatural && len(s.using) == 0 {
			continue
		}
		seen[s] = true
		for _, from := range s.sources {
			oldNames := map[string]string{}
			for _, name := range names {
				c := w.search(name)
				if now := c.ofBareSource(o, from); now != "" && now != name && c.isJoinedBy(o, from) {
					oldNames[now] = name
				}
			}
			if len(oldNames) > 0 {
				w.wrapSource(from, oldNames)
			}
		}
	}
}

// wrapSource puts a source in a subquery. OldNames has some of its columns' old names, by their present ones.
// If the subquery's own columns would show, it does nothing, and the text then fails its Trial.
func (w *rewriting) wrapSource(from source, oldNames map[string]string) {
	o, s := w.text, w.text.scopes[from.at]
	name := from.name
	if now := w.ofTableName(o, from.at); now != "" {
		name = now
	}
	var t *Table
	if _, isCommon := o.commonTable(from.at); from.name != "" && !isCommon {
		t = w.catalog.Table(name)
	}
	columns := w.underOldNames(oldNames)
	if t == nil {
		if o.selectsAll(s, from) {
			return
		}
		columns = append(columns, "*") // SQLite finds the first of two columns that have one name.
	} else {
		rowIDs := o.rowIDsOf(t)
		if len(rowIDs) > 0 && (s.isNatural || o.selectsAll(s, from)) {
			return
		}
		columns = append(columns, rowIDs...) // The others are left to relist.
	}
	w.before[o.startOf(from)] = "(SELECT" + listMark + strings.Join(columns, ", ") + " FROM "
	closing := ")"
	if w.keepsNames {
		name = from.name
	}
	if from.name != "" && !from.isAliased {
		closing += " AS " + quote(name, `"`)
	}
	w.after[from.end] = closing
	w.dropTableOnlyWords(from)
}

// selectsAll reports whether a scope has a * that takes in a source.
func (o *outlinedText) selectsAll(s *scope, from source) bool {
	return slices.ContainsFunc(s.results, func(i int) bool {
		return o.at(i).is("*") && (!o.at(i-1).is(".") || fold(o.at(i-2).text) == from.qualifier)
	})
}

// rowIDsOf lists the names for a table's rowid that the text uses, which a subquery has only if it selects them.
func (o *outlinedText) rowIDsOf(t *Table) (columns []string) {
	for _, name := range []string{"rowid", "oid", "_rowid_"} {
		isUsed := slices.ContainsFunc(o.tokens, func(each token) bool { return sameName(each.text, name) })
		isListed := slices.ContainsFunc(t.listed(), func(c *Column) bool { return sameName(c.Name, name) })
		if isUsed && !isListed && t.HasRowID() {
			columns = append(columns, alias{name, name}.String())
		}
	}
	return columns
}

// dropTableOnlyWords removes what may be said of a table, and not of a subquery: a choice of index, and "main" before a qualifier.
func (w *rewriting) dropTableOnlyWords(from source) {
	o, hint := w.text, from.end+1
	if o.at(hint).is("AS") {
		hint++
	}
	if from.isAliased {
		hint++
	}
	switch {
	case o.at(hint).is("NOT") && o.at(hint+1).is("INDEXED"):
		w.instead[hint], w.instead[hint+1] = " ", " "
	case o.at(hint).is("INDEXED") && o.at(hint+1).is("BY"):
		w.instead[hint], w.instead[hint+1], w.instead[hint+2] = " ", " ", " "
	}
	for i, t := range o.tokens {
		if !t.is("main") || !o.at(i+1).is(".") || !o.at(i+3).is(".") {
			continue
		}
		if sources := o.qualified(i + 2); len(sources) > 0 && sources[0] == from {
			w.instead[i], w.instead[i+1] = " ", " "
		}
	}
}

func (w *rewriting) underOldNames(oldNames map[string]string) (columns []string) {
	for _, now := range slices.Sorted(maps.Keys(oldNames)) {
		old := oldNames[now]
		if w.keepsNames {
			now = old
		}
		columns = append(columns, alias{now, old}.String())
	}
	return columns
}

// A columnList is the results of a subquery that has listMark.
type columnList struct {
	at, end int // in bytes
	aliases []alias
	table   string // whose columns it lists, or "" if it selects *
}

// An alias gives a column another name.
type alias struct{ column, name string }

func (a alias) String() string { return quote(a.column, `"`) + " AS " + quote(a.name, `"`) }

func (l columnList) gives(name string) bool {
	return slices.ContainsFunc(l.aliases, func(a alias) bool { return sameName(a.name, name) })
}

// columnListsOf finds the subqueries that the respelling has added to a text.
func columnListsOf(text string) (lists []columnList) {
	if !strings.Contains(text, listMark) {
		return nil
	}
	o := &outlinedText{tokens: tokenize(text)}
	for i, t := range o.tokens {
		if t.is("SELECT") && strings.HasPrefix(text[t.end:], listMark) {
			if list, isWellFormed := o.columnListAt(i + 1); isWellFormed {
				lists = append(lists, list)
			}
		}
	}
	return lists
}

// columnListAt reads the results that begin at the token i. The respelling puts all their names in quotes.
func (o *outlinedText) columnListAt(i int) (list columnList, isWellFormed bool) {
	list.at = o.at(i).at
	for ; o.at(i).kind == tokenQuoted; i += 2 {
		if o.at(i + 1).is("AS") {
			list.aliases = append(list.aliases, alias{o.at(i).text, o.at(i + 2).text})
			i += 2
		}
		if o.at(i + 1).is(",") {
			continue
		}
		list.end = o.at(i).end
		table := i + 2
		if o.at(table + 1).is(".") {
			table += 2
		}
		list.table = o.at(table).text
		return list, o.at(i).kind == tokenQuoted && o.at(i+1).is("FROM") && o.at(table+1).is(")")
	}
	return list, o.at(i).is("*")
}

// relist has the subqueries that the respelling has added to d list the columns that their tables have now.
func (c *Catalog) relist(d dependent) { d.setTexts(c.relisted(d.texts(), c)) }

// relisted does that for some texts, in place. A column is left out if an alias has the name that it has in present,
// which is c or the same catalog under other names.
func (c *Catalog) relisted(texts []string, present *Catalog) []string {
	for i := range texts {
		for _, list := range slices.Backward(columnListsOf(texts[i])) {
			if t := find(c.Tables, func(t *Table) bool { return sameName(t.Name, list.table) }); t != nil {
				texts[i] = texts[i][:list.at] + list.of(t, present) + texts[i][list.end:]
			}
		}
	}
	return texts
}

func (l columnList) of(t *Table, present *Catalog) string {
	var results []string
	unused := slices.Clone(l.aliases)
	for _, col := range t.listed() {
		presentName := present.nameOf(referent{object: t.ID, column: col.ID})
		switch i := slices.IndexFunc(unused, func(a alias) bool { return sameName(a.column, col.Name) }); {
		case i >= 0:
			results = append(results, unused[i].String())
			unused = slices.Delete(unused, i, i+1)
		case l.gives(presentName):
		case l.gives(col.Name): // It was left out for the author, and has gained a suffix since.
			results = append(results, alias{col.Name, presentName}.String())
		default:
			results = append(results, quote(col.Name, `"`))
		}
	}
	for _, a := range unused { // It is a rowid, or its column has gone and the text must fail.
		results = append(results, a.String())
	}
	return strings.Join(results, ", ")
}

// wrappedAs gives what d must be equivalent to, under the names that an author knew. That is the texts which
// the author saw, with the subqueries that the respelling has added to d since, in a form that changes no name.
func (c *Catalog) wrappedAs(d dependent, texts []string, referents []referent) (wrapped []string) {
	lists := columnListsOf(strings.Join(d.texts(), "\n"))
	r := c.respellingOf(referents, func(r referent) bool {
		return r.column == (ColumnID{}) || slices.ContainsFunc(lists, func(l columnList) bool { return l.gives(r.name) })
	})
	for _, text := range texts {
		wrapped = append(wrapped, r.rewrite(text, d.targetIn(c), true))
	}
	return wrapped
}
