package tidewatch_test

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/long"
)

// A layer is a package's place in the two tables of ARCHITECTURE.md.
type layer struct {
	row     int
	product bool // in the first table
}

func TestImportsFollowTheArchitecture(t *testing.T) {
	const module = "tidewatch.example/tidewatch"
	layers := readLayers(t)
	layerOf := func(pkg string) layer {
		name := strings.TrimPrefix(strings.TrimPrefix(pkg, module+"/"), "internal/")
		if pkg == module {
			name = "tidewatch"
		}
		for ; name != "."; name = path.Dir(name) {
			if l, ok := layers[name]; ok {
				return l
			}
		}
		t.Fatalf("ARCHITECTURE.md does not list %s", pkg)
		return layer{}
	}
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	if err != nil || !strings.Contains(string(out), module+"/cmd/tidewatch ") {
		t.Fatalf("listing the imports: %v\n%s", err, out)
	}
	for line := range strings.Lines(string(out)) {
		fields := strings.Fields(line)
		pkg, from := fields[0], layerOf(fields[0])
		for _, imported := range fields[1:] {
			if !from.product || !strings.HasPrefix(imported, module) {
				continue
			}
			if to := layerOf(imported); !to.product {
				t.Errorf("%s links %s into the product", pkg, imported)
			} else if to.row < from.row {
				t.Errorf("%s imports %s, which is above it", pkg, imported)
			}
		}
	}
}

// These two types are within reach of most of the code, so each new job is tempted to become a method.
func TestNodeAndLedgerStaySmall(t *testing.T) {
	for _, c := range []struct {
		dir, name string
		most      int
	}{
		{"internal/node", "Node", 150},
		{"internal/core/ledger", "Ledger", 170},
	} {
		if count := countMethods(c.dir, c.name); count == 0 {
			t.Errorf("%s has no type %s with methods", c.dir, c.name)
		} else if count > c.most {
			t.Errorf("%s has %d methods, and may have %d: give a job to a type that owns its state", c.name, count, c.most)
		}
	}
}

// countMethods counts the methods that a package declares on a type, outside its tests.
func countMethods(dir, typeName string) (count int) {
	for _, file := range must(filepath.Glob(filepath.Join(dir, "*.go"))) {
		if strings.HasSuffix(file, "_test.go") {
			continue
		}
		for _, decl := range must(parser.ParseFile(token.NewFileSet(), file, nil, parser.SkipObjectResolution)).Decls {
			f, isFunc := decl.(*ast.FuncDecl)
			if isFunc && f.Recv != nil && strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*") == typeName {
				count++
			}
		}
	}
	return count
}

// What is valid, which rows show and the hashes must be the same under every release of Go
// and of SQLite, and on every processor. The next three tests hold the code to that.
func TestTheCoreDoesNotLinkSQLite(t *testing.T) {
	linked := string(must(exec.Command("go", "list", "-deps", "./internal/core/...").Output()))
	if !strings.Contains(linked, "core/schema") || strings.Contains(linked, "sqlite") {
		t.Errorf("the core links these packages:\n%s", linked)
	}
}

func TestNoVerdictUsesUnicodeTablesOrInexactMath(t *testing.T) {
	varying := regexp.MustCompile(`"unicode"\n|"golang.org/x/text|\(\?i\)|\\[pP][{A-Z]|` +
		`\b(strings|bytes)\.(ToLower|ToUpper|ToTitle|Title|EqualFold|TrimSpace)\(|\b(strings|bytes)\.Fields\([a-z]|` +
		`\bmath\.(FMA|Pow|Exp|Log|Sin|Cos|Tan)`)
	list := exec.Command("go", "list", "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`, "./internal/core/...", "./internal/store/tables")
	for file := range strings.Lines(string(must(list.Output()))) {
		file = strings.TrimSpace(file)
		if found := varying.Find(must(os.ReadFile(file))); found != nil {
			t.Errorf("%s uses %s", file, found)
		}
	}
}

// For arm64, Go turns x*y + z into one instruction, which rounds once where amd64 rounds twice.
func TestTheCoreFusesNoFloats(t *testing.T) {
	long.Test(t)
	build := exec.Command("go", "build", "-gcflags=-S", "./internal/core/...")
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOARCH=arm64")
	assembly, err := build.CombinedOutput()
	if err != nil || !bytes.Contains(assembly, []byte("\tFADDD\t")) {
		t.Fatalf("compiling for arm64 gave no arithmetic on floats: %v\n%.2000s", err, assembly)
	}
	fused := regexp.MustCompile(`\tFN?M(ADD|SUB)[SD]\t`)
	for line := range bytes.Lines(assembly) {
		if bytes.Contains(line, []byte("\tF")) && fused.Match(line) {
			t.Errorf("convert the product with float64(), so that it is rounded first: %s", line)
		}
	}
}

func readLayers(t *testing.T) map[string]layer {
	page, err := os.ReadFile("ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	quoted := regexp.MustCompile("`([^`]+)`")
	layers := map[string]layer{}
	tables := 0
	for row, line := range strings.Split(string(page), "\n") {
		if strings.HasPrefix(line, "| package |") {
			tables++
		}
		if !strings.HasPrefix(line, "| `") {
			continue
		}
		for _, name := range quoted.FindAllStringSubmatch(strings.Split(line, "|")[1], -1) {
			layers[name[1]] = layer{row: row, product: tables == 1}
		}
	}
	return layers
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
