package history

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// admitAtPeak admits writes at the peak rate for so long, and returns their Indexes.
func (f *fixture) admitAtPeak(length time.Duration, next traffic) (admitted []Index) {
	for range length / peakRound {
		for range peakRoundOps {
			i, err := f.offer(next(len(admitted)))
			if err != nil {
				f.t.Fatal(err)
			}
			admitted = append(admitted, i)
		}
		f.wantSaved(peakRound, true)
	}
	return admitted
}

// thiefOnly leaves the honest writes out of rotatingChains.
func thiefOnly(rotating traffic) traffic {
	return func(int) (op.Verified, Arrival) { return rotating(0) }
}

func TestHonestWritesShowOnceTheyStopThoughAThiefWritesOn(t *testing.T) {
	for name, c := range map[string]struct {
		places, honest int
		claimed        time.Duration
	}{
		"rotating chains":              {2 * limit.ShownHeads, 400, 0},
		"with a claimed backlog":       {limit.ShownHeads, 400, time.Minute},
		"with as many keys as a crowd": {crowdAuthors, 400, 0},
		"after a crowd's backlog":      {limit.ShownHeads, 2 * crowdAuthors, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			thief, authors := thiefOnly(f.rotatingChains(c.places, c.claimed)), f.enrolMany("honest", c.honest)
			f.admitAtPeak(3*time.Second, thief)
			var honest []Index
			for _, author := range authors {
				i, err := f.offer(author.Next(report()), Arrival{Lag: c.claimed})
				if err != nil {
					t.Fatal(err)
				}
				honest = append(honest, i)
			}
			f.admitAtPeak(15*time.Second, thief)
			f.wantSaved(0, true, honest...)
		})
	}
}

func TestACrowdsBacklogStaysNarrowThoughManyOfItsAuthorsAreSilent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.admitAtPeak(5*authorSilence/2, f.laggards(4*crowdAuthors, time.Minute))
	if heads := len(f.replica.Heads()); heads > limit.Parents {
		t.Errorf("it shows %d heads", heads)
	}
}

func TestAnAuthorWhoWritesOnIsNotSilent(t *testing.T) {
	c := newCrowd(t, op.Key{})
	first := c.admit(c.others[1].Next(report()))
	for range 4 {
		c.wantSaved(authorSilence/2, false, first)
		c.admit(c.others[1].Next(report()))
	}
	c.wantSaved(authorSilence, true, first, c.Len())
}

// stayInBacklog has the replica count as taking a crowd's backlog for the rest of the test.
func (c crowd) stayInBacklog() {
	c.History.crowd.seen, c.breadth.sponsors = c.now.Add(time.Hour), map[op.Key]bool{}
	for n := range crowdSponsors {
		c.breadth.sponsors[op.Key{byte(n)}] = true
	}
}

// The replica admits a hundred operations a second, and so far fewer than crowdAuthors in any authorSilence.
func TestASlowReplicaStillTellsACrowd(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	crowd := f.laggards(4*crowdAuthors, time.Minute)
	f.admitAtPeak(3*time.Second, crowd)
	for range 4 * authorSilence / time.Second {
		for n := range 100 {
			if _, err := f.offer(crowd(n)); err != nil {
				t.Fatal(err)
			}
		}
		f.NoteBusy(f.now)
		f.wantSaved(time.Second, true)
	}
	if heads := len(f.replica.Heads()); heads > limit.Parents {
		t.Errorf("it shows %d heads", heads)
	}
}

func TestAReplicasOwnStallIsNoPause(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	crowd := f.laggards(2*crowdAuthors, time.Minute)
	f.admitAtPeak(3*time.Second, crowd)
	f.NoteRunning(f.now)
	f.now = f.now.Add(2 * limit.QuietPace)
	f.NoteRunning(f.now)
	f.wantSaved(0, true)
	if heads := len(f.replica.Heads()); heads > limit.Parents || !f.IsSwamped(f.now) || f.LeastBatch(f.now) != limit.BacklogBatch {
		t.Errorf("it shows %d heads, lags by %v, and takes %d at once", heads, f.Lag(f.now), f.LeastBatch(f.now))
	}
	f.wantSaved(limit.QuietPace, true, f.Len())
}
