package engine_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// Each of these messages leaves half a megabyte with the hub, which has room for three such links.
func TestWhatALinkKeepsOfItsPeersWordsCountsTowardsTheBound(t *testing.T) {
	t.Parallel()
	var scope wire.Scope
	var statement wire.Statement
	var drops []wire.Message
	for i := range wire.MaxGroups {
		name := fmt.Sprintf("%0*d", limit.NameBytes, i)
		scope.Groups = append(scope.Groups, name)
		statement.Parts = append(statement.Parts, coverage.Part{Partition: name})
		drops = append(drops, &wire.Dropped{Group: name})
	}
	for name, messages := range map[string][]wire.Message{
		"Follow":    {&wire.Follow{Scope: scope}},
		"Inquiry":   {&wire.Inquiry{Scope: scope}},
		"Narrowed":  {&wire.Narrowed{Scope: scope}},
		"WaitsIn":   {&wire.Standing{WaitsIn: scope}},
		"Handed":    {&wire.Standing{Handed: scope}},
		"Statement": {&statement},
		"Dropped":   drops,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const liars, room = 8, 3
			n := &hubNet{Net: syncnet.New(t, syncnet.Lossless)}
			n.LinkMemory = room * wire.MaxGroups * limit.NameBytes
			n.hubs = add(n.Net, 1)
			hub := n.hubs[0]
			for range liars + 1 {
				n.Link(n.addPhone(), hub)
			}
			n.Run(2 * time.Second)
			for _, liar := range n.phones[:liars] {
				liar.Tamper = func(*replica, wire.Message) []wire.Message { return nil }
				liar.Inject(hub, messages...)
			}
			n.Run(5 * time.Second)
			honest := n.phones[liars]
			if len(hub.Dropped) < liars-room || honest.Metric("reconciliations") != 1 {
				t.Errorf("it closed %d links, and its honest peer opened %d lists", len(hub.Dropped), honest.Metric("reconciliations"))
			}
		})
	}
}
