//go:build linux

package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"tidewatch.example/tidewatch/lab/check"
)

// A Result is a benchmark's named fields, in order. A float64 is a figure that
// was measured; anything else is a setting, a count or a detail.
type Result struct {
	names  []string
	values map[string]any
}

// Set adds a field, or replaces its value.
func (r *Result) Set(name string, value any) {
	if r.values == nil {
		r.values = map[string]any{}
	}
	if _, ok := r.values[name]; !ok {
		r.names = append(r.names, name)
	}
	r.values[name] = value
}

// Get is a field's value, or nil.
func (r *Result) Get(name string) any { return r.values[name] }

// Judge sets "ok", and lists the problems if there are any.
func (r *Result) Judge(problems check.Problems) *Result {
	if problems.Count > 0 {
		r.Set("problems", problems.First)
		r.Set("problem_count", problems.Count)
	}
	r.Set("ok", problems.Count == 0)
	return r
}

// OK reports whether every answer was right.
func (r *Result) OK() bool { return r.Get("ok") == true }

// MarshalJSON writes one line.
func (r *Result) MarshalJSON() ([]byte, error) {
	b := []byte{'{'}
	for i, name := range r.names {
		text, err := encode(r.values[name])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		if i > 0 {
			b = append(b, ',')
		}
		b = fmt.Appendf(b, "%q:%s", name, text)
	}
	return append(b, '}'), nil
}

func encode(value any) ([]byte, error) {
	if f, ok := value.(float64); ok {
		value = figure(f)
	}
	return json.Marshal(value)
}

// A figure is rounded in JSON. That has no infinity, so it is the string "inf",
// which no comparison with a bar takes for a small number, as it might null.
type figure float64

func (f figure) MarshalJSON() ([]byte, error) {
	switch {
	case math.IsNaN(float64(f)):
		return []byte("null"), nil
	case math.IsInf(float64(f), 0):
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(f)*100)/100, 'f', -1, 64), nil
}

// Save writes the result as JSON, with a field on each line.
func (r *Result) Save(path string) error {
	var lines []string
	for _, name := range r.names {
		text, err := encode(r.values[name])
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		lines = append(lines, fmt.Sprintf("%q: %s", name, text))
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, []byte("{\n"+strings.Join(lines, ",\n")+"\n}\n"), 0o644)
}

// onlyInJSON lists the fields that are too long to print for people.
var onlyInJSON = []string{"runs", "p50_by_second_ms", "p99_by_second_ms", "machines_by_minute", "mean_metrics"}

// Print writes a field a line, for people. A list of structs becomes a table.
func (r *Result) Print(w io.Writer) {
	for _, name := range r.names {
		if slices.Contains(onlyInJSON, name) {
			continue
		}
		if list := reflect.ValueOf(r.values[name]); list.Kind() == reflect.Slice && list.Type().Elem().Kind() == reflect.Struct {
			fmt.Fprintln(w, name)
			printTable(w, list)
			continue
		}
		text, _ := encode(r.values[name])
		fmt.Fprintf(w, "%-28s %s\n", name, text)
	}
}

// printTable has a row for each struct, and a column for each field that has a name in JSON.
func printTable(w io.Writer, list reflect.Value) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	columns := slices.DeleteFunc(reflect.VisibleFields(list.Type().Elem()), func(f reflect.StructField) bool { return f.Tag == "" })
	for _, column := range columns {
		fmt.Fprint(table, column.Tag.Get("json"), "\t")
	}
	fmt.Fprintln(table)
	for row := range list.Len() {
		for _, column := range columns {
			text, _ := encode(list.Index(row).FieldByIndex(column.Index).Interface())
			fmt.Fprintf(table, "%s\t", text)
		}
		fmt.Fprintln(table)
	}
}

// moreIsBetter lists the figures whose worst is their least.
var moreIsBetter = []string{"rate_reached", "join_ops_per_s", "calls_per_s", "machine_idle_percent"}

// Combine gives the median of each figure (the worse of the middle two, of an
// even number), with the worst under "worst" and everything under "runs".
func Combine(runs []*Result) *Result {
	if len(runs) == 1 {
		return runs[0]
	}
	all, worst := new(Result), new(Result)
	for _, name := range runs[0].names {
		var figures []float64
		same := true
		for _, run := range runs {
			if f, ok := run.Get(name).(float64); ok {
				figures = append(figures, f)
			}
			same = same && fmt.Sprint(run.Get(name)) == fmt.Sprint(runs[0].Get(name))
		}
		slices.Sort(figures)
		if slices.Contains(moreIsBetter, name) {
			slices.Reverse(figures)
		}
		if len(figures) > 0 {
			all.Set(name, figures[len(figures)/2])
			worst.Set(name, figures[len(figures)-1])
		} else if name != "ok" && (same || name == "seed") {
			all.Set(name, runs[0].Get(name))
		}
	}
	if failed := slices.IndexFunc(runs, func(r *Result) bool { return r.Get("problems") != nil }); failed >= 0 {
		all.Set("problems", runs[failed].Get("problems"))
	}
	all.Set("worst", worst)
	all.Set("runs", runs)
	all.Set("ok", !slices.ContainsFunc(runs, func(r *Result) bool { return !r.OK() }))
	return all
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
func megabytes(bytes int64) float64        { return float64(bytes) / 1e6 }

// never is the time that something took which did not happen.
const never time.Duration = math.MaxInt64

// inSeconds is infinite for never.
func inSeconds(d time.Duration) float64 {
	if d == never {
		return math.Inf(1)
	}
	return d.Seconds()
}
