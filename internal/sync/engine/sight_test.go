package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// probe has a peer list a chain of the south without its bytes, while the hub holds some of that chain, and then gets some more.
// It spells what the peer is asked for, and how far it is given credit.
func probe(t *testing.T, access history.Access, held, arriving int) string {
	lead := syncnet.NewAuthor("lead")
	root := chainOf(lead, 5)
	south := chainOf(lead.In("south"), 20, root...)
	net := syncnet.New(t, syncnet.Lossless)
	hub, prober := net.Add(slices.Concat(root, south[:held])...), net.Add(root...)
	hub.Allow(prober.Author.Key(), access)
	author := net.Add(slices.Concat(root, south[:held])...)
	line(net, author, hub, prober)

	var pulls []string
	var done uint64
	prober.Spy = func(_ *replica, m wire.Message) {
		switch m := m.(type) {
		case *wire.Pull:
			pulls = append(pulls, fmt.Sprint(m.Runs))
		case *wire.Credit:
			done = m.Done
		}
	}
	prober.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		switch m.(type) {
		case *wire.Push, *wire.Answer, *wire.Full:
			return nil
		}
		return []wire.Message{m}
	}
	prober.Import(south...)
	net.Run(time.Second)
	if len(pulls) == 0 && held < len(south) {
		t.Fatal("the hub asks for nothing")
	}
	author.Import(south[held : held+arriving]...)
	net.Run(2 * time.Second)
	return fmt.Sprint(pulls, done)
}

var outsiders = map[string]history.Access{
	"a stranger":            {Reason: "who are you?"},
	"a former member":       {Groups: []string{"south"}, Until: 6, Reason: "revoked"},
	"a member of the north": {Member: true, Groups: []string{"north"}},
	"one who has moved":     {Member: true, Groups: []string{"north"}, Lost: map[string]history.Index{"south": 6}},
}

func TestHistoriesThatDifferOnlyInAHiddenGroupLookAlikeToASender(t *testing.T) {
	for name, access := range outsiders {
		want := probe(t, access, 1, 0)
		for _, c := range [][2]int{{7, 0}, {20, 0}, {7, 9}} {
			if got := probe(t, access, c[0], c[1]); got != want {
				t.Errorf("with %d held and %d arriving, %s sees %s, and otherwise %s", c[0], c[1], name, got, want)
			}
		}
	}
	if member := (history.Access{Member: true, Groups: []string{"south"}}); probe(t, member, 1, 0) == probe(t, member, 7, 0) {
		t.Error("a member of the south is asked for what the hub has")
	}
}

func TestAnOutsiderStillHandsOverWhatFollowsTheHiddenOperationsThatAreHeld(t *testing.T) {
	lead := syncnet.NewAuthor("lead")
	root := chainOf(lead, 5)
	all := slices.Concat(root, chainOf(lead.In("south"), 300, root...))
	for name, access := range outsiders {
		t.Run(name, func(t *testing.T) {
			net := syncnet.New(t, syncnet.Lossless)
			hub, carrier := net.Add(all[:200]...), net.Add(all...)
			hub.Allow(carrier.Author.Key(), access)
			net.Link(hub, carrier)
			net.Spread(10*time.Second, last(all), hub)
		})
	}
}

func TestBugAMemberOfAnotherGroupDoesNotSeeAChainBegin(t *testing.T) {
	knownbug.Expect(t, "first-writes-show-to-other-groups")
	access := outsiders["a member of the north"]
	if got, want := probe(t, access, 0, 20), probe(t, access, 0, 0); got != want {
		t.Errorf("it sees %s if the chain begins, and otherwise %s", got, want)
	}
}
