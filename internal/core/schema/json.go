package schema

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"

	"tidewatch.example/tidewatch/internal/core/op"
)

// This file reads JSON as RFC 8259 defines it. It is our own, so that what is valid
// cannot change with a release of Go or of SQLite.

// jsonDepth is how deeply arrays and objects may nest, as in SQLite.
const jsonDepth = 1000

// A jsonValue is the text of one well-formed value, with no space around it.
type jsonValue string

func parseJSON(v op.Value) (jsonValue, bool) {
	text := strings.Trim(toText(v), jsonSpaces)
	return jsonValue(text), skipJSON(text, 0, 0, nil) == len(text)
}

// mayBeJSONB reports whether SQLite might read a blob that looks like JSON's text as its own
// binary form instead. In that form, the top half of an ASCII first byte is the number of bytes
// that follow it. SQLite sees through the commonest such text, which is an object's.
func mayBeJSONB(v op.Value) bool {
	b := v.Text()
	return v.Type() == op.TypeBlob && b != "" && b[0] < 0x80 && len(b) == 1+int(b[0]>>4) && !strings.HasPrefix(b, `{"`)
}

const jsonSpaces = " \t\n\r"

func skipJSONSpaces(text string, at int) int {
	return skipWhile(text, at, func(c byte) bool { return strings.IndexByte(jsonSpaces, c) >= 0 })
}

var jsonScalar = regexp.MustCompile(`^(true|false|null|-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]+)?)`)

// skipJSON returns where the value at an offset ends, or -1 if it is malformed. If it is
// an array or an object, each of its members goes to visit, unless that is nil.
func skipJSON(text string, at, depth int, visit func(name, member jsonValue)) int {
	open := byteAt(text, at)
	switch {
	case open == '"':
		return skipJSONString(text, at)
	case open != '[' && open != '{':
		if n := len(jsonScalar.FindString(text[at:])); n > 0 {
			return at + n
		}
		return -1
	case depth == jsonDepth:
		return -1
	}
	closing := open + 2 // as ASCII has both pairs
	at = skipJSONSpaces(text, at+1)
	if byteAt(text, at) == closing {
		return at + 1
	}
	for {
		var name jsonValue
		if open == '{' {
			name, at = readJSONName(text, at)
			if at < 0 {
				return -1
			}
		}
		end := skipJSON(text, at, depth+1, nil)
		if end < 0 {
			return -1
		}
		if visit != nil {
			visit(name, jsonValue(text[at:end]))
		}
		at = skipJSONSpaces(text, end)
		switch byteAt(text, at) {
		case closing:
			return at + 1
		case ',':
			at = skipJSONSpaces(text, at+1)
		default:
			return -1
		}
	}
}

// readJSONName reads a member's name and its colon, and says where its value begins, or -1.
func readJSONName(text string, at int) (name jsonValue, next int) {
	end := skipJSONString(text, at)
	if end < 0 {
		return "", -1
	}
	colon := skipJSONSpaces(text, end)
	if byteAt(text, colon) != ':' {
		return "", -1
	}
	return jsonValue(text[at:end]), skipJSONSpaces(text, colon+1)
}

const jsonEscapes, jsonEscaped = `"\/bfnrt`, "\"\\/\b\f\n\r\t"

func skipJSONString(text string, at int) int {
	if byteAt(text, at) != '"' {
		return -1
	}
	for at++; byteAt(text, at) >= ' '; at++ {
		switch c := text[at]; {
		case c == '"':
			return at + 1
		case c != '\\':
		case strings.IndexByte(jsonEscapes, byteAt(text, at+1)) >= 0:
			at++
		case codeUnit(text[at:]) < 0:
			return -1
		}
	}
	return -1
}

// codeUnit reads the \uXXXX that a text begins with, or returns -1.
func codeUnit(text string) rune {
	if len(text) >= 6 && text[:2] == `\u` {
		if unit, err := strconv.ParseUint(text[2:6], 16, 16); err == nil {
			return rune(unit)
		}
	}
	return -1
}

// unquoted is the text that a string stands for.
func (j jsonValue) unquoted() string {
	var b strings.Builder
	for rest := string(j[1 : len(j)-1]); rest != ""; {
		size := 1
		switch unit := codeUnit(rest); {
		case utf16.IsSurrogate(unit) && codeUnit(rest[6:]) >= 0:
			b.WriteRune(utf16.DecodeRune(unit, codeUnit(rest[6:])))
			size = 12
		case unit >= 0:
			b.WriteRune(unit)
			size = 6
		case rest[0] == '\\':
			b.WriteByte(jsonEscaped[strings.IndexByte(jsonEscapes, rest[1])])
			size = 2
		default:
			b.WriteByte(rest[0])
		}
		rest = rest[size:]
	}
	return b.String()
}

// kind is what json_type() says.
func (j jsonValue) kind() string {
	switch {
	case j[0] == '{':
		return "object"
	case j[0] == '[':
		return "array"
	case j[0] == '"':
		return "text"
	case j == "true" || j == "false" || j == "null":
		return string(j)
	case strings.ContainsAny(string(j), ".eE"):
		return "real"
	}
	return "integer"
}

// sql is what json_extract() says.
func (j jsonValue) sql() op.Value {
	switch j.kind() {
	case "null":
		return null
	case "true", "false":
		return boolean(j == "true")
	case "text":
		return op.Text(j.unquoted())
	case "integer", "real":
		return toNumber(op.Text(string(j)))
	}
	var compact strings.Builder
	for at := 0; at < len(j); at = skipJSONSpaces(string(j), at) {
		end := max(at+1, skipJSONString(string(j), at))
		compact.WriteString(string(j[at:end]))
		at = end
	}
	return op.Text(compact.String())
}

const jsonStepPattern = `\.([^.\["\\]+)|\."([^"\\]+)"|\[([0-9]{1,9})\]`

var (
	jsonStep = regexp.MustCompile(jsonStepPattern)
	jsonPath = regexp.MustCompile(`^\$(` + jsonStepPattern + `)*$`)
)

// find follows a path that jsonPath matches. It returns "" if nothing is there.
func (j jsonValue) find(path string) jsonValue {
	for _, step := range jsonStep.FindAllStringSubmatch(path, -1) {
		wantedName := step[1] + step[2]
		wantedPlace, _ := strconv.Atoi(step[3])
		var found jsonValue
		place := 0
		skipJSON(string(j), 0, 0, func(name, member jsonValue) {
			isElement := name == "" && wantedName == "" && place == wantedPlace
			isNamed := name != "" && wantedName != "" && name.unquoted() == wantedName
			if found == "" && (isElement || isNamed) {
				found = member
			}
			place++
		})
		j = found
	}
	return j
}

// jsonFunction makes a function of a document and an optional path.
func jsonFunction(required int, result sort, compute func(jsonValue) op.Value) *function {
	return &function{
		params: []sort{sortText, sortText}, required: required, result: result, usage: "(json, '$.path')",
		literals: jsonPath, hazard: parsesJSON,
		compute: func(a arguments) (op.Value, bool) {
			j, ok := parseJSON(a[0])
			ok = ok && !mayBeJSONB(a[0])
			if ok {
				j = j.find(a[1].Text())
			}
			if !ok || j == "" {
				return null, ok
			}
			return compute(j), true
		},
	}
}

func jsonArrayLength(j jsonValue) op.Value {
	var n int64
	if j[0] == '[' {
		skipJSON(string(j), 0, 0, func(_, _ jsonValue) { n++ })
	}
	return op.Int(n)
}
