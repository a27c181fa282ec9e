package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// slowDown has each of a hub's steps take that long.
func slowDown(hub *replica, step time.Duration) {
	hub.Filter = func(_ time.Time, outputs []engine.Output) ([]engine.Output, time.Time) {
		hub.Work(step)
		return outputs, time.Time{}
	}
}

// pulledShare is the pulls of all phones for each operation that they admit during a call.
func (n *hubNet) pulledShare(during func()) float64 {
	pulled, admitted := total("pulled", n.phones), total("admitted", n.phones)
	during()
	return float64(total("pulled", n.phones)-pulled) / float64(total("admitted", n.phones)-admitted)
}

func TestAHubPushesToThePhonesThatHaveWaitedASecondForTheirTurns(t *testing.T) {
	t.Parallel()
	n, _ := hubOf(t, limit.HubTurns+100)
	n.load(10, time.Second)
	slowDown(n.hubs[0], 1100*time.Millisecond)
	atMost(t, "the share that is pulled", n.pulledShare(func() { n.load(10, 6*time.Second) }), 0.01)
}

func TestThePhonesOfOverloadedHubsPullFewSecondCopies(t *testing.T) {
	long.Test(t)
	t.Parallel()
	n := newHubNet(t, syncnet.Lossless, 5*limit.HubTurns/2)
	n.load(10, 2*time.Second)
	for i, hub := range n.hubs {
		slowDown(hub, time.Duration(280+20*i)*time.Millisecond)
	}
	atMost(t, "the share that is pulled", n.pulledShare(func() { n.load(10, 5*time.Second) }), 0.01)
}
