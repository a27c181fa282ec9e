package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const (
	peakRound    = 64 * time.Millisecond
	peakRoundOps = 128
)

// A traffic makes the nth write that a replica admits, and says how it came.
type traffic func(n int) (op.Verified, Arrival)

// longestWait admits writes at the peak rate, and returns the longest that one was held back. The first four seconds are not timed.
func (f *fixture) longestWait(length time.Duration, next traffic) (longest time.Duration) {
	timedFrom, admitted := f.now.Add(4*time.Second), map[Index]time.Time{}
	for n := 0; f.now.Before(timedFrom.Add(length)); {
		for range peakRoundOps {
			i, err := f.offer(next(n))
			if err != nil {
				f.t.Fatal(err)
			}
			if n++; f.now.After(timedFrom) {
				admitted[i] = f.now
			}
		}
		f.wantSaved(peakRound, true)
		for i, at := range admitted {
			longest = max(longest, f.now.Sub(at))
			if f.IsSaved(i) {
				delete(admitted, i)
			}
		}
	}
	return longest
}

// laggards makes the writes of so many authors, none of whom has seen another's.
func (f *fixture) laggards(count int, lag time.Duration) traffic {
	authors, random := f.enrolMany("crowd", count), rand.New(rand.NewPCG(1, 2))
	return func(int) (op.Verified, Arrival) {
		return authors[random.IntN(count)].Next(op.Merge{}), Arrival{Lag: lag}
	}
}

// rotatingChains makes a thief's writes, with an honest one now and then. The thief's keys take turns to replace so
// many heads, and make no room. A key writes twice in its turn, so that the write which replaces a head has no shown prev.
func (f *fixture) rotatingChains(places int, claimed time.Duration) traffic {
	stolen, honest := f.enrolMany("stolen", 2*places), f.enrolMany("crowd", 20)
	heads, made := make([][]op.Verified, places), 0
	return func(n int) (op.Verified, Arrival) {
		if n%1000 == 999 {
			return honest[n/1000].Next(op.Merge{}), Arrival{}
		}
		key, place := stolen[made/2%len(stolen)], made/2%places
		if made++; made%2 == 1 {
			return key.Next(op.Merge{}), Arrival{Lag: claimed}
		}
		heads[place] = []op.Verified{key.Next(op.Merge{}, heads[place]...)}
		return heads[place][0], Arrival{Lag: claimed}
	}
}

// promptly is the longest wait on a replica that keeps up, and saves after each round.
const promptly = limit.CalmHoldTime + peakRound

func TestTheWritesOfHundredsOfLaggingDevicesSoonShow(t *testing.T) {
	f := newFixture(t)
	if wait := f.longestWait(time.Second, f.laggards(900, 0)); wait > promptly {
		t.Errorf("a write was held back for %v", wait)
	}
}

func TestRotatingChainsDoNotHoldOthersBack(t *testing.T) {
	f := newFixture(t)
	if wait := f.longestWait(3*time.Second, f.rotatingChains(2*limit.ShownHeads, 0)); wait > promptly {
		t.Errorf("a write was held back for %v", wait)
	}
}

func TestBugThousandsOfLaggingWritersShowLate(t *testing.T) {
	knownbug.Expect(t, "held-writes-show-late")
	f := newFixture(t)
	if wait := f.longestWait(3*time.Second, f.laggards(3*limit.WidestHeads, 0)); wait > 2*time.Second {
		t.Errorf("a write was held back for %v", wait)
	}
}

func TestBugRotatingChainsWithAClaimedBacklogHoldOthersBack(t *testing.T) {
	knownbug.Expect(t, "held-writes-show-late")
	f := newFixture(t)
	if wait := f.longestWait(3*time.Second, f.rotatingChains(limit.BehindHeads, time.Minute)); wait > 2*time.Second {
		t.Errorf("a write was held back for %v", wait)
	}
}

func TestBugTheLastOfAWideBacklogShowsLate(t *testing.T) {
	knownbug.Expect(t, "held-writes-show-late")
	f := newFixture(t)
	f.longestWait(0, f.laggards(3*limit.WidestHeads, time.Minute))
	f.wantSaved(2*time.Second, true)
	if held, _ := f.Waiting(); held > 0 {
		t.Errorf("%d writes are still held back, two seconds after the last came", held)
	}
}
