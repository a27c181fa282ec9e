package hrana

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"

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

// UnmarshalJSONFrom takes the fields in any order. It reads them itself, since reflection took a tenth of the time of an insert.
func (v *value) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	opening, err := d.ReadToken()
	if err != nil || opening.Kind() != '{' {
		return cmp.Or(err, errors.New("a value must be an object"))
	}
	kind, plain, encoded := make([]byte, 0, 16), make([]byte, 0, 128), []byte(nil)
	for d.PeekKind() != '}' {
		name, err := d.ReadToken()
		if err != nil {
			return err
		}
		field := name.String()
		raw, err := d.ReadValue()
		switch {
		case err != nil || raw.Kind() == 'n':
		case field == "type":
			kind, err = jsontext.AppendUnquote(kind[:0], raw)
		case field == "value":
			plain = append(plain[:0], raw...)
		case field == "base64":
			encoded, err = jsontext.AppendUnquote(nil, raw)
		}
		if err != nil {
			return err
		}
	}
	if _, err := d.ReadToken(); err != nil {
		return err
	}
	read, err := valueOf(kind, plain, encoded)
	*v = value(read)
	return err
}

// valueOf takes a value's type, the JSON of its field "value", and its field "base64".
func valueOf(kind, plain, encoded []byte) (v op.Value, _ error) {
	switch string(kind) {
	case "null":
		return v, nil
	case "integer":
		i, err := strconv.ParseInt(string(bytes.Trim(plain, `"`)), 10, 64)
		return op.Int(i), err
	case "float":
		f, err := strconv.ParseFloat(string(plain), 64)
		return op.Real(f), err
	case "text":
		if !bytes.HasPrefix(plain, []byte{'"'}) {
			return v, errors.New("the value of a text must be a string")
		}
		text, err := jsontext.AppendUnquote(make([]byte, 0, 128), plain)
		return op.Text(string(text)), err
	case "blob":
		blob, err := base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(encoded, "="))
		return op.Blob(blob), err
	}
	return v, fmt.Errorf("there is no value of the type %.40q", string(kind))
}
