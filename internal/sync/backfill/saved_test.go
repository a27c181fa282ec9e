package backfill_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/backfill"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// Each of a thief's puppets fills its quota with branches whose child never comes. Then one more is brought in.
func TestOneMoreLoanIsSavedWithoutAllTheOthers(t *testing.T) {
	const puppets, mostBytes = 16, 64 << 10
	history, thief := syncnet.NewHistory(syncnet.DB, syncnet.Genesis), syncnet.NewAuthor("thief").In("north")
	var loans backfill.Loans
	borrow := func(puppet byte) {
		branch := thief.Fork().Next()
		borrower := backfill.Borrower{Carrier: op.Key{puppet}}
		ancestor := &backfill.Ancestor{Child: op.ID{1}, MayBeExempt: true}
		ancestor.Op = branch.Op()
		err := loans.Allow(time.Unix(1e9, 0), history, borrower, ancestor)
		history.Add(branch)
		if err := errors.Join(err, loans.Add(history, borrower, 1, ancestor, history.Len())); err != nil {
			t.Fatal(err)
		}
	}
	for i := range puppets * limit.ExemptLoans {
		borrow(byte(i % puppets))
	}
	loans.TakeChanges()
	borrow(puppets)
	if saved := len(loans.TakeChanges()); saved > mostBytes {
		t.Errorf("one more loan puts %d bytes before the next save", saved)
	}
}

// A lender makes loans to one member, and saves them as a replica does.
type lender struct {
	backfill.Loans
	history *syncnet.History
	saved   []byte
}

func newLender() *lender { return &lender{history: syncnet.NewHistory(syncnet.DB, syncnet.Genesis)} }

func (l *lender) lend(now time.Time, v op.Verified) error {
	defer func() { l.saved = append(l.saved, l.TakeChanges()...) }()
	member := backfill.Borrower{Peer: op.Key{1}}
	ancestor := &backfill.Ancestor{Copy: backfill.Copy{Op: v.Op()}, Child: op.ID{1}, MayBeExempt: true}
	if err := l.Allow(now, l.history, member, ancestor); err != nil {
		return err
	}
	l.history.Add(v)
	return l.Add(l.history, member, 1, ancestor, l.history.Len())
}

func (l *lender) restart() error {
	l.Loans = backfill.Loans{}
	err := l.Restore(l.history, l.saved)
	l.saved = l.TakeChanges()
	return err
}

// fill lends new branches until one is refused, and counts them.
func (l *lender) fill(now time.Time, thief *syncnet.Author) (count int) {
	for l.lend(now, thief.Fork().Next()) == nil {
		count++
	}
	return count
}

// Ten branches grow, so that each loan replaces one that has been saved. The last save is torn at every length.
func TestARestartFindsTheLoansThatWereOpenAtTheLastWholeSave(t *testing.T) {
	const branches = 10
	now, thief := time.Unix(1e9, 0), syncnet.NewAuthor("thief").In("north")
	for torn := 0; ; torn += 23 {
		l := newLender()
		l.history.Add(thief.Fork().Next())
		for range branches {
			branch := thief.Fork()
			if err := errors.Join(l.lend(now, branch.Next()), l.lend(now, branch.Next()), l.lend(now, branch.Next())); err != nil {
				t.Fatal(err)
			}
		}
		whole := len(l.saved)
		if err := l.lend(now, thief.Fork().Next()); err != nil {
			t.Fatal(err)
		}
		if whole+torn >= len(l.saved) {
			return
		}
		l.saved = l.saved[:whole+torn]
		if err := l.restart(); (err != nil) != (torn > 0) {
			t.Errorf("with %d bytes of a save: %v", torn, err)
		}
		if err := l.restart(); err != nil || len(l.saved) > whole/4 {
			t.Errorf("%d bytes were compacted to %d: %v", whole, len(l.saved), err)
		}
		if room := l.fill(now, thief); room != limit.ExemptLoans-branches {
			t.Errorf("with %d bytes of a save, there is room for %d loans", torn, room)
		}
	}
}

// The clock reads the same at each run's only refusal.
func TestEachRunCountsTowardsARaise(t *testing.T) {
	now, thief, l := time.Unix(1e9, 0), syncnet.NewAuthor("thief").In("north"), newLender()
	l.fill(now, thief)
	runs, patience := 0, int(limit.LoanPatience/time.Second)
	for ; runs <= patience && l.fill(now, thief) == 0; runs++ {
		if err := l.restart(); err != nil {
			t.Fatal(err)
		}
	}
	if runs != patience {
		t.Errorf("the quota was raised after %d runs", runs)
	}
}

func TestALongWaitIsSavedSeldom(t *testing.T) {
	now, thief, l := time.Unix(1e9, 0), syncnet.NewAuthor("thief").In("north"), newLender()
	l.fill(now, thief)
	saves, refused := 0, thief.Fork().Next()
	for waited := time.Duration(0); waited < limit.LoanPatience; waited += 10 * time.Millisecond {
		before := len(l.saved)
		if l.lend(now.Add(waited), refused) == nil {
			t.Fatalf("the quota was raised after %v", waited)
		}
		if len(l.saved) > before {
			saves++
		}
	}
	if saves == 0 || saves > 40 {
		t.Errorf("the wait was saved %d times", saves)
	}
}
