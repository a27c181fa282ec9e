package schema

import (
	"maps"
	"slices"
	"strings"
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

// joinWrappers returns the text to put before and after some tokens, so that joins by name keep their columns.
func (r respelling) joinWrappers(o *outlinedText, search func(name string) *columnSearch) (before, after map[int]string) {
	before, after = map[int]string{}, map[int]string{}
	names, seen := slices.Sorted(maps.Keys(r.columns)), map[*scope]bool{}
	for _, s := range o.scopes {
		if seen[s] || !s.isNatural && len(s.using) == 0 {
			continue
		}
		seen[s] = true
		for _, from := range s.sources {
			oldNames := map[string]string{}
			for _, name := range names {
				c := search(name)
				if now := c.ofBareSource(o, from); now != "" && now != name && c.isJoinedBy(o, from) {
					oldNames[now] = name
				}
			}
			if len(oldNames) == 0 {
				continue
			}
			before[o.startOf(from)] = "(SELECT " + r.columnsUnder(oldNames, o, from) + " FROM "
			after[from.end] = ")"
			if from.name != "" && !from.isAliased {
				after[from.end] += " AS " + quote(r.presentName(o, from), `"`)
			}
		}
	}
	return before, after
}

// presentName is what a source that has a name is called now.
func (r respelling) presentName(o *outlinedText, from source) string {
	if now := r.ofTableName(o, from.at); now != "" {
		return now
	}
	return from.name
}

// columnsUnder lists a source's columns, some under their old names, which are given by their present ones.
func (r respelling) columnsUnder(oldNames map[string]string, o *outlinedText, from source) string {
	var list []string
	renamed := func(now string) string { return quote(now, `"`) + " AS " + quote(oldNames[now], `"`) }
	var t *Table
	if _, isCommon := o.common[from.name]; from.name != "" && !isCommon {
		t = r.catalog.Table(r.presentName(o, from))
	}
	if t == nil { // Of two columns with one name, SQLite finds the first.
		for _, now := range slices.Sorted(maps.Keys(oldNames)) {
			list = append(list, renamed(now))
		}
		return strings.Join(append(list, "*"), ", ")
	}
	taken := slices.Collect(maps.Values(oldNames))
	for _, column := range t.listed() {
		if oldNames[column.Name] != "" {
			list = append(list, renamed(column.Name))
		} else if !slices.Contains(taken, fold(column.Name)) {
			list = append(list, quote(column.Name, `"`))
		}
	}
	return strings.Join(list, ", ")
}
