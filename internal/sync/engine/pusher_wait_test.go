package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAPhoneSleepsThroughItsPushersGraceAndThenAwaitsAnyHub(t *testing.T) {
	n := newHubNet(t, syncnet.Lossless, 2)
	phone, author := n.phones[0], n.phones[1]
	load(n.Net, 20, 8*time.Second, n.phones[1:], nil)
	n.Run(3 * time.Second)
	if phone.Engine.Pusher() == 0 {
		t.Fatal("the phone has no pusher")
	}

	for _, hub := range n.hubs {
		hub.Tamper = withhold[*wire.Answer]
	}
	n.withhold(phone.PeerAt(phone.Engine.Pusher()))
	author.Write()
	n.Until(2*time.Second, "a standby has listed the write", func() bool { return phone.Engine.Backlog().Missing > 0 })
	n.Run(limit.Step)
	if rest := phone.Engine.Deadline().Sub(n.Now()); rest < limit.StandbyGrace/2 || phone.Engine.Pusher() == 0 {
		t.Errorf("during the grace the phone wakes in %v, and has the pusher %d", rest, phone.Engine.Pusher())
	}
	n.Until(limit.StandbyGrace+2*limit.Step, "the phone awaits a standby's answer", func() bool { return phone.Engine.Pusher() == 0 })
}
