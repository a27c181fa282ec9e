package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// One hub of three plays each kind of liar, with a trick of its own on each link. The phones soon have honest pushers.
func TestNoKindOfLiarStaysAPhonesPusher(t *testing.T) {
	t.Parallel()
	delaysWith := func(t *testing.T, relay *liar.Relay) []time.Duration {
		n := newHubNet(t, simnet.FieldPath, 36)
		n.load(40, 3*time.Second)
		if relay != nil {
			n.hubs[0].Filter = func(now time.Time, outputs []engine.Output) ([]engine.Output, time.Time) {
				return relay.Filter(now, outputs), relay.Deadline()
			}
		}
		n.load(40, 5*time.Second)
		return slices.Sorted(slices.Values(n.load(40, 20*time.Second)))
	}
	p95 := func(sorted []time.Duration) time.Duration { return sorted[len(sorted)*95/100] }
	honest := delaysWith(t, nil)
	for _, kind := range append(slices.Clone(liar.Kinds), liar.Feign) {
		t.Run(kind.String(), func(t *testing.T) {
			t.Parallel()
			delays := delaysWith(t, liar.NewRelay(kind, 1))
			atMost(t, "the rise of the p95", p95(delays)-p95(honest), 50*time.Millisecond)
			atMost(t, "the rise of the p99", p99(delays)-p99(honest), 100*time.Millisecond)
		})
	}
}
