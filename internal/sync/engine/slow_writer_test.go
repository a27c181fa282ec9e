package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAShortReplicaPushesItsWriteBehindAllThatALongStepHasAdmitted(t *testing.T) {
	t.Parallel()
	const rate = 1500
	net := syncnet.New(t, syncnet.Lossless)
	short, writer, peers := net.Add(), net.Add(), add(net, 6)
	short.Engine.SetStrain(engine.Short)
	short.Engine.SetStepDelay(300 * time.Millisecond)
	net.Link(writer, peers...)
	net.Link(short, peers...)
	pushedAt := map[*replica]time.Time{}
	short.Tamper = func(to *replica, m wire.Message) []wire.Message {
		if push, isPush := m.(*wire.Push); isPush && push.Hops == 1 {
			pushedAt[to] = net.Now()
		}
		return []wire.Message{m}
	}
	net.Run(time.Second)
	net.Poisson(rate, net.Now().Add(4*time.Second), func() { writer.Write() })
	net.Run(2 * time.Second)

	short.Pause()
	net.Run(time.Second)
	short.Resume()
	writtenAt := net.Now()
	net.After(0, func() { short.Write() })
	net.Run(time.Second)
	atMost(t, "peers that were not pushed the write", len(peers)-len(pushedAt), 0)
	for _, at := range pushedAt {
		atMost(t, "its wait", at.Sub(writtenAt), 100*time.Millisecond)
	}
}
