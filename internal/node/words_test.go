package node

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// waitingMember has the north, and says that it waits for a peer of its own.
func (s *playedStart) waitingMember(key op.Key) engine.PeerStatus {
	p := s.whole(2, "north")
	p.Key, p.Waits, p.Absence = key, true, wire.MaxAbsence
	return p
}

// The working member has only the root.
func TestTheWordOfAGroupsOnlyMemberThatItWaitsDoesNotHoldARestoredHub(t *testing.T) {
	hub, phone := hubAndPhone(t)
	s := playStart(hub, op.Key{1}, phone.key)
	s.floor.MarkCopied()
	if !s.answersDuring(0, 30, s.whole(1), s.waitingMember(phone.key)) {
		t.Errorf("every member has been heard, and yet %s", s.state.awaited)
	}
}

// The member that is away has never been linked to the hub. But the phone may have lost the hub's last write, which that member has.
func TestARestoreThatAWaitingPeerProlongsNamesThePeerAndTakesItsOwnersWord(t *testing.T) {
	hub, phone := hubAndPhone(t)
	must(hub.Do(hub.ctx(), replica.Action{Grants: []apitype.Grant{{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: "north"}}}))
	s := playStart(hub, op.Key{1}, phone.key)
	s.floor.MarkCopied()
	peers := []engine.PeerStatus{s.whole(1, "north"), s.waitingMember(phone.key)}
	if s.answersDuring(0, 2000, peers...) {
		t.Fatal("it answers while a past peer may yet get back one of its writes")
	}
	if reason := s.state.explain(s.state.refusal).Error(); !strings.Contains(reason, phone.key.Short()) || !strings.Contains(reason, "--accept-old-disk") {
		t.Errorf("it names no peer, or no way out: %s", reason)
	}
	if s.catchUp.accept(); !s.answersDuring(2000, 2002, peers...) {
		t.Errorf("its owner has given the word, and yet %s", s.state.awaited)
	}
}

func TestAWordGivenToAHealthyReplicaAcceptsNoLaterSignOfAnOldDisk(t *testing.T) {
	hub, _ := hubAndPhone(t)
	must(0, GoOn(hub.ctx(), hub.Node, coverage.Accepts))
	hub.mu.Lock()
	defer hub.mu.Unlock()
	prover := engine.PeerStatus{Link: 2, Key: op.Key{2}, Member: true, Started: true, Behind: 1, HasOwn: true, ProvedOwn: true}
	if s := (&playedStart{host: hub}); s.answersDuring(0, 30, s.whole(1, "north"), prover) {
		t.Error("it answers without a write of its own that a member has shown")
	}
}

func TestAFolderThatAnswersInPartLeavesItsListOfKeepers(t *testing.T) {
	_, phone := hubAndPhone(t)
	s := playStart(phone, op.Key{1})
	s.floor.MarkCopied()
	if _, isLeft := s.registrar.Own(); isLeft {
		t.Fatal("it leaves a list before it has asked its keepers")
	}
	if s.answersDuring(0, 30, s.whole(1)) || !s.floor.IsWhole(coverage.Root) {
		t.Fatal("it should wait for the north alone")
	}
	s.registrar.Meet(op.Key{3}, nil)
	if list, _ := s.registrar.Own(); len(list.Keys) != 2 {
		t.Errorf("it leaves the list %v", list.Keys)
	}
}

func TestAPeerThatARaiseHasCutOffMakesNobodySynced(t *testing.T) {
	_, phone := hubAndPhone(t)
	s := playStart(phone)
	outdated := s.whole(1, "north")
	outdated.NeedsUpgrade = true
	if !s.answersDuring(0, 30, outdated) || s.state.inTouch {
		t.Errorf("beside that peer alone, it is %+v", s.state)
	}
	if s.answersDuring(30, 60, outdated, s.whole(2)); !s.state.inTouch {
		t.Error("a member that keeps up does not count")
	}
	s.reviewGroups([]engine.PeerStatus{outdated, s.whole(2)}, s.history.Logged())
	if s.following.Load().isSynced("north") {
		t.Error("the north is synced with that peer alone")
	}
}

func TestAHubKeepsTheNoteOfEveryLink(t *testing.T) {
	hub, phone := hubAndPhone(t)
	keeps := func(n *Node) (count int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		member := func(i int) op.Key { return op.Key{byte(i), byte(i >> 8), 1} }
		for i := range limit.HubLinks {
			n.notary.Keep(member(i), wire.Note{Progress: coverage.Progress{Saved: 1}})
		}
		for i := range limit.HubLinks {
			_, isKept := n.notary.Kept(member(i))
			count += oneIf(isKept)
		}
		return count
	}
	if atHub, atPhone := keeps(hub.Node), keeps(phone.Node); atHub != limit.HubLinks || atPhone != limit.AwaitedPeers {
		t.Errorf("a hub keeps %d notes, and a phone %d", atHub, atPhone)
	}
}
