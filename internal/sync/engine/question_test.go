package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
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

// Whoever has guessed an operation knows all of it but its signature.
func TestAConfirmationTellsNothingOfWhatThePeerNeitherHoldsNorMayRead(t *testing.T) {
	lead := syncnet.NewAuthor("lead")
	root := chainOf(lead, 5)
	south := chainOf(lead.In("south"), 2, root...)
	const revocation = 7 // the first of the south, after the genesis and the root
	for name, c := range map[string]struct {
		access   history.Access
		readable int // of the south's operations
	}{
		"a member":              {history.Access{Member: true, Groups: []string{"south"}}, 2},
		"a member of the north": {history.Access{Member: true, Groups: []string{"north"}}, 0},
		"one who has moved":     {history.Access{Member: true, Groups: []string{"north"}, Lost: map[string]history.Index{"south": revocation}}, 1},
		"a former member":       {history.Access{Groups: []string{"south"}, Until: revocation, Reason: "revoked"}, 1},
	} {
		isConfirmed := func(header op.SignedHeader) (yes bool) {
			net := syncnet.New(t, syncnet.Lossless)
			hub, phone := net.Add(slices.Concat(root, south)...), net.Add()
			hub.Allow(phone.Author.Key(), c.access)
			line(net, hub, phone)
			phone.Spy = func(_ *replica, m wire.Message) {
				if answer, ok := m.(*wire.Confirmed); ok {
					yes = answer.Yes
				}
			}
			phone.Tamper = unchanged
			phone.Inject(hub, &wire.Confirm{Group: "south", Headers: []op.SignedHeader{header}})
			net.Run(time.Second)
			return yes
		}
		for i, v := range south {
			header := v.Op().SignedHeader()
			if !isConfirmed(header) {
				t.Errorf("%s holds operation %d, and cannot have it confirmed", name, i)
			}
			header.Sig = op.Signature{}
			if got, want := isConfirmed(header), i < c.readable; got != want {
				t.Errorf("%s has guessed operation %d, and is told %t", name, i, got)
			}
		}
	}
}
