package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestAJoinersFirstWriteDoesNotWaitForItsListOfTheBacklog(t *testing.T) {
	backlog := weave("member", 100, 2*limit.LongBacklog)
	net := syncnet.New(t, syncnet.Lossless)
	source, joiner := net.Add(backlog...), net.Add()
	joiner.Line = simnet.Line{Up: simnet.FieldLine.Down / 200, Down: simnet.FieldLine.Down} // so that its list falls behind
	net.Link(joiner, source)
	net.Spread(5*time.Minute, backlog[len(backlog)-1], joiner)
	if took := net.Spread(5*time.Minute, joiner.Write(), source); took > 2*time.Second {
		t.Errorf("the joiner's first write took %v", took)
	}
}
