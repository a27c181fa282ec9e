package schema

import (
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A function is one that a schema's expressions may call.
type function struct {
	params   []sort
	required int
	result   sort
	usage    string

	// compute reports false where SQLite's function would fail. It is not called with a
	// NULL, which gives NULL, unless takesNull is set. It is nil if only SQLite can
	// compute the function, which then decides nothing about validity.
	compute   func(arguments) (op.Value, bool)
	takesNull bool

	// hazard says how SQLite's function can harm a replica that computes it for a liar's row.
	hazard hazard
	// If literals is set, every argument but one, the subject, must be a text that it matches.
	subject   int
	literals  *regexp.Regexp
	modifiers bool // SQLite's function takes further texts, such as '+1 day'
}

type hazard uint8

const (
	harmless hazard = iota
	overflows
	parsesJSON
	readsClock
	searches // it takes the product of its two arguments' lengths
)

// arguments travel by value, to stay off the heap. One left out is NULL.
type arguments [3]op.Value

var functions = map[string]*function{
	"abs": {
		params: []sort{sortNumber}, required: 1, result: sortNumber, usage: "(number)",
		compute: abs, hazard: overflows,
	},
	"round": {params: []sort{sortNumber, sortNumber}, required: 1, result: sortNumber, usage: "(number, digits)", compute: total(round)},
	"sign":  unary(sortNumber, sortNumber, sign),

	"typeof":       {params: []sort{sortAny}, required: 1, result: sortText, usage: "(x)", compute: total(typeOf), takesNull: true},
	"length":       unary(sortAny, sortNumber, length),
	"octet_length": unary(sortAny, sortNumber, func(v op.Value) op.Value { return op.Int(int64(len(toText(v)))) }),
	"unicode":      unary(sortText, sortNumber, firstCodePoint),
	"lower":        unary(sortText, sortText, func(v op.Value) op.Value { return op.Text(fold(toText(v))) }),
	"upper":        unary(sortText, sortText, func(v op.Value) op.Value { return op.Text(Upper(toText(v))) }),
	"trim":         trimFunction(strings.TrimFunc),
	"ltrim":        trimFunction(strings.TrimLeftFunc),
	"rtrim":        trimFunction(strings.TrimRightFunc),
	"instr":        {params: []sort{sortText, sortText}, required: 2, result: sortNumber, usage: "(text, part)", compute: total(instr), hazard: searches},
	"substr":       substring,
	"substring":    substring,
	"replace": {
		params: []sort{sortText, sortText, sortText}, required: 3, result: sortText, usage: "(text, 'old', 'new')",
		compute: replace, literals: regexp.MustCompile(`^(?s).{0,16}$`),
	},

	"json_valid":        {params: []sort{sortText}, required: 1, result: sortNumber, usage: "(x)", compute: isJSON},
	"json_type":         jsonFunction(1, sortText, func(j jsonValue) op.Value { return op.Text(j.kind()) }),
	"json_array_length": jsonFunction(1, sortNumber, jsonArrayLength),
	"json_extract":      jsonFunction(2, sortAny, jsonValue.sql),
	"->>":               jsonFunction(2, sortAny, jsonValue.sql),
	"->":                {params: []sort{sortText, sortText}, required: 2, result: sortText, literals: jsonPath, hazard: parsesJSON},

	"date":      formatFunction("%F"),
	"time":      formatFunction("%T"),
	"datetime":  formatFunction("%F %T"),
	"strftime":  strftime,
	"unixepoch": dateFunction(sortNumber, func(m moment) op.Value { return op.Int(int64(m/1000 - unixEpoch/1000)) }),
	"julianday": dateFunction(sortNumber, func(m moment) op.Value { return op.Real(float64(m) / msPerDay) }),
}

var substring = &function{params: []sort{sortText, sortNumber, sortNumber}, required: 2, result: sortText, usage: "(text, start, length)", compute: total(substr)}

// opaqueFunctions are SQLite's own that never fail, by the least and the most arguments
// that they take. A generated column or an index that decides nothing may call them.
var opaqueFunctions = map[string][2]int{
	"hex": {1, 1}, "quote": {1, 1}, "soundex": {1, 1}, "char": {1, 8}, "concat": {1, 8}, "concat_ws": {2, 8},
	"ceil": {1, 1}, "ceiling": {1, 1}, "floor": {1, 1}, "trunc": {1, 1}, "mod": {2, 2}, "pi": {0, 0},
	"sqrt": {1, 1}, "pow": {2, 2}, "power": {2, 2}, "exp": {1, 1}, "ln": {1, 1}, "log": {1, 2}, "log2": {1, 1}, "log10": {1, 1},
	"sin": {1, 1}, "cos": {1, 1}, "tan": {1, 1}, "asin": {1, 1}, "acos": {1, 1}, "atan": {1, 1}, "atan2": {2, 2},
	"radians": {1, 1}, "degrees": {1, 1},
}

func total(compute func(arguments) op.Value) func(arguments) (op.Value, bool) {
	return func(a arguments) (op.Value, bool) { return compute(a), true }
}

func unary(param, result sort, compute func(op.Value) op.Value) *function {
	return &function{
		params: []sort{param}, required: 1, result: result, usage: "(x)",
		compute: func(a arguments) (op.Value, bool) { return compute(a[0]), true },
	}
}

func trimFunction(trim func(string, func(rune) bool) string) *function {
	compute := func(a arguments) op.Value {
		if isNull(a[1]) {
			return op.Text(trim(toText(a[0]), func(r rune) bool { return r == ' ' }))
		}
		unwanted := map[rune]bool{}
		for _, r := range toText(a[1]) {
			unwanted[r] = true
		}
		return op.Text(trim(toText(a[0]), func(r rune) bool { return unwanted[r] }))
	}
	return &function{params: []sort{sortText, sortText}, required: 1, result: sortText, usage: "(text, characters)", compute: total(compute), hazard: searches}
}

func typeOf(a arguments) op.Value { return op.Text(fold(a[0].Type().String())) }

func isJSON(a arguments) (op.Value, bool) {
	_, ok := parseJSON(a[0])
	return boolean(ok), !mayBeJSONB(a[0])
}

func sign(v op.Value) op.Value {
	v = numericAffinity.compared(v)
	if !isNumber(v) {
		return null
	}
	return op.Int(int64(compare(v, op.Int(0))))
}

// round takes halves away from zero, by the number's exact value.
func round(a arguments) op.Value {
	f := toReal(a[0])
	if math.Abs(f) > 1<<52 {
		return op.Real(f)
	}
	digits := min(max(toInt(a[1]), 0), 30)
	f, _ = strconv.ParseFloat(new(big.Rat).SetFloat64(f).FloatString(int(digits)), 64)
	return op.Real(f)
}

func firstCodePoint(v op.Value) op.Value {
	for _, r := range toText(v) {
		return op.Int(int64(r))
	}
	return null
}

func replace(a arguments) (op.Value, bool) {
	text, old, replacement := toText(a[0]), a[1].Text(), a[2].Text()
	if old == "" {
		return op.Text(text), true
	}
	if len(text)+strings.Count(text, old)*(len(replacement)-len(old)) > longestResult {
		return null, false
	}
	return op.Text(strings.ReplaceAll(text, old, replacement)), true
}

// longestResult bounds the texts that a rule builds. A longer one is a failure.
const longestResult = 2 * limit.ValueBytes

func abs(a arguments) (op.Value, bool) {
	if !isNumber(a[0]) {
		a[0] = op.Real(toReal(a[0]))
	}
	if compare(a[0], op.Int(0)) < 0 {
		return arithmetic(opSubtract, op.Int(0), a[0]), a[0] != op.Int(math.MinInt64)
	}
	return a[0], true
}

func length(v op.Value) op.Value {
	if v.Type() == op.TypeBlob {
		return op.Int(int64(len(v.Text())))
	}
	return op.Int(characters(toText(v)))
}

func characters(s string) int64 { return int64(utf8.RuneCountInString(s)) }

func instr(a arguments) op.Value {
	before, _, found := strings.Cut(toText(a[0]), toText(a[1]))
	if !found {
		return op.Int(0)
	}
	if a[0].Type() == op.TypeBlob && a[1].Type() == op.TypeBlob {
		return op.Int(int64(len(before)) + 1)
	}
	return op.Int(characters(before) + 1)
}

// substr counts characters, or a BLOB's bytes, from 1, or from the end if start is
// negative. A negative length takes those before start.
func substr(a arguments) op.Value {
	s, size := toText(a[0]), length(a[0]).Int()
	from, count := toInt(a[1]), int64(math.MaxInt64)
	if !isNull(a[2]) {
		count = toInt(a[2])
	}
	if from < 0 {
		from += size
	} else {
		from--
	}
	to := saturatingSum(from, count)
	from, to = min(max(min(from, to), 0), size), min(max(from, to, 0), size)
	if a[0].Type() != op.TypeBlob {
		return op.Text(s[byteOffset(s, from):byteOffset(s, to)])
	}
	if s == "" { // SQLite takes it for NULL.
		return null
	}
	return op.Blob([]byte(s[from:to]))
}

func saturatingSum(a, b int64) int64 {
	switch sum, fits := integerArithmetic(opAdd, a, b); {
	case fits:
		return sum
	case b > 0:
		return math.MaxInt64
	}
	return math.MinInt64
}

func byteOffset(s string, characters int64) int {
	for at := range s {
		if characters <= 0 {
			return at
		}
		characters--
	}
	return len(s)
}
