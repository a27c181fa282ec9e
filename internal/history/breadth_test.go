package history

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// The same backlog comes from the puppets of four coordinators, and from independent members.
func TestOnlyTheBacklogOfManySponsorsIsHeldForOverAMinute(t *testing.T) {
	const writers, rate = 2 * crowdAuthors, 100
	for name, arePuppets := range map[string]bool{"puppets": true, "independent members": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			var authors []*ledgertest.Author
			for i := range writers {
				granter := f.founder
				if arePuppets {
					granter = f.others[i%len(f.others)]
				}
				author, grant := granter.Enrol(ledgertest.Signer("crowd", i), "observer", "g")
				f.replica.Add(grant)
				authors = append(authors, author)
			}
			f.Settle()

			crowd := func(n int) (op.Verified, Arrival) {
				return authors[n%writers].Next(op.Merge{}), Arrival{Lag: time.Minute}
			}
			f.admitAtPeak(3*time.Second, crowd)
			early := f.Len()
			for n := range int(limit.HoldTime/time.Second) + 2 {
				for next := range rate {
					if _, err := f.offer(crowd(n*rate + next)); err != nil {
						t.Fatal(err)
					}
				}
				f.NoteBusy(f.now)
				f.wantSaved(time.Second, true)
			}
			if isShown := f.Saved() >= early; isShown != arePuppets {
				t.Errorf("after a minute, that the early writes are shown is %v", isShown)
			}
		})
	}
}
