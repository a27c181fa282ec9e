package history

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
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

// A key with a grant for every group can make a proof against itself in any group that it invents,
// also once it is revoked. Each is live, and yet only a member who may follow the group is believed.
func TestAProofInAnUnknownGroupWaitsForAPeerThatMayFollowIt(t *testing.T) {
	signer := ledgertest.Signer("founder")
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, signer)
	founder := ledgertest.Founder(signer, genesis)
	thief, granted := founder.Enrol(ledgertest.Signer("thief"), "lead", "*")
	f := &fixture{t: t, now: time.Unix(1e9, 0), replica: ledgertest.New(t, genesis, granted, founder.Revoke(thief))}
	f.History = New(f.replica.Ledger, op.Key{1}, f.replica.FS)
	var evidence []op.SignedHeader
	for i := range int64(5) {
		branch := *thief
		branch.Partition, branch.Time = "invented", i
		evidence = append(evidence, branch.Next(op.Merge{}).Op().SignedHeader())
	}
	unchecked, err := op.NewProof(thief.Uses[0], granted.Op().Header(), evidence)
	if err != nil {
		t.Fatal(err)
	}
	proof, err := op.Verify(unchecked)
	if err != nil || !f.Wanted(unchecked) {
		t.Fatalf("the proof is not wanted: %v", err)
	}
	f.Appending(func() {
		if _, err := f.offer(proof, Arrival{Listers: onePeer(thief.Key())}); !errors.Is(err, ErrPaced) {
			t.Errorf("from the thief: %v", err)
		}
		if _, err := f.offer(proof, Arrival{Listers: onePeer(signer.Key())}); err != nil {
			t.Errorf("from a hub: %v", err)
		}
	})
}

type onePeer op.Key

func (p onePeer) Any(test func(op.Key) bool) bool { return test(op.Key(p)) }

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

// rovers is a replica that knows a coordinator of every group, and a volunteer of every group whom that has enrolled.
type rovers struct {
	*fixture
	founder, coordinator, puppet *ledgertest.Author
	makers                       map[op.Key]op.Verified
}

func newRovers(t *testing.T) *rovers {
	signer := ledgertest.Signer("founder")
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, signer)
	founder := ledgertest.Founder(signer, genesis)
	coordinator, first := founder.Enrol(ledgertest.Signer("coordinator"), "coordinator", "*")
	puppet, second := coordinator.Enrol(ledgertest.Signer("puppet"), "observer", "*")
	f := &fixture{t: t, now: time.Unix(1e9, 0), replica: ledgertest.New(t, genesis, first, second)}
	f.History = New(f.replica.Ledger, op.Key{1}, f.replica.FS)
	return &rovers{f, founder, coordinator, puppet, map[op.Key]op.Verified{coordinator.Key(): first, puppet.Key(): second}}
}

// offerProofs has a peer list proofs against a key in so many invented groups, and returns how many are taken.
func (r *rovers) offerProofs(count int, accused *ledgertest.Author, lister op.Key) (taken int) {
	for range count {
		group := fmt.Sprint("invented-", r.Len())
		var evidence []op.SignedHeader
		for i := range int64(5) {
			branch := *accused
			branch.Partition, branch.Seq, branch.Prev, branch.Time = group, 0, op.ID{}, i
			evidence = append(evidence, branch.Next(op.Merge{}).Op().SignedHeader())
		}
		unchecked, err := op.NewProof(accused.Uses[0], r.makers[accused.Key()].Op().Header(), evidence)
		if err != nil {
			r.t.Fatal(err)
		}
		proof, err := op.Verify(unchecked)
		if err != nil {
			r.t.Fatal(err)
		}
		r.Appending(func() { _, err = r.offer(proof, Arrival{Listers: onePeer(lister)}) })
		if err == nil {
			taken++
		} else if !errors.Is(err, ErrPaced) {
			r.t.Fatal(err)
		}
	}
	return taken
}

// A proof costs no allowance, so a live key must not be able to vouch for its own in groups that it invents.
func TestALiveKeyCannotFillAHubWithProofsInInventedGroups(t *testing.T) {
	r := newRovers(t)
	want := func(what string, want, taken int) {
		t.Helper()
		if taken != want {
			t.Errorf("%s: %d of 50 are taken, want %d", what, taken, want)
		}
	}
	want("on the word of the accused", 0, r.offerProofs(50, r.coordinator, r.coordinator.Key()))
	want("on the word of its puppet", 1, r.offerProofs(50, r.coordinator, r.puppet.Key()))
	want("against its puppet", 0, r.offerProofs(50, r.puppet, r.coordinator.Key()))
	r.now = r.now.Add(limit.StrayProofGap)
	want("against its puppet, later", 1, r.offerProofs(50, r.puppet, r.coordinator.Key()))
	want("on the word of an independent hub", 50, r.offerProofs(50, r.puppet, r.founder.Key()))

	// Whoever is left of a revoked sponsor's people was kept on purpose, and may have many to pass on.
	r.Appending(func() { r.admit(r.founder.Revoke(r.coordinator, r.makers[r.puppet.Key()])) })
	if err := r.save(); err != nil {
		t.Fatal(err)
	}
	want("once the sponsor is revoked", 50, r.offerProofs(50, r.coordinator, r.puppet.Key()))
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
