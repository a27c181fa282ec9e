package sandbox

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An UPDATE or a DELETE first lists its rows, and then visits them. SQLite lists them by rowid, but most tables here have none, and
// are listed by key. The two differ if a row leaves or takes a key that the statement has yet to visit, so that is refused.

// awaitedFunction takes the key of a row that the running statement is listing.
const awaitedFunction = "tidewatch_awaited"

// announcingRows rewrites an update or a delete of t to announce the rows that it lists.
// SQLite tries a correlated subquery last, so it seldom announces a row that fails the WHERE.
func (w *write) announcingRows(t *schema.Table) *write {
	if w.inserts || t.GeneratesKey {
		return w
	}
	var key []string
	for _, n := range t.Key {
		key = append(key, Quote(w.alias)+"."+Quote(t.Columns[n].Name))
	}
	call := " (SELECT " + awaitedFunction + "(" + strings.Join(key, ", ") + ")) "
	whole, _ := cut(slices.Collect(tokens(w.sql)), 0, "RETURNING", "ORDER", "LIMIT", ";")
	insertions := []insertion{{whole[len(whole)-1].end(), " WHERE" + call}}
	if _, where := cut(whole, 0, "WHERE"); len(where) > 1 {
		insertions = around(where[1:], " (", ") AND"+call)
	}
	return parseWrite(inserted(w.sql, insertions))
}

// mayMoveRows reports whether a key of t could change while a client's write to it runs, other than by a trigger.
func (w *write) mayMoveRows(t *schema.Table) bool {
	inKey := func(n int) bool { return slices.Contains(t.Key, n) }
	return slices.ContainsFunc(w.assignments, func(a assignment) bool { return inKey(t.Column(a.column)) }) ||
		t.IsReferenced() && slices.ContainsFunc(t.ForeignKeys, func(fk schema.ForeignKey) bool {
			return (fk.OnUpdate > schema.Restrict || fk.OnDelete == schema.SetDefault) && slices.ContainsFunc(fk.Columns, inKey)
		})
}

func (c *conn) noteAwaited(key []op.Value) (op.Value, error) {
	if c.scratch == nil {
		return op.Int(1), nil
	}
	f := c.scratch.frames.top()
	if t := f.update.table; t != nil && len(key) == len(t.Key) {
		values := make([]op.Value, len(t.Columns))
		for i, n := range t.Key {
			values[n] = key[i]
		}
		if f.awaited == nil {
			f.awaited = map[rowID]bool{}
		}
		f.awaited[idOf(t, values, t.Key)] = true
	}
	return op.Int(1), nil
}

// checkAwaited is told of every change, after setsOf. Old is nil for an insert, and values for a delete.
func (s callStack) checkAwaited(t *schema.Table, depth int, old, values []op.Value) error {
	if !slices.ContainsFunc(s, func(f frame) bool { return len(f.awaited) > 0 }) {
		return nil
	}
	var from, to rowID
	if old != nil {
		from = idOf(t, old, t.Key)
	}
	if values != nil {
		to = idOf(t, values, t.Key)
	}
	if f := s.top(); f.depth == depth && f.update.table == t && (values != nil || f.update.deletes) {
		delete(f.awaited, from)
	}
	if values != nil && from != to && slices.ContainsFunc(s, func(f frame) bool { return f.awaited[from] || f.awaited[to] }) {
		return fmt.Errorf("%w: a row of %s would leave or take a key that this UPDATE or DELETE has yet to reach; change one row at a time, and change keys only in AFTER triggers",
			schema.ErrConstraint, t.Name)
	}
	return nil
}
