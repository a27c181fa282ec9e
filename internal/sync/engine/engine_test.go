package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// All times in these tests are simulated, so they repeat exactly.

const roundTrip = 100 * time.Millisecond

type replica = syncnet.Replica

func last(ops []op.Verified) op.Verified { return ops[len(ops)-1] }

// weave makes a history of that many operations, by that many authors of its own.
func weave(name string, authors, count int, after ...op.Verified) []op.Verified {
	return syncnet.Weave(syncnet.Authors(name, authors), count, after...)
}

// add starts that many replicas, which hold some operations.
func add(net *syncnet.Net, count int, ops ...op.Verified) (replicas []*replica) {
	for range count {
		replicas = append(replicas, net.Add(ops...))
	}
	return replicas
}

// line links replicas one after another, and lets their lists open.
func line(net *syncnet.Net, replicas ...*replica) {
	for i := 1; i < len(replicas); i++ {
		net.Link(replicas[i-1], replicas[i])
	}
	net.Run(time.Second)
}

// mesh links each replica to that many others, at random.
func mesh(net *syncnet.Net, replicas []*replica, each int) {
	for i, r := range replicas {
		net.Link(r, replicas[(i+1)%len(replicas)])
		for range each - 1 {
			net.Link(r, replicas[net.Rand.IntN(len(replicas))])
		}
	}
	net.Run(time.Second)
}

// level runs the network until some replicas hold that many operations.
func level(net *syncnet.Net, most time.Duration, count int, replicas ...*replica) time.Duration {
	return net.Until(most, "the replicas hold everything", func() bool {
		return !slices.ContainsFunc(replicas, func(r *replica) bool { return int(r.Len()) < count })
	})
}

// timeWrites has writers write at that rate for a while, and adds to delays as readers admit the
// writes. It returns at once. The count that it returns is how many delays are due so far.
func timeWrites(net *syncnet.Net, rate float64, length time.Duration, writers, readers []*replica, delays *[]time.Duration) (pairs *int) {
	written := map[op.ID]time.Time{}
	for _, r := range readers {
		r.OnAdmit = func(o *op.Op, _ history.Arrival) {
			if at, found := written[o.ID]; found {
				*delays = append(*delays, net.Now().Sub(at))
			}
		}
	}
	pairs = new(int)
	net.Poisson(rate, net.Now().Add(length), func() {
		writer := writers[net.Rand.IntN(len(writers))]
		written[writer.Write().Op().ID] = net.Now()
		*pairs += len(readers)
		if slices.Contains(readers, writer) {
			*pairs--
		}
	})
	return pairs
}

// load is timeWrites, but waits for all the delays, and returns them.
func load(net *syncnet.Net, rate float64, length time.Duration, writers, readers []*replica) (delays []time.Duration) {
	pairs := timeWrites(net, rate, length, writers, readers, &delays)
	net.Run(length)
	net.Until(30*time.Second, "every write arrives", func() bool { return len(delays) == *pairs })
	return delays
}

func p99(delays []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(delays))[len(delays)*99/100]
}

func atMost[T int | float64 | time.Duration](t *testing.T, what string, got, most T) {
	t.Helper()
	if got > most {
		t.Errorf("%s: %v, want at most %v", what, got, most)
	} else {
		t.Logf("%s: %v", what, got)
	}
}

// unchanged is a Tamper that only marks a replica as one that may be blamed.
func unchanged(_ *replica, m wire.Message) []wire.Message { return []wire.Message{m} }

func TestOnlyWhatIsSavedIsAcknowledged(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	a, b := net.Add(), net.Add()
	line(net, a, b)
	first := a.Find(a.Write().Op().ID)
	net.Run(time.Second)
	b.Unsaved = 1
	second := a.Find(a.Write().Op().ID)
	net.Run(2 * time.Second)
	if len(a.Engine.AckedBy(first)) != 1 || len(a.Engine.AckedBy(second)) != 0 {
		t.Fatalf("with the second unsaved, the peer has acknowledged up to %d of %d", a.Peer(b).Acked, second)
	}
	b.Unsaved = 0
	net.Until(time.Second, "the second is acknowledged", func() bool { return len(a.Engine.AckedBy(second)) == 1 })
}

func TestIdleLinksCostNothing(t *testing.T) {
	var base []op.Verified
	for group := range 600 {
		base = append(base, syncnet.NewAuthor("lead").In(string(rune('一'+group))).Next())
	}
	net := syncnet.New(t, syncnet.Lossless)
	hub := net.Add(base...)
	net.Link(hub, add(net, 30, base...)...)
	net.Run(10 * time.Second)
	bytes, steps := hub.BytesIn+hub.BytesOut, hub.Steps
	net.Run(time.Minute)
	atMost(t, "bytes in a minute", hub.BytesIn+hub.BytesOut-bytes, 0)
	atMost(t, "steps", hub.Steps-steps, 0)
	atMost(t, "lists opened", hub.Metric("reconciliations"), 30)
}

func TestEntriesAreGatheredAtALowRate(t *testing.T) {
	long.Test(t)
	t.Parallel()
	run := func(tamper func(*replica, wire.Message) []wire.Message) (delay time.Duration, bytes int) {
		net := syncnet.New(t, simnet.FieldPath)
		r := add(net, 60)
		for _, replica := range r {
			replica.Tamper = tamper
		}
		mesh(net, r, 8)
		before := r[0].BytesIn
		delays := load(net, 100, 10*time.Second, r, r)
		return p99(delays), (r[0].BytesIn - before) / int(r[0].Len())
	}
	delay, bytes := run(nil)
	atMost(t, "p99", delay, 450*time.Millisecond)
	atMost(t, "bytes an operation", bytes, 1000)
	_, bytes = run(askNoPushes)
	atMost(t, "bytes an operation, with no second copies", bytes, 500)
}

func TestARejoinCostsWhatDiffers(t *testing.T) {
	shared := weave("member", 4*limit.ExactChains, 20_000)
	for _, apart := range []int{10, 20_000} {
		ours, theirs := weave("ours", 100, apart, shared...), weave("theirs", 100, apart, shared...)
		net := syncnet.New(t, syncnet.Lossless)
		a, b := net.Add(slices.Concat(shared, ours)...), net.Add(slices.Concat(shared, theirs)...)
		net.Link(a, b)
		net.Until(time.Second, "they link", func() bool { return len(a.Links()) > 0 })
		atMost(t, "until the first operation", net.Spread(time.Second, theirs[0], a), 4*roundTrip)
		level(net, 5*time.Second, 1+len(shared)+2*apart, a, b)
		net.Run(5 * time.Second)
		atMost(t, "bytes", a.BytesIn+b.BytesIn, 12_000+2*apart*200)
		atMost(t, "lists opened", a.Metric("reconciliations"), 1)
		if !a.Peer(b).CaughtUp || len(a.Engine.AckedBy(2)) != 1 || a.Peer(b).Acked != a.Len() {
			t.Errorf("afterwards: %+v", a.Peer(b))
		}
	}
}

// A few old operations lie where no checkpoint falls, and nothing later descends from them.
func TestWhatAGuessMissesIsFound(t *testing.T) {
	shared := weave("member", 2*limit.ExactChains, 20_000)
	straggler := syncnet.Weave([]*syncnet.Author{syncnet.NewAuthor("straggler").In("north")}, 3)
	net := syncnet.New(t, syncnet.Lossless)
	a, b := net.Add(slices.Concat(shared[:777], straggler, shared[777:])...), net.Add(shared...)
	net.Link(a, b)
	net.Until(2*time.Second, "the straggler comes", func() bool {
		if !b.Has(straggler...) && (b.Peer(a).CaughtUp || len(a.Engine.AckedBy(778)) > 0) {
			t.Fatal("a guess passed for the truth")
		}
		return b.Has(straggler...)
	})
	atMost(t, "bytes", b.BytesIn, 10_000)
	atMost(t, "requests for ancestors", b.Metric("backfills"), 0)
}

func TestAJoinResumesWhereItStopped(t *testing.T) {
	ops := weave("member", 2*limit.ExactChains, 30_000)
	net := syncnet.New(t, simnet.FieldPath)
	source, joiner := net.Add(ops...), net.Start(syncnet.NewAuthor("joiner"), syncnet.NewHistory(syncnet.DB))
	net.Link(joiner, source)
	level(net, 10*time.Second, len(ops)/2, joiner)
	joiner.Links()[0].Break(0)
	net.Until(time.Second, "the link has gone", func() bool { return len(source.Engine.Peers())+joiner.Engine.Orphans() == 0 })
	served, lacking := source.Metric("served"), int(source.Len()-joiner.Len())
	level(net, 10*time.Second, len(ops)+1, joiner)
	atMost(t, "operations served afterwards", source.Metric("served")-served, lacking)
	net.Until(2*time.Second, "the joiner acknowledges it all", func() bool { return source.Peer(joiner).Acked == source.Len() })
}

func TestListsInOppositeOrdersDoNotDeadlock(t *testing.T) {
	north, south := weave("north", 20, 15_000), weave("south", 20, 15_000)
	net := syncnet.New(t, simnet.FieldPath)
	reader := net.Add()
	net.Link(reader, net.Add(slices.Concat(north, south)...), net.Add(slices.Concat(south, north)...))
	level(net, 10*time.Second, 30_001, reader)
	atMost(t, "duplicates", reader.Metric("duplicates"), 3000)
}

func TestOperationsOfAMegabyteGetThrough(t *testing.T) {
	heavy := syncnet.NewAuthor("heavy")
	heavy.Padding = limit.OpBytes - 1000
	net := syncnet.New(t, simnet.FieldPath)
	r := add(net, 8)
	mesh(net, r, 3)
	ops := syncnet.Weave([]*syncnet.Author{heavy}, 3)
	r[0].Import(ops...)
	atMost(t, "three of them", net.Spread(time.Minute, last(ops), r...), 15*time.Second)
}

func TestQuietReplicasThatDifferOpenTheirListsAgain(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	ghost := syncnet.NewAuthor("ghost").Next()
	a, b := net.Add(), net.Add()
	line(net, a, b)
	// A fault that the protocol cannot otherwise see: one entry means another operation, checksum and all.
	var salt wire.Salt
	genesis := wire.Name{Prefix: wire.TagOf(syncnet.Genesis.Op().Author, "").Prefix(3), Length: 3, Seq: 1}
	a.Spy = func(_ *replica, m wire.Message) {
		if hello, ok := m.(*wire.Hello); ok {
			salt = hello.Salt
		}
	}
	a.Links()[0].Break(0)
	net.Run(5 * time.Second)
	faults := 1
	a.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		switch m.(type) {
		case *wire.Push:
			return nil
		case *wire.Entries:
			if faults--; faults == 0 {
				m = &wire.Entries{Entries: []wire.Entry{{Name: genesis}}, Sum: salt.Hash(&syncnet.DB)}
			}
		}
		return []wire.Message{m}
	}
	a.Import(ghost)
	atMost(t, "until it is found", net.Spread(time.Minute, ghost, b), 2*limit.QuietAfter)
}

func TestAPullTakesBackWhatThePeerOnceAcknowledged(t *testing.T) {
	ops := chainOf(syncnet.NewAuthor("author"), 100)
	net := syncnet.New(t, syncnet.Lossless)
	sender, restored := net.Add(ops...), net.Add(ops[:40]...)
	net.Link(sender, restored)
	net.Spread(time.Minute, last(ops), restored)
	want := engine.Retraction{Peer: restored.Author.Key(), From: sender.Find(ops[40].Op().ID)}
	if got := sender.Engine.TakeRetractions(); len(got) != 1 || got[0] != want {
		t.Errorf("the retractions are %v, want %v", got, want)
	}
}
