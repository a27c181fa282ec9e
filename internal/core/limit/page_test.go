package limit

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// This saves editing the file by hand. It is off because the test would then accept any change. Set it after a
// deliberate change, and read the diff. It has no gain to measure. See journal/small-switches.md.
var update = flag.Bool("update", false, "rewrite the tables of limits in docs/protocol/limits.md")

const (
	page  = "../../../docs/protocol/limits.md"
	begin = "<!-- From here to the end mark, `go test ./internal/core/limit -update` writes this page. -->\n"
	end   = "<!-- end mark -->\n"
)

// TestProtocolPageListsEveryLimit fails when a limit is missing from the page, or
// has another value there.
func TestProtocolPageListsEveryLimit(t *testing.T) {
	text, err := os.ReadFile(page)
	before, rest, _ := strings.Cut(string(text), begin)
	listed, after, found := strings.Cut(rest, end)
	if err != nil || !found {
		t.Fatalf("%s has no place for the tables: %v", page, err)
	}
	want := tables(t)
	if *update {
		if err := os.WriteFile(page, []byte(before+begin+want+end+after), 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	for line := range strings.Lines(want) {
		if !strings.Contains(listed, line) {
			t.Errorf("missing: %s", line)
		}
	}
	if listed != want {
		t.Errorf("%s is out of date: run go test ./internal/core/limit -update", page)
	}
}

func tables(t *testing.T) string {
	files, _ := filepath.Glob("*.go")
	files = slices.DeleteFunc(files, func(name string) bool { return name == "protocol.go" || strings.HasSuffix(name, "_test.go") })
	const header = "\n| name | value | what it bounds |\n| --- | --- | --- |\n"
	text := "\n## Protocol limits\n" + header + rows(t, "protocol.go") + "\n## Local quotas\n" + header
	for _, name := range files {
		text += rows(t, name)
	}
	return text + "\n"
}

// rows has a heading for each block in a file, and a row for each name in that.
func rows(t *testing.T, name string) string {
	file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ParseComments)
	if err != nil {
		t.Fatal(err)
	}
	var b strings.Builder
	for _, decl := range file.Decls {
		block, ok := decl.(*ast.GenDecl)
		if !ok || block.Tok != token.CONST && block.Tok != token.VAR {
			continue
		}
		var doc *ast.CommentGroup // of a name that is declared by itself
		if !block.Lparen.IsValid() {
			doc = block.Doc
		} else if title, more, _ := strings.Cut(words(block.Doc), ". "); title != "" {
			fmt.Fprintf(&b, "| **%s** | | %s |\n", strings.TrimSuffix(title, "."), more)
		}
		for _, spec := range block.Specs {
			spec := spec.(*ast.ValueSpec)
			for i, name := range spec.Names {
				fmt.Fprintf(&b, "| `%s` | %s | %s |\n", name, value(name.Name, spec.Values[i]), words(doc, spec.Doc, spec.Comment))
			}
		}
	}
	return b.String()
}

func words(comments ...*ast.CommentGroup) string {
	var all []string
	for _, c := range comments {
		all = append(all, strings.Fields(c.Text())...)
	}
	return strings.Join(all, " ")
}

var (
	shift = regexp.MustCompile(`(\d+) ?<< ?(\d+)`)
	units = strings.NewReplacer("_", ",", " * time.Millisecond", " ms", " * time.Second", " s", " * time.Minute", " min",
		" * time.Hour", " h", "time.Second", "1 s", "time.Minute", "1 min", "time.Hour", "1 h", "math.MaxInt64", "2^63 − 1",
		"time.Millisecond", "1 ms", " / turn.Slowness", ", or 1/8 of that in a browser", " / (turn.Slowness * turn.Slowness)", ", or 1/64 of that in a browser")
)

// value spells a limit for people.
func value(name string, e ast.Expr) string {
	if rate, ok := e.(*ast.CompositeLit); ok {
		return value(name, rate.Elts[0]) + ", then " + value(name, rate.Elts[1]) + " a second"
	}
	return units.Replace(shift.ReplaceAllStringFunc(types.ExprString(e), func(s string) string {
		parts := shift.FindStringSubmatch(s)
		n, _ := strconv.Atoi(parts[1])
		by, _ := strconv.Atoi(parts[2])
		n <<= by
		switch {
		case strings.Contains(name, "Bytes") && n >= 1<<20:
			return fmt.Sprint(float64(n)/(1<<20), " MiB")
		case strings.Contains(name, "Bytes"):
			return fmt.Sprint(float64(n)/(1<<10), " KiB")
		}
		return fmt.Sprint(n)
	}))
}
