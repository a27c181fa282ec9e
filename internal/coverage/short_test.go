package coverage_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
)

// A member lists ever more, and all but its very last operation comes.
func TestAListsLatestNamesPushOutItsEarlierOnes(t *testing.T) {
	log := aLog{has: map[op.ID]bool{}}
	f, following := coverage.New(log), coverage.Following{IsGranted: true}
	f.NoteOpened(coverage.Root)
	f.Refresh(following)
	var listed []op.ID
	for n := range 5000 {
		if listed = append(listed, coverage.ShortID([coverage.ShortBytes]byte{1, byte(n >> 8), byte(n)})); n%100 == 99 {
			f.HearBacklog(equal, []coverage.Part{{Heads: listed[n-99:]}}, log.Has)
		}
	}
	if size := len(f.Encode()); size > 100*len(op.ID{}) {
		t.Errorf("the floor takes %d bytes", size)
	}
	if len(f.Wants(coverage.Root))+len(f.State(coverage.Root, nil, true).Lacks) > 0 {
		t.Error("a short id is sought or stated")
	}
	for _, id := range listed[:len(listed)-1] {
		log.has[id] = true
	}
	f.Refresh(following)
	if f.Settle(equal, coverage.Part{Follows: true, IsWhole: true}); !f.IsDoubted(coverage.Root) {
		t.Fatal("the last operation is forgotten")
	}
	if f.ForgetListed(equal, coverage.Root); f.IsDoubted(coverage.Root) {
		t.Error("the member cannot take its word back")
	}
}
