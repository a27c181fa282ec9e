package node

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// On real links the moment is short and rare, so the test plays what the engine reports of the group's other member.
func TestAGroupStaysSyncedWhenItsFirstWriteComes(t *testing.T) {
	hub := foundWith(t, groupedNotes)
	phone := startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true})
	grants := []replica.Grant{{Key: phone.key, Role: "clerk", Scope: "south"}, {Key: hub.key, Role: "clerk", Scope: "south"}}
	must(hub.Do(hub.ctx(), replica.Action{Grants: grants}))
	must(hub.noteOnce("first", `INSERT INTO notes VALUES ('south', 'first', NULL)`))
	must(0, carryAll(hub, phone))

	phone.mu.Lock()
	defer phone.mu.Unlock()
	phone.peers.fill = fillWatch{} // It has met no source of the group.
	south := wire.Scope{Groups: []string{"south"}}
	peers := []engine.PeerStatus{{Key: hub.key, Member: true, Started: true, CaughtUp: true, Lists: south, CaughtUpIn: south}}
	isSynced := func() bool {
		phone.reviewFill(peers)
		phone.reviewGroups(peers, phone.history.Logged())
		return phone.following.Load().isSynced("south")
	}
	if !isSynced() {
		t.Fatal("the group was not synced to begin with")
	}
	peers[0].Provisional.Begun = south // Its word that it has the whole is not believed yet.
	if !isSynced() {
		t.Error("a write by a member that it has caught up with makes the group unsynced")
	}
	phone.groups.partSince["south"] = time.Now().Add(-time.Minute)
	if isSynced() {
		t.Error("a part stays synced, though no word of the whole has come")
	}
}

// A change that is drafted in between would not have seen the operation, and so would cancel it.
func TestADroppedGroupIsNotBackUntilItsOldHeadsAreSaved(t *testing.T) {
	hub := foundWith(t, groupedNotes)
	phone := startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true})
	grants := []replica.Grant{{Key: phone.key, Role: "clerk", Scope: "south"}, {Key: hub.key, Role: "clerk", Scope: "south"}}
	must(hub.Do(hub.ctx(), replica.Action{Grants: grants}))
	must(hub.noteOnce("first", `INSERT INTO notes VALUES ('south', 'first', NULL)`))
	must(0, carryAll(hub, phone))
	id := *must(hub.noteOnce("second", `INSERT INTO notes VALUES ('south', 'second', NULL)`)).Op
	head := must(locked(hub.Node, func() (*op.Op, error) { return hub.history.Op(hub.history.Find(id)) }))

	isBack := func() bool {
		south := wire.Scope{Groups: []string{"south"}}
		peers := []engine.PeerStatus{{Key: hub.key, Member: true, Started: true, CaughtUp: true, Lists: south, CaughtUpIn: south}}
		phone.peers.fill = fillWatch{}
		phone.reviewFill(peers)
		phone.reviewGroups(peers, phone.history.Logged())
		phone.reviewUnfetched()
		return !slices.Contains(phone.peers.unfetched, "south")
	}
	// The lock keeps the node from saving what is admitted.
	phone.mu.Lock()
	phone.peers.droppedAt["south"] = []ledger.DroppedHead{{ID: id}}
	phone.setUnfetched([]string{"south"})
	// It has caught up with a newcomer, who lacks the old head.
	isWaiting := !isBack() && !phone.following.Load().isSynced("south")
	var parents []history.Index
	for _, parent := range head.Parents {
		parents = append(parents, phone.history.Find(parent))
	}
	i, err := phone.history.Admit(time.Now(), must(op.Verify(head)), parents, history.Arrival{})
	isSaved, isBackEarly := phone.history.IsSaved(i), isBack()
	phone.inbox.wake()
	phone.mu.Unlock()
	if err != nil || isSaved || !isWaiting {
		t.Fatalf("admitting the old head: waiting before %v, saved %v, %v", isWaiting, isSaved, err)
	}
	if isBackEarly {
		t.Error("the group counts as fetched while its old head is only admitted")
	}
	phone.eventually("the group counts as fetched", func() bool {
		return must(locked(phone.Node, func() (bool, error) { return isBack(), nil }))
	})
}
