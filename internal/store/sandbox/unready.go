package sandbox

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// ErrRebuilding means that a statement needs something which a change of the schema has yet to rebuild. The statement has done nothing.
var ErrRebuilding = errors.New("database is locked: a table is being rebuilt after a change of the schema; try again")

// Unready says how a version's tables differ from those that its catalog describes, while the true ones are being built. A statement runs
// only if it cannot tell the difference. An Unready is immutable, and nil is no difference.
type Unready struct {
	Closed         map[schema.TableID]bool        // the tables that lack their rows
	Gaps           map[schema.TableID]schema.Gaps // of the tables that still have dropped columns
	EmptyFullTexts []string                       // with the tables in which SQLite keeps them
}

// Note takes in what a stored table lacks of the catalog's table t.
func (u *Unready) Note(t *schema.Table, s *Shape) {
	if len(s.Gaps) > 0 {
		u.Gaps[t.ID] = s.Gaps
	}
	for _, f := range s.FullTexts {
		if f.Fill == "" || u.Closed[t.ID] {
			u.EmptyFullTexts = append(u.EmptyFullTexts, f.Tables()...)
		}
	}
}

// Err is ErrRebuilding, unless u is nil.
func (u *Unready) Err() error {
	if u == nil {
		return nil
	}
	return ErrRebuilding
}

func (u *Unready) gapsOf(t *schema.Table) schema.Gaps {
	if u == nil || t == nil {
		return nil
	}
	return u.Gaps[t.ID]
}

// fitToUnready gives a client's statement in a form that does on the connection's tables what it would do on the true ones,
// or fails with ErrRebuilding. A statement that would fail on both is left for the caller to compile.
func (c *conn) fitToUnready(sql string, kind Kind) (string, error) {
	if c.unready == nil || kind != Read && kind != Write {
		return sql, nil
	}
	if kind == Write {
		sql = c.withColumnList(sql)
	}
	isFit, err := c.isFit(sql)
	switch {
	case isFit || c.stop.Err() != nil:
		return sql, nil
	case err != nil && !c.mayBeUnreadysFault(err):
		return sql, nil
	case kind == Read && len(c.unready.Gaps) > 0 && !namesRowID(sql):
		sql = c.withoutGaps(sql)
		if isFit, _ = c.isFit(sql); isFit {
			return sql, nil
		}
	}
	return "", ErrRebuilding
}

// surelyOwnFault matches the errors in compiling that no gap can cause.
var surelyOwnFault = regexp.MustCompile(`no such (column|table|function)|has no column named|syntax error|incomplete input|unrecognized token`)

func (c *conn) mayBeUnreadysFault(err error) bool {
	return strings.Contains(err.Error(), "no such index") || len(c.unready.Gaps) > 0 && !surelyOwnFault.MatchString(err.Error())
}

// isFit compiles a statement, and reports whether it needs nothing that is unready.
func (c *conn) isFit(sql string) (bool, error) {
	u, isFit, usesGapped := c.unready, true, false
	use := func(table string) {
		t := c.catalog.Table(table)
		isFit = isFit && (t == nil || !u.Closed[t.ID])
		usesGapped = usesGapped || u.gapsOf(t) != nil
	}
	defer func(was func(string, string)) { c.onRead, c.onWrite = was, nil }(c.onRead)
	c.within, c.onWrite = nil, use
	c.onRead = func(table, column string) {
		use(table)
		isFit = isFit && !schema.IsGap(column)
	}
	stmt, _, err := c.db.Prepare(sql)
	if stmt == nil {
		return err == nil, err
	}
	_ = stmt.Close()
	texts := c.textsOf(sql)
	if _, err := c.eachOpened(sql, use); err != nil {
		return false, err
	}
	return isFit && !slices.ContainsFunc(texts, c.searchesEmpty) && !(usesGapped && slices.ContainsFunc(texts, c.goesByPlaces)), nil
}

// searchesEmpty reports whether a text reads a full-text index that is yet to be filled, or one of the tables in which SQLite keeps that.
func (c *conn) searchesEmpty(text string) bool {
	return slices.ContainsFunc(tableNames(slices.Collect(tokens(text))), func(name string) bool {
		return slices.ContainsFunc(c.unready.EmptyFullTexts, func(empty string) bool { return strings.EqualFold(empty, name) })
	})
}

// goesByPlaces reports whether a text may take a gap for a column without the authorizer hearing of it.
func (c *conn) goesByPlaces(text string) bool {
	words := Words(text)
	if slices.Contains(words, "NATURAL") {
		return true
	}
	w := parseWrite(text)
	return w.leavesColumnsUnnamed() && (slices.Contains(words, "*") || c.unready.gapsOf(c.catalog.Table(w.table)) != nil)
}

func (w *write) leavesColumnsUnnamed() bool {
	return w.inserts && w.columns == nil && len(w.source) > 0 && !w.source[0].is("DEFAULT")
}

// withColumnList has an insert into a table with gaps name its columns.
func (c *conn) withColumnList(sql string) string {
	w := parseWrite(sql)
	t := c.catalog.Table(w.table)
	if !w.leavesColumnsUnnamed() || c.unready.gapsOf(t) == nil {
		return sql
	}
	return sql[:w.afterTarget] + " (" + quoteAll(t.ExportedColumns(nil)) + ") " + sql[w.afterTarget:]
}

// namesRowID reports whether a statement has one of the rowid's names. A common table expression has no rowid, and SQLite would take an outer query's for it.
func namesRowID(sql string) bool {
	return slices.ContainsFunc(slices.Collect(tokens(sql)), func(t token) bool { return slices.Contains(schema.RowIDNames, strings.ToLower(t.name())) })
}

// withoutGaps has a query read each table that has gaps through a common table expression of the same name, which has none.
func (c *conn) withoutGaps(sql string) string {
	words := slices.Collect(tokens(sql))
	var tables []string
	for _, t := range c.catalog.Tables {
		if c.unready.Gaps[t.ID] != nil {
			tables = append(tables, Quote(t.Name)+" AS NOT MATERIALIZED (SELECT "+quoteAll(t.ListedNames())+" FROM main."+Quote(t.Name)+")")
		}
	}
	if len(words) < 2 || !words[0].is("WITH") {
		return "WITH " + strings.Join(tables, ", ") + " " + sql[words[0].start:]
	}
	at := words[0].end()
	if words[1].is("RECURSIVE") {
		at = words[1].end()
	}
	return sql[:at] + " " + strings.Join(tables, ", ") + ", " + sql[at:]
}

func quoteAll(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = Quote(name)
	}
	return strings.Join(quoted, ", ")
}
