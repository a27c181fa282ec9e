package results

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestThePageShowsTheCommittedResults(t *testing.T) {
	const docs = "../../docs"
	files, err := Generate(docs)
	if err != nil {
		t.Fatal(err)
	}
	for path, want := range files {
		if got, _ := os.ReadFile(filepath.Join(docs, path)); !bytes.Equal(got, want) {
			t.Errorf("docs/%s is out of date: run go run ./lab/cmd/tidewatch-lab publish", path)
		}
	}
}

func TestAFigureThatMissesItsBarIsBold(t *testing.T) {
	results := set{
		"calm": {"cores": 0.5},
		"run":  {"ms": 1200.0, "calm_ms": 500.0, "cores": 0.7, "recover_s": "inf"},
		"runs": {"ms": 90.25, "worst": map[string]any{"ms": 1234567.0}},
	}
	for _, c := range []struct {
		row  Row
		bar  Bar
		want string
	}{
		{Row{Name: "run"}, most("ms", 1200), "1,200"},
		{Row{Name: "run"}, most("ms", 1000), "**1,200**"},
		{Row{Name: "run"}, least("ms", 2000), "**1,200**"},
		{Row{Name: "run"}, report("ms"), "1,200"},
		{Row{Name: "run"}, within("ms", 2, "calm_ms"), "**1,200**, against 1,000"},
		{Row{Name: "run"}, most("recover_s", 10), "**never**"},
		{Row{Name: "run"}, most("absent", 10), ""},
		{Row{Name: "run", Against: "calm"}, Bar{Field: "cores", Limit: 0.25, Plus: "cores"}, "0.7, against 0.75"},
		{Row{Name: "runs"}, most("ms", 100), "90.2 (1,234,567)"},
	} {
		if got := c.bar.cell(c.row, results); got != c.want {
			t.Errorf("%+v gives %q, want %q", c.bar, got, c.want)
		}
	}
}
