package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

func TestBugABoastingHubMakesPhonesFetchTwice(t *testing.T) {
	knownbug.Expect(t, "boasting-hub-slows-phones")
	const rate = 300
	n := newHubNet(t, simnet.FieldPath, 12)
	n.load(rate, 3*time.Second)
	relay := liar.NewRelay(liar.Boast, 1)
	n.hubs[0].Filter = func(now time.Time, outputs []engine.Output) ([]engine.Output, time.Time) {
		return relay.Filter(now, outputs), relay.Deadline()
	}
	n.load(rate, 5*time.Second)
	admitted, duplicates, pulled := total("admitted", n.phones), total("duplicates", n.phones), total("pulled", n.phones)
	n.load(rate, 15*time.Second)
	admitted, duplicates, pulled = total("admitted", n.phones)-admitted, total("duplicates", n.phones)-duplicates, total("pulled", n.phones)-pulled
	atMost(t, "second copies", float64(duplicates)/float64(admitted), 0.05)
	atMost(t, "pulls", float64(pulled)/float64(admitted), 0.05)
}
