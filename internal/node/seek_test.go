package node

import (
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// Only a liar has a search come to such work, by a descendant that looks live and has a parent which does not exist.
func TestASearchOnAMembersWordStoresNoCancelledWork(t *testing.T) {
	hub := foundWith(t, groupedNotes)
	thief, clerk := hub.enrolByFile("clerk", "north"), hub.enrolByFile("clerk", "north")
	stolen := []op.ID{*must(thief.noteOnce("stolen", `INSERT INTO notes VALUES ('north', 'stolen', NULL)`)).Op}
	must(hub.Do(hub.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: thief.key, KeepNone: true}}))
	must(0, carryAll(thief, clerk))
	must(0, carryAll(hub, clerk))
	must(0, clerk.Resume())
	must(0, clerk.AddPeer(must(hub.Status()).Addrs[0]))
	hub.eventually("the hub is level with the clerk", hub.isLevelWithAPeer)

	s := newSeeker(hub.Node, nil)
	if must(s.fetchTold(stolen)) {
		t.Fatal("a member's word has the hub store cancelled work")
	}
	hub.eventually("the hub stores the same work if it is owed", func() bool { return must(s.fetch(stolen, nil)) })
}
