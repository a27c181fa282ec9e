package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// TCP sends ten packets on a new connection before it waits for an acknowledgement.
func TestARejoinsFirstOperationFitsInTCPsFirstWindow(t *testing.T) {
	const apart, initialWindow = 40_000, 10 * 1460
	shared := weave("member", 4*limit.ExactChains, 20_000)
	ours, theirs := weave("ours", 100, apart, shared...), weave("theirs", 100, apart, shared...)
	net := syncnet.New(t, syncnet.Lossless)
	a, b := net.Add(slices.Concat(shared, ours)...), net.Add(slices.Concat(shared, theirs)...)
	ahead, isAnswered := 0, false
	a.Spy = func(_ *replica, m wire.Message) {
		_, isAnswer := m.(*wire.Answer)
		isAnswered = isAnswered || isAnswer
		if !isAnswered {
			ahead += len(wire.Frame(m))
		}
	}
	net.Link(a, b)
	net.Spread(time.Minute, theirs[0], a)
	atMost(t, "bytes before the first operation", ahead, initialWindow)
}
