package transfer

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A content is what a column's declared type says that it is for.
type content int

const (
	anything content = iota
	texts
	blobs
	integers
	numbers
	booleans
	dates
)

func contentOf(c *schema.Column) content {
	switch c.Type {
	case op.TypeText:
		return texts
	case op.TypeBlob:
		return blobs
	case op.TypeInt:
		return integers
	case op.TypeReal:
		return numbers
	}
	name, _, _ := strings.Cut(strings.ToUpper(c.TypeName()), "(")
	name, _, _ = strings.Cut(name, " ")
	return contentsByTypeName[name]
}

// contentsByTypeName is for the types whose columns could hold any value.
var contentsByTypeName = map[string]content{
	"BOOL": booleans, "BOOLEAN": booleans,
	"NUMERIC": numbers, "DECIMAL": numbers, "NUMBER": numbers, "MONEY": numbers,
	"DATE": dates, "DATETIME": dates, "TIMESTAMP": dates, "TIMESTAMPTZ": dates,
}

var truths = map[string]int64{"true": 1, "t": 1, "yes": 1, "y": 1, "false": 0, "f": 0, "no": 0, "n": 0}

var (
	// thousandsForm is a number whose mark may be a decimal mark, or may set off thousands.
	thousandsForm = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`)
	blobForm      = regexp.MustCompile(`^[xX]'([[:xdigit:]]{2})*'$`)
)

// unknownMark is the decimal mark of a file with semicolons in which no number shows the mark.
const unknownMark = ""

// showsMark reports whether a field is a number in which a point or a comma can only be a decimal mark.
func showsMark(c *schema.Column, text, mark string) bool {
	if !strings.Contains(text, mark) || thousandsForm.MatchString(withPoint(text, mark)) {
		return false
	}
	kind := contentOf(c)
	_, isNumber := decimalOf(withPoint(text, mark))
	return (kind == numbers || kind == integers) && isNumber
}

// valueOf reads a field that is not empty. A text that the column could hold, but that is not what the column is for, is refused.
func valueOf(c *schema.Column, text, decimalMark string) (op.Value, error) {
	kind, word := contentOf(c), strings.TrimSpace(text)
	if kind == texts {
		return op.Text(text), nil
	}
	truth, isTruth := truths[strings.ToLower(word)]
	var value op.Value
	var err error
	switch {
	case kind == blobs || c.Type == op.TypeNull && blobForm.MatchString(text):
		value, err = blobOf(word)
	case isTruth && (kind == booleans || kind == integers && len(word) > len("yes")):
		value = op.Int(truth)
	case kind == booleans:
		if value, err = integerOf(word, decimalMark); err != nil {
			err = errors.New("true or false, or 1 or 0")
		}
	case kind == integers:
		value, err = integerOf(word, decimalMark)
	case kind == numbers:
		if value, err = numberOf(word, decimalMark); err == nil && losesDigits(withPoint(word, decimalMark), value, c) {
			err = errors.New("a number that can be stored without losing digits; keep so long a one in a TEXT column")
		}
	case kind == dates && (isDate(word) || millisecondsForm.MatchString(word)):
		value = op.Text(word)
	case kind == dates:
		err = errors.New("a date as 2027-01-31, or with a time as 2027-01-31 14:05")
	default:
		value = anyValueOf(text)
	}
	if err != nil {
		return value, fmt.Errorf("%s is %.80q, and must be %w", c.Name, text, err)
	}
	return c.Convert(value), nil
}

// decimalOf reads a number in decimal digits, with any exponent. Go's other spellings, such as Inf and 0x1p4, are none.
func decimalOf(word string) (_ float64, isNumber bool) {
	f, err := strconv.ParseFloat(word, 64)
	return f, err == nil && strings.Trim(word, "0123456789+-.eE") == ""
}

func blobOf(word string) (op.Value, error) {
	blob, err := hex.DecodeString(strings.TrimSuffix(strings.TrimPrefix(strings.ToLower(word), "x'"), "'"))
	if err != nil {
		return op.Value{}, errors.New("a BLOB, which is written in hex")
	}
	return op.Blob(blob), nil
}

// withPoint spells a number as SQL does. If the decimal mark is a comma, a point is made one, which no number has.
func withPoint(word, decimalMark string) string {
	word = strings.Replace(word, "\u2212", "-", 1)
	if decimalMark == "," {
		return decimalMarkSwap.Replace(word)
	}
	return word
}

var decimalMarkSwap = strings.NewReplacer(",", ".", ".", ",")

// integerOf takes no exponent, since a spreadsheet that writes one has dropped digits.
func integerOf(word, decimalMark string) (op.Value, error) {
	word = withPoint(word, decimalMark)
	digits, fraction, hasPoint := strings.Cut(word, ".")
	n, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || strings.Trim(fraction, "0") != "" || hasPoint && thousandsForm.MatchString(word) {
		return op.Value{}, errors.New("a whole number of up to 64 bits, in plain digits with no mark between thousands")
	}
	return op.Int(n), nil
}

func numberOf(word, decimalMark string) (op.Value, error) {
	word = withPoint(word, decimalMark)
	if !strings.Contains(word, ".") { // A failure would allocate its error.
		if n, err := strconv.ParseInt(word, 10, 64); err == nil {
			return op.Int(n), nil
		}
	}
	if decimalMark == unknownMark && thousandsForm.MatchString(word) {
		return op.Value{}, errors.New("a number with no mark between thousands; if that is a decimal mark, add a 0 at the end")
	}
	f, isNumber := decimalOf(word)
	if !isNumber {
		return op.Value{}, fmt.Errorf("a number such as 1234%s5, with no unit and no mark between thousands", cmp.Or(decimalMark, "."))
	}
	return op.Real(f), nil
}

// losesDigits reports whether a whole number would be stored as a floating-point number that has other digits.
func losesDigits(word string, read op.Value, c *schema.Column) bool {
	const safeDigits = 15
	digits, fraction, _ := strings.Cut(strings.TrimLeft(word, "+-0"), ".")
	if len(digits) <= safeDigits || strings.Trim(fraction, "0") != "" || strings.ContainsAny(digits, "eE") || read.Type() == op.TypeInt && c.Type != op.TypeReal {
		return false
	}
	f, _ := decimalOf(digits)
	return strconv.FormatFloat(f, 'f', -1, 64) != digits && strconv.FormatFloat(f, 'f', 0, 64) != digits
}

// anyValueOf takes a text for a number only if the number would be written out in just that way. So 007 stays a text.
func anyValueOf(text string) op.Value {
	if text == "" || !strings.Contains("-0123456789", text[:1]) { // A failure below would allocate its error.
		return op.Text(text)
	}
	if number, err := numberOf(text, "."); err == nil {
		if spelt, _ := number.MarshalJSON(); string(spelt) == text {
			return number
		}
	}
	return op.Text(text)
}
