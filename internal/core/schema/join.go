package schema

import (
	"maps"
	"slices"
)

// A NATURAL or USING join needs one name on both sides. So a source whose column has gained a suffix
// is put in a subquery that gives the column its old name, and the join itself stays as it was written.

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
	var columns []template
	if t == nil {
		if o.selectsAll(s, from) {
			return
		}
		columns = w.columnsOfQuery(oldNames)
	} else {
		rowIDs := o.rowIDsOf(t)
		if len(rowIDs) > 0 && (s.isNatural || o.selectsAll(s, from)) {
			return
		}
		columns = append(w.columnsOfTable(t, oldNames), rowIDs...)
	}
	opening := plain("(SELECT ")
	for i, column := range columns {
		if i > 0 {
			opening = append(opening, piece{text: ", "})
		}
		opening = append(opening, column...)
	}
	w.before[o.startOf(from)] = append(opening, piece{text: " FROM "})
	closing := ")"
	if w.keepsNames {
		name = from.name
	}
	if from.name != "" && !from.isAliased {
		closing += " AS " + quote(name, `"`)
	}
	w.after[from.end] = plain(closing)
	w.dropTableOnlyWords(from)
}

// selectsAll reports whether a scope has a * that takes in a source.
func (o *outlinedText) selectsAll(s *scope, from source) bool {
	return slices.ContainsFunc(s.results, func(i int) bool {
		return o.at(i).is("*") && (!o.at(i-1).is(".") || fold(o.at(i-2).text) == from.qualifier)
	})
}

// rowIDsOf lists the names for a table's rowid that the text uses, which a subquery has only if it selects them.
func (o *outlinedText) rowIDsOf(t *Table) (columns []template) {
	for _, name := range []string{"rowid", "oid", "_rowid_"} {
		isUsed := slices.ContainsFunc(o.tokens, func(each token) bool { return sameName(each.text, name) })
		isListed := slices.ContainsFunc(t.listed(), func(c *Column) bool { return sameName(c.Name, name) })
		if isUsed && !isListed && t.hasRowID() {
			columns = append(columns, plain(name+" AS "+name))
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

func (w *rewriting) underOldName(now, old string) template {
	if w.keepsNames {
		now = old
	}
	return plain(quote(now, `"`) + " AS " + quote(old, `"`))
}

// columnsOfQuery relies on SQLite to find the first of two columns that have one name.
func (w *rewriting) columnsOfQuery(oldNames map[string]string) (columns []template) {
	for _, now := range slices.Sorted(maps.Keys(oldNames)) {
		columns = append(columns, w.underOldName(now, oldNames[now]))
	}
	return append(columns, plain("*"))
}

func (w *rewriting) columnsOfTable(t *Table, oldNames map[string]string) (columns []template) {
	taken := slices.Collect(maps.Values(oldNames))
	for _, column := range t.listed() {
		if old := oldNames[column.Name]; old != "" {
			columns = append(columns, w.underOldName(column.Name, old))
		} else if !slices.Contains(taken, fold(column.Name)) {
			columns = append(columns, template{{column: referent{object: t.ID, column: column.ID}}})
		}
	}
	return columns
}
