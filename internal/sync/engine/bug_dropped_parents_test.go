package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// Two honest replicas are joined by one lossless link, and nobody writes any more. The sender holds a revoked key's chain, which fits
// in one volunteer's allowance, and a live key's chain, each of whose operations names a later one of the first. The reader passes over
// the cancelled operations, and then needs hundreds of round trips, one after another, for those that name them. An honest write
// waits behind them. All times are simulated.
func TestBugPassedOverParentsCostARoundTripEach(t *testing.T) {
	knownbug.Expect(t, "dropped-parents")
	t.Parallel()
	for _, c := range []struct {
		name                    string
		before, carriers, after int // the sender's log has the revoked key's operations before and after the live key's
		cancelled               bool
	}{
		{"control", 16_000, 2000, 0, false},
		{"one burst", 16_000, 2000, 0, true},
		{"two bursts", 9000, 1000, 10_000, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			thief, carrier := syncnet.NewAuthor("thief"), syncnet.NewAuthor("carrier")
			var ops []op.Verified
			for range c.before {
				ops = append(ops, thief.Next())
			}
			for i := range c.carriers {
				ops = append(ops, carrier.Next(ops[i*c.before/c.carriers]))
			}
			for range c.after {
				ops = append(ops, thief.Next())
			}
			net := syncnet.New(t, simnet.Path{Delay: 50 * time.Millisecond})
			sender, reader := net.Add(ops...), net.Add()
			write := sender.Write()
			sender.Cancel(thief.Key(), c.cancelled)
			reader.Cancel(thief.Key(), c.cancelled)
			fullRounds, ancestorRounds, last := 0, 0, time.Time{}
			sender.Spy = func(_ *syncnet.Replica, m wire.Message) {
				switch m.(type) {
				case *wire.WantAncestors:
					ancestorRounds++
				case *wire.PullFull:
					if net.Now().After(last) {
						fullRounds, last = fullRounds+1, net.Now()
					}
				}
			}
			net.Link(sender, reader)
			start := net.Now()
			for !reader.Has(write) && net.Now().Sub(start) < 10*time.Minute {
				net.Run(100 * time.Millisecond)
			}
			if took := net.Now().Sub(start); took > 30*time.Second {
				t.Errorf("two honest replicas took %v, with %d rounds of full forms and %d of ancestors; the reader closed its link for: %v",
					took, fullRounds, ancestorRounds, reader.Dropped)
			}
		})
	}
}
