package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAnOperationThatNeverComesShortensStepsOnlyBriefly(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	reader, peers := net.Add(), add(net, 8)
	net.Link(reader, peers...)
	net.Run(10 * time.Second)
	quiet := reader.Engine.Cadence().Step

	liar := peers[0]
	liar.Tamper = withhold[*wire.Answer]
	liar.Write()
	net.Until(time.Second, "steps are short", func() bool { return reader.Engine.Cadence().Step < quiet })
	net.Run(time.Second)
	net.Spread(time.Second, peers[1].Write(), reader)
	if got := reader.Engine.Cadence().Step; got != quiet || reader.Engine.Backlog().Missing == 0 {
		t.Errorf("steps are %v apart with %+v, want %v with an operation missing", got, reader.Engine.Backlog(), quiet)
	}
}
