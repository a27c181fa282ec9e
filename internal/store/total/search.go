package total

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// SQLite's instr and trims take the product of their arguments' lengths. Where both
// are long, they are computed here.

// A search is one of those functions, for two texts that are UTF-8 without NUL.
type search func(text, other string) op.Value

var searches = map[string]search{
	"instr": instr,
	"trim":  trimWith(strings.TrimFunc),
	"ltrim": trimWith(strings.TrimLeftFunc),
	"rtrim": trimWith(strings.TrimRightFunc),
}

func areLong(args []op.Value) bool {
	return len(args) == 2 && min(len(args[0].Text()), len(args[1].Text())) > limit.ShortSearchBytes
}

func searchInLinearTime(name string, s search, x, y op.Value) (op.Value, error) {
	isText := func(v op.Value) bool { return utf8.ValidString(v.Text()) && !strings.Contains(v.Text(), "\x00") }
	switch {
	case name == "instr" && x.Type() == op.TypeBlob && y.Type() == op.TypeBlob:
		return op.Int(int64(strings.Index(x.Text(), y.Text())) + 1), nil
	case isText(x) && isText(y):
		return s(x.Text(), y.Text()), nil
	}
	return op.Value{}, failure{fmt.Errorf("in a schema, %s takes two long values only if they are UTF-8 without NUL", name)}
}

func instr(text, part string) op.Value {
	before, _, found := strings.Cut(text, part)
	if !found {
		return op.Int(0)
	}
	return op.Int(int64(utf8.RuneCountInString(before)) + 1)
}

func trimWith(trim func(string, func(rune) bool) string) search {
	return func(text, characters string) op.Value {
		unwanted := map[rune]bool{}
		for _, r := range characters {
			unwanted[r] = true
		}
		return op.Text(trim(text, func(r rune) bool { return unwanted[r] }))
	}
}
