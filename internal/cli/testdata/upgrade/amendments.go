package schema

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// These are the two rules numbers of an imagined later build. The first lets a CHECK call
// hex. The second treats it as a hole that a text may hold "<script>".
func init() {
	hex := func(v op.Value) op.Value { return op.Text(fmt.Sprintf("%X", toText(v))) }
	holdsScript := func(s op.Set) bool {
		return s.Value.Type() == op.TypeText && strings.Contains(s.Value.Text(), "<script>")
	}
	amendments = append(amendments,
		amendment{rules: limit.Rules - 1, functions: map[string]*function{"hex": unary(sortText, sortText, hex)}},
		amendment{rules: limit.Rules, forbids: func(_ *Table, ch *op.Change) bool { return slices.ContainsFunc(ch.Sets, holdsScript) }},
	)
}
