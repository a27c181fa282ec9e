package history

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// surge has some writers each write once in a round. No write that covers theirs has come yet.
func (f *fixture) surge(writers, rounds int, round time.Duration) {
	authors := f.enrolMany("crowd", writers)
	for done := range rounds {
		for _, author := range authors {
			_, _ = f.offer(author.Next(op.Merge{}), Arrival{Lag: time.Minute})
		}
		f.wantSaved(round, true)
		if heads := len(f.replica.Heads()); heads > limit.Parents {
			f.t.Fatalf("after %d writes it shows %d heads", (done+1)*writers, heads)
		}
	}
}

// Writers go on at four times the peak rate for 50 s.
func TestALongSurgeShowsNoMoreHeadsThanAWriteCanName(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const writers, rounds, mostBytesEach = 10_000, 40, 200
	f := newFixture(t)
	f.surge(writers, rounds, 5*time.Second/4)
	if ops, bytes := f.Waiting(); ops < (writers-limit.Parents)*rounds || bytes > ops*mostBytesEach {
		t.Errorf("%d operations wait, in %d bytes", ops, bytes)
	}
}

func TestBugABacklogOfOverFiveMinutesShowsMoreHeadsThanAWriteCanName(t *testing.T) {
	knownbug.Expect(t, "peak-backlog")
	newFixture(t).surge(2*crowdAuthors, 80, 4*time.Second)
}
