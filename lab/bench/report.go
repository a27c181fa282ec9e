//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/load"
	"tidewatch.example/tidewatch/lab/plot"
)

// Report merges the records under some folders, checks every answer, and draws the
// run into out. If the network was partitioned from outside the lab, cut and healed say when.
func Report(ctx context.Context, dirs []string, cache, out string, cut, healed time.Time) (*Result, error) {
	records, err := readRecords(dirs)
	if err != nil {
		return nil, err
	}
	past, err := history.Get(ctx, cache, records[0].Common.History)
	if err != nil {
		return nil, err
	}
	if past.DB() != records[0].DB {
		return nil, errors.New("the records start from another history: report with the build that made them")
	}
	s, err := Summarize(past, records)
	if err != nil {
		return nil, err
	}
	if !cut.IsZero() {
		s.Partition = load.Period{From: cut.Sub(records[0].Start), To: healed.Sub(records[0].Start)}
		if !s.measured().Has(s.Partition.From) || s.Partition.Length() <= 0 {
			return nil, fmt.Errorf("--partition must begin within the run, which started at %d, and end later", records[0].Start.Unix())
		}
	}
	return s.Result(), s.draw(out)
}

func (s *Summary) draw(dir string) error {
	l := s.latencies(s.measured(), steady, steady)
	title := fmt.Sprintf("Due to readable elsewhere: %d replicas, %g writes/s", s.Nodes, s.Rate)
	overTime := plot.Chart{Title: title, X: "seconds into the run", Y: "ms"}
	for _, q := range []float64{0.5, 0.99, 0.999} {
		line := plot.Line{Name: fmt.Sprintf("p%g", 100*q)}
		for second, h := range l.BySecond {
			line.Points = append(line.Points, plot.Point{X: s.Warmup.Seconds() + float64(second) + 0.5, Y: h.Quantile(q)})
		}
		overTime.Lines = append(overTime.Lines, line)
	}

	// The x axis counts nines, which spreads out the tail.
	distribution := plot.Chart{Title: title, X: "percentile of (write, replica) pairs", Y: "ms",
		XLabel: func(nines float64) string { return fmt.Sprintf("%.6g", 100-100*math.Pow(10, -nines)) }}
	curve := func(name string, h *Histogram) {
		line := plot.Line{Name: name}
		for i := range 251 {
			nines := float64(i) / 50
			line.Points = append(line.Points, plot.Point{X: nines, Y: h.Quantile(1 - math.Pow(10, -nines))})
		}
		distribution.Lines = append(distribution.Lines, line)
	}
	curve("stayed up", &l.All)
	if s.count(steady) < len(s.replicas) {
		curve("all", &s.latencies(s.measured(), anyReplica, anyReplica).All)
	}

	charts := s.course().charts()
	charts["latency-over-time"], charts["latency-distribution"] = overTime, distribution
	err := os.MkdirAll(dir, 0o755)
	for name, chart := range charts {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name+".svg"), chart.SVG(), 0o644))
	}
	return err
}
