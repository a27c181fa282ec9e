package sandbox

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// silencedFunction takes a trigger's name, and says whether the trigger writes a table in the running statement's MovesWith, other than its own.
const silencedFunction = "tidewatch_silenced"

// everyTrigger, which is no table's name, silences all the triggers if it is in MovesWith.
const everyTrigger = "\x00"

// WithoutTriggers is the statement, but fires none of the schema's triggers.
func (st Statement) WithoutTriggers() Statement {
	st.MovesWith = []string{everyTrigger}
	return st
}

func (c *conn) isSilenced(args []op.Value) (op.Value, error) {
	if c.scratch == nil || len(c.scratch.movesWith) == 0 {
		return op.Int(0), nil
	}
	t := c.scratch.catalog.Trigger(args[0].Text())
	writesMoved := func(sql string) bool {
		if !IsWrite(sql) {
			return false
		}
		table := parseWrite(sql).table
		return hasName(c.scratch.movesWith, table) && !hasName([]string{c.scratch.catalog.Target(t)}, table)
	}
	if t != nil && (slices.Contains(c.scratch.movesWith, everyTrigger) || slices.ContainsFunc(t.Body, writesMoved)) {
		return op.Int(1), nil
	}
	return op.Int(0), nil
}

// unlessSilenced is a trigger's When, with the further condition that the trigger is not silenced.
func unlessSilenced(t *schema.Trigger) string {
	when := "WHEN NOT " + silencedFunction + "(" + literal(op.Text(t.Name)) + ")"
	for word := range tokens(t.When) {
		if word.is("WHEN") {
			return when + " AND (" + t.When[word.end():] + "\n)"
		}
	}
	return when
}
