package op

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// jsonBlob is how JSON carries a BLOB: {"blob": "BASE64"}.
type jsonBlob struct {
	Blob []byte `json:"blob"`
}

// MarshalJSON keeps the value's type and every bit of it: an INTEGER has
// neither a point nor an exponent, and a REAL always has one.
func (v Value) MarshalJSON() ([]byte, error) { return v.AppendJSON(nil), nil }

// MarshalJSONTo is MarshalJSON for the successor of encoding/json, whose caller says what becomes of text that is not UTF-8.
func (v Value) MarshalJSONTo(e *jsontext.Encoder) error {
	if v.typ == TypeText {
		return e.WriteToken(jsontext.String(v.str))
	}
	return e.WriteValue(v.AppendJSON(e.AvailableBuffer()))
}

// AppendJSON appends what MarshalJSON gives.
func (v Value) AppendJSON(b []byte) []byte {
	switch v.typ {
	case TypeInt:
		return strconv.AppendInt(b, v.Int(), 10)
	case TypeReal:
		return appendRealJSON(b, v.Real())
	case TypeText:
		b, _ = jsontext.AppendQuote(b, v.str) // Bytes that are not UTF-8 become U+FFFD.
		return b
	case TypeBlob:
		return append(base64.StdEncoding.AppendEncode(append(b, `{"blob":"`...), []byte(v.str)), `"}`...)
	}
	return append(b, "null"...)
}

// appendRealJSON spells what JSON lacks as SQLite does. Only a query can yield these.
func appendRealJSON(b []byte, f float64) []byte {
	switch {
	case math.IsNaN(f):
		return append(b, "null"...)
	case math.IsInf(f, 1):
		return append(b, "9e999"...)
	case math.IsInf(f, -1):
		return append(b, "-9e999"...)
	}
	start := len(b)
	if b = jsontext.AppendFloat(b, f, 64); !bytes.ContainsAny(b[start:], ".e") {
		b = append(b, ".0"...)
	}
	return b
}

// UnmarshalJSON is the inverse of MarshalJSON. As in SQLite, true and false
// are 1 and 0, and a whole number beyond 64 bits is a REAL.
func (v *Value) UnmarshalJSON(b []byte) error {
	if len(b) == 0 {
		return errJSONValue
	}
	switch b[0] {
	case 'n':
		*v = Value{}
	case 't':
		*v = Int(1)
	case 'f':
		*v = Int(0)
	case '"':
		text, err := jsontext.AppendUnquote(make([]byte, 0, 128), b)
		*v = Text(string(text))
		return err
	case '{':
		var blob jsonBlob
		if json.Unmarshal(b, &blob) != nil || blob.Blob == nil {
			return errJSONValue
		}
		*v = Blob(blob.Blob)
	default:
		return v.parseNumber(string(b))
	}
	return nil
}

func (v *Value) parseNumber(s string) error {
	if i, err := strconv.ParseInt(s, 10, 64); err == nil {
		*v = Int(i)
		return nil
	}
	f, err := strconv.ParseFloat(s, 64)
	if err != nil && !errors.Is(err, strconv.ErrRange) {
		return errJSONValue
	}
	*v = Real(f)
	return nil
}

var errJSONValue = errors.New(`a SQL value is null, a boolean, a number, a string or {"blob": "BASE64"}`)
