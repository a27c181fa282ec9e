package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A phone has a backlog that its uplink carries in about eleven seconds. Of its six readers one is
// honest, and the others are stolen devices that pass nothing on. Nothing tells them apart, so the
// honest one may be whichever is served last.
func TestBugThievesTakeMostOfAPhonesUplink(t *testing.T) {
	knownbug.Expect(t, "slow-seeds")
	author := syncnet.NewAuthor("author")
	author.Padding = 10_000
	ops := chainOf(author, 100)
	net := syncnet.New(t, syncnet.Lossless)
	phone, readers := net.Add(ops...), add(net, 6)
	phone.Line = simnet.PhoneLine
	net.Link(phone, readers...)
	atMost(t, "until the last reader has it", net.Spread(10*time.Minute, last(ops), readers...), 30*time.Second)
}
