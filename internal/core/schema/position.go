package schema

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A text can use a column without naming it, as INSERT INTO t VALUES (…) and SELECT * … ORDER BY 1 do.
// If a concurrent version adds or drops a column, another column may come to be in that place.

// positionTrials has the trials of the views and triggers that may use a table whose columns a concurrent version has changed.
// They leave out the versions that follow a text's author, so those do not alter a verdict.
func (c *Catalog) positionTrials() (trials []Trial) {
	changers := slices.DeleteFunc(slices.Clone(c.versions), func(v *Version) bool { return !v.changesColumns })
	type catalogs struct{ known, met *Catalog }
	byAuthor := map[*Version]catalogs{}
	for _, d := range c.dependents() {
		author := d.provenanceOf().author
		if !slices.ContainsFunc(changers, author.isConcurrentWith) || !slices.ContainsFunc(d.texts(), mayUsePositions) {
			continue
		}
		pair, isMerged := byAuthor[author]
		if !isMerged {
			pair.known = Merge(append(slices.Clip(author.past), author))
			pair.met = Merge(slices.DeleteFunc(slices.Clone(c.versions), func(v *Version) bool { return v.follows(author) }))
			byAuthor[author] = pair
		}
		if pair.known.losesNumberedColumn(d.id(), pair.met) {
			trials = append(trials, Trial{ID: d.id(), IsLost: true})
			continue
		}
		trials = append(trials, pair.known.trialsOfCounts(d.id(), pair.met)...)
	}
	return trials
}

// losesNumberedColumn is for the catalog in which a text was created.
// It reports whether a number in the text may stand for another column in met.
func (c *Catalog) losesNumberedColumn(id [16]byte, met *Catalog) bool {
	d := c.dependent(id)
	referents := d.referentsIn(c)
	last := lastOrdinal(d)
	for _, r := range slices.Concat(referents, c.starGraph().under(referents)) {
		if r.column != (ColumnID{}) {
			continue
		}
		if was, now := c.tableIDs[r.object], met.tableIDs[r.object]; was != nil && now != nil {
			if !BeginAlike(was.columnIDs(), now.columnIDs(), last) {
				return true
			}
		}
		if was, now := c.FullText(r.name), met.FullText(r.name); was != nil && now != nil && !met.has(r) {
			isMoved := !BeginAlike(was.columns, now.columns, max(last, len(was.columns)))
			if isMoved && slices.ContainsFunc(d.texts(), mayNumberIndexedColumns) {
				return true
			}
		}
	}
	return false
}

// BeginAlike reports whether two lists are the same in their first n places.
func BeginAlike[T comparable](a, b []T, n int) bool {
	return slices.Equal(a[:min(n, len(a))], b[:min(n, len(b))])
}

// mayUsePositions reports whether a text has anything that could take a column by position.
// Besides what could for a full-text index, that is an insert with no list of columns, or IN before a table's name.
func mayUsePositions(text string) bool {
	tokens := tokenize(text)
	isList := func(i int) bool { return i < len(tokens) && tokens[i].is("(") }
	for i, t := range tokens {
		if t.is("INTO") && !isList(i+2) || t.is("IN") && !isList(i+1) {
			return true
		}
	}
	return mayNumberIndexedColumns(text)
}

// mayNumberIndexedColumns reports whether a text may take the columns of a full-text index by position.
func mayNumberIndexedColumns(text string) bool {
	return selectsStar(text) || slices.ContainsFunc(tokenize(text), func(t token) bool { return t.is("HIGHLIGHT", "SNIPPET", "BM25") })
}

// columnIDs lists the columns that a * stands for.
func (t *Table) columnIDs() (ids []ColumnID) {
	for _, col := range t.all {
		if !col.Implicit {
			ids = append(ids, col.ID)
		}
	}
	return ids
}

// lastOrdinal gives the highest number by which an ORDER BY or a GROUP BY may name a column of a *, or else 0.
func lastOrdinal(d dependent) (last int) {
	for _, text := range d.texts() {
		if !selectsStar(text) {
			continue
		}
		tokens := tokenize(text)
		for i, t := range tokens {
			if t.is("BY") {
				last = max(last, lastOrdinalIn(tokens[i+1:]))
			}
		}
	}
	return last
}

// lastOrdinalIn gives the highest integer that begins a term of the list with which some tokens begin.
func lastOrdinalIn(tokens []token) (last int) {
	depth, beginsTerm := 0, true
	for _, t := range tokens {
		switch {
		case t.is("("):
			depth++
		case t.is(")"):
			depth--
		case t.kind == tokenNumber && beginsTerm:
			last = max(last, ordinalOf(t.text))
		}
		if depth < 0 || depth == 0 && t.is("LIMIT", "SELECT", "VALUES") {
			break
		}
		beginsTerm = beginsTerm && t.is("(", "+", "-") || depth == 0 && t.is(",")
	}
	return last
}

// ordinalOf gives the value of a number, or 0 if that is no integer which could name a column.
func ordinalOf(number string) int {
	base := 10
	digits, isHex := strings.CutPrefix(fold(number), "0x")
	if isHex {
		base = 16
	}
	n, err := strconv.ParseInt(digits, base, 16)
	if err != nil {
		return 0
	}
	return int(n)
}

// trialsOfCounts is for the catalog in which a text was created. The text does not depend on the count of a table's columns
// if it still compiles with one more beside each that met has dropped or added.
// Tables that had the same columns and have changed alike are tried together, since their columns still match, unless the text may put those in different places.
func (c *Catalog) trialsOfCounts(id [16]byte, met *Catalog) (trials []Trial) {
	used := c.usedBy(id)
	var changes []string
	alike := map[string][]*Table{}
	for _, t := range c.Tables {
		now := met.tableIDs[t.ID]
		if !used[t.ID] || now == nil || slices.Equal(t.columnIDs(), now.columnIDs()) {
			continue
		}
		change := t.describeChange(now)
		if !slices.Contains(changes, change) {
			changes = append(changes, change)
		}
		alike[change] = append(alike[change], t)
	}
	if len(changes) == 0 {
		return nil
	}
	side := c.trialSide(id, used, c)
	for _, v := range c.Views { // One that takes the columns by position fails by itself, unless it has been mended.
		if used[v.ID] && v.Name != side.Subject {
			side.LaterViews = append(side.LaterViews, v.Name)
		}
	}
	for _, change := range changes {
		together := len(alike[change])
		if together > 1 && !c.alignsStars(used, alike[change]) {
			together = 1
		}
		for tables := range slices.Chunk(alike[change], together) {
			widened := side
			for _, t := range tables {
				widened.Definitions = slices.Concat(widened.Definitions, t.widenings(met.tableIDs[t.ID]))
			}
			trials = append(trials, Trial{ID: id, Merged: widened, Original: side, IsWidened: true})
		}
	}
	return trials
}

// describeChange gives a text that is the same for tables whose columns were the same and have changed alike.
// It has the old names, and then the old place of each present column, or the name of a new one.
func (t *Table) describeChange(now *Table) string {
	var words []string
	for _, col := range t.all {
		if !col.Implicit {
			words = append(words, strconv.Quote(fold(col.Name)))
		}
	}
	words = append(words, "to")
	was := t.columnIDs()
	for _, col := range now.all {
		if place := slices.Index(was, col.ID); place >= 0 {
			words = append(words, strconv.Itoa(place))
		} else if !col.Implicit {
			words = append(words, strconv.Quote(fold(col.Name)))
		}
	}
	return strings.Join(words, " ")
}

// widenings add a column to a table for each that it has only now, or no longer.
func (t *Table) widenings(now *Table) (additions []Definition) {
	before, after := t.columnIDs(), now.columnIDs()
	for _, col := range slices.Concat(t.all, now.all) {
		if slices.Contains(before, col.ID) == slices.Contains(after, col.ID) {
			continue
		}
		sql := fmt.Sprintf("ALTER TABLE %s ADD _tw_beside_%s ANY", quote(t.Name, `"`), col.ID)
		if col.generated != nil { // An insert does not count it.
			sql += " AS (NULL)"
		}
		additions = append(additions, Definition{t.Name, sql})
	}
	return additions
}
