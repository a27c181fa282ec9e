package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// The phone has never had a grant in the south.
func TestBugAConfirmationTellsOfAGroupThatThePeerMayNotRead(t *testing.T) {
	knownbug.Expect(t, "confirm-tells-of-unread-groups")
	lead := syncnet.NewAuthor("lead")
	root := chainOf(lead, 5)
	south := chainOf(lead.In("south"), 1, root...)
	net := syncnet.New(t, syncnet.Lossless)
	hub, phone := net.Add(append(root, south...)...), net.Add()
	hub.Allow(phone.Author.Key(), history.Access{Member: true, Groups: []string{"north"}})
	line(net, hub, phone)
	isTold := false
	phone.Spy = func(_ *replica, m wire.Message) {
		if answer, ok := m.(*wire.Confirmed); ok {
			isTold = answer.Yes
		}
	}
	phone.Tamper = unchanged
	phone.Inject(hub, &wire.Confirm{Group: "south", IDs: []op.ID{south[0].Op().ID}})
	net.Run(time.Second)
	if isTold {
		t.Fatal("a member of the north alone is told that the hub holds an operation of the south")
	}
}
