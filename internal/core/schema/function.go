package schema

import (
	"strings"
	"unicode/utf8"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A function is NULL if any argument is, and otherwise what compute says.
type function struct {
	params   []sort // sortAny takes TEXT or a BLOB
	required int
	result   sort
	usage    string
	compute  func(arguments) op.Value
}

// arguments travel by value, to stay off the heap. One left out is NULL.
type arguments [3]op.Value

var functions = map[string]*function{
	"abs":    {[]sort{sortNumber}, 1, sortNumber, "(number)", abs},
	"length": {[]sort{sortAny}, 1, sortNumber, "(text)", length},
	"instr":  {[]sort{sortText, sortText}, 2, sortNumber, "(text, part)", instr},
	"substr": {[]sort{sortText, sortNumber, sortNumber}, 2, sortText, "(text, start, length)", substr},
	"lower":  textFunction(fold),
	"upper":  textFunction(upper),
	"trim":   textFunction(func(s string) string { return strings.Trim(s, " ") }),
	"ltrim":  textFunction(func(s string) string { return strings.TrimLeft(s, " ") }),
	"rtrim":  textFunction(func(s string) string { return strings.TrimRight(s, " ") }),
}

func textFunction(f func(string) string) *function {
	return &function{[]sort{sortText}, 1, sortText, "(text)", func(a arguments) op.Value { return op.Text(f(a[0].Text())) }}
}

func abs(a arguments) op.Value {
	if compare(a[0], op.Int(0)) < 0 {
		return arithmetic(opSubtract, op.Int(0), a[0])
	}
	return a[0]
}

func length(a arguments) op.Value {
	if a[0].Type() == op.TypeBlob {
		return op.Int(int64(len(a[0].Text())))
	}
	return op.Int(characters(a[0].Text()))
}

func characters(s string) int64 { return int64(utf8.RuneCountInString(s)) }

func instr(a arguments) op.Value {
	before, _, found := strings.Cut(a[0].Text(), a[1].Text())
	if !found {
		return op.Int(0)
	}
	return op.Int(characters(before) + 1)
}

// substr counts characters from 1, or from the end if start is negative. A
// negative length takes those before start.
func substr(a arguments) op.Value {
	s := a[0].Text()
	from := clamped(a[1]) - 1
	if from < -1 {
		from += characters(s) + 1
	}
	to := int64(len(s))
	if !isNull(a[2]) {
		to = from + clamped(a[2])
		from, to = min(from, to), max(from, to)
	}
	return op.Text(s[byteOffset(s, from):byteOffset(s, to)])
}

// clamped keeps positions far from overflow, and beyond the end of any text.
func clamped(v op.Value) int64 { return min(max(toInt(v), -1<<61), 1<<61) }

func byteOffset(s string, characters int64) int {
	for at := range s {
		if characters <= 0 {
			return at
		}
		characters--
	}
	return len(s)
}
