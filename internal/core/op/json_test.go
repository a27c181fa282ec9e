package op

import (
	"encoding/json"
	"math"
	"testing"
)

func TestValueJSON(t *testing.T) {
	for text, want := range map[string]Value{
		`null`:                 {},
		`9007199254740993`:     Int(1<<53 + 1),
		`-9223372036854775808`: Int(math.MinInt64),
		`1.0`:                  Real(1),
		`1e+21`:                Real(1e21),
		`9e999`:                Real(math.Inf(1)),
		`"a\"b"`:               Text(`a"b`),
		`{"blob":"AAE="}`:      Blob([]byte{0, 1}),
		`{"blob":""}`:          Blob(nil),
	} {
		var got Value
		if err := json.Unmarshal([]byte(text), &got); err != nil || got != want {
			t.Errorf("%s reads as %v, %v", text, got, err)
		}
		if b, err := json.Marshal(want); err != nil || string(b) != text {
			t.Errorf("%v is written %s, %v; want %s", want, b, err, text)
		}
	}
	for _, text := range []string{`[]`, `{}`, `{"blob":"!"}`, `{"blob":null}`} {
		if json.Unmarshal([]byte(text), new(Value)) == nil {
			t.Errorf("%s is taken for a value", text)
		}
	}
}

func FuzzValueJSON(f *testing.F) {
	for _, seed := range []string{`1`, `-0.0`, `1e400`, `true`, `"\ud800"`, `{"blob":"AA=="}`, `18446744073709551616`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var v, again Value
		if json.Unmarshal(b, &v) != nil {
			return
		}
		text, err := json.Marshal(v)
		if err != nil || json.Unmarshal(text, &again) != nil || again != v {
			t.Fatalf("%s reads as %v, is written %s (%v), and reads back as %v", b, v, text, err, again)
		}
	})
}
