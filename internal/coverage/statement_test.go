package coverage_test

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
)

// aLog has some operations, and one superior.
type aLog struct {
	has map[op.ID]bool
	// barred has the keys that may read nothing.
	barred map[op.Key]bool
}

var superior, equal = op.Key{1}, op.Key{2}

func (l aLog) Has(id op.ID) bool                       { return l.has[id] }
func (aLog) Holds(string) bool                         { return true }
func (aLog) IsRevoked(op.Key) bool                     { return false }
func (aLog) IsOpened(string) bool                      { return true }
func (aLog) IsMember(op.Key) bool                      { return true }
func (l aLog) MayRead(k op.Key, partition string) bool { return !l.barred[k] }
func (aLog) Readers(string) iter.Seq[op.Key]           { return slices.Values([]op.Key{superior, equal}) }
func (aLog) IsSuperior(k op.Key, _ string) bool        { return k == superior }

func manyIDs(seed byte, count int) (ids []op.ID) {
	for i := range count {
		ids = append(ids, op.ID{seed, byte(i), byte(i >> 8)})
	}
	return ids
}

func TestAStatementThatIsCutShortFitsAFrameAndSaysSo(t *testing.T) {
	s := coverage.Statement{Parts: []coverage.Part{{Heads: manyIDs(1, 1)}}}
	for i := range coverage.MaxParts + 1 {
		s.Parts = append(s.Parts, coverage.Part{Partition: fmt.Sprintf("%0*d", limit.NameBytes, i), Heads: manyIDs(1, 1+i%7)})
	}
	encoded := s.Bounded().Append(nil)
	r := codec.NewReader(encoded)
	read := coverage.ReadStatement(&r)
	if err := r.Finish(); err != nil || len(encoded) > limit.OpBytes-128 {
		t.Fatalf("it takes %d bytes, and reads back with %v", len(encoded), err)
	}
	for i, p := range read.Parts {
		if isCut := i == 0 || len(p.Heads) < len(s.Parts[i].Heads); isCut != slices.Contains(p.Lacks, coverage.Unnamed) {
			t.Fatalf("part %d has %d of %d heads, and lacks %v", i, len(p.Heads), len(s.Parts[i].Heads), p.Lacks)
		}
	}
}

func TestALiarFillsLittleOfAFloorAndCrowdsOutNoSuperior(t *testing.T) {
	log := aLog{has: map[op.ID]bool{}}
	f := coverage.New(log)
	following := coverage.Following{IsGranted: true}
	f.Refresh(following)
	for round := range 200 {
		f.Hear(equal, []coverage.Part{{Heads: manyIDs(byte(10+round), 1000)}})
	}
	if size := len(f.Encode()); size > 1<<20 {
		t.Errorf("the floor takes %d bytes", size)
	}
	head := op.ID{1}
	f.Hear(superior, []coverage.Part{{Heads: []op.ID{head}}})
	whole := coverage.Part{Follows: true, IsWhole: true}
	if f.Settle(op.Key{0xf0}, whole); f.MayOpen() {
		t.Fatal("a whole follower outweighs the superior's head")
	}
	log.has[head] = true
	f.Refresh(following)
	if f.Settle(op.Key{0xf0}, whole); !f.MayOpen() || !f.IsWhole(coverage.Root) {
		t.Errorf("the liar's word outlasts a whole follower's: %+v", f.ToOpening())
	}
}

func TestAFileWithNoStatementIsUnfinishedUntilOneThatCoversTheLogHasEnded(t *testing.T) {
	f := coverage.New(aLog{})
	f.Refresh(coverage.Following{IsGranted: true})
	f.BeginImport(op.Key{}, coverage.Statement{}).NoteBrought(coverage.Root)
	whole := coverage.Statement{Parts: []coverage.Part{{Follows: true, IsWhole: true}}}
	for _, covers := range []bool{false, true} {
		im := f.BeginImport(op.Key{}, coverage.Statement{})
		im.NoteBrought(coverage.Root)
		if im.End(whole, false, func(coverage.Part) bool { return covers }); f.IsWhole(coverage.Root) != covers {
			t.Errorf("the second file covers the log: %t, and the root is whole: %t", covers, !covers)
		}
	}
}

func FuzzDecode(f *testing.F) {
	floor := coverage.New(aLog{})
	floor.MarkLost()
	floor.Hear(superior, []coverage.Part{{Partition: "north", Heads: manyIDs(1, 2)}})
	f.Add(floor.Encode())
	one, other := op.Key{1, 1, 1}, op.Key{2, 2, 2}
	floor.InheritKeepers([]op.Key{one, other})
	f.Add(bytes.Replace(floor.Encode(), other[:], one[:], 1))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		first, err := coverage.Decode(aLog{}, encoded)
		if err != nil {
			return
		}
		if second, err := coverage.Decode(aLog{}, first.Encode()); err != nil || !slices.Equal(second.Encode(), first.Encode()) {
			t.Errorf("the floor changes when it is saved and read again: %v", err)
		}
	})
}

func TestANewGroupDoesNotStopAHubThatOpenedItsGroupsWhileNarrowed(t *testing.T) {
	f := coverage.New(aLog{})
	f.Refresh(coverage.Following{Groups: []string{"north"}, Narrowing: []string{"north"}, IsGranted: true})
	f.Open()
	f.Refresh(coverage.Following{Groups: []string{"north"}, IsHub: true, IsGranted: true})
	f.Hear(equal, []coverage.Part{{Partition: "south", Lacks: manyIDs(1, 1)}})
	f.Refresh(coverage.Following{Groups: []string{"north", "south"}, IsHub: true, IsGranted: true})
	if !f.IsOpen() || f.IsWhole("south") {
		t.Errorf("it answers: %t, and the south is synced: %t", f.IsOpen(), f.IsWhole("south"))
	}
}
