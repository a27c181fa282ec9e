package backfill_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/backfill"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// Each of a thief's puppets fills its quota with branches whose child never comes. Then one more is brought in.
func TestBugOneMoreLoanHasAllOthersSavedAgain(t *testing.T) {
	knownbug.Expect(t, "loans-slow-saves")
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
			t.Skip(err)
		}
	}
	for i := range puppets * limit.ExemptLoans {
		borrow(byte(i % puppets))
	}
	loans.TakeChanges(history)
	borrow(puppets)
	if saved := len(loans.TakeChanges(history)); saved > mostBytes {
		t.Errorf("one more loan puts %d bytes before the next save", saved)
	}
}
