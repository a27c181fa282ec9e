package history

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Writers go on at four times the peak rate for 25 s, and no write that covers theirs has come yet.
func TestBugALongSurgeShowsMoreHeadsThanAWriteCanName(t *testing.T) {
	knownbug.Expect(t, "peak-backlog")
	const writers, rounds = 10_000, 20
	f := newFixture(t)
	authors := f.enrolMany("crowd", writers)
	for round := range rounds {
		for _, author := range authors {
			_, _ = f.offer(author.Next(op.Merge{}), Arrival{Lag: time.Minute})
		}
		f.wantSaved(5*time.Second/4, true)
		if heads := len(f.replica.Heads()); heads > limit.Parents {
			t.Fatalf("after %d writes it shows %d heads", (round+1)*writers, heads)
		}
	}
}
