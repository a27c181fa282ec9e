package sandbox

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

var errManyStatements = fmt.Errorf("%w: send one statement at a time", ErrSyntax)

// A plan is a prepared statement, and what is known about it.
type plan struct {
	stmt   *sqlite3.Stmt // nil for a write to a full-text index, which keeps itself
	kind   Kind
	cached bool
	used   uint64

	// A client's query or write has these.
	catalog  *schema.Catalog
	searches []*schema.FullText

	// A write has these.
	inserts    bool
	replaces   bool // it, or a statement in one of its triggers, says REPLACE
	ignores    bool // or IGNORE
	own        update
	inTriggers map[string][]update // by the trigger's name, and then by statement
	copies     [][2]schema.TableID // each table whose values a write may store, and the one that it writes
	// shownCounters has the counters that the write's target reads, if that is a view.
	shownCounters counterSet
}

// Our own statements are cached apart, or a client could borrow a COMMIT.
type planKey struct {
	sql     string
	trusted bool
	// defersKeys is part of the key because SQLite leaves RESTRICT out of what it compiles under that pragma.
	defersKeys bool
	unready    *Unready
}

// plan finds or compiles a statement. The caller must run it before it asks for
// another.
func (c *conn) plan(sql string) (*plan, error) {
	key := planKey{sql, c.trusted, c.scratch != nil && c.scratch.defersKeys, c.unready}
	p := c.plans[key]
	if p != nil && p.catalog != nil && p.catalog != c.plannedCatalog() {
		c.evict(key)
		p = nil
	}
	if p == nil {
		var err error
		if p, err = c.compile(sql); err != nil {
			return nil, err
		}
		p.cached = len(sql) <= limit.CachedSQLBytes && p.kind != Pragma
		if p.cached {
			c.makeRoom()
			c.plans[key] = p
		}
	}
	c.clock++
	p.used = c.clock
	return p, nil
}

// plannedCatalog is the catalog under which clients' statements are compiled now.
func (c *conn) plannedCatalog() *schema.Catalog {
	if c.scratch != nil {
		return c.scratch.catalog
	}
	return c.catalog
}

// makeRoom evicts from a full cache the least recently used of a few plans, which the map picks at random.
func (c *conn) makeRoom() {
	if len(c.plans) < limit.CachedStatements {
		return
	}
	var victim planKey
	oldest, left := c.clock+1, 8
	for key, p := range c.plans {
		if p.used < oldest {
			victim, oldest = key, p.used
		}
		if left--; left == 0 {
			break
		}
	}
	c.evict(victim)
}

func (c *conn) evict(key planKey) {
	_ = c.plans[key].stmt.Close()
	delete(c.plans, key)
}

func (c *conn) compile(sql string) (*plan, error) {
	if c.trusted {
		stmt, _, err := c.db.Prepare(sql)
		return &plan{stmt: stmt}, err
	}
	c.isListingTables = false
	p := &plan{kind: KindOf(sql)}
	if err := c.screen(sql, p.kind); err != nil {
		return nil, err
	}
	sql, err := c.fitToUnready(sql, p.kind)
	if err != nil {
		return nil, err
	}
	c.within = nil
	stmt, tail, err := c.db.Prepare(sql)
	if err != nil {
		return nil, err
	}
	p.stmt = stmt
	switch {
	case stmt == nil:
		err = fmt.Errorf("%w: there is no statement", ErrSyntax)
	case firstToken(tail).text != "":
		err = errManyStatements
	case !c.isOutline:
		err = cmp.Or(c.checkRowIDs(sql), c.checkNames(sql))
	case p.kind == Read:
		err = c.checkOpensNoTable(sql)
	}
	if p.kind == Read || p.kind == Write {
		p.catalog, p.searches = c.plannedCatalog(), c.searchedBy(sql)
	}
	if err == nil && p.kind == Write {
		err = c.planWrite(p, parseWrite(sql))
	}
	if c.stop.Err() != nil { // then those two heard wrong answers from compiles
		err = sqlite3.INTERRUPT
	}
	if err != nil {
		_ = p.stmt.Close()
		return nil, err
	}
	return p, nil
}

// planWrite completes the plan of a write that SQLite has accepted.
func (c *conn) planWrite(p *plan, w *write) (err error) {
	p.inserts, p.replaces, p.ignores = w.inserts, w.replaces, w.ignores
	p.inTriggers = map[string][]update{}
	if err := c.planTriggers(p, w, slices.Clone(c.within)); err != nil {
		return err
	}
	t := p.catalog.Table(w.table)
	switch {
	case p.catalog.View(w.table) != nil:
		return nil
	case p.catalog.FullText(w.table) != nil:
		_ = p.stmt.Close()
		p.stmt = nil
		return w.checkFullTextCommand()
	case t == nil:
		return fmt.Errorf("%w: %s cannot be written", schema.ErrForbidden, w.table)
	}
	p.addCopies(w, nil)
	if p.own, err = c.planUpdate(w, t, viewWrite{}); err != nil {
		return err
	}
	original := w.sql
	w = w.announcing(t)
	if len(p.inTriggers) > 0 || w.mayMoveRows(t) {
		w = w.announcingRows(t)
	}
	w.mayIgnore = w.mayIgnore || t.HasKeyConflictClause()
	if rewritten := w.withKeys(t); rewritten != original {
		_ = p.stmt.Close()
		p.stmt, _, err = c.db.Prepare(rewritten)
	}
	return err
}

// addCopies records the tables that a write may copy, if it inserts into a table or updates one. Others are the writes that may run with it.
// A trigger's new and old hold a row of its own table or view, and whatever the write that fires it has read.
func (p *plan) addCopies(w *write, others []*write) {
	t := p.catalog.Table(w.table)
	if t == nil {
		return
	}
	names, isFollowed := map[string]bool{}, map[string]bool{}
	for queue := []*write{w}; len(queue) > 0; queue = queue[1:] {
		words := queue[0].sources()
		for _, name := range tableNames(words) {
			names[name] = true
		}
		readsRow := slices.ContainsFunc(words, func(t token) bool { return t.isName() && hasName([]string{"new", "old"}, t.name()) })
		if queue[0].trigger == nil || !readsRow {
			continue
		}
		target := p.catalog.Target(queue[0].trigger)
		if isFollowed[target] {
			continue
		}
		names[target], isFollowed[target] = true, true
		for _, other := range others {
			if strings.EqualFold(other.table, target) {
				queue = append(queue, other)
			}
		}
	}
	for name := range names {
		for _, source := range p.catalog.TablesUnder(name) {
			p.copies = append(p.copies, [2]schema.TableID{source.ID, t.ID})
		}
	}
}

// sources lists the words of a write that may say where its values come from. The WHERE of an update or a delete only picks rows.
func (w *write) sources() []token {
	if w.inserts {
		return slices.Collect(tokens(w.sql))
	}
	if len(w.assignments) == 0 {
		return nil
	}
	words := slices.Collect(tokens(w.with))
	for _, a := range w.assignments {
		words = append(append(words, token{text: "SET"}), a.value...)
	}
	return append(append(words, token{text: "FROM"}), w.from...)
}

// tableNames lists the words that stand where SQLite expects a table to read. It takes a string for a name there.
func tableNames(words []token) (names []string) {
	inFrom := []bool{false} // for each level of parentheses
	isTable := false
	for i, t := range words {
		level, wasTable := len(inFrom)-1, isTable
		isTable = false
		switch {
		case t.is("("):
			isTable = wasTable && !words[i-1].is("IN")
			inFrom = append(inFrom, isTable)
		case t.is(")") && level > 0:
			inFrom = inFrom[:level]
		case t.is("FROM", "JOIN") && (i == 0 || !words[i-1].is("DISTINCT")):
			inFrom[level], isTable = true, true
		case t.is("SELECT", "VALUES", "SET", "WHERE", "GROUP", "ORDER", "RETURNING"):
			inFrom[level] = false
		case t.is("IN"):
			isTable = true
		case t.is(","):
			isTable = inFrom[level]
		case wasTable && i+1 < len(words) && words[i+1].is("."), wasTable && t.is("."): // main.
			isTable = true
		case wasTable:
			names = append(names, t.name())
		}
	}
	return names
}

// compiles reports whether SQLite accepts a statement, without running it.
func (c *conn) compiles(sql string) bool {
	stmt, _, err := c.db.Prepare(sql)
	_ = stmt.Close()
	return err == nil
}

func (p *plan) bind(st Statement) error {
	positional := 0
	isEachGiven := len(st.Params) == p.stmt.BindCount() // A value by name then takes the place of the one by position.
	for i := 1; i <= p.stmt.BindCount(); i++ {
		v, named := p.named(st, i)
		if named && isEachGiven {
			positional++
		} else if !named {
			positional++
			if positional > len(st.Params) {
				if name := p.stmt.BindName(i); isNamedParam(name) {
					return fmt.Errorf("%w: no value was given for the parameter %.80s", ErrSyntax, name)
				}
				continue
			}
			v = st.Params[positional-1]
		}
		if len(v.Text()) > limit.SQLValueBytes {
			return fmt.Errorf("%w: parameter %d has more than %d MB", op.ErrTooLarge, i, limit.SQLValueBytes>>20)
		}
		if err := Bind(p.stmt, i, v); err != nil {
			return err
		}
	}
	if positional != len(st.Params) {
		return fmt.Errorf("%w: the statement needs values for %d parameters, and was given %d", ErrSyntax, positional, len(st.Params))
	}
	return nil
}

func isNamedParam(name string) bool { return name != "" && name[0] != '?' }

// named finds a parameter's value by its whole name, or else by its name without the sign. A value
// that was given with another sign will do, unless the statement has that parameter too.
func (p *plan) named(st Statement, param int) (op.Value, bool) {
	if len(st.Named) == 0 {
		return op.Value{}, false
	}
	name := p.stmt.BindName(param)
	if !isNamedParam(name) {
		v, ok := st.Named[fmt.Sprint("?", param)]
		return v, ok
	}
	for _, sign := range []string{name[:1], "", ":", "@", "$"} {
		given := sign + name[1:]
		if v, ok := st.Named[given]; ok && (given == name || p.stmt.BindIndex(given) == 0) {
			return v, true
		}
	}
	return op.Value{}, false
}
