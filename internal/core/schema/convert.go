package schema

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// An affinity is the kind of value that SQLite converts to, where it can without loss,
// before it stores in a column or compares with one.
type affinity uint8

const (
	noAffinity   affinity = iota // of an expression that is no column
	blobAffinity                 // converts nothing
	textAffinity
	numericAffinity
	integerAffinity
	realAffinity
)

// affinityOf applies SQLite's rules to a type's name.
func affinityOf(typeName string) affinity {
	has := func(parts ...string) bool {
		for _, part := range parts {
			if strings.Contains(Upper(typeName), part) {
				return true
			}
		}
		return false
	}
	switch {
	case has("INT"):
		return integerAffinity
	case has("CHAR", "CLOB", "TEXT"):
		return textAffinity
	case has("BLOB") || typeName == "":
		return blobAffinity
	case has("REAL", "FLOA", "DOUB"):
		return realAffinity
	}
	return numericAffinity
}

func (a affinity) isNumeric() bool { return a >= numericAffinity }

// store converts a value as a column with this affinity would.
func (a affinity) store(v op.Value) op.Value {
	v = a.compared(v)
	switch {
	case a == realAffinity && v.Type() == op.TypeInt:
		return op.Real(toReal(v))
	case a != realAffinity && a.isNumeric():
		return wholeAsInt(v)
	}
	return v
}

// compared converts an operand of a comparison that has this affinity.
func (a affinity) compared(v op.Value) op.Value {
	switch {
	case a == textAffinity && isNumber(v):
		return op.Text(toText(v))
	case a.isNumeric() && v.Type() == op.TypeText:
		if n, whole := leadingNumber(v.Text()); whole {
			return n
		}
	}
	return v
}

// against is the affinity of a comparison between operands that have a and b.
func (a affinity) against(b affinity) affinity {
	switch {
	case a == noAffinity || b == noAffinity:
		return max(a, b)
	case a.isNumeric() || b.isNumeric():
		return numericAffinity
	}
	return blobAffinity
}

// cast is SQL's CAST to a type with this affinity.
func (a affinity) cast(v op.Value) op.Value {
	switch {
	case isNull(v):
		return v
	case a == blobAffinity:
		return op.Blob([]byte(toText(v)))
	case a == textAffinity:
		return op.Text(toText(v))
	case a == integerAffinity:
		return op.Int(toInt(v))
	case a == realAffinity:
		return op.Real(toReal(v))
	case isNumber(v):
		return v
	}
	return wholeAsInt(toNumber(v))
}

func isNumber(v op.Value) bool { return v.Type() == op.TypeInt || v.Type() == op.TypeReal }

// equalInt turns a REAL into the INTEGER that equals it, if there is one.
func equalInt(v op.Value) op.Value {
	if f := v.Real(); v.Type() == op.TypeReal && f == math.Trunc(f) && -1<<63 <= f && f < 1<<63 {
		return op.Int(int64(f))
	}
	return v
}

// wholeAsInt is equalInt as SQLite's conversions have it, which leave the least INTEGER alone.
func wholeAsInt(v op.Value) op.Value {
	if v == op.Real(-1<<63) {
		return v
	}
	return equalInt(v)
}

const sqlSpaces = " \t\n\v\f\r"

// leadingNumber reads the number that a text begins with, or 0. It also reports whether
// the text is just that number, spaces aside.
func leadingNumber(text string) (n op.Value, whole bool) {
	text = strings.TrimLeft(text, sqlSpaces)
	start := signLength(text)
	if !isDigit(byteAt(text, start)) && (byteAt(text, start) != '.' || !isDigit(byteAt(text, start+1))) {
		return op.Int(0), false
	}
	end := endOfDecimal(text, start)
	whole = strings.TrimLeft(text[end:], sqlSpaces) == ""
	if i, err := strconv.ParseInt(text[:end], 10, 64); err == nil {
		return op.Int(i), whole
	}
	f, _ := strconv.ParseFloat(text[:end], 64) // infinite if it is too large
	return op.Real(f), whole
}

func signLength(text string) int {
	if c := byteAt(text, 0); c == '+' || c == '-' {
		return 1
	}
	return 0
}

// toNumber is a value as arithmetic takes it.
func toNumber(v op.Value) op.Value {
	if v.Type() == op.TypeText || v.Type() == op.TypeBlob {
		v, _ = leadingNumber(v.Text())
	}
	return v
}

// toInt truncates a number and saturates. Go leaves converting an out-of-range float to
// the processor, and processors differ. Of a text it reads only the leading digits.
func toInt(v op.Value) int64 {
	switch f := v.Real(); {
	case v.Type() == op.TypeInt:
		return v.Int()
	case v.Type() != op.TypeReal:
		text := strings.TrimLeft(v.Text(), sqlSpaces)
		return toInt(toNumber(op.Text(text[:skipWhile(text, signLength(text), isDigit)])))
	case f >= 1<<63:
		return math.MaxInt64
	case f <= -1<<63:
		return math.MinInt64
	default:
		return int64(f)
	}
}

func toReal(v op.Value) float64 {
	v = toNumber(v)
	if v.Type() == op.TypeInt {
		return float64(v.Int())
	}
	return v.Real()
}

// toText spells a REAL with 15 significant digits if those read back as the same number,
// and otherwise with 17.
func toText(v op.Value) string {
	f := v.Real()
	switch {
	case v.Type() == op.TypeInt:
		return strconv.FormatInt(v.Int(), 10)
	case v.Type() != op.TypeReal:
		return v.Text()
	case math.IsInf(f, 0):
		return strings.TrimPrefix(strconv.FormatFloat(f, 'g', -1, 64), "+")
	}
	digits := 15
	scientific := strconv.FormatFloat(f, 'e', digits-1, 64)
	if back, _ := strconv.ParseFloat(scientific, 64); back != f || f != 0 && math.Abs(f) < 0x1p-1022 {
		digits = 17
		scientific = strconv.FormatFloat(f, 'e', digits-1, 64)
	}
	mantissa, exponent, _ := strings.Cut(scientific, "e")
	power, _ := strconv.Atoi(exponent)
	if power < -4 || power >= 17 {
		return withOneDecimalOrMore(mantissa) + "e" + exponent
	}
	return withOneDecimalOrMore(strconv.FormatFloat(f, 'f', max(1, digits-1-power), 64))
}

func withOneDecimalOrMore(decimal string) string {
	whole, fraction, _ := strings.Cut(decimal, ".")
	return whole + "." + cmp.Or(strings.TrimRight(fraction, "0"), "0")
}

// A collation says which texts are equal, and in which order they come.
type collation uint8

const (
	binaryCollation collation = iota
	noCaseCollation
	rtrimCollation
)

var collationNames = []string{"BINARY", "NOCASE", "RTRIM"}

// key is the value that compares byte by byte as v does under the collation.
func (c collation) key(v op.Value) op.Value {
	switch {
	case v.Type() != op.TypeText || c == binaryCollation:
		return v
	case c == noCaseCollation:
		return op.Text(fold(v.Text()))
	}
	return op.Text(strings.TrimRight(v.Text(), " "))
}

// collation reads what follows the word COLLATE.
func (p *parser) collation() collation {
	for c, name := range collationNames {
		if t := p.peek(); t.kind != tokenEnd && sameName(t.text, name) {
			p.take()
			return collation(c)
		}
	}
	p.unexpected("write BINARY, NOCASE or RTRIM; other collations differ between devices")
	return binaryCollation
}
