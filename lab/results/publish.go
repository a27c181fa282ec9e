package results

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/lab/plot"
)

// A saved is a result as the lab saved it. It is nil for a run that has not been made.
type saved map[string]any

// number is NaN if the field is missing.
func (s saved) number(field string) float64 {
	switch v := s[field].(type) {
	case float64:
		return v
	case string:
		return math.Inf(1) // the only figure that is saved as text
	}
	return math.NaN()
}

// runs is how many runs the result is the median of.
func (s saved) runs() int {
	runs, _ := s["runs"].([]any)
	return max(1, len(runs))
}

// A set is the results in one folder, by row.
type set map[string]saved

func readSet(dir string) (set, error) {
	results := set{}
	for _, row := range Rows {
		path := filepath.Join(dir, row.Name+".json")
		text, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		var result saved
		if err == nil {
			err = json.Unmarshal(text, &result)
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		results[row.Name] = result
	}
	return results, nil
}

// The table lies between these lines of the page.
const (
	page        = "benchmarks.md"
	tableBegins = "<!-- The table is generated: tidewatch-lab publish -->\n"
	tableEnds   = "<!-- End of the table -->\n"
)

// Generate returns what the page and its charts should be, by their paths within the
// docs folder. It reads the results there, in results/ and results/baseline/.
func Generate(docs string) (map[string][]byte, error) {
	now, err1 := readSet(filepath.Join(docs, "results"))
	baseline, err2 := readSet(filepath.Join(docs, "results", "baseline"))
	text, err3 := os.ReadFile(filepath.Join(docs, page))
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	before, rest, ok1 := strings.Cut(string(text), tableBegins)
	_, after, ok2 := strings.Cut(rest, tableEnds)
	if !ok1 || !ok2 {
		return nil, fmt.Errorf("%s lacks the lines that mark its table", page)
	}
	files := map[string][]byte{}
	generated := table(now, baseline)
	for _, row := range Rows {
		if chart := row.chart(now[row.Name], baseline[row.Name]); chart != nil {
			path := "figures/" + row.Name + ".svg"
			files[path] = chart.SVG()
			generated += fmt.Sprintf("\n![%s](%s)\n", row.Title, path)
		}
	}
	files[page] = []byte(before + tableBegins + "\n" + generated + "\n" + tableEnds + after)
	return files, nil
}

// Publish writes what Generate returns.
func Publish(docs string) error {
	files, err := Generate(docs)
	if err != nil {
		return err
	}
	err = os.MkdirAll(filepath.Join(docs, "figures"), 0o755)
	for _, path := range slices.Sorted(maps.Keys(files)) {
		err = errors.Join(err, os.WriteFile(filepath.Join(docs, path), files[path], 0o644))
	}
	return err
}

// table sets the results beside the baseline's.
func table(now, baseline set) string {
	var b strings.Builder
	b.WriteString("| run | figure | bar | result | baseline |\n| --- | --- | --- | --- | --- |\n")
	var unmeasured []string
	for _, row := range Rows {
		result, old := now[row.Name], baseline[row.Name]
		if result == nil {
			unmeasured = append(unmeasured, "`"+cmp.Or(row.Args, row.Name)+"`")
			continue
		}
		title := row.Title
		if row.Args != "" {
			title += ": `" + row.Args + "`"
		}
		fmt.Fprintf(&b, "| %s | | | %s | %s |\n", title, origin(result), origin(old))
		for _, bar := range row.Bars {
			fmt.Fprintf(&b, "| | `%s` | %s | %s | %s |\n",
				bar.Field, bar.describe(result, old), bar.cell(result, old), report(bar.Field).cell(old, nil))
		}
	}
	if len(unmeasured) > 0 {
		fmt.Fprintf(&b, "\nNot run: %s.\n", strings.Join(unmeasured, ", "))
	}
	return b.String()
}

// origin says where a result comes from, what was noted of its conditions, and whether its answers were right.
func origin(s saved) string {
	if s == nil {
		return "not run"
	}
	text := fmt.Sprint(s["commit"], ", one run")
	if s.runs() > 1 {
		text = fmt.Sprint(s["commit"], ", ", s.runs(), " runs")
	}
	if note, ok := s["note"].(string); ok {
		text += ", " + note
	}
	if s["ok"] != true {
		text += ", **not `ok`**"
	}
	return text
}

// limit is the bar's number. It is NaN if there is none, or if it depends on a missing figure.
func (b Bar) limit(result, baseline saved) float64 {
	switch {
	case b.Limit == 0:
		return math.NaN()
	case b.OfBaseline:
		return b.Limit * baseline.number(b.Field)
	case b.Times != "":
		return b.Limit * result.number(b.Times)
	}
	return b.Limit
}

// describe gives the limit, and what it was reckoned from.
func (b Bar) describe(result, baseline saved) string {
	if b.Limit == 0 {
		return ""
	}
	text := "≤ " + spell(b.Limit)
	if b.AtLeast {
		text = "≥ " + spell(b.Limit)
	}
	switch {
	case b.OfBaseline:
		text += " × baseline"
	case b.Times != "":
		text += " × `" + b.Times + "`"
	default:
		return text
	}
	if limit := b.limit(result, baseline); !math.IsNaN(limit) {
		text += " = " + spell(limit)
	}
	return text
}

// cell is the figure, with the worst of several runs in brackets. Each is bold if it misses the bar.
func (b Bar) cell(result, baseline saved) string {
	if math.IsNaN(result.number(b.Field)) {
		return ""
	}
	limit := b.limit(result, baseline)
	judged := func(s saved) string {
		value := s.number(b.Field)
		if b.AtLeast && value < limit || !b.AtLeast && value > limit {
			return "**" + spell(value) + "**"
		}
		return spell(value)
	}
	if worst, ok := result["worst"].(map[string]any); ok {
		return judged(result) + " (" + judged(worst) + ")"
	}
	return judged(result)
}

// spell gives three significant digits, or every digit before the point, with commas.
func spell(v float64) string {
	switch {
	case math.IsInf(v, 0):
		return "never"
	case math.Abs(v) < 100:
		return strconv.FormatFloat(v, 'g', 3, 64)
	}
	digits := strconv.FormatFloat(v, 'f', 0, 64)
	for i := len(digits) - 3; i > 0 && digits[i-1] != '-'; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

// charted lists the rows whose course over time is worth a picture.
var charted = []string{"field-1000", "field-1000-faults"}

// chart draws the p99 over time, or is nil.
func (row Row) chart(now, baseline saved) *plot.Chart {
	if !slices.Contains(charted, row.Name) {
		return nil
	}
	chart := &plot.Chart{Title: row.Title, X: "seconds into the run", Y: "p99, s"}
	for i, result := range []saved{now, baseline} {
		if runs, ok := result["runs"].([]any); ok {
			result, _ = runs[0].(map[string]any)
		}
		windows, _ := result["timeline"].([]any)
		line := plot.Line{Name: []string{"result", "baseline"}[i]}
		for _, w := range windows {
			window, _ := w.(map[string]any)
			line.Points = append(line.Points, plot.Point{X: saved(window).number("from_s"), Y: saved(window).number("p99_ms") / 1000})
		}
		if len(line.Points) > 0 {
			chart.Lines = append(chart.Lines, line)
		}
	}
	if len(chart.Lines) == 0 {
		return nil
	}
	return chart
}
