package sandbox

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// checkRowIDs refuses a statement that has just been compiled if it, or a view or a trigger that it uses, has a subquery
// that names the rowid of a table which has none here. SQLite would take that name for the rowid of an outer query, or for an alias.
// The outline has the rowids that the app declared, so SQLite is asked what the names mean there.
func (c *conn) checkRowIDs(sql string) error {
	texts := []string{sql}
	for _, name := range c.within {
		if v := c.catalog.View(name); v != nil {
			texts = append(texts, v.Rest)
		}
		if t := c.catalog.Trigger(name); t != nil {
			texts = append(append(texts, t.When), t.Body...)
		}
	}
	named, isBare := nestedRowIDs(texts)
	if !named {
		return nil
	}
	var lacking *schema.Table
	err := c.box.withOutline(c.stop.Context, c.catalog, func(o *outline) error {
		o.conn.onRead = func(table, column string) {
			if t := c.catalog.Table(table); column == "ROWID" && t != nil && !t.HasRowID() {
				lacking = t
			}
		}
		defer func() { o.conn.onRead = nil }()
		return o.conn.guardedOwn(c.stop.Context, func() error {
			compiles, err := o.compilesWithEngineTables(sql)
			if err != nil || compiles || !isBare {
				return err
			}
			// SQLite has not told, so any table that is named may be the one.
			for t := range tokens(strings.Join(texts, "\n")) {
				if table := c.catalog.Table(t.name()); table != nil && !table.HasRowID() {
					lacking = table
				}
			}
			return nil
		})
	})
	if err != nil || lacking == nil {
		return err
	}
	return fmt.Errorf("%w: no such column: %s has no rowid, since its key is not generated; if you mean another table's, put that table's name before it", ErrSyntax, lacking.Name)
}

// compilesWithEngineTables reports whether SQLite accepts a statement in the outline, to which it adds the engine's tables if need be.
func (o *outline) compilesWithEngineTables(sql string) (bool, error) {
	if o.conn.compiles(sql) {
		return true, nil
	}
	o.conn.swollen = true // so that it is not kept
	if err := o.conn.db.Exec(strings.ReplaceAll(engineTables, "CREATE TABLE", "CREATE TABLE IF NOT EXISTS")); err != nil {
		return false, err
	}
	return o.conn.compiles(sql), nil
}

// nestedRowIDs reports whether one of the rowid's names could mean something else: it stands in parentheses, or is repeated, as an alias is.
// It also reports whether any stands in parentheses with no table's name before it.
func nestedRowIDs(texts []string) (named, isBare bool) {
	for _, text := range texts {
		if !containsFold(text, "oid") && !containsFold(text, "rowid") {
			continue
		}
		var last token
		isRepeated := false
		for t := range tokens(text) {
			if slices.Contains(schema.RowIDNames, strings.ToLower(t.name())) {
				named = named || t.depth > 0 || isRepeated
				isBare = isBare || t.depth > 0 && t.isName() && !last.is(".")
				isRepeated = true
			}
			last = t
		}
	}
	return named, isBare
}

// A table with a full-text index has a rowid even if its key is not generated. That is in no operation:
// each device numbers the rows as it applies them, and so not as the transaction that wrote them did.

func errLocalRowID(t *schema.Table) error {
	return fmt.Errorf("%w: the rowid of %s only joins it to its full-text index, and is given when a row is saved; name rows by their key", ErrSyntax, t.Name)
}

// checkLocalRowID refuses a write that sets such a rowid.
func (w *write) checkLocalRowID(t *schema.Table) error {
	names := slices.Clone(w.columns)
	for _, a := range w.assignments {
		names = append(names, a.column)
	}
	if slices.ContainsFunc(names, t.IsLocalRowID) {
		return errLocalRowID(t)
	}
	return nil
}

// A rowIDRead is a reading of such a rowid, by a trigger or else by the statement itself.
type rowIDRead struct {
	table   *schema.Table
	trigger *schema.Trigger
}

// noteRowIDRead is told of each column that a client's statement reads, and within what.
func (c *conn) noteRowIDRead(table, column, within string) {
	// Our own triggers feed the indexes. What is within _tw_given is the app's: see wrapColumns.
	isOurs := strings.HasPrefix(within, "_tw_") && within != "_tw_given"
	if column != "ROWID" || c.scratch == nil || isOurs {
		return
	}
	catalog := c.scratch.catalog
	t := catalog.Table(table)
	if f := catalog.FullText(table); f != nil {
		t = catalog.TableByID(f.Table)
	}
	read := rowIDRead{t, catalog.Trigger(within)}
	if t != nil && t.IsLocalRowID("rowid") && !slices.Contains(c.rowIDReads, read) {
		c.rowIDReads = append(c.rowIDReads, read)
	}
}

// planRowIDs finds the tables whose local rowids a statement that has just been compiled may give out or store.
// It refuses a statement that also writes such a table. Within names the views and triggers that it goes into.
func (p *plan) planRowIDs(sql string, reads []rowIDRead, within []string) error {
	if len(reads) == 0 {
		return nil
	}
	statements := map[*schema.Trigger][]string{nil: {sql}}
	var views []string
	for _, name := range within {
		if v := p.catalog.View(name); v != nil {
			views = append(views, v.Rest)
		}
		if t := p.catalog.Trigger(name); t != nil {
			statements[t] = slices.DeleteFunc(slices.Clone(t.Body), func(sql string) bool { return !IsWrite(sql) })
		}
	}
	var written []*schema.Table
	for _, read := range reads {
		for trigger, texts := range statements {
			for _, text := range texts {
				target := parseWrite(text).table
				if p.catalog.InFullText(target) {
					continue
				}
				written = append(written, p.catalog.Table(target))
				// SQLite does not say for which trigger a view or a subquery is read.
				mayRead := read.trigger == nil || read.trigger == trigger
				if mayRead && p.usesRowIDAsValue(text, trigger, views) {
					p.givesRowIDs = append(p.givesRowIDs, read.table)
				}
			}
		}
	}
	for _, t := range p.givesRowIDs {
		if slices.Contains(written, t) {
			return errLocalRowID(t)
		}
	}
	return nil
}

// aliasDepth bounds how often a rowid is followed from one alias to the next. One that goes further counts as given out.
const aliasDepth = 4

// usesRowIDAsValue reports whether a rowid may reach the results of a statement, or what it stores. Trigger is nil for a client's.
// A rowid in a clause that only picks or orders rows does not. Nor does one that a view, a WITH or a subquery in FROM
// selects as a whole column, unless something could take that column by position. Its alias then counts as the rowid.
func (p *plan) usesRowIDAsValue(sql string, trigger *schema.Trigger, views []string) bool {
	if isPlainDelete(sql) && p.catalog.Table(parseWrite(sql).table) != nil {
		return false
	}
	var all []token
	for _, view := range views { // In parentheses before the statement, it reads as a WITH does.
		all = slices.AppendSeq(all, tokens("("+view+"\n)"))
	}
	all = slices.AppendSeq(all, tokens(sql))
	isOthersRow := false
	var tables []*schema.Table
	if trigger != nil {
		target := p.catalog.Table(p.catalog.Target(trigger))
		isOthersRow = target == nil || !target.IsLocalRowID("rowid")
		tables = append(tables, target)
	}
	for _, t := range all {
		tables = append(tables, p.catalog.Table(t.name()))
	}
	names := map[string]bool{}
	for _, name := range schema.RowIDNames {
		isColumn := func(t *schema.Table) bool { return t != nil && t.HasColumn(name) }
		names[name] = name == "rowid" || !slices.ContainsFunc(tables, isColumn)
	}
	isRowID := func(i int) bool {
		isQualified := i > 1 && all[i-1].is(".")
		if all[i-1].is("AS") || isQualified && isOthersRow && all[i-2].is("new", "old") {
			return false
		}
		return (all[i].isName() || isQualified) && names[strings.ToLower(all[i].name())]
	}
	isPositional := takesByPosition(all, IsWrite(sql))
	for range aliasDepth {
		hasNewAlias := false
		for i, isInSource := range valuePlaces(all) {
			if !isRowID(i) {
				continue
			}
			name, isWhole := resultName(all, i)
			if !isInSource || isPositional || !isWhole {
				return true
			}
			hasNewAlias = hasNewAlias || !names[name]
			names[name] = true
		}
		if !hasNewAlias {
			return false
		}
	}
	return true
}

// isPlainDelete reports whether a statement is a DELETE with no RETURNING, which on a table neither stores nor gives any value.
func isPlainDelete(sql string) bool {
	words := slices.Collect(tokens(sql))
	verb := slices.IndexFunc(words, func(t token) bool { return t.depth == 0 && t.is("SELECT", "VALUES", "INTO", "UPDATE", "DELETE") })
	return verb >= 0 && words[verb].is("DELETE") && !slices.ContainsFunc(words, func(t token) bool { return t.is("RETURNING") })
}

// valuePlaces yields the place of each token that is in no clause which only picks or orders rows.
// With it comes whether the token's own query is a source of rows: a view, a WITH or a subquery in FROM.
func valuePlaces(text []token) iter.Seq2[int, bool] {
	type level struct{ inValues, inFilter, isWithinFilter, isSource bool }
	return func(yield func(int, bool) bool) {
		levels := []level{{}}
		for i, t := range text {
			l := &levels[len(levels)-1]
			switch {
			case t.is("("):
				// A function such as json_each gives its arguments back as rows.
				inValues := l.inValues || i > 0 && (containsFold(text[i-1].text, "json") || strings.EqualFold(text[i-1].name(), "generate_series"))
				levels = append(levels, level{inValues: inValues, isWithinFilter: l.isWithinFilter || l.inFilter, isSource: !inValues})
			case t.is(")") && len(levels) > 1:
				levels = levels[:len(levels)-1]
			case t.is("SELECT", "VALUES", "SET", "RETURNING"):
				l.inValues, l.inFilter = true, false
			case t.is("FROM", "JOIN") && (i == 0 || !text[i-1].is("DISTINCT")):
				l.inValues, l.inFilter = false, false
			case t.is("WHERE", "ON", "USING", "GROUP", "HAVING", "ORDER", "LIMIT"):
				l.inValues, l.inFilter = false, true
			case l.inValues && !l.isWithinFilter && !yield(i, l.isSource):
				return
			}
		}
	}
}

// resultName gives the name, in lower case, of the result column that is nothing but the name at i, with any qualifier and alias.
func resultName(text []token, i int) (name string, isWhole bool) {
	first, last := i, i
	for first > 2 && text[first-1].is(".") {
		first -= 2
	}
	if i+2 < len(text) && text[i+1].is("AS") {
		last += 2
	}
	isWhole = text[first-1].is("SELECT", "DISTINCT", "ALL", ",") && last+1 < len(text) && text[last+1].is(",", "FROM")
	return strings.ToLower(text[last].name()), isWhole
}

// takesByPosition reports whether a text has a compound query, a list that names a query's columns, or, if withStars, a * for columns.
func takesByPosition(text []token, withStars bool) bool {
	for i := 1; i < len(text); i++ {
		isStar := text[i].is("*") && text[i-1].is("SELECT", "DISTINCT", "ALL", ",", ".")
		isList := text[i-1].is(")") && text[i].is("AS") && i+1 < len(text) && text[i+1].is("(", "SELECT", "WITH", "MATERIALIZED", "NOT")
		if text[i].is("UNION", "INTERSECT", "EXCEPT") || isList || isStar && withStars {
			return true
		}
	}
	return false
}

// checkGivesNoUnsavedRowID refuses a statement that gives out or stores such a rowid, once the transaction has written that table.
func (s *Scratch) checkGivesNoUnsavedRowID(p *plan) error {
	if len(s.catalog.FullTexts) == 0 {
		return nil
	}
	tables := slices.Clone(p.givesRowIDs)
	if p.kind == Read { // A * may pass one on.
		for i := range p.stmt.ColumnCount() {
			t := s.catalog.Table(p.stmt.ColumnTableName(i))
			if f := s.catalog.FullText(p.stmt.ColumnTableName(i)); f != nil {
				t = s.catalog.TableByID(f.Table)
			}
			if t != nil && t.IsLocalRowID(p.stmt.ColumnOriginName(i)) {
				tables = append(tables, t)
			}
		}
	}
	for _, t := range tables {
		if len(s.done) > 0 || slices.ContainsFunc(s.changes.history, func(r *row) bool { return r.table.ID == t.ID }) {
			return errLocalRowID(t)
		}
	}
	return nil
}
