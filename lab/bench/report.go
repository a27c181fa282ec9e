//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/plot"
)

// Report merges the records under some folders, checks every answer, and draws
// the latencies into out.
func Report(ctx context.Context, dirs []string, cache, out string) (*Result, error) {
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
	s := Summarize(past, records)
	return s.Result(), s.draw(out)
}

func (s *Summary) draw(dir string) error {
	l := s.Latencies(s.Warmup, s.Warmup+s.Length)
	title := fmt.Sprintf("Due to readable elsewhere: %d replicas, %g writes/s", s.Nodes, s.Rate)
	overTime := plot.Chart{Title: title, X: "seconds into the run", Y: "ms"}
	for _, q := range []float64{0.5, 0.99, 0.999} {
		line := plot.Line{Name: fmt.Sprintf("p%g", 100*q)}
		for second, h := range l.BySecond {
			line.Points = append(line.Points, plot.Point{X: float64(second) + 0.5, Y: h.Quantile(q)})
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
	if curve("stayed up", &l.Steady); l.All.total > l.Steady.total {
		curve("all", &l.All)
	}
	return errors.Join(os.MkdirAll(dir, 0o755),
		os.WriteFile(filepath.Join(dir, "latency-over-time.svg"), overTime.SVG(), 0o644),
		os.WriteFile(filepath.Join(dir, "latency-distribution.svg"), distribution.SVG(), 0o644))
}
