package sandbox

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// silencedFunction says whether the running statement fires no triggers.
const silencedFunction = "tidewatch_silenced"

// WithoutTriggers is the statement, but fires none of the schema's triggers.
func (st Statement) WithoutTriggers() Statement {
	st.isSilent = true
	return st
}

func (c *conn) isSilenced([]op.Value) (op.Value, error) {
	if c.scratch != nil && c.scratch.isSilent {
		return op.Int(1), nil
	}
	return op.Int(0), nil
}

// unlessSilenced is a trigger's When, with the further condition that the trigger is not silenced.
func unlessSilenced(t *schema.Trigger) string {
	when := "WHEN NOT " + silencedFunction + "()"
	for word := range tokens(t.When) {
		if word.is("WHEN") {
			return when + " AND (" + t.When[word.end():] + "\n)"
		}
	}
	return when
}
