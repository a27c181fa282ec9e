package sandbox

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An update writes the columns that its SET clause names, whether or not their values
// change. SQLite's hook gives only the row before and after, and does not say which
// statement of which trigger, or which clause of an upsert, is changing it. So those are
// rewritten to call functions that announce them.
const (
	// stepFunction takes a trigger's name, and the number of the statement that it is about to run, or leaving.
	stepFunction = "tidewatch_step"
	// clauseFunction takes the number of the upsert's SET clause that is about to run.
	clauseFunction = "tidewatch_clause"
	// totalFunction takes a counter's number and its new value, and gives that value.
	totalFunction = "tidewatch_total"

	leaving = -1

	// leastRounded is the size from which a REAL has no fraction, so that a rounded sum looks like an exact one.
	leastRounded = 1 << 52
)

// An update is what one statement does to rows that are there: by its SET clauses, or by REPLACE.
type update struct {
	table   *schema.Table // nil if the statement writes to a view, or is no write
	clauses [][]setKind   // each by column
	// deletes says that the statement is a DELETE. Any other removes rows only by replacing them.
	deletes bool
	// writes says that the statement, which is a trigger's, is no SELECT.
	writes bool
}

// A frame is a statement that is running: the client's, or one in a trigger.
type frame struct {
	trigger string // "" for the client's
	update  update
	clause  int
	began   moment
	// depth is how deep SQLite says that the statement's own changes are, or -1 before the
	// first. Deeper ones are the actions of foreign keys.
	depth int
	// followsWrite says that an earlier statement of its trigger is a write, even one that changed nothing.
	followsWrite bool
	// awaited has the keys that it has listed, and has yet to visit.
	awaited map[rowID]bool
}

// sets is what the clause that is running does, by column, or nil.
func (f *frame) sets() []setKind {
	if f.clause < 0 || f.clause >= len(f.update.clauses) {
		return nil
	}
	return f.update.clauses[f.clause]
}

// A callStack is the statements that are running, outermost first. It is empty between
// the client's statements.
type callStack []frame

// top is the innermost frame, or one that sets nothing.
func (s callStack) top() *frame {
	if len(s) == 0 {
		return new(frame)
	}
	return &s[len(s)-1]
}

// step notes that a trigger has come to one of its statements. No trigger fires itself,
// so a frame of the same trigger is that of the statement before.
func (s *callStack) step(p *plan, trigger string, statement int, now moment) {
	if p == nil || p.inTriggers[trigger] == nil {
		return
	}
	if i := slices.IndexFunc(*s, func(f frame) bool { return f.trigger == trigger }); i >= 0 {
		*s = (*s)[:i]
	}
	if body := p.inTriggers[trigger]; statement >= 0 && statement < len(body) {
		followsWrite := slices.ContainsFunc(body[:statement], func(u update) bool { return u.writes })
		*s = append(*s, frame{trigger: trigger, update: body[statement], began: now, depth: -1, followsWrite: followsWrite})
	}
}

// setsOf is told of every change to a row. It gives what the SET clause that makes the
// change does, by column, or nil if none does.
func (s callStack) setsOf(t *schema.Table, depth int) []setKind {
	f := s.top()
	if f.depth < 0 {
		f.depth = depth
	}
	if f.depth != depth || f.update.table != t {
		return nil
	}
	return f.sets()
}

// removalOf says, after setsOf, why a row is being deleted.
func (f *frame) removalOf(t *schema.Table, depth int) removal {
	isOwn := f.depth == depth && f.update.table == t
	switch {
	case !isOwn && f.update.deletes:
		return byCascade
	case !isOwn:
		return byCascadeOfReplace
	case f.update.deletes:
		return byDelete
	}
	return byReplace
}

func (c *conn) noteStep(args []op.Value) (op.Value, error) {
	if s := c.scratch; s != nil {
		s.frames.step(s.running, args[0].Text(), int(args[1].Int()), s.changes.now)
	}
	return op.Int(1), nil
}

func (c *conn) noteClause(args []op.Value) (op.Value, error) {
	if c.scratch != nil {
		c.scratch.frames.top().clause = int(args[0].Int())
	}
	return op.Int(1), nil
}

// checkTotal refuses an addition of NULL where REPLACE may put the counter's default in
// its place. That would be saved as a subtraction of the whole total. It also refuses a total
// that SQLite may have rounded, since the amount is taken to be the new total less the old.
func (c *conn) checkTotal(args []op.Value) (op.Value, error) {
	column, total := int(args[0].Int()), args[1]
	mayBeRounded := total.Type() == op.TypeReal && math.Abs(total.Real()) >= leastRounded
	if total.Type() != op.TypeNull && !mayBeRounded || c.scratch == nil {
		return total, nil
	}
	f := c.scratch.frames.top()
	if sets := f.sets(); column < 0 || column >= len(sets) || sets[column] != added {
		return total, nil
	}
	t := f.update.table
	if mayBeRounded {
		return total, fmt.Errorf("%w: the sum for the COUNTER %s.%s is a REAL, and too large to be exact; add an INTEGER that does not overflow it, or recount it",
			schema.ErrConstraint, t.Name, t.Columns[column].Name)
	}
	if !c.scratch.running.replaces && !t.Columns[column].ReplacesNull() {
		return total, nil // SQLite refuses it, or skips the row.
	}
	message := fmt.Sprintf("NOT NULL constraint failed: %s.%s is a COUNTER, and NULL cannot be added to it", t.Name, t.Columns[column].Name)
	return total, fmt.Errorf("%w: %w", schema.ErrConstraint, &Refusal{sqlite3.CONSTRAINT_NOTNULL, message})
}

// An insertion is text to put into a statement, before the byte at an offset.
type insertion struct {
	at   int
	text string
}

func inserted(sql string, insertions []insertion) string {
	slices.SortStableFunc(insertions, func(a, b insertion) int { return cmp.Compare(a.at, b.at) })
	for _, in := range slices.Backward(insertions) {
		sql = sql[:in.at] + in.text + sql[in.at:]
	}
	return sql
}

func around(ts []token, before, after string) []insertion {
	return []insertion{{ts[0].start, before}, {ts[len(ts)-1].end(), after}}
}

// announcing rewrites a write to t, where necessary, to announce its clauses and have its totals checked. The parameters stay in the
// same order.
func (w *write) announcing(t *schema.Table) *write {
	var insertions []insertion
	for _, a := range w.assignments {
		n := t.Column(a.column)
		if n < 0 || !t.Columns[n].Counter || a.sharesValue || len(a.value) == 0 {
			continue
		}
		insertions = append(insertions, around(a.value, fmt.Sprintf(" %s(%d, ", totalFunction, n), ") ")...)
		if w.trigger == nil && isRecount(a.value) {
			insertions = append(insertions, insertion{a.value[0].start, acceptedPrefix})
		}
	}
	for i, clause := range w.clauses {
		call := fmt.Sprintf("%s(%d)", clauseFunction, i)
		switch {
		case len(w.clauses) == 1:
		case len(clause.where) > 0:
			insertions = append(insertions, around(clause.where, " "+call+" AND (", ") ")...)
		default:
			insertions = append(insertions, insertion{clause.end, " WHERE " + call + " "})
		}
	}
	if len(insertions) == 0 {
		return w
	}
	return parseWrite(inserted(w.sql, insertions))
}

// stepOf spells the call by which a trigger announces a statement.
func stepOf(t *schema.Trigger, statement int) string {
	return fmt.Sprintf("%s(%s, %d)", stepFunction, literal(op.Text(t.Name)), statement)
}

// announcingExits rewrites a trigger's statement so that it announces each RAISE(IGNORE),
// which leaves the trigger early.
func announcingExits(t *schema.Trigger, sql string) string {
	var insertions []insertion
	ts := slices.Collect(tokens(sql))
	for i := 0; i+4 <= len(ts); i++ {
		if ts[i].is("RAISE") && ts[i+1].is("(") && ts[i+2].is("IGNORE") {
			insertions = append(insertions, around(ts[i:i+4], " CASE WHEN "+stepOf(t, leaving)+" THEN ", " END ")...)
		}
	}
	return inserted(sql, insertions)
}
