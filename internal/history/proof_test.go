package history

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// failToSaveProof has a thief's fifth branch come, then an honest write, and then the proof of the
// five branches. The save of those fails once. The history must recover from that, and from later failures.
func failToSaveProof(t *testing.T, fifthIsCostly bool) {
	f := newFixture(t)
	thief, honest := f.others[0], f.others[1]
	admit := func(v op.Verified) { f.Appending(func() { f.admit(v) }) }
	save := func() {
		t.Helper()
		f.now = f.now.Add(time.Second)
		if err := f.save(); err != nil {
			t.Fatal(err)
		}
	}
	failOnce := func() {
		t.Helper()
		f.now = f.now.Add(time.Second)
		f.replica.FS.FailAt(1, errors.New("the disk is full"))
		if f.save() == nil {
			t.Fatal("the save did not fail")
		}
		f.replica.FS.SetHook(nil)
		save()
	}

	var branches []op.Verified
	var evidence []op.SignedHeader
	for i := range int64(5) {
		branch := *thief
		branch.Time = i
		branches = append(branches, branch.Next(report()))
		evidence = append(evidence, branches[i].Op().SignedHeader())
	}
	maker, err := f.Op(f.Find(thief.Uses[0].Op))
	if err != nil {
		t.Fatal(err)
	}
	unchecked, err := op.NewProof(thief.Uses[0], maker.Header(), evidence)
	if err != nil {
		t.Fatal(err)
	}
	proof, err := op.Verify(unchecked)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range branches[:4] {
		admit(v)
	}
	save()

	f.Visits = func(v ledger.Valid, _ bool) int {
		if fifthIsCostly && v.Op().ID == branches[4].Op().ID {
			return limit.CostlyRows // as a delete with a large cascade has
		}
		return 0
	}
	admit(branches[4])
	admit(honest.Next(report()))
	f.Appending(func() {
		if _, err := f.offer(proof, Arrival{}); err != nil && !errors.Is(err, ErrLater) {
			t.Fatal(err)
		}
	})
	failOnce()
	if err := f.StageAll(); err != nil {
		t.Fatal(err)
	}
	save()
	if waiting, _ := f.Waiting(); waiting != 0 || f.Saved() != f.Len() || Pos(f.Len()) != f.replica.Log().Len() {
		t.Errorf("after one failed save the log has %d operations and the history %d; %d wait for good, and nothing past %d counts as saved",
			f.replica.Log().Len(), f.Len(), waiting, f.Saved())
	}

	for range 2 {
		admit(honest.Next(report()))
		failOnce()
	}
	seen := map[op.ID]bool{}
	for _, v := range f.replica.Ops() {
		if seen[v.Op().ID] {
			t.Errorf("after two more, the honest operation %s is in the log twice", v.Op().ID.Short())
		}
		seen[v.Op().ID] = true
	}
}

func TestAFailedSaveOfAProofLeavesTheWindowSound(t *testing.T) {
	t.Run("control: the fifth branch is cheap", func(t *testing.T) { failToSaveProof(t, false) })
	t.Run("the fifth branch is costly", func(t *testing.T) { failToSaveProof(t, true) })
}

// The ledger makes the proof when the fifth branch comes, so the two must not both be admitted while one waits.
func TestAProofThatIsKeptBackHoldsUpTheChainThatItAccuses(t *testing.T) {
	f := newFixture(t)
	thief := f.others[0]
	var branches []op.Verified
	var evidence []op.SignedHeader
	for i := range int64(5) {
		branch := *thief
		branch.Time = i
		branches = append(branches, branch.Next(report()))
		evidence = append(evidence, branches[i].Op().SignedHeader())
	}
	maker, err := f.Op(f.Find(thief.Uses[0].Op))
	if err != nil {
		t.Fatal(err)
	}
	unchecked, err := op.NewProof(thief.Uses[0], maker.Header(), evidence)
	if err != nil {
		t.Fatal(err)
	}
	proof, err := op.Verify(unchecked)
	if err != nil {
		t.Fatal(err)
	}
	f.Visits = func(v ledger.Valid, _ bool) int {
		if v.Op().ID == unchecked.ID {
			return limit.CostlyRows
		}
		return 0
	}
	f.Appending(func() {
		for _, v := range append(branches[:4:4], proof) {
			f.admit(v)
		}
		if _, err := f.offer(branches[4], Arrival{}); !errors.Is(err, ErrLater) {
			t.Errorf("the fifth branch, while the proof waits: %v", err)
		}
	})
	if err := errors.Join(f.StageCostly(f.now, unchecked.ID, time.Second), f.save()); err != nil {
		t.Fatal(err)
	}
	f.Appending(func() { f.admit(branches[4]) })
	if err := f.save(); err != nil || Pos(f.Len()) != f.replica.Log().Len() {
		t.Errorf("the log has %d operations and the history %d: %v", f.replica.Log().Len(), f.Len(), err)
	}
}

// Settle goes through the staged operations in the order of the log.
func TestAnOperationThatTheLedgerMadeFirstIsStagedInItsPlace(t *testing.T) {
	var w window
	for _, p := range []Pos{7, 9, 8} {
		w.noteStaged(&waiting{pos: p})
	}
	for i, staged := range w.staged {
		if staged.pos != Pos(7+i) {
			t.Errorf("the operation at %d is staged in place %d", staged.pos, i)
		}
	}
}
