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
	run := saved{"ms": 1200.0, "calm_ms": 500.0, "recover_s": "inf"}
	runs := saved{"ms": 90.25, "worst": map[string]any{"ms": 1234567.0}}
	baseline := saved{"ms": 2000.0}
	for _, c := range []struct {
		result      saved
		bar         Bar
		limit, cell string
	}{
		{run, most("ms", 1200), "≤ 1,200", "1,200"},
		{run, most("ms", 1000), "≤ 1,000", "**1,200**"},
		{run, report("ms"), "", "1,200"},
		{run, within("ms", 2, "calm_ms"), "≤ 2 × `calm_ms` = 1,000", "**1,200**"},
		{run, ofBaseline("ms", 0.5), "≤ 0.5 × baseline = 1,000", "**1,200**"},
		{run, ofBaseline("calm_ms", 0.5), "≤ 0.5 × baseline", "500"},
		{run, Bar{Field: "ms", Limit: 3, AtLeast: true, OfBaseline: true}, "≥ 3 × baseline = 6,000", "**1,200**"},
		{run, most("recover_s", 10), "≤ 10", "**never**"},
		{run, most("absent", 10), "≤ 10", ""},
		{runs, most("ms", 100), "≤ 100", "90.2 (**1,234,567**)"},
	} {
		limit, cell := c.bar.describe(c.result, baseline), c.bar.cell(c.result, baseline)
		if limit != c.limit || cell != c.cell {
			t.Errorf("%+v gives %q and %q, want %q and %q", c.bar, limit, cell, c.limit, c.cell)
		}
	}
}
