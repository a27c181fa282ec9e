package sandbox

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// NamedGroups finds the groups on whose rows alone a statement depends, or returns none. The statement must plainly be of one partitioned
// table, and give the partition column as literals or parameters: in an INSERT's VALUES, or in a WHERE of the form "... AND column = value" or "... AND column IN (values)".
func NamedGroups(c *schema.Catalog, st Statement) (groups []string) {
	all := slices.Collect(tokens(st.SQL))
	if len(all) == 0 || mayReadMore(all) {
		return nil
	}
	var t *schema.Table
	var values [][]token
	switch {
	case all[0].is("SELECT"):
		if t = soleTable(c, all); t != nil {
			values = valuesInWhere(t, all)
		}
	case all[0].is("INSERT", "REPLACE", "UPDATE", "DELETE"):
		w := parseWrite(st.SQL)
		if t = c.Table(w.table); t == nil || mayReachOtherGroups(c, t, w) {
			return nil
		}
		if values = valuesInWhere(t, all); w.inserts {
			values = valuesInserted(t, w)
		}
	}
	for _, value := range values {
		if len(value) != 1 || t.PartitionColumn() < 0 || t.HasCollatedKey() {
			return nil
		}
		group := st.valueOf(value[0], all)
		if group.Type() != op.TypeText {
			return nil
		}
		groups = append(groups, group.Text())
	}
	return groups
}

// mayReachOtherGroups reports whether a write joins another table, moves a row, or may fire a trigger, if only through a foreign key.
func mayReachOtherGroups(c *schema.Catalog, t *schema.Table, w *write) bool {
	moves := func(a assignment) bool { return t.Column(a.column) == t.PartitionColumn() }
	mayFire := func(trigger *schema.Trigger) bool {
		target := c.Table(c.Target(trigger))
		isChild := target != nil && target.PartitionColumn() >= 0 && len(target.ForeignKeys) > 0
		return (target == t || isChild) && len(withoutFeeds(c, trigger)) > 0
	}
	return len(w.from) > 0 || slices.ContainsFunc(w.assignments, moves) || slices.ContainsFunc(c.Triggers, mayFire)
}

// valuesInWhere is the expressions of which the partition column must equal one.
func valuesInWhere(t *schema.Table, all []token) [][]token {
	for column, test := range columnTests(t, all) {
		switch {
		case column != t.PartitionColumn():
		case test[0].is("="):
			return [][]token{test[1:]}
		case test[0].is("IN") && len(unwrap(test[1:])) == len(test)-3:
			return list(unwrap(test[1:]), 1)
		}
	}
	return nil
}

// valuesInserted is the expression that each row of an INSERT has for the partition column.
func valuesInserted(t *schema.Table, w *write) (values [][]token) {
	at, width := t.PartitionColumn(), len(t.Columns)
	if w.columns != nil {
		at = slices.IndexFunc(w.columns, func(name string) bool { return t.Column(name) == t.PartitionColumn() })
		width = len(w.columns)
	}
	if at < 0 || len(w.source) == 0 || !w.source[0].is("VALUES") {
		return nil
	}
	for _, row := range list(w.source[1:], 0) {
		items := list(unwrap(row), 1)
		if len(unwrap(row)) != len(row)-2 || len(items) != width {
			return nil
		}
		values = append(values, items[at])
	}
	return values
}
