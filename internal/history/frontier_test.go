package history

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

const fewHeads = 8

// A crowd is a busy fixture that has room for fewHeads, and has admitted five times as many concurrent writes.
type crowd struct {
	*fixture
	writes []op.Verified
}

func newCrowd(t *testing.T, own op.Key) crowd {
	c := crowd{fixture: newFixture(t)}
	c.own, c.gauge.busyHeads, c.gauge.calmHeads = own, fewHeads, fewHeads
	for i := range 5 * fewHeads {
		author, grant := c.founder.Enrol(ledgertest.Signer("crowd", i), "volunteer", "g")
		c.replica.Add(grant)
		c.writes = append(c.writes, author.Next(report()))
	}
	c.Settle()
	c.keepBusy(0)
	for _, v := range c.writes {
		c.admit(v)
	}
	c.wantSaved(limit.ShowEvery, true)
	return c
}

// keepBusy lets time pass, and then has the replica count as busy.
func (c crowd) keepBusy(after time.Duration) {
	c.now = c.now.Add(after)
	for range paceSampling * limit.PaceOps {
		c.gauge.Observe(c.now, 0)
	}
}

// wantSaved keeps the replica busy while the time passes.
func (c crowd) wantSaved(after time.Duration, want bool, ops ...Index) {
	c.t.Helper()
	c.keepBusy(after)
	c.fixture.wantSaved(0, want, ops...)
}

// split returns the writes that are shown, and those that are held back.
func (c crowd) split() (shown, held []op.Verified) {
	for _, v := range c.writes {
		if c.IsSaved(c.Find(v.Op().ID)) {
			shown = append(shown, v)
		} else {
			held = append(held, v)
		}
	}
	return shown, held
}

func (c crowd) wantHeads(most int) {
	c.t.Helper()
	if heads := len(c.replica.Heads()); heads > most {
		c.t.Fatalf("it shows %d heads, want at most %d", heads, most)
	}
}

func TestABusyReplicaShowsNoMoreHeadsThanAWriteCanName(t *testing.T) {
	var choices [][]op.Verified
	for own := range byte(2) {
		c := newCrowd(t, op.Key{own})
		c.wantHeads(fewHeads)
		shown, held := c.split()

		// A write that names the heads brings its other parents into view, and makes room for more.
		cover := c.admit(c.others[1].Next(report(), append(shown, held[:10]...)...))
		c.wantSaved(2*limit.ShowEvery, true, cover)
		c.wantHeads(fewHeads)
		nowShown, _ := c.split()
		if want := len(shown) + 10 + len(shown) - 1; len(nowShown) < want {
			t.Errorf("%d writes are shown, want %d", len(nowShown), want)
		}
		choices = append(choices, nowShown)
	}
	if slices.EqualFunc(choices[0], choices[1], func(a, b op.Verified) bool { return a.Op().ID == b.Op().ID }) {
		t.Error("two replicas filled the room with the same operations")
	}
}

func TestWhatCannotWaitIsShownWithItsAncestorsAlone(t *testing.T) {
	c := newCrowd(t, op.Key{})
	_, held := c.split()
	c.HurryID(held[0].Op().ID)
	c.wantSaved(0, true, c.Find(held[0].Op().ID))

	revocation := c.founder.Next(op.Revocation{Grants: []op.GrantRef{ledgertest.Ref(c.base[len(c.base)-1], 0)}}, held[1])
	if _, err := c.offer(revocation, Arrival{}); !errors.Is(err, ErrLater) {
		t.Fatal(err)
	}
	c.Appending(func() { c.admit(revocation) })
	c.wantSaved(0, true, c.Len(), c.Find(held[1].Op().ID))
	c.wantHeads(fewHeads + 2)
}

func TestNothingIsHeldBackForLong(t *testing.T) {
	quiet := newCrowd(t, op.Key{})
	quiet.fixture.wantSaved(2*time.Second, true)
	if _, held := quiet.split(); len(held) > 0 || !quiet.NextStage(quiet.now).IsZero() {
		t.Errorf("%d writes are held back, though no more have come", len(held))
	}

	// A crowd's backlog keeps this one busy with writes that cover nothing.
	busy := newCrowd(t, op.Key{})
	busy.stayInBacklog()
	for _, wantHeld := range []bool{true, false} {
		busy.keepBusy(limit.CrowdHoldTime/2 + time.Second)
		busy.wantSaved(0, true)
		if _, held := busy.split(); len(held) > 0 != wantHeld {
			t.Errorf("%d writes are held back", len(held))
		}
	}
}

func TestWhatIsHeldBackIsBounded(t *testing.T) {
	c := newCrowd(t, op.Key{})
	heavy := slices.Repeat(report(), 1000)
	for c.window.holding {
		c.admit(c.others[1].Next(heavy))
		if _, bytes := c.Waiting(); bytes > limit.HoldingFactor*limit.WindowBytes/2+1<<20 {
			t.Fatalf("%d bytes are waiting", bytes)
		}
		c.wantSaved(0, true)
	}
	if _, held := c.split(); len(held) > 0 {
		t.Errorf("%d writes are held back", len(held))
	}
}

func (f *fixture) enrolMany(kind string, count int) (authors []*ledgertest.Author) {
	for i := range count {
		author, grant := f.founder.Enrol(ledgertest.Signer(kind, i), "volunteer", "g")
		f.replica.Add(grant)
		authors = append(authors, author)
	}
	f.Settle()
	return authors
}

// admitRounds admits rounds of so many concurrent writes, four a second, with that lag. Each write
// names the round before its own, so the whole history is always that many heads wide.
func (f *fixture) admitRounds(rounds, width int, lag time.Duration) (indexes [][]Index) {
	authors := f.enrolMany("crowd", width)
	var previous []op.Verified
	indexes = make([][]Index, rounds)
	for round := range rounds {
		var writes []op.Verified
		for _, author := range authors {
			write := author.Next(report(), previous...)
			i, _ := f.offer(write, Arrival{Lag: lag})
			writes, indexes[round] = append(writes, write), append(indexes[round], i)
		}
		previous = writes
		f.wantSaved(time.Second/4, true)
	}
	return indexes
}

func TestAReplicaThatIsBehindShowsFewHeads(t *testing.T) {
	const rounds = 24
	f := newFixture(t)
	indexes := f.admitRounds(rounds, 2*limit.ShownHeads, time.Minute)
	if heads := len(f.replica.Heads()); heads > limit.BehindHeads {
		t.Errorf("it shows %d heads, want at most %d", heads, limit.BehindHeads)
	}
	f.wantSaved(0, true, indexes[rounds-5]...)             // it keeps up nonetheless
	f.wantSaved(2*time.Second, true, indexes[rounds-1]...) // the backlog has ended
}

func TestTheFrontierIsWiderWhileFewOperationsCome(t *testing.T) {
	c := newCrowd(t, op.Key{})
	for range paceSampling * limit.PaceOps {
		c.gauge.Observe(c.now, 0)
		c.now = c.now.Add(1540 * time.Microsecond)
	}
	c.fixture.wantSaved(0, true)
	const want = 384 * fewHeads / limit.ShownHeads // two for each millisecond that limit.PaceOps take, at the test's scale
	if heads := len(c.replica.Heads()); heads != want {
		t.Errorf("at a third of the peak rate it shows %d heads, want %d", heads, want)
	}
}

func TestAPauseWidensTheFrontierOnlyIfItShowsAll(t *testing.T) {
	g, now := NewGauge(), time.Unix(1, 0)
	for range 2 * paceSampling * limit.PaceOps {
		now = now.Add(time.Second / 3000)
		g.Observe(now, 0)
	}
	for _, c := range []struct {
		pause            time.Duration
		all, least, most int
	}{
		{400 * time.Millisecond, 600, 600, math.MaxInt32},
		{400 * time.Millisecond, 5000, limit.ShownHeads, limit.ShownHeads},
		{5 * time.Second, 30_000, limit.ShownHeads, limit.Parents / 2},
		{limit.QuietPace, 1e6, 1e6, math.MaxInt32},
	} {
		if got := g.HeadLimit(now.Add(c.pause), c.all); got < c.least || got > c.most {
			t.Errorf("after a pause of %v it may show %d heads of %d", c.pause, got, c.all)
		}
	}
}

// A thief has as many keys as there is room for heads, and only ever extends its own, at the peak rate.
func TestChainsThatKeepEveryPlaceDoNotHoldOthersBack(t *testing.T) {
	f := newFixture(t)
	stolen := f.enrolMany("stolen", limit.ShownHeads)
	extendAll := func() {
		for _, author := range stolen {
			f.admit(author.Next(report()))
		}
	}
	extendAll()
	f.wantSaved(0, true, f.Len())
	for _, honest := range f.others {
		extendAll()
		f.wantSaved(2*limit.ShowEvery, true, f.admit(honest.Next(report())))
	}
}

func TestAMinorityOfLateOperationsDoesNotMakeAReplicaBehind(t *testing.T) {
	var m lagMeter
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0)
	for range 20_000 {
		now = now.Add(100 * time.Microsecond)
		lag := 100 * time.Millisecond
		if random.IntN(3) == 0 {
			lag = time.Minute
		}
		m.observe(now, lag)
	}
	if lag := m.at(now); lag != 100*time.Millisecond {
		t.Errorf("the lag is %v", lag)
	}
}

func TestALargeChoiceIsStagedInSlices(t *testing.T) {
	const slice = 4
	c := newCrowd(t, op.Key{})
	cover := c.admit(c.others[1].Next(report(), c.writes...))
	c.keepBusy(2 * limit.ShowEvery)
	for more := true; more; {
		before := c.Logged()
		var err error
		more, err = c.StageUpTo(c.now, slice)
		if err != nil {
			t.Fatal(err)
		}
		c.replica.Save()
		c.Settle()
		if saved := c.Logged() - before; saved > slice {
			t.Fatalf("%d operations were saved at once, want at most %d", saved, slice)
		}
	}
	if !c.IsSaved(cover) {
		t.Error("the write that names them all is not shown")
	}
	c.wantHeads(fewHeads)
}

// A local write may come between two slices, and would name every head that there is then.
func TestTheFrontierIsNarrowBetweenSlices(t *testing.T) {
	const fan = 4
	c := newCrowd(t, op.Key{})
	_, held := c.split()
	var last op.Verified
	for some := range slices.Chunk(held, fan) {
		last = c.others[1].Next(report(), some...)
		c.admit(last)
	}
	c.HurryID(last.Op().ID)
	for !c.IsSaved(c.Len()) {
		if _, err := c.StageUpTo(c.now, 2); err != nil {
			t.Fatal(err)
		}
		c.replica.Save()
		c.Settle()
		c.wantHeads(fewHeads + 1 + fan)
	}
}

// A thief has as many keys as there is room for heads. It delivers nearly every operation, claims
// a long backlog, and only ever extends its own heads, so that it never makes room.
func TestNoLiarCanKeepAReplicaFromShowing(t *testing.T) {
	const round = time.Second / 4
	f := newFixture(t)
	stolen := f.enrolMany("stolen", limit.ShownHeads)
	var aHead op.Verified
	attack := func(length time.Duration) {
		for range length / round {
			for _, author := range stolen {
				aHead = author.Next(report())
				_, _ = f.offer(aHead, Arrival{Lag: time.Minute})
			}
			f.wantSaved(round, true)
		}
	}
	attack(2 * time.Second)

	apart := f.admit(f.others[0].Next(report()))
	inTouch := f.admit(f.others[1].Next(report(), aHead))
	attack(2 * limit.LongestRest)
	f.wantSaved(0, true, inTouch, apart)
	if f.Lag(f.now) == 0 {
		t.Error("the replica does not count as behind, so the attack proves nothing")
	}
}
