package schema

import (
	"slices"
	"strings"
)

// One name can mean several things in a view or a trigger. This file finds, for namesake.go, which
// tables are in scope at each token, and so whose column a name is. It checks nothing.

// An outlinedText is a view's text or one part of a trigger, with its scopes.
type outlinedText struct {
	tokens            []token
	isTable, isColumn []bool
	scopes            []*scope                // by token
	closers           map[int]int             // of each opening parenthesis
	queries           map[int]*scope          // the first in each pair of parentheses, or at wholeText outside all
	common            map[string][]commonName // where a WITH defines each name, and how far that holds
	wholeResults      map[int]int             // the name in each result that is nothing but a column, by its last token
	isDeclared        map[int]bool            // The token is in a list that names a query's columns, or those of a join.
	isOrdering        map[int]bool            // The token is in a query's ORDER BY.
}

// A commonName is a name that a WITH defines at a token. It holds between the tokens first and last.
type commonName struct{ first, last, at int }

// wholeText stands for the parenthesis that is open outside all others.
const wholeText = -1

// A scope is one SELECT, or a statement that writes.
type scope struct {
	outer     *scope
	previous  *scope // the SELECT before it in a compound, or nil
	sources   []source
	regrouped []source // those in parentheses that have an alias, under that alias
	results   []int    // the last token of each result column

	isNatural bool     // It has a NATURAL join.
	using     []string // the folded names in its USING clauses
}

// A source is a table, a view or a subquery whose columns are in scope.
type source struct {
	name      string // folded, or "" for a subquery
	at        int
	qualifier string
	isAliased bool
	end       int // its last token before any alias
}

var endsResults = strings.Fields(`FROM WHERE GROUP HAVING ORDER LIMIT UNION INTERSECT EXCEPT ON )`)

// outline reads a text. Target is the table or view of a trigger, or "".
func outline(text, target string) *outlinedText {
	tokens := tokenize(text)
	o := &outlinedText{tokens: tokens, isTable: tablePlaces(tokens), isColumn: columnPlaces(tokens), scopes: make([]*scope, len(tokens)),
		closers: closersOf(tokens), queries: map[int]*scope{}, common: map[string][]commonName{}, wholeResults: map[int]int{}, isDeclared: map[int]bool{}, isOrdering: map[int]bool{}}
	trigger := &scope{}
	if target != "" {
		trigger.sources = []source{{fold(target), wholeText, "new", true, wholeText}, {fold(target), wholeText, "old", true, wholeText}}
	} else {
		o.declareColumns(0)
	}
	o.findScopes(&scope{outer: trigger})
	o.findWholeResults()
	return o
}

func closersOf(tokens []token) map[int]int {
	closers := map[int]int{}
	var open []int
	for i, t := range tokens {
		if t.is("(") {
			open, closers[i] = append(open, i), len(tokens)-1
		} else if last := len(open) - 1; t.is(")") && last >= 0 {
			open, closers[open[last]] = open[:last], i
		}
	}
	return closers
}

// at is the token at i, or the end of the text if there is none.
func (o *outlinedText) at(i int) token {
	if i < 0 || i >= len(o.tokens) {
		return o.tokens[len(o.tokens)-1]
	}
	return o.tokens[i]
}

func (o *outlinedText) findScopes(statement *scope) {
	type level struct {
		opener       int
		outer, inner *scope
		isOrdering   bool
	}
	levels := []level{{opener: wholeText, outer: statement, inner: statement}}
	for i, t := range o.tokens {
		l := &levels[len(levels)-1]
		o.scopes[i], o.isOrdering[i] = l.inner, l.isOrdering
		o.noteSource(l.inner, i)
		o.noteJoin(l.inner, i)
		o.noteCommonTable(i, l.opener)
		switch {
		case t.is("(") && o.isTable[i]: // A subquery in FROM does not see the tables beside it.
			levels = append(levels, level{opener: i, outer: l.inner.outer, inner: l.inner})
		case t.is("("):
			levels = append(levels, level{opener: i, outer: l.inner, inner: l.inner})
		case t.is(")") && len(levels) > 1:
			o.noteGroupAlias(l.inner, l.opener)
			levels = levels[:len(levels)-1]
		case t.is("SELECT"):
			next := &scope{outer: l.outer, results: o.resultsAfter(i)}
			if o.at(i-1).is("UNION", "ALL", "INTERSECT", "EXCEPT") && len(l.inner.results) > 0 {
				next.previous = l.inner
			}
			l.inner = next
			if o.queries[l.opener] == nil {
				o.queries[l.opener] = l.inner
			}
		case t.is("ORDER"):
			l.isOrdering = o.queries[l.opener] != nil
		case t.is("ON") && o.at(i+1).is("CONFLICT") && o.at(i+2).is("(", "DO"):
			l.inner, l.isOrdering = statement, false
		}
	}
}

// noteSource adds to a scope the table or the subquery that begins at i, if any does.
func (o *outlinedText) noteSource(s *scope, i int) {
	t, before, after := o.at(i), o.at(i-1), i+1
	if !o.isTable[i] || before.is("IN", "OR") || o.at(after).is(".") || t.is("SELECT", "VALUES", "WITH", "SET", "OF", "OR") {
		return
	}
	from := source{at: i}
	switch {
	case t.is("(") && o.at(after).is("SELECT", "VALUES", "WITH"):
		after = o.closers[i] + 1
	case mayBeName(t):
		from.name, from.qualifier = fold(t.text), fold(t.text)
		if o.at(after).is("(") {
			after = o.closers[after] + 1
		}
	default:
		return
	}
	from.end = after - 1
	if alias, found := o.aliasAt(after); found {
		from.qualifier, from.isAliased = alias, true
	}
	s.sources = append(s.sources, from)
	if before.is("INTO") {
		s.sources = append(s.sources, source{from.name, i, "excluded", true, from.end})
	}
}

// aliasAt gives the folded alias that begins at i, just after a source.
func (o *outlinedText) aliasAt(i int) (alias string, found bool) {
	if o.at(i).is("AS") {
		return fold(o.at(i + 1).text), true
	}
	return fold(o.at(i).text), i < len(o.tokens) && o.isColumn[i] || o.at(i).kind == tokenString
}

// noteGroupAlias is for the end of a pair of parentheses, which may hold a join that has an alias.
func (o *outlinedText) noteGroupAlias(s *scope, opener int) {
	alias, found := o.aliasAt(o.closers[opener] + 1)
	if !found || !o.isTable[opener] || o.queries[opener] != nil {
		return
	}
	for _, from := range s.sources {
		if from.at > opener {
			from.qualifier, from.isAliased = alias, true
			s.regrouped = append(s.regrouped, from)
		}
	}
}

// noteCommonTable is for the token at i, which is within the parenthesis at opener.
func (o *outlinedText) noteCommonTable(i, opener int) {
	if !mayBeName(o.at(i)) || !o.at(i-1).is("WITH", "RECURSIVE", ",") || o.bodyAfter(i) == 0 {
		return
	}
	reach, name := commonName{first: opener, last: len(o.tokens), at: i}, fold(o.at(i).text)
	if opener != wholeText {
		reach.last = o.closers[opener]
	}
	o.common[name] = append(o.common[name], reach)
	o.declareColumns(i + 1)
}

// commonTable finds where a WITH defines the table's name at i, if one does.
func (o *outlinedText) commonTable(i int) (at int, found bool) {
	innermost := commonName{first: wholeText - 1}
	for _, reach := range o.common[fold(o.at(i).text)] {
		if innermost.first < reach.first && reach.first < i && i < reach.last {
			innermost, found = reach, true
		}
	}
	return innermost.at, found && !o.at(i-1).is(".", "INTO", "UPDATE")
}

// bodyAfter is the parenthesis around the query that a WITH names at i, or zero.
func (o *outlinedText) bodyAfter(i int) int {
	if i++; o.at(i).is("(") {
		i = o.closers[i] + 1
	}
	if !o.at(i).is("AS") {
		return 0
	}
	for i++; o.at(i).is("NOT", "MATERIALIZED"); {
		i++
	}
	if !o.at(i).is("(") {
		return 0
	}
	return i
}

// declareColumns marks the list of column names that opens at i, if any does.
func (o *outlinedText) declareColumns(i int) {
	for each := i + 1; each < o.closers[i]; each++ {
		o.isDeclared[each] = true
	}
}

// resultsAfter lists the last token of each result column of the SELECT at i.
func (o *outlinedText) resultsAfter(i int) (results []int) {
	for i++; ; i++ {
		t := o.at(i)
		isEnd := t.kind == tokenEnd || t.is("SELECT") || t.is(endsResults...) && !o.at(i-1).is("DISTINCT")
		if isEnd || t.is(",") {
			results = append(results, min(i, len(o.tokens))-1)
		}
		if isEnd {
			return results
		}
		if t.is("(") {
			i = o.closers[i]
		}
	}
}

// isAlias reports whether the name at i is given to something there.
func (o *outlinedText) isAlias(i int) bool {
	before := o.at(i - 1)
	isValue := i > 0 && (o.isColumn[i-1] || before.kind != tokenWord && before.kind != tokenSymbol)
	return o.isDeclared[i] || isValue || before.is("AS", ")", "END", "NULL")
}

// termAround gives the first and the last token of the column at i, with its qualifiers, parentheses and collations.
func (o *outlinedText) termAround(i int) (first, last int) {
	first, last = i, i
	for o.at(first - 1).is(".") {
		first -= 2
	}
	for {
		switch {
		case o.at(last + 1).is("COLLATE"):
			last += 2
		case o.at(first-1).is("(") && o.at(last+1).is(")"):
			first, last = first-1, last+1
		default:
			return first, last
		}
	}
}

func (o *outlinedText) findWholeResults() {
	for i, isColumn := range o.isColumn {
		if !isColumn || o.at(i+1).is(".") {
			continue
		}
		first, last := o.termAround(i)
		if _, endsResult := slices.BinarySearch(o.scopes[i].results, last); endsResult && o.at(first-1).is("SELECT", "DISTINCT", "ALL", ",") {
			o.wholeResults[last] = i
		}
	}
}

// isOrderingTerm reports whether the column at i is a whole term of a query's ORDER BY.
func (o *outlinedText) isOrderingTerm(i int) bool {
	first, last := o.termAround(i)
	next := o.at(last + 1)
	return first > 0 && o.isOrdering[first] && o.at(first-1).is("BY", ",") && (next.kind == tokenEnd || next.is(",", ")", "ASC", "DESC", "NULLS", "LIMIT"))
}

// qualified lists the sources that the qualifier at i may name, innermost first.
func (o *outlinedText) qualified(i int) (sources []source) {
	name := fold(o.at(i).text)
	for s := o.scopes[max(i, 0)]; s != nil; s = s.outer {
		for _, from := range slices.Concat(s.sources, s.regrouped) {
			if from.qualifier == name {
				sources = append(sources, from)
			}
		}
	}
	return sources
}

// mayBeStarred has the folded names in a text, but for those that stand only as qualifiers, or as sources which no * covers.
// A * directly after EXISTS (SELECT passes nothing on.
func (o *outlinedText) mayBeStarred() map[string]bool {
	selectsAll, qualifiers := map[*scope]bool{}, map[string]bool{}
	for i, t := range o.tokens {
		switch {
		case !t.is("*"):
		case o.at(i-1).is("SELECT") && o.at(i-2).is("(") && o.at(i-3).is("EXISTS"):
		case o.at(i - 1).is("."):
			qualifiers[fold(o.at(i-2).text)] = true
		case o.at(i-1).is("SELECT", "DISTINCT", "ALL", ","):
			selectsAll[o.scopes[i]] = true
		}
	}
	isSource, isCovered, isSeen := map[int]bool{}, map[int]bool{}, map[*scope]bool{}
	for _, s := range o.scopes {
		if isSeen[s] {
			continue
		}
		isSeen[s] = true
		for _, from := range slices.Concat(s.sources, s.regrouped) {
			isSource[from.at] = true
			isCovered[from.at] = isCovered[from.at] || selectsAll[s] || qualifiers[from.qualifier]
		}
	}
	names := map[string]bool{}
	for i, t := range o.tokens {
		isQualifier := o.at(i+1).is(".") && !o.at(i+2).is("*")
		if mayBeName(t) && !isQualifier && (isCovered[i] || !isSource[i]) {
			names[fold(t.text)] = true
		}
	}
	return names
}

// A columnSearch finds what one column name should be now, wherever it stands. Its methods give "" if there is no such column.
type columnSearch struct {
	respelling
	name    string
	views   map[*View]*outlinedText
	results map[*scope]string // what ofQuery has found, or "" while it is at work
}

var jsonTableColumns = strings.Fields(`key value type atom id parent fullkey path json root`)

// ofToken is for the name at i.
func (c *columnSearch) ofToken(o *outlinedText, i int) string {
	if o.at(i - 1).is(".") {
		return c.ofSources(o, o.qualified(i-2))
	}
	if o.isAlias(i) || o.isOrderingTerm(i) && c.ordersByResult(o, o.scopes[i]) {
		return c.name
	}
	for s := o.scopes[i]; s != nil; s = s.outer {
		if now := c.ofSources(o, s.sources); now != "" {
			return now
		}
		if o.isPastResults(s, i) && c.isAliasIn(o, s) {
			return c.name
		}
	}
	return ""
}

// ordersByResult reports whether the name, as a term of a query's ORDER BY, is that of one of its results.
func (c *columnSearch) ordersByResult(o *outlinedText, last *scope) bool {
	for s := last; s != nil; s = s.previous {
		isResult := slices.ContainsFunc(s.results, func(i int) bool { return c.isWholeResult(o, i) })
		if c.isAliasIn(o, s) || isResult && last.previous != nil {
			return true
		}
	}
	return false
}

// isWholeResult reports whether the result that ends at i is nothing but a column with the name.
func (c *columnSearch) isWholeResult(o *outlinedText, i int) bool {
	at, isWhole := o.wholeResults[i]
	return isWhole && sameName(o.at(at).text, c.name)
}

func (o *outlinedText) isPastResults(s *scope, i int) bool {
	return len(s.results) > 0 && i > s.results[len(s.results)-1]
}

func (c *columnSearch) isAliasIn(o *outlinedText, s *scope) bool {
	return slices.ContainsFunc(s.results, func(i int) bool { return sameName(o.at(i).text, c.name) && o.isAlias(i) })
}

// ofSources asks the first source that has the column.
func (c *columnSearch) ofSources(o *outlinedText, sources []source) string {
	for _, from := range sources {
		if now := c.ofSource(o, from); now != "" {
			return now
		}
	}
	return ""
}

// ofSource allows for the subquery in which a source keeps a name that it is joined by: see join.go.
func (c *columnSearch) ofSource(o *outlinedText, from source) string {
	now := c.ofBareSource(o, from)
	if now != "" && now != c.name && c.isJoinedBy(o, from) {
		return c.name
	}
	return now
}

func (c *columnSearch) ofBareSource(o *outlinedText, from source) string {
	if from.name == "" {
		return c.ofQuery(o, o.queries[from.at])
	}
	if at, isCommon := o.commonTable(from.at); isCommon {
		return c.ofNamedQuery(o, at+1, o.bodyAfter(at))
	}
	name := from.name
	if now, isRespelt := c.objects[name]; isRespelt {
		name = now
	}
	if t := c.catalog.Table(name); t != nil {
		return c.ofTable(t)
	}
	if view := c.catalog.View(name); view != nil {
		if c.views[view] == nil {
			c.views[view] = outline(view.Rest, "")
		}
		return c.ofNamedQuery(c.views[view], 0, wholeText)
	}
	if index := c.catalog.FullText(name); index != nil {
		return c.ofFullText(index, from.name)
	}
	if strings.HasPrefix(name, "json") && slices.Contains(jsonTableColumns, c.name) {
		return c.name
	}
	return ""
}

func (c *columnSearch) ofTable(t *Table) string {
	if now, isRespelt := c.columns[c.name][t.ID]; isRespelt {
		return now
	}
	if t.HasColumn(c.name) {
		return c.name
	}
	return ""
}

func (c *columnSearch) ofFullText(index *FullText, writtenName string) string {
	if writtenName == c.name { // It has a hidden column with its own name.
		return index.Name
	}
	t := c.catalog.tableIDs[index.Table]
	if now := c.ofTable(t); now != "" && t.anyColumn(now) != nil && slices.Contains(index.columns, t.anyColumn(now).ID) {
		return now
	}
	return ""
}

// ofNamedQuery is for a view or a table of a WITH, whose columns may be named by a list that opens at list.
func (c *columnSearch) ofNamedQuery(o *outlinedText, list, body int) string {
	if !o.at(list).is("(") {
		return c.ofQuery(o, o.queries[body])
	}
	if slices.ContainsFunc(o.tokens[list:o.closers[list]], func(t token) bool { return sameName(t.text, c.name) }) {
		return c.name
	}
	return ""
}

func (c *columnSearch) ofQuery(o *outlinedText, s *scope) string {
	if now, isKnown := c.results[s]; isKnown || s == nil {
		return now
	}
	c.results[s] = ""
	for _, i := range s.results {
		if now := c.ofResult(o, s, i); now != "" {
			c.results[s] = now
			break
		}
	}
	return c.results[s]
}

// ofResult is for the result column that ends at i.
func (c *columnSearch) ofResult(o *outlinedText, s *scope, i int) string {
	t := o.at(i)
	switch {
	case t.is("*") && !o.at(i-1).is("."):
		return c.ofSources(o, s.sources)
	case t.is("*"):
		return c.ofToken(o, i)
	case c.isWholeResult(o, i), sameName(t.text, c.name) && o.isAlias(i):
		return c.name
	}
	for _, now := range c.columns[c.name] { // A view may have been respelt already.
		if sameName(t.text, now) {
			return t.text
		}
	}
	return ""
}
