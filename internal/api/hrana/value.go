package hrana

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A value is a SQL value in the protocol's JSON, where an integer is a string so
// that JavaScript keeps all its bits.
type value struct{ op.Value }

func valuesOf(row []op.Value) []value {
	values := make([]value, len(row))
	for i, v := range row {
		values[i].Value = v
	}
	return values
}

func (v value) MarshalJSON() ([]byte, error) {
	switch v.Type() {
	case op.TypeNull:
		return []byte(`{"type":"null"}`), nil
	case op.TypeInt:
		return fmt.Appendf(nil, `{"type":"integer","value":"%d"}`, v.Int()), nil
	case op.TypeBlob:
		return fmt.Appendf(nil, `{"type":"blob","base64":"%s"}`, base64.RawStdEncoding.EncodeToString([]byte(v.Text()))), nil
	}
	kind := "text"
	if v.Type() == op.TypeReal {
		kind = "float"
	}
	plain, err := v.Value.MarshalJSON()
	return fmt.Appendf(nil, `{"type":"%s","value":%s}`, kind, plain), err
}

func (v *value) UnmarshalJSON(b []byte) error {
	var in struct {
		Type   string          `json:"type"`
		Value  json.RawMessage `json:"value"`
		Base64 string          `json:"base64"`
	}
	if err := json.Unmarshal(b, &in); err != nil {
		return err
	}
	switch in.Type {
	case "null":
		v.Value = op.Value{}
		return nil
	case "integer":
		i, err := strconv.ParseInt(strings.Trim(string(in.Value), `"`), 10, 64)
		v.Value = op.Int(i)
		return err
	case "float":
		f, err := strconv.ParseFloat(string(in.Value), 64)
		v.Value = op.Real(f)
		return err
	case "text":
		var text string
		err := json.Unmarshal(in.Value, &text)
		v.Value = op.Text(text)
		return err
	case "blob":
		blob, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(in.Base64, "="))
		v.Value = op.Blob(blob)
		return err
	}
	return fmt.Errorf("there is no value of the type %.40q", in.Type)
}
