package schema

import (
	"slices"
	"strings"
)

// Two tables that change alike still have as many columns as each other. But their columns stay in matching places only if each SELECT puts the same things around its *.

// alignsStars reports whether the views and triggers with some ids surely put the columns of some tables in the same places.
func (c *Catalog) alignsStars(used map[[16]byte]bool, alike []*Table) bool {
	layouts := map[string]bool{}
	for _, d := range c.dependents() {
		if !used[d.id()] {
			continue
		}
		tokens := tokenize(strings.Join(d.texts(), "\n;"))
		for i, t := range tokens {
			if !t.is("SELECT") || i >= 2 && tokens[i-2].is("EXISTS") {
				continue
			}
			results, sources := outlineSelect(tokens[i:])
			if !strings.Contains(results, "*") || results == "*" && len(sources) == 1 || results == ".*" {
				continue
			}
			for n, source := range sources {
				if slices.Contains(alike, c.Table(source)) {
					sources[n] = ""
				}
			}
			layouts[results+" "+strings.Join(sources, "\x00")] = true
		}
	}
	return len(layouts) <= 1
}

// outlineSelect is for the SELECT with which some tokens begin. It gives the commas and the stars of its list, and the folded names after its FROM.
// A lone table's star is ".*". Among others, it has the place of the table's name or alias after the FROM.
func outlineSelect(tokens []token) (results string, sources []string) {
	var outer []token // without subqueries, nor what the list has in parentheses
	from, depth, skipped := 0, 0, 0
	for i, t := range tokens {
		if t.is(")") {
			if depth--; depth < skipped {
				skipped = 0
			}
		}
		if depth < 0 || depth == 0 && t.is(";", "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT", "UNION", "EXCEPT", "INTERSECT") {
			break
		}
		if skipped == 0 {
			if t.is("FROM") && from == 0 && !tokens[i-1].is("DISTINCT") {
				from = len(outer)
			}
			outer = append(outer, t)
		}
		if t.is("(") {
			isJoin := from != 0 && tokens[i-1].is("FROM", "JOIN", ",", "(") && i+1 < len(tokens) && !tokens[i+1].is("SELECT", "WITH", "VALUES")
			if depth++; skipped == 0 && !isJoin {
				skipped = depth
			}
		}
	}
	places := map[string]int{} // of the source with which a word first comes
	for i := from + 1; from != 0 && i < len(outer); i++ {
		switch word := fold(outer[i].text); {
		case outer[i-1].is("FROM", "JOIN", ",", "(") && !outer[i].is("("):
			sources = append(sources, word)
		case outer[i-1].is(".") && len(sources) > 0 && sources[len(sources)-1] == "main":
			sources[len(sources)-1] = word
		}
		if word := fold(outer[i].text); places[word] == 0 {
			places[word] = len(sources)
		}
	}
	for i, t := range outer[:from] {
		switch {
		case t.is(",") || t.is("*") && outer[i-1].is("SELECT", "DISTINCT", "ALL", ","):
			results += t.text
		case t.is("*") && outer[i-1].is(".") && (i+1 < from || results != ""):
			results += strings.Repeat(".", places[fold(outer[i-2].text)]) + "*"
		case t.is("*") && outer[i-1].is("."):
			results = ".*"
		}
	}
	return results, sources
}
