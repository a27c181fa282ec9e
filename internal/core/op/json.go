package op

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"strconv"
)

// jsonBlob is how JSON carries a BLOB: {"blob": "BASE64"}.
type jsonBlob struct {
	Blob []byte `json:"blob"`
}

// MarshalJSON keeps the value's type and every bit of it: an INTEGER has
// neither a point nor an exponent, and a REAL always has one.
func (v Value) MarshalJSON() ([]byte, error) {
	switch v.typ {
	case TypeInt:
		return strconv.AppendInt(nil, v.Int(), 10), nil
	case TypeReal:
		return realJSON(v.Real()), nil
	case TypeText:
		return json.Marshal(v.str)
	case TypeBlob:
		return json.Marshal(jsonBlob{append([]byte{}, v.str...)})
	}
	return []byte("null"), nil
}

// realJSON spells what JSON lacks as SQLite does. Only a query can yield these.
func realJSON(f float64) []byte {
	switch {
	case math.IsNaN(f):
		return []byte("null")
	case math.IsInf(f, 1):
		return []byte("9e999")
	case math.IsInf(f, -1):
		return []byte("-9e999")
	}
	b, _ := json.Marshal(f)
	if !bytes.ContainsAny(b, ".e") {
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
		*v = Text("")
		return cmp.Or(CheckJSONText(b), json.Unmarshal(b, &v.str))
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
