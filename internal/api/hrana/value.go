package hrana

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A value is a SQL value in the protocol's JSON, where an integer is a string so
// that JavaScript keeps all its bits.
type value op.Value

// A row is such values in an answer.
type row []op.Value

func (r row) MarshalJSONTo(e *jsontext.Encoder) error {
	b := append(e.AvailableBuffer(), '[')
	for i, v := range r {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(appendFields(append(b, `{"type":`...), v), '}')
	}
	return e.WriteValue(append(b, ']'))
}

// appendFields appends a value's type, and the field that follows it.
func appendFields(b []byte, v op.Value) []byte {
	switch v.Type() {
	case op.TypeInt:
		return append(v.AppendJSON(append(b, `"integer","value":"`...)), '"')
	case op.TypeReal:
		return v.AppendJSON(append(b, `"float","value":`...))
	case op.TypeText:
		return v.AppendJSON(append(b, `"text","value":`...))
	case op.TypeBlob:
		return append(base64.RawStdEncoding.AppendEncode(append(b, `"blob","base64":"`...), []byte(v.Text())), '"')
	}
	return append(b, `"null"`...)
}

func (v *value) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	var in spelling
	if err := json.UnmarshalDecode(d, &in); err != nil {
		return err
	}
	read, err := in.read()
	*v = value(read)
	return err
}

// A spelling is the fields of a value, which may come in any order.
type spelling struct {
	Type   string         `json:"type"`
	Value  jsontext.Value `json:"value"`
	Base64 string         `json:"base64"`
}

func (in *spelling) read() (v op.Value, _ error) {
	switch in.Type {
	case "null":
		return v, nil
	case "integer":
		i, err := strconv.ParseInt(strings.Trim(string(in.Value), `"`), 10, 64)
		return op.Int(i), err
	case "float":
		f, err := strconv.ParseFloat(string(in.Value), 64)
		return op.Real(f), err
	case "text":
		if in.Value.Kind() != '"' {
			return v, errors.New("the value of a text must be a string")
		}
		err := v.UnmarshalJSON(in.Value)
		return v, err
	case "blob":
		blob, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(in.Base64, "="))
		return op.Blob(blob), err
	}
	return v, fmt.Errorf("there is no value of the type %.40q", in.Type)
}
