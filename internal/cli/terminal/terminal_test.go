package terminal

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

func TestLine(t *testing.T) {
	for in, want := range map[string]string{
		"Café 避難所 می\u200cروم":    "Café 避難所 می\u200cروم",
		"\x1b[2Jgone\r":           `\u001b[2Jgone\u000d`,
		"\u009b31m\x7f":           `\u009b31m\u007f`,
		"gym\u202edesolc":         `gym\u202edesolc`,
		"one\ntwo\tthree":         `one\ntwo\tthree`,
		"\x9b raw \U000e0041 tag": "\ufffd raw \\udb40\\udc41 tag",
	} {
		if got := Line(in); got != want {
			t.Errorf("Line(%q) = %q, want %q", in, got, want)
		}
	}
}

func FuzzEscape(f *testing.F) {
	f.Add("\x1b]0;title\a \u009b \U000e0041 \\u \xff")
	f.Fuzz(func(t *testing.T, s string) {
		if line := Line(s); !utf8.ValidString(line) || strings.ContainsFunc(line, unicode.IsControl) {
			t.Fatalf("Line(%q) = %q", s, line)
		}
		var plain, escaped string
		text, _ := json.Marshal(s)
		json.Unmarshal(text, &plain)
		if err := json.Unmarshal([]byte(Escape(string(text))), &escaped); err != nil || escaped != plain {
			t.Fatalf("as JSON, %q became %q (%v)", plain, escaped, err)
		}
	})
}

func TestTableAlignsWideCharacters(t *testing.T) {
	table := NewTable("name", "beds")
	table.Add("避難所", "120")
	table.Add("a\nb", "7")
	var got strings.Builder
	table.Print(&got, "")
	if want := "name    beds\n------  ----\n避難所  120\na\\nb    7\n"; got.String() != want {
		t.Errorf("got\n%swant\n%s", got.String(), want)
	}
}

func TestProgress(t *testing.T) {
	if got, want := Progress(Count(3_000_012, "operation"), 0.25, 89.2), "[######                  ]  25%  3,000,012 operations, 1m30s left"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
