package history

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A theft is a history that keeps back a thief's revocation, as it would any other.
type theft struct {
	*fixture
	thief, honest *ledgertest.Author
	revocation    op.Verified
}

func newTheft(t *testing.T) *theft {
	f := &theft{fixture: newFixture(t)}
	f.thief, f.honest = f.others[0], f.others[1]
	f.Visits = func(v ledger.Valid, _ bool) int {
		if v.Revises() {
			return limit.CostlyRows
		}
		return 0
	}
	f.revocation = f.thief.Revoke(f.enrol(f.thief, 0))
	if err := f.take(f.revocation, listedBy(f.thief)); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *theft) wantNext(v op.Verified, wanted, urgent bool) {
	f.t.Helper()
	next, found := f.NextCostly()
	if !found || next.Op().ID != v.Op().ID || next.Wanted != wanted || next.Urgent != urgent {
		f.t.Fatalf("found is %v, wanted %v and urgent %v, or it is the wrong operation", found, next.Wanted, next.Urgent)
	}
}

func (f *theft) stageCostly(v op.Verified) {
	f.t.Helper()
	if err := f.StageCostly(f.now, v.Op().ID, time.Second); err != nil {
		f.t.Fatal(err)
	}
}

func TestACostlyOperationIsListedAndHoldsUpOnlyItsDescendants(t *testing.T) {
	f := newTheft(t)
	kept := f.Find(f.revocation.Op().ID)
	concurrent := f.admit(f.honest.Next(report()))
	f.enrol(f.honest, "another")
	f.wantSaved(limit.HoldTime, true, concurrent)
	f.wantSaved(0, false, kept)
	if f.Horizon() != f.Len() {
		t.Errorf("peers may be told of %d operations, of %d", f.Horizon(), f.Len())
	}

	if err := f.take(f.thief.Next(report()), listedBy(f.thief)); !errors.Is(err, ErrPaced) {
		t.Fatalf("the thief's next operation: %v", err)
	}
	f.wantNext(f.revocation, true, false)
	descendant := f.honest.Next(report(), f.revocation)
	if err := f.take(descendant, listedBy(f.honest)); err != ErrLater {
		t.Fatalf("an honest descendant: %v", err)
	}
	f.wantNext(f.revocation, true, true)

	f.stageCostly(f.revocation)
	after := f.admit(descendant)
	if f.Horizon() != after-1 {
		t.Error("peers may be told of what follows a revocation that is not saved")
	}
	f.wantSaved(limit.LongestRest, true, kept, after)
	if f.Horizon() != after {
		t.Error("peers may not be told of what follows a revocation that is saved")
	}
}

func TestAThiefsRevocationGoesBeforeTheThiefsOwn(t *testing.T) {
	f := newTheft(t)
	revocation := f.founder.Revoke(f.thief)
	if err := f.take(revocation, listedBy(f.founder)); err != nil {
		t.Fatal(err)
	}
	f.wantNext(revocation, true, true)
	f.stageCostly(revocation)
	f.wantSaved(0, true, f.Len())
	f.wantNext(f.revocation, false, true)
	f.stageCostly(f.revocation)
	f.wantSaved(0, true, f.Find(f.revocation.Op().ID))
}

// The operation comes while the barrier that marks it is itself kept back.
func TestAnOperationThatFitsAMarkIsKeptBackAfterItsBarrier(t *testing.T) {
	f := &theft{fixture: newFixtureOf(t, examples.FloodGroups)}
	f.Visits = func(v ledger.Valid, _ bool) int {
		if v.Revises() {
			return limit.CostlyRows
		}
		return 0
	}
	writer := f.others[0]
	writer.Partition = "g"
	marked := writer.Next(op.Merge{})
	change := f.founder.Next(op.Schema{Text: "DROP POLICY manage ON tasks", Marks: []op.Mark{marked.Op().Mark()}})
	if err := f.take(change, listedBy(f.founder)); err != nil {
		t.Fatal(err)
	}
	if err := f.take(marked, listedBy(f.founder)); !errors.Is(err, ErrLater) {
		t.Fatalf("while the change is kept back, the marked operation gets %v", err)
	}
	f.stageCostly(change)
	if err := f.take(marked, listedBy(f.founder)); err != nil {
		t.Fatal(err)
	}
	f.wantSaved(limit.HoldTime, false, f.Len())
	f.stageCostly(marked)
	f.wantSaved(0, true, f.Len())
}

func TestAForkWaitsForTheCostlyOperationOnItsChain(t *testing.T) {
	f := newTheft(t)
	f.thief.Seq, f.thief.Prev = f.revocation.Op().Seq-1, f.revocation.Op().Prev
	fork := f.thief.Next(report())
	if err := f.take(fork, listedBy(f.thief)); !errors.Is(err, ErrPaced) {
		t.Fatal(err)
	}
	f.stageCostly(f.revocation)
	if err := f.take(fork, listedBy(f.thief)); err != nil {
		t.Fatal(err)
	}

	// A costly operation is kept back on a forked chain too.
	again := f.thief.Revoke(f.enrol(f.thief, 1))
	if err := f.take(again, listedBy(f.thief)); err != nil {
		t.Fatal(err)
	}
	f.wantNext(again, true, false)
	if err := f.StageAll(); err != nil {
		t.Fatal(err)
	}
	f.wantSaved(0, true, f.Len())
}

// The owner may let an overdue barrier pass unexamined, so a thief must not be able to make one so.
func TestOnlyABacklogThatAnotherHasTakenIsOverdue(t *testing.T) {
	f := newFixture(t)
	thief, honest := f.others[0], f.others[1]
	puppet := f.enrol(thief, "puppet")
	var overdue []bool
	f.Visits = func(_ ledger.Valid, isOverdue bool) int {
		overdue = append(overdue, isOverdue)
		return 0
	}
	f.admit(honest.Next(report()))
	overdue = nil
	for _, how := range []Arrival{
		{Listers: keys{honest.Key()}},
		{Listers: keys{thief.Key()}, Lag: time.Minute},
		{Listers: keys{honest.Key()}, Lag: time.Minute},
	} {
		if err := f.take(thief.Revoke(puppet), how); err != nil {
			t.Fatal(err)
		}
	}
	if want := []bool{false, false, true}; !slices.Equal(overdue, want) {
		t.Errorf("overdue: %v, want %v", overdue, want)
	}
}
