package tables

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/conflict"
)

// BenchmarkLosses times a change stream's question about one write.
func BenchmarkLosses(b *testing.B) {
	f := newFlood(b, 1000)
	state, spots := f.flushed(), []conflict.Spot{{Pos: f.view.Len}}
	var c cost
	c.measure(func() {
		for b.Loop() {
			must(Losses(b.Context(), state, f.log(), spots, func(Pos) bool { return false }, KnownPasts{}))
		}
	})
	b.ReportMetric(c.cpu.Seconds()*1e6/float64(b.N), "cpu-us/op")
	b.ReportMetric(c.allocated/float64(b.N), "garbage-B/op")
}
