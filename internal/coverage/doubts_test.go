package coverage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

var granting = coverage.Following{IsGranted: true, IsHub: true, Groups: []string{"north"}}

// workingFloor is that of a hub which has had all of the root and the north.
func workingFloor(log coverage.Log) *coverage.Floor {
	f := coverage.New(log)
	f.NoteOpened(coverage.Root)
	f.NoteOpened("north")
	f.Refresh(granting)
	f.Open()
	return f
}

func never(op.ID) bool { return false }

// Crowds of members tell of real operations in every way, far beyond the floor's bounds, and never return.
func TestEveryDoubtEndsOnceEverythingHasComeAndNoneSooner(t *testing.T) {
	for seed := range uint64(12) {
		dice, log := rand.New(rand.NewPCG(seed, 0)), aLog{has: map[op.ID]bool{}}
		f, told := workingFloor(log), map[string][]op.ID{}
		for n := range []int{10, 100, 5000}[seed%3] {
			member, partition := op.Key{9, byte(n), byte(n >> 8)}, []string{coverage.Root, "north"}[min(dice.IntN(50), 1)]
			ids := make([]op.ID, 1+dice.IntN([]int{2, 100}[dice.IntN(2)]))
			for i := range ids {
				ids[i] = op.ID{1, byte(n), byte(n >> 8), byte(i)}
			}
			switch part := (coverage.Part{Partition: partition, Follows: true}); dice.IntN(3) {
			case 0:
				part.Lacks = append(slices.Clone(ids), coverage.Unnamed)
				f.Hear(member, []coverage.Part{part})
			case 1:
				part.Heads = ids[:1]
				f.HearBacklog(member, []coverage.Part{part}, never)
				f.NoteCancelled(partition, ids[0], ids[1:])
				if ids = ids[1:]; len(ids) == 0 {
					continue
				}
			default:
				part.Heads = ids
				f.HearBacklog(member, []coverage.Part{part}, never)
			}
			if told[partition] = append(told[partition], ids...); !f.IsDoubted(partition) {
				t.Fatalf("seed %d: member %d leaves no doubt", seed, n)
			}
		}
		if size := len(f.Encode()); size > 400_000 {
			t.Errorf("seed %d: the floor takes %d bytes", seed, size)
		}
		for partition, ids := range told {
			for _, id := range ids {
				log.has[id] = true
			}
			if f.Refresh(granting); f.IsDoubted(partition) {
				t.Errorf("seed %d: a doubt in %q outlasts its operations", seed, partition)
			}
		}
	}
}

func TestMadeUpParentsStayWithinTheBounds(t *testing.T) {
	for name, f := range map[string]*coverage.Floor{"a working replica": workingFloor(aLog{}), "a new one": coverage.New(aLog{})} {
		f.Hear(equal, []coverage.Part{{Lacks: manyIDs(1, 60)}})
		for i, id := range manyIDs(1, 60) {
			f.NoteCancelled(coverage.Root, id, manyIDs(byte(2+i), 1023))
		}
		if count := len(f.Wants(coverage.Root)); count == 0 || count > 1<<14 {
			t.Errorf("%s wants %d operations", name, count)
		}
	}
}

func TestADoubtEndsWhenItsSourceMayNoLongerRead(t *testing.T) {
	log := aLog{barred: map[op.Key]bool{}}
	f := workingFloor(log)
	f.HearBacklog(equal, []coverage.Part{{Partition: "north", Heads: manyIDs(1, 1)}}, never)
	if f.NoteVerdictsChanged(); !f.IsDoubted("north") {
		t.Fatal("there is no doubt")
	}
	log.barred[equal] = true // It is still a member, elsewhere.
	if f.NoteVerdictsChanged(); f.IsDoubted("north") {
		t.Error("the doubt outlasts the grant")
	}
}

func TestANewcomerTakesOverOnlyWhatItsHubIsBehindOn(t *testing.T) {
	listed := coverage.ShortID([coverage.ShortBytes]byte{1})
	for _, id := range []op.ID{{1}, listed} {
		for _, behind := range [][]op.Key{nil, {equal}} {
			hub, newcomer := workingFloor(aLog{}), coverage.New(aLog{})
			hub.HearBacklog(equal, []coverage.Part{{Heads: []op.ID{id}}}, never)
			hub.SetBehind(behind)
			part := hub.State(coverage.Root, nil, true)
			newcomer.Refresh(coverage.Following{IsGranted: true})
			newcomer.Hear(superior, []coverage.Part{part})
			newcomer.Settle(superior, part)
			whole := coverage.Part{Follows: true, IsWhole: true}
			newcomer.EndRelayed(whole, func(op.Key) bool { return true })
			if !newcomer.IsWhole(coverage.Root) || newcomer.IsDoubted(coverage.Root) != (behind != nil) {
				t.Errorf("through a hub that is behind %v, the newcomer's doubts are %v", behind, newcomer.Doubts())
			}
			if newcomer.EndRelayed(whole, func(op.Key) bool { return false }); newcomer.IsDoubted(coverage.Root) {
				t.Error("the doubt outlasts a move to another hub")
			}
		}
	}
}

func TestBugALiarsWordDoesNotOutlastItsLink(t *testing.T) {
	knownbug.Expect(t, "liar-clears-synced")
	f := workingFloor(aLog{})
	f.Hear(equal, []coverage.Part{{Follows: true, Lacks: manyIDs(1, 1)}})
	if f.Settle(superior, coverage.Part{Follows: true, IsWhole: true}); f.IsDoubted(coverage.Root) {
		t.Error("a replica that has every operation is not synced")
	}
}

// A smallLog knows only the root and the north.
type smallLog struct{ aLog }

func (smallLog) IsOpened(partition string) bool { return granting.Has(partition) }
func (smallLog) Holds(partition string) bool    { return granting.Has(partition) }

func TestAStrangersGroupsGoWhenTheFloorOpens(t *testing.T) {
	stranger := op.Key{3}
	f := workingFloor(smallLog{aLog{barred: map[op.Key]bool{stranger: true}}})
	f.MarkCopied()
	for n := range 3 {
		var parts []coverage.Part
		for i := range coverage.MaxParts {
			parts = append(parts, coverage.Part{Partition: fmt.Sprint(n, "-", i), Heads: manyIDs(1, 1)})
		}
		f.Hear(stranger, parts)
	}
	for _, partition := range granting.Partitions() {
		f.Settle(equal, coverage.Part{Partition: partition, Follows: true, IsWhole: true})
	}
	if !f.MayOpen() {
		t.Fatalf("the floor waits for %+v", f.ToOpening())
	}
	f.Open()
	if f.NoteOpened("south"); !f.IsWhole("south") || len(f.Encode()) > 1000 {
		t.Errorf("a new group lacks %+v, and the floor takes %d bytes", f.ToSyncing("south"), len(f.Encode()))
	}
}
