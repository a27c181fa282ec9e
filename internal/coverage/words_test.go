package coverage_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
)

// restore returns the floor of a copy of a folder.
func restore(t *testing.T, f *coverage.Floor) *coverage.Floor {
	copied, err := coverage.Decode(aLog{}, f.Encode())
	if err != nil {
		t.Fatal(err)
	}
	copied.MarkCopied()
	copied.Refresh(coverage.Following{IsGranted: true})
	return copied
}

func TestAcceptingOneRestoreExcusesNoKeeperFromTheNext(t *testing.T) {
	f := coverage.New(aLog{})
	f.NoteKeeper(equal)
	f = restore(t, f)
	if f.Accept(); len(f.Unasked()) > 0 {
		t.Fatal("the accepted copy still waits")
	}
	if unasked := restore(t, f).Unasked(); !slices.Equal(unasked, []op.Key{equal}) {
		t.Errorf("the next copy waits for %v", unasked)
	}
}

func TestACopyThatHasHadTooManyKeepersAsksEveryMember(t *testing.T) {
	f := coverage.New(aLog{})
	keys := manyIDs(1, limit.AwaitedPeers+1)
	for _, id := range keys {
		f.NoteKeeper(op.Key(id))
	}
	f = restore(t, f)
	for _, id := range keys {
		f.NoteAsked(op.Key(id))
	}
	if f.Settle(equal, coverage.Part{Follows: true, IsWhole: true}); f.MayOpen() {
		t.Error("it answers, though it cannot know that it has asked all")
	}
	f.NoteAsked(superior)
	f.NoteAsked(equal)
	if f.Settle(equal, coverage.Part{Follows: true, IsWhole: true}); !f.MayOpen() {
		t.Error("it needs its owner, though it has asked every member")
	}
}

func TestAHubThatGivesUpADoubtInOneGroupFillsNoOther(t *testing.T) {
	f := coverage.New(aLog{})
	f.NoteOpened(coverage.Root)
	f.NoteOpened("north")
	f.Refresh(coverage.Following{Groups: []string{"north", "south"}, IsHub: true, IsGranted: true})
	f.Open()
	newcomers := coverage.Part{Partition: "south", Follows: true}
	f.Hear(equal, []coverage.Part{{Partition: "north", Lacks: manyIDs(1, 1)}})
	f.Settle(equal, newcomers)
	f.GiveUp()
	if f.Settle(equal, newcomers); f.IsDoubted("north") || f.MayCut("south") {
		t.Fatalf("the north is doubted: %t, and the south may be cut: %t", f.IsDoubted("north"), f.MayCut("south"))
	}
	if f.GiveUp(); !f.MayCut("south") {
		t.Error("a second word does not end the wait for a whole follower of the south")
	}
}

// A peer has taken this replica's word of its loss as a doubt, and states that.
func TestAReplicaDoesNotDoubtTheEchoOfItsOwnLoss(t *testing.T) {
	f, lost := coverage.New(aLog{}), manyIDs(1, 1)
	f.Refresh(coverage.Following{Groups: []string{"south"}, IsGranted: true})
	f.NoteDropped([]coverage.Had{{Partition: "south", ID: lost[0]}})
	f.Hear(equal, []coverage.Part{{Partition: "south", Follows: true, IsWhole: true, Lacks: lost}})
	if f.IsDoubted("south") {
		t.Error("it blames the peer")
	}
}

func TestOnlyACopyThatIsOlderThanAShortenedListAsksEveryMember(t *testing.T) {
	f := coverage.New(aLog{})
	var copies []*coverage.Floor
	for _, id := range manyIDs(7, 100) {
		f.NoteKeeper(op.Key(id))
		copies = append(copies, restore(t, f))
	}
	for known, wantsAll := range map[int]bool{10: true, 50: false, 99: false} {
		copies[known].RecallKeepers(f.Keepers())
		if unasked := copies[known].Unasked(); slices.Contains(unasked, superior) != wantsAll || !wantsAll && len(unasked) != 100 {
			t.Errorf("a copy with %d keepers asks %d", known+1, len(unasked))
		}
	}
}

func TestAWholeFollowerThatLeavesBeforeTheLastKeeperComesStillFills(t *testing.T) {
	f := coverage.New(aLog{})
	f.MarkEmptied()
	f.Refresh(coverage.Following{IsGranted: true})
	f.RecallKeepers([]op.Key{equal})
	if f.Settle(op.Key{9}, coverage.Part{Follows: true, IsWhole: true}); f.MayOpen() {
		t.Fatal("it answers before it has asked its keeper")
	}
	f.NoteAsked(equal)
	if f.Settle(equal, coverage.Part{Follows: true}); !f.MayOpen() {
		t.Error("it still waits")
	}
}

func TestAFollowerThatLacksWhatItDroppedDoesNotSayThatItWasFilled(t *testing.T) {
	f := coverage.New(aLog{})
	f.NoteOpened("south")
	f.Refresh(coverage.Following{Narrowing: []string{"north"}, IsGranted: true})
	if !f.State("south", nil, true).WasFilled {
		t.Fatal("it has forgotten that it was filled")
	}
	if f.NoteDropped([]coverage.Had{{Partition: "south", ID: manyIDs(1, 1)[0]}}); f.State("south", nil, true).WasFilled {
		t.Error("it would fill another follower")
	}
}

func TestWhatWasGivenUpStaysSoInACopyUntilItIsDamaged(t *testing.T) {
	f := coverage.New(aLog{})
	f.GiveUp()
	if f = restore(t, f); !f.HasGivenUp() {
		t.Error("the copy waits again for what is in its salvage file")
	}
	if f.NoteCut([]coverage.Had{{ID: manyIDs(1, 1)[0]}}); f.HasGivenUp() {
		t.Error("the word covers later damage")
	}
}
