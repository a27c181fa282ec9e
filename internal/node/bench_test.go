package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// BenchmarkCommitLatency times writes that fall due 50 times a second, on a device
// with a slow fsync that is also taking a peer's writes.
func BenchmarkCommitLatency(b *testing.B) {
	for _, fsync := range []time.Duration{4 * time.Millisecond, 16 * time.Millisecond} {
		b.Run(fsync.String(), func(b *testing.B) {
			peer := newDatabase(b)
			h := peer.enrol()
			h.fs.SetHook(func(c disktest.Call) error {
				if c.Kind == disktest.Sync {
					time.Sleep(fsync)
				}
				return nil
			})
			var writers sync.WaitGroup
			took := make([]time.Duration, b.N)
			for i := range b.N {
				time.Sleep(time.Duration(rand.ExpFloat64() * float64(20*time.Millisecond)))
				due := time.Now()
				writers.Go(func() { peer.note(fmt.Sprint("peer", i)) })
				writers.Go(func() {
					h.note(fmt.Sprint(i))
					took[i] = time.Since(due)
				})
			}
			writers.Wait()
			slices.Sort(took)
			b.ReportMetric(took[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(took[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
