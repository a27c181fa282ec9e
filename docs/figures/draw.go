//go:build ignore

// Draw makes this folder's charts from field.csv. Run it here, with "go run draw.go".
package main

import (
	"cmp"
	"encoding/csv"
	"log"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"

	"tidewatch.example/tidewatch/lab/plot"
)

// A run is a row of field.csv, by column name.
type run map[string]string

// A series is the runs that have the given values.
type series struct {
	name  string
	where run
}

// A measure is a column to plot. Values above its ceiling would flatten the rest, and become crosses.
type measure struct {
	file, column, title, unit string
	ceiling                   float64
}

var (
	measures = []measure{
		{"p99", "p99_ms", "p99 from write to read (× is over 10 s)", "ms", 10000},
		{"cpu", "cpu_us_per_op", "CPU an operation, on each replica", "µs", math.Inf(1)},
	}
	byRate = []series{
		{"this version", run{"version": "new", "nodes": "100", "flags": "--liars 0"}},
		{"baseline", run{"version": "baseline", "nodes": "100", "flags": "--liars 0"}},
	}
	byNodes = []series{
		{"2,000 writes/s", run{"version": "new", "rate": "2000", "flags": "--liars 0"}},
		{"100 writes/s", run{"version": "new", "rate": "100", "flags": "--history 5000"}},
	}
)

func main() {
	runs := read("field.csv")
	for _, m := range measures {
		draw(runs, m, "rate", "writes a second, on 100 replicas", byRate)
		draw(runs, m, "nodes", "replicas, all on one 32-core machine", byNodes)
	}
}

func read(name string) (runs []run) {
	file, err := os.Open(name)
	check(err)
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	check(err)
	for _, row := range rows[1:] {
		r := run{}
		for i, column := range rows[0] {
			r[column] = row[i]
		}
		runs = append(runs, r)
	}
	return runs
}

func draw(runs []run, m measure, x, label string, all []series) {
	chart := plot.Chart{Title: m.title, X: label, Y: m.unit}
	for _, s := range all {
		chart.Lines = append(chart.Lines, s.line(runs, x, m))
	}
	check(os.WriteFile(m.file+"-by-"+x+".svg", chart.SVG(), 0o644))
}

// line has the median of the runs at each x.
func (s series) line(runs []run, x string, m measure) plot.Line {
	at := map[float64][]float64{}
	for _, r := range runs {
		// A run that failed did only part of the work, so its cost an operation means nothing.
		if s.has(r) && (r["ok"] == "true" || m.column == "p99_ms") {
			at[r.number(x)] = append(at[r.number(x)], r.number(m.column))
		}
	}
	line := plot.Line{Name: s.name}
	for _, x := range slices.Sorted(maps.Keys(at)) {
		y := slices.Sorted(slices.Values(at[x]))[len(at[x])/2]
		if y > m.ceiling {
			y = math.Inf(1)
		}
		line.Points = append(line.Points, plot.Point{X: x, Y: y})
	}
	return line
}

func (s series) has(r run) bool {
	for column, value := range s.where {
		if r[column] != value {
			return false
		}
	}
	return true
}

// number is infinite for a run that gave no figure.
func (r run) number(column string) float64 {
	v, err := strconv.ParseFloat(cmp.Or(r[column], "inf"), 64)
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
