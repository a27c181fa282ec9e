package node

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAReplicaIsNotSyncedOnceAMemberHasToldOfABacklog(t *testing.T) {
	knownbug.Expect(t, "synced-too-soon")
	s, member, _ := playHubOfTwoGroups(t)
	level, late := s.whole(1, "north", "south"), s.whole(2, "south")
	late.Key, late.Behind = member, 100
	s.catchUp.arrears.lists = &playedLists{partition: "south", owed: map[engine.LinkID][]op.ID{late.Link: {{9}}}}
	s.review(10, level, late)
	if s.review(11, level, late); len(s.unsynced()) == 0 {
		t.Error("a second after it was told of a hundred operations that have not come, the replica is synced")
	}
}
