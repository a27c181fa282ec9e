package schema

import (
	"fmt"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This is the rules number of an imagined later build. It lets a CHECK call hex.
func init() {
	hex := func(v op.Value) op.Value { return op.Text(fmt.Sprintf("%X", toText(v))) }
	amendments = append(amendments, amendment{rules: limit.Rules, functions: map[string]*function{"hex": unary(sortText, sortText, hex)}})
}
