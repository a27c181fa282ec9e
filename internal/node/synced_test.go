package node

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// playHubOfTwoGroups plays a hub of the north and the south, which has had a clerk in the south and another hub as members.
func playHubOfTwoGroups(t *testing.T) (s *playedStart, southerner, otherHub op.Key) {
	hub, _ := hubAndPhone(t)
	southerner, otherHub = op.GenerateSigner().Key(), op.GenerateSigner().Key()
	grants := []apitype.Grant{{Key: southerner, Role: "clerk", Scope: "south"}, {Key: otherHub, Role: "clerk", Scope: "*"}}
	must(hub.Do(hub.ctx(), replica.Action{Grants: grants}))
	s = playStart(hub)
	s.answersDuring(0, 7, s.whole(1, "north", "south"))
	return s, southerner, otherHub
}

// behind is a member of the south whose list has stood still at a hundred missing entries, and whose statement has one missing head in each of some partitions.
func (s *playedStart) behind(member op.Key, partitions ...string) engine.PeerStatus {
	p := s.whole(2, "south")
	p.Key, p.Behind, p.StatedUpTo, p.Statements, p.Statement.Parts = member, 100, 0, 2, nil
	for _, partition := range partitions {
		p.Statement.Parts = append(p.Statement.Parts, coverage.Part{Partition: partition, Follows: true, IsWhole: true, Heads: []op.ID{{9}}})
	}
	return p
}

// unsynced is where a hub that is level in both groups would not be synced, with "*" for its flag.
func (s *playedStart) unsynced() (partitions []string) {
	f := following{groups: []string{"north", "south"}, lacking: s.catchUp.lacks()}
	f.All = true
	synced := syncing{following: &f, isInTouch: s.state.inTouch}
	if !synced.everywhere() {
		partitions = append(partitions, schema.EveryScope)
	}
	return append(partitions, slices.DeleteFunc(slices.Clone(f.groups), synced.in)...)
}

func TestAnUnprovedClaimConcernsOnlyItsOwnPartition(t *testing.T) {
	for name, test := range map[string]struct {
		isHub   bool
		claimed []string
		want    []string
	}{
		"in the member's group":   {claimed: []string{"south"}, want: []string{"south"}},
		"in a group of others":    {claimed: []string{"north"}},
		"in the root":             {claimed: []string{schema.Root}, want: []string{"*", "north", "south"}},
		"of another hub's, there": {isHub: true, claimed: []string{"south"}, want: []string{"*", "south"}},
	} {
		t.Run(name, func(t *testing.T) {
			s, member, otherHub := playHubOfTwoGroups(t)
			if test.isHub {
				member = otherHub
			}
			level, claimant := s.whole(1, "north", "south"), s.behind(member, test.claimed...)
			claimant.CaughtUp = false
			if s.review(10, level, claimant); !slices.Equal(s.unsynced(), test.want) || s.state.doubt.Cause != coverage.None {
				t.Errorf("while the member is linked, %q are unsynced, with an alert for %+v", s.unsynced(), s.state.doubt)
			}
			// Neither the end of the link nor a day ends the claim.
			if s.review(86400, level); !slices.Equal(s.unsynced(), test.want) || (s.state.doubt.Source == member) != (len(test.want) > 0) {
				t.Errorf("once the member has left, %q are unsynced, with an alert for %+v", s.unsynced(), s.state.doubt)
			}
		})
	}
}

func TestAReplicaIsNotSyncedOnceAMemberHasToldOfABacklog(t *testing.T) {
	for behind, within := range map[int]int{100: 1, 2000: 0} {
		s, member, _ := playHubOfTwoGroups(t)
		level, late := s.whole(1, "north", "south"), s.whole(2, "south")
		late.Key, late.Behind, late.IsOutpaced = member, behind, true
		s.catchUp.arrears.lists = &playedLists{partition: "south", owed: map[engine.LinkID][]op.ID{late.Link: {{9}}}}
		s.review(10, level, late)
		if s.review(10+within, level, late); len(s.unsynced()) == 0 {
			t.Errorf("%d s after it was told of %d operations that have not come, the replica is synced", within, behind)
		}
	}
}

func TestABacklogThatBeginsOnALevelLinkOutlastsThatLink(t *testing.T) {
	short := wire.Name{Prefix: 9 << 56, Length: wire.MinPrefix, Seq: 1}.AsID()
	for _, head := range []op.ID{{9}, short} {
		s, member, _ := playHubOfTwoGroups(t)
		level, late := s.whole(1, "north", "south"), s.whole(2, "south")
		late.Key, late.Behind = member, 100
		s.catchUp.arrears.lists = &playedLists{partition: "south", owed: map[engine.LinkID][]op.ID{late.Link: {head}}}
		if s.review(10, level, late); len(s.unsynced()) > 0 {
			t.Fatalf("operations that are on their way make %q unsynced", s.unsynced())
		}
		south := []string{"south"}
		if s.review(13, level, late); !slices.Equal(s.unsynced(), south) {
			t.Fatalf("once they are overdue, %q are unsynced", s.unsynced())
		}
		if s.review(14, level, late); len(s.floor.Wants("south", s.catchUp.seeker.delivering...)) > 0 {
			t.Error("it seeks by id what the list is bringing")
		}
		if s.review(100, level, late); s.state.doubt.Source != member {
			t.Error("a list that has brought nothing for over a minute raises no alert")
		}
		if s.review(101, level); !slices.Equal(s.unsynced(), south) {
			t.Fatalf("once the link has broken, %q are unsynced", s.unsynced())
		}
		if isSought := len(s.floor.Wants("south", s.catchUp.seeker.delivering...)) == 1; isSought == (head == short) {
			t.Errorf("%s is sought: %t", head, isSought)
		}
		back := s.whole(3, "south")
		back.Key = member
		if s.review(102, level, back); len(s.unsynced()) > 0 {
			t.Errorf("once the member is back without that head, %q are unsynced", s.unsynced())
		}
	}
}

// An honest member names its heads before it gives a count.
func TestABacklogThatIsOnlyCountedClearsNothing(t *testing.T) {
	s, member, _ := playHubOfTwoGroups(t)
	level, boaster := s.whole(1, "north", "south"), s.whole(2, "south")
	boaster.Key, boaster.Behind = member, 1e6
	for second := 10; second < 80; second++ {
		if s.review(second, level, boaster); len(s.unsynced()) > 0 {
			t.Fatalf("after %d s, %q are unsynced", second, s.unsynced())
		}
	}
}

// To ask anew is to forget the statements at hand. A folder could then open before it had settled in the group, and its only source could leave.
func TestOnlyAnOpenFloorAsksAnewForAGroupThatItGains(t *testing.T) {
	for _, isOpen := range []bool{true, false} {
		_, phone := hubAndPhone(t)
		s := playStart(phone)
		if !isOpen {
			s.floor.MarkCopied()
		}
		s.catchUp.listen()
		s.floor.following.Groups = []string{"north", "south"}
		if hasAsked := s.catchUp.listen(); hasAsked != isOpen {
			t.Errorf("a floor that is open (%t) asks anew: %t", isOpen, hasAsked)
		}
	}
}
