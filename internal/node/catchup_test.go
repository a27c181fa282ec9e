package node

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// A playedStart gives a real node's catchUp the links and the times of a test's choosing. It holds the step's lock until the test ends.
type playedStart struct {
	*host
	state readyState
}

func (h *host) synced() bool { return h.syncing().everywhere() }

// hubAndPhone are a founder, and a clerk of the north who has all that the founder has.
func hubAndPhone(t *testing.T) (hub, phone *host) {
	hub = foundWith(t, groupedNotes)
	phone = startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true})
	must(hub.Do(hub.ctx(), replica.Action{Grants: []apitype.Grant{{Key: phone.key, Role: "clerk", Scope: "north"}, {Key: hub.key, Role: "clerk", Scope: "north"}}}))
	must(hub.noteOnce("first", `INSERT INTO notes VALUES ('north', 'first', NULL)`))
	must(0, carryAll(hub, phone))
	must(0, phone.WaitReady(phone.ctx()))
	return hub, phone
}

// playStart has a host begin again at gateStart, with some peers of its last run.
func playStart(h *host, remembered ...op.Key) *playedStart {
	h.mu.Lock()
	h.t.Cleanup(h.mu.Unlock)
	h.saves.Heard = time.Time{}
	h.floor.InheritKeepers(remembered)
	h.catchUp = &catchUp{
		node: h.Node, floor: h.floor, arrears: arrears{lists: h.engine}, seeker: h.catchUp.seeker, isRestored: true,
		roll: newRollCall(gateStart.Add(limit.StartPatience), remembered, remembered),
	}
	return &playedStart{host: h}
}

func (s *playedStart) review(second int, peers ...engine.PeerStatus) readyState {
	next, _ := s.catchUp.review(after(second), peers, s.state)
	next.caughtUp = s.state.caughtUp || next.inTouch
	s.state = next
	return next
}

// answersDuring reviews the same peers once a second, and reports whether the replica has answered at any time.
func (s *playedStart) answersDuring(from, to int, peers ...engine.PeerStatus) (answers bool) {
	for second := from; second < to; second++ {
		answers = s.review(second, peers...).waited || answers
	}
	return answers
}

// vouches reports whether the replica has told its peers that it has caught up. The next review undoes what the question changes.
func (s *playedStart) vouches() bool {
	return !s.engine.SetRollCall(false, s.catchUp.roll.absence) && !s.catchUp.waits()
}

// whole is a member that lacks nothing of the root and some groups, and with which the replica is level.
func (s *playedStart) whole(name byte, groups ...string) engine.PeerStatus {
	scope := wire.Scope{Groups: groups}
	p := engine.PeerStatus{
		Link: engine.LinkID(name), Key: op.Key{name}, Member: true, Started: true, CaughtUp: true,
		Lists: scope, CaughtUpIn: scope, StatedUpTo: s.history.Saved(),
	}
	for _, partition := range append([]string{schema.Root}, groups...) {
		p.Statement.Parts = append(p.Statement.Parts, coverage.Part{Partition: partition, Follows: true, IsWhole: true})
	}
	return p
}

// hearOfMore has a peer state a head of the north that the replica lacks.
func (s *playedStart) hearOfMore(p engine.PeerStatus) {
	s.floor.Hear(p.Key, []coverage.Part{{Partition: "north", Follows: true, IsWhole: true, Heads: []op.ID{{9}}}})
}

// A copy in the north has the root from a member of the south, and cannot reach its hub. Another copy in the north must not take its word.
func TestACopyVouchesForNothingWhileOneOfItsGroupsIsInDoubt(t *testing.T) {
	_, phone := hubAndPhone(t)
	s := playStart(phone, op.Key{3})
	s.floor.MarkCopied()
	otherCopy := s.whole(2, "north")
	otherCopy.Absence, otherCopy.Waits, otherCopy.WaitsIn, otherCopy.Statement.Parts[1].IsWhole = wire.MaxAbsence, true, north, false
	for second := range 100 {
		if s.review(second, s.whole(1), otherCopy).waited || s.vouches() {
			t.Fatalf("after %d s it answers, or says that it has caught up", second)
		}
	}
	if !s.answersDuring(100, 102, s.whole(1), otherCopy, s.whole(3, "north")) {
		t.Error("the copy still waits when its hub has delivered")
	}
}

// A hub's copy has caught up with an outsider. The peer that has the north delivers nothing, and its link may break.
func TestACopyThatFollowsEveryGroupWaitsForAPeerThatStalls(t *testing.T) {
	stalled := op.Key{2}
	for name, test := range map[string]struct {
		remembered []op.Key
		peer       engine.PeerStatus
		breaks     bool
		waits      bool
	}{
		"a peer of the last run says nothing":   {remembered: []op.Key{stalled}, peer: engine.PeerStatus{Member: true}, waits: true},
		"a new peer lists the north, and stops": {peer: engine.PeerStatus{Member: true, Started: true, Lists: north, Behind: 1}, waits: true},
		"it lists the north, and is cut off":    {peer: engine.PeerStatus{Member: true, Started: true, Lists: north, Behind: 1}, breaks: true, waits: true},
		"it proves a write, and is cut off":     {peer: engine.PeerStatus{Member: true, Started: true, Behind: 1, HasOwn: true, ProvedOwn: true}, breaks: true, waits: true},
		"a new peer says nothing":               {peer: engine.PeerStatus{Member: true}, waits: true},
		"it does both, and is cut off":          {peer: engine.PeerStatus{Member: true, Started: true, Lists: north, Behind: 1, HasOwn: true, ProvedOwn: true}, breaks: true, waits: true},
		"a new peer is no member":               {peer: engine.PeerStatus{}},
		"it does neither, and is cut off":       {peer: engine.PeerStatus{Member: true, Started: true}, breaks: true},
		"one who is no member proves a write":   {peer: engine.PeerStatus{Started: true, Behind: 1, HasOwn: true, ProvedOwn: true}, breaks: true},
	} {
		t.Run(name, func(t *testing.T) {
			hub, _ := hubAndPhone(t)
			s := playStart(hub, test.remembered...)
			s.floor.MarkCopied()
			test.peer.Link, test.peer.Key = 2, stalled
			if test.peer.Lists.Has("north") {
				s.hearOfMore(test.peer)
			}
			peers := []engine.PeerStatus{s.whole(1), test.peer}
			answers := s.answersDuring(0, 2, peers...)
			if test.breaks {
				peers = peers[:1]
			}
			answers = s.answersDuring(2, 100, peers...) || answers
			if test.breaks { // It links again, and says nothing.
				peers = append(peers, engine.PeerStatus{Link: 3, Key: stalled, Member: true})
			}
			if answers = s.answersDuring(100, 200, peers...) || answers; answers == test.waits {
				t.Errorf("the copy answers: %t", answers)
			}
			if s.floor.CheckWrite("north") == nil || s.floor.IsWhole("north") {
				t.Error("it would write in the north, or takes that for synced")
			}
			s.floor.Hear(stalled, s.whole(2, "north").Statement.Parts)
			if answers := s.answersDuring(200, 202, s.whole(1), s.whole(2, "north")); answers == (test.peer.ProvedOwn && test.peer.Member) {
				t.Errorf("when that peer has delivered all but a write that it has proved, the copy answers: %t", answers)
			}
		})
	}
}

// Nothing else says that the disk is old. The member that has the write goes away for a long time, and another vouches for everything.
func TestAProofKeepsAReplicaWaitingUntilItsOwnerAcceptsTheLoss(t *testing.T) {
	for name, test := range map[string]struct {
		isMember, isAccepted, waits bool
		refusal                     string
	}{
		"a member":                             {isMember: true, waits: true},
		"the member's last word was a refusal": {isMember: true, refusal: "not a member", waits: true},
		"a stranger":                           {},
		"the owner has accepted an old disk":   {isMember: true, isAccepted: true},
	} {
		t.Run(name, func(t *testing.T) {
			_, phone := hubAndPhone(t)
			s := playStart(phone)
			if test.isAccepted {
				s.catchUp.acceptance = toBeAccepted
			}
			prover := engine.PeerStatus{Link: 2, Key: op.Key{2}, Member: test.isMember, Started: true, Behind: 1, HasOwn: true, ProvedOwn: true}
			s.review(0, s.whole(1, "north"), prover)
			prover.Refusal = test.refusal
			s.review(1, s.whole(1, "north"), prover)
			answers := s.answersDuring(3600, 3700, s.whole(1, "north"))
			if writes := s.floor.CheckWrite(schema.Root) == nil; answers == test.waits || writes == test.waits || s.vouches() == test.isMember {
				t.Errorf("it answers: %t, and would write: %t", answers, writes)
			}
			s.floor.Hear(prover.Key, s.whole(2, "north").Statement.Parts)
			if answers := s.answersDuring(3700, 3702, s.whole(1, "north"), s.whole(2, "north")); answers == test.waits {
				t.Errorf("when the member has lost the write too, it answers: %t", answers)
			}
			if s.catchUp.accept(); !s.answersDuring(3702, 3704, s.whole(1, "north")) {
				t.Error("it waits though its owner has accepted the loss")
			}
		})
	}
}

// A replica starts from an old copy of its folder. Strangers call and hang up. Then the peer that it remembers delivers a long backlog.
func TestStrangersCannotEndTheWaitForAPeerThatDelivers(t *testing.T) {
	_, phone := hubAndPhone(t)
	s := playStart(phone, op.Key{2})
	s.floor.MarkCopied()
	for n := range 300 {
		s.review(0, engine.PeerStatus{Link: engine.LinkID(10 + n), Key: op.Key{3, byte(n), byte(n >> 8)}})
	}
	for second := 2; second < 62; second++ {
		hub := delivering(second-2, 1000, 60_000)
		hub.HasOwn = true
		if state := s.review(second, hub); state.waited || state.ownChain {
			t.Fatalf("after %d s the replica takes writes, while its peer is delivering its own", second)
		}
	}
}

// A replica has given up on its hub, and answers. The hub comes a minute later, with half a minute's backlog.
func TestAReplicaThatGaveUpVouchesForNothingWhileItFetchesABacklog(t *testing.T) {
	const comes, total = 60, 30_000
	_, phone := hubAndPhone(t)
	s := playStart(phone, op.Key{2})
	for second := 6; second < 100; second++ {
		var peers []engine.PeerStatus
		if second >= comes {
			peers = append(peers, delivering(second-comes+1, 1000, total))
		}
		isFetching := second >= comes && !peers[0].CaughtUp
		if state := s.review(second, peers...); !state.waited || s.vouches() == isFetching || state.inTouch != (second >= comes && !isFetching) {
			t.Fatalf("after %d s its state is %+v", second, state)
		}
	}
}

// A member delivers 200 operations a second, for ever. So might an honest one with a long backlog, and then only the other peers can tell.
func TestEndlessBacklog(t *testing.T) {
	const never = 1000
	for name, test := range map[string]struct {
		others    int  // members with which the replica is level
		isWriting bool // The replica holds what is being written now.
		isLive    bool // What the member delivers is being written now, and so is no backlog.
		inTouch   int
	}{
		"outnumbered, while others write": {others: 2, isWriting: true, inTouch: 60},
		"nobody writes":                   {others: 2, inTouch: never},
		"one other may be the liar":       {others: 1, isWriting: true, inTouch: never},
		"it relays only live writes":      {others: 1, isWriting: true, isLive: true, inTouch: 60},
	} {
		t.Run(name, func(t *testing.T) {
			hub, _ := hubAndPhone(t)
			s, second := playStart(hub), 0
			if test.isWriting {
				s.saves.Heard = gateStart
			}
			for ; second < never; second++ {
				peers := []engine.PeerStatus{delivering(second, 200, 1e9), s.whole(3, "north"), s.whole(4, "north")}[:1+test.others]
				for range 200 * oneIf(!test.isLive) {
					s.lag.noteBacklog(after(second), 100)
				}
				state := s.review(second, peers...)
				if state.waited != (second >= 5) || second >= 5 && s.vouches() != state.inTouch {
					t.Fatalf("after %d s its state is %+v", second, state)
				}
				if state.inTouch {
					break
				}
			}
			if second != test.inTouch {
				t.Errorf("it may be synced after %d s, want %d", second, test.inTouch)
			}
		})
	}
}

// A liar is the only source, and delivers 25 back-dated operations a second.
func TestAnOwnerWhoAcceptsAnOldDiskEndsTheWaitForTheOnlySource(t *testing.T) {
	_, phone := hubAndPhone(t)
	s, second := playStart(phone), 0
	s.floor.MarkCopied()
	s.catchUp.acceptance = toBeAccepted
	s.catchUp.deliveries.beginOvertime(gateStart)
	for ; second < 1000; second++ {
		for range 25 {
			s.lag.noteBacklog(after(second), 100)
		}
		if s.review(second, delivering(second, 25, 1e6)).waited {
			break
		}
	}
	if second != 60 || s.vouches() {
		t.Errorf("it answers after %d s, or vouches for what it has", second)
	}
}

// A change that is drafted in between would not have seen the operation, and so would cancel it.
func TestADroppedGroupIsNotBackUntilItsOldHeadsAreSaved(t *testing.T) {
	hub, phone := hubAndPhone(t)
	id := *must(hub.noteOnce("second", `INSERT INTO notes VALUES ('north', 'second', NULL)`)).Op
	head := must(locked(hub.Node, func() (*op.Op, error) { return hub.history.Op(hub.history.Find(id)) }))
	isBack := func() bool {
		phone.floor.refresh()
		return !slices.Contains(phone.floor.Unsettled(), "north")
	}
	// The lock keeps the node from saving what is admitted.
	phone.mu.Lock()
	phone.floor.NoteDropped([]coverage.Had{{Partition: "north", ID: id}})
	var parents []history.Index
	for _, parent := range head.Parents {
		parents = append(parents, phone.history.Find(parent))
	}
	i, err := phone.history.Admit(time.Now(), must(op.Verify(head)), parents, history.Arrival{})
	isSaved, isBackEarly := phone.history.IsSaved(i), isBack()
	phone.inbox.Wake()
	phone.mu.Unlock()
	if err != nil || isSaved || isBackEarly {
		t.Fatalf("the old head is saved: %t, and the group is back: %t, %v", isSaved, isBackEarly, err)
	}
	phone.eventually("the group counts as fetched", func() bool {
		return must(locked(phone.Node, func() (bool, error) { return isBack(), nil }))
	})
}

// The floor opens only once no peer is delivering, and a liar can put that off for a minute.
func TestACutLogWaitsForItsOwnerAndThenGoesOnWhenTheRestIsBack(t *testing.T) {
	_, phone := hubAndPhone(t)
	s := playStart(phone)
	s.floor.NoteCut([]coverage.Had{{Partition: "north", ID: op.ID{9}}})
	if s.answersDuring(0, 5) || s.answersDuring(5, 1000, s.whole(1, "north"), s.whole(2, "north")) {
		t.Fatal("it answers without what it had, alone or on the word of members who lack that too")
	}
	s.catchUp.accept()
	if state := s.review(1000, s.whole(1, "north")); !state.waited || s.floor.IsWhole("north") {
		t.Fatalf("once its owner has accepted the loss, its state is %+v", state)
	}
	s.floor.GiveUp() // That leaves the floor as the operation's arrival would.
	for second := 1001; second < 1030; second++ {
		if !s.review(second, delivering(second, 1, 1000)).waited {
			t.Fatalf("it has stopped answering after %d s", second)
		}
	}
	s.catchUp.acceptance = notAccepted // as in the next run
	if s.floor.MarkCopied(); s.answersDuring(1030, 1100) {
		t.Error("it answers, though it has turned out to be old")
	}
}

// The member has given all that it has, and says that it is a copy which misses a peer.
func TestAMembersWordThatItWaitsDoesNotHoldARestoredFounder(t *testing.T) {
	hub, phone := hubAndPhone(t)
	s := playStart(hub, op.Key{1}, phone.key)
	s.floor.MarkCopied()
	waiting := s.whole(2, "north")
	waiting.Key, waiting.Waits, waiting.Absence = phone.key, true, wire.MaxAbsence
	if !s.answersDuring(0, 30, s.whole(1, "north"), waiting) {
		t.Error("the founder does not answer")
	}
}

func TestACutInOneGroupStopsAHubOnlyForItsOwnWrites(t *testing.T) {
	for _, isOwn := range []bool{false, true} {
		hub, _ := hubAndPhone(t)
		s := playStart(hub, op.Key{1}, op.Key{2})
		s.floor.NoteCut([]coverage.Had{{Partition: "north", ID: op.ID{9}, IsOwn: isOwn}})
		if answers := s.answersDuring(0, 100, s.whole(1), s.whole(3)); answers == isOwn {
			t.Errorf("the north's member is away, the lost write is the hub's own: %t, and it answers: %t", isOwn, answers)
		}
	}
}
