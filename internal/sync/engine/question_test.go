package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// The liar answers the first question at once, so that the second is put while the honest peer is busy.
func TestAQuickLiarCannotKeepAnHonestPeerFromBeingAsked(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	ops := weave("lost", 1, 2)
	victim, honest, liar := net.Add(ops...), net.Add(ops...), net.Add(ops...)
	honest.Tamper, liar.Tamper = withhold[*wire.Lost], withhold[*wire.Lost]
	net.Link(victim, honest, liar)
	net.Run(time.Second)
	then := func(ask func(time.Time, *engine.Question), q *engine.Question) {
		ask(net.Now(), q)
		victim.Wake()
		net.Run(time.Second)
	}
	first, second := engine.Search([]op.ID{ops[1].Op().ID}), engine.Search([]op.ID{ops[0].Op().ID})
	then(victim.Engine.Ask, first)
	liar.Inject(victim, &wire.Lost{Ops: [][]byte{ops[1].Op().Encode()}})
	net.Run(time.Second)

	then(victim.Engine.Ask, second)
	liar.Inject(victim, &wire.Lost{})
	net.Run(time.Second)
	if second.Open+second.Unasked == 0 {
		t.Fatal("the question is over, and the honest peer has not heard it")
	}
	honest.Tamper = unchanged
	honest.Inject(victim, &wire.Lost{})
	net.Run(time.Second)
	then(victim.Engine.AskRest, second)
	hasAnswered := slices.ContainsFunc(second.Answers, func(answer [][]byte) bool { return len(answer) > 0 })
	if !hasAnswered || second.Open+second.Unasked != 0 {
		t.Fatalf("the answers are %x, and %d peers are awaited", second.Answers, second.Open+second.Unasked)
	}
}
