package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A hubNet is three hubs, and phones of one group that rely on all three.
type hubNet struct {
	*syncnet.Net
	hubs, phones []*replica
}

func newHubNet(t *testing.T, path simnet.Path, phones int) *hubNet {
	n := &hubNet{Net: syncnet.New(t, path)}
	n.hubs = add(n.Net, 3)
	line(n.Net, append(n.hubs, n.hubs[0])...)
	for range phones {
		n.Link(n.addPhone(), n.hubs...)
	}
	n.Run(2 * time.Second)
	return n
}

func (n *hubNet) addPhone() *replica {
	phone := n.Add()
	phone.Author = phone.Author.In("north")
	phone.Engine.SetReliesOnHubs(true)
	n.phones = append(n.phones, phone)
	access := history.Access{Member: true, Groups: []string{"north"}}
	for _, r := range slices.Concat(n.hubs, n.phones) {
		r.Allow(phone.Author.Key(), access)
		phone.Allow(r.Author.Key(), access)
	}
	for _, hub := range n.hubs {
		phone.Allow(hub.Author.Key(), history.Access{Member: true, All: true})
	}
	return phone
}

func (n *hubNet) load(rate float64, length time.Duration) []time.Duration {
	return load(n.Net, rate, length, n.phones, n.phones)
}

func total(metric string, replicas []*replica) (sum int) {
	for _, r := range replicas {
		sum += r.Metric(metric)
	}
	return sum
}

// withhold has a hub push no record to any phone, and put off each answer for ever.
func (n *hubNet) withhold(hub *replica) {
	hub.Tamper = func(to *replica, m wire.Message) []wire.Message {
		switch m.(type) {
		case *wire.Push, *wire.Answer, *wire.Entries, *wire.Skip, *wire.Quiet:
			if slices.Contains(n.phones, to) {
				return nil
			}
		}
		return []wire.Message{m}
	}
}

func TestAPhoneGetsOneCopyInOneTripAndItsHubsShareTheWork(t *testing.T) {
	t.Parallel()
	n := newHubNet(t, simnet.FieldPath, 24)
	n.load(60, 2*time.Second)
	admitted, duplicates := total("admitted", n.phones), total("duplicates", n.phones)
	delays := n.load(60, 20*time.Second)
	admitted, duplicates = total("admitted", n.phones)-admitted, total("duplicates", n.phones)-duplicates
	atMost(t, "second copies", float64(duplicates)/float64(admitted), 0.1)
	atMost(t, "the median", slices.Sorted(slices.Values(delays))[len(delays)/2], roundTrip*3/2)
	atMost(t, "p99", p99(delays), 500*time.Millisecond)
	for _, hub := range n.hubs {
		atMost(t, "one hub's share of the pushes", float64(hub.Metric("pushed"))/float64(total("pushed", n.hubs)), 0.6)
	}
}

func TestAPhoneAndItsStandbysTradeFewFrames(t *testing.T) {
	t.Parallel()
	const length = 10 * time.Second
	n := newHubNet(t, syncnet.Lossless, 4)
	reader, writers := n.phones[0], n.phones[1:]
	load(n.Net, 30, 2*time.Second, writers, nil)
	lists, fromReader := map[*replica]int{}, 0
	reader.Spy = func(from *replica, m wire.Message) {
		if _, is := m.(*wire.Entries); is {
			lists[from]++
		}
	}
	for _, hub := range n.hubs {
		hub.Spy = func(from *replica, m wire.Message) {
			switch m.(type) {
			case *wire.Entries, *wire.Credit, *wire.Pull:
				if from == reader {
					fromReader++
				}
			}
		}
	}
	load(n.Net, 30, length, writers, nil)
	counts := []int{lists[n.hubs[0]], lists[n.hubs[1]], lists[n.hubs[2]]}
	slices.Sort(counts)
	atMost(t, "a standby's lists a second", float64(counts[1])/length.Seconds(), 4)
	atMost(t, "the reserve's", float64(counts[0])/length.Seconds(), 1.5)
	atMost(t, "the phone's messages to a hub a second", float64(fromReader)/3/length.Seconds(), 1.2)
}

func TestAPhoneLeavesAPusherThatWithholds(t *testing.T) {
	t.Parallel()
	delaysWith := func(liars int) (first, later []time.Duration) {
		n := newHubNet(t, simnet.FieldPath, 24)
		n.load(30, 3*time.Second)
		for _, hub := range n.hubs[:liars] {
			n.withhold(hub)
		}
		return n.load(30, 3*time.Second), n.load(30, 30*time.Second)
	}
	_, honest := delaysWith(0)
	first, later := delaysWith(1)
	atMost(t, "the worst delay when it begins to", slices.Max(first), 1500*time.Millisecond)
	atMost(t, "the rise of the p99 afterwards", p99(later)-p99(honest), 150*time.Millisecond)
}

func TestEveryHubPushesWhileWritesAreFew(t *testing.T) {
	t.Parallel()
	n := newHubNet(t, syncnet.Lossless, 12)
	n.withhold(n.hubs[0])
	for range 5 {
		atMost(t, "a write's way", n.Spread(5*time.Second, n.phones[0].Write(), n.phones...), roundTrip+3*syncnet.Step)
		n.Run(2 * time.Second)
	}
}

func TestAPhoneHandsItsHubsTheWritesOfANeighbourThatHasNone(t *testing.T) {
	t.Parallel()
	n := newHubNet(t, syncnet.Lossless, 4)
	neighbour := n.addPhone()
	neighbour.Engine.SetReliesOnHubs(false)
	n.Link(neighbour, n.phones[0])
	n.Run(2 * time.Second)
	n.Poisson(30, n.Now().Add(10*time.Second), func() { n.phones[1].Write() })
	for range 5 {
		n.Run(time.Second)
		atMost(t, "its write's way", n.Spread(5*time.Second, neighbour.Write(), n.phones...), 650*time.Millisecond)
	}
}

func TestOnlyAPhoneWithNoNeighbourIsALastHop(t *testing.T) {
	t.Parallel()
	n := newHubNet(t, syncnet.Lossless, 3)
	n.Link(n.phones[1], n.phones[2])
	n.load(30, 5*time.Second)
	for i, r := range slices.Concat(n.phones, n.hubs) {
		if got := r.Engine.Cadence().IsLastHop; got != (i == 0) {
			t.Errorf("for replica %d, IsLastHop is %t", i, got)
		}
	}
}

// crowdedHub is one hub of so many phones that it rests their links. The author writes in another group.
func crowdedHub(t *testing.T) (n *hubNet, author *replica) { return hubOf(t, limit.StepLinks+12) }

func hubOf(t *testing.T, phones int) (n *hubNet, author *replica) {
	n = &hubNet{Net: syncnet.New(t, syncnet.Lossless)}
	n.hubs = add(n.Net, 1)
	for range phones {
		n.Link(n.addPhone(), n.hubs...)
	}
	author = n.Add()
	author.Author = author.Author.In("south")
	n.Link(author, n.hubs...)
	n.Run(2 * time.Second)
	return n, author
}

func TestABusyHubLooksAtAPhoneOnlyInItsTurn(t *testing.T) {
	t.Parallel()
	const length = 6 * time.Second
	n, author := crowdedHub(t)
	hub := n.hubs[0]
	n.Poisson(200, n.Now().Add(2*length), func() { author.Write() })
	n.Run(length / 2)
	steps, visits := hub.Steps, hub.Visits
	n.Run(length / 2)
	atMost(t, "the share of its links that a step looks at", float64(hub.Visits-visits)/float64((hub.Steps-steps)*len(n.phones)), 0.2)
	atMost(t, "the worst delay between phones", slices.Max(n.load(10, length)), roundTrip+limit.SolePushGap+2*syncnet.Step)

	n.Run(15 * time.Second)
	for _, phone := range n.phones {
		if acked := phone.Peer(hub).Acked; acked != phone.Len() || hub.Peer(phone).Acked == 0 {
			t.Fatalf("the hub has acknowledged %d of a phone's %d operations", acked, phone.Len())
		}
	}
	if due := hub.Engine.Deadline(); !due.IsZero() {
		t.Errorf("the idle hub wakes again after %v", due.Sub(n.Now()))
	}
}

func TestABusyHubSendsARevokedPhoneNothingMore(t *testing.T) {
	t.Parallel()
	n, _ := crowdedHub(t)
	hub, revoked := n.hubs[0], n.phones[0]
	n.Poisson(30, n.Now().Add(6*time.Second), func() { n.phones[1].Write() })
	n.Run(3 * time.Second)
	hub.Allow(revoked.Author.Key(), history.Access{Reason: "revoked"})
	until := hub.Len()
	n.Run(time.Second)
	if revoked.Len() > until || revoked.Peer(hub).Refusal == "" {
		t.Errorf("it has %d operations of %d, and was told %q", revoked.Len(), until, revoked.Peer(hub).Refusal)
	}
}

func TestAHubThatListsLateOrNeverIsOfNoUse(t *testing.T) {
	t.Parallel()
	n := newHubNet(t, simnet.FieldPath, 3)
	liar, slow, phone := n.hubs[0], n.hubs[1], n.phones[0]
	useless := func() []bool {
		return []bool{phone.Peer(liar).Useless, phone.Peer(slow).Useless, phone.Peer(n.hubs[2]).Useless}
	}
	n.load(10, 45*time.Second)
	if got := useless(); slices.Contains(got, true) {
		t.Fatalf("of three honest hubs, these are of no use: %v", got)
	}
	n.withhold(liar)
	for range 5 {
		for _, l := range slow.Links() {
			l.Stall(9 * time.Second)
		}
		n.load(10, 9*time.Second)
	}
	if got := useless(); !slices.Equal(got, []bool{true, true, false}) {
		t.Errorf("of a liar, a slow hub and a good one, these are of no use: %v", got)
	}
	n.load(10, 45*time.Second)
	if phone.Peer(slow).Useless {
		t.Error("a hub that has recovered is still of no use")
	}
}

// Some hub is always a moment behind another. Phones that took that for lateness would all call other hubs just as the load began.
func TestABurstAfterACalmMakesNoHubUseless(t *testing.T) {
	t.Parallel()
	for _, calm := range []time.Duration{time.Minute, 18 * time.Second} {
		n := newHubNet(t, simnet.FieldPath, 4)
		n.Run(calm)
		for _, l := range n.hubs[0].Links() {
			l.Stall(700 * time.Millisecond)
		}
		n.Poisson(200, n.Now().Add(4*time.Second), func() { n.phones[0].Write() })
		for range 50 {
			n.Run(100 * time.Millisecond)
			for _, phone := range n.phones {
				if slices.ContainsFunc(n.hubs, func(hub *replica) bool { return phone.Peer(hub).Useless }) {
					t.Fatalf("after a calm of %v, an honest hub is of no use", calm)
				}
			}
		}
	}
}

func TestAHubClosesTheLinksThatTakeMostOfItsMemory(t *testing.T) {
	t.Parallel()
	const liars, room = 10, 3
	n := &hubNet{Net: syncnet.New(t, syncnet.Lossless)}
	n.LinkMemory = room << 20
	n.hubs = add(n.Net, 1)
	hub := n.hubs[0]
	for range limit.StepLinks + liars {
		n.Link(n.addPhone(), hub)
	}
	n.Run(2 * time.Second)
	for i, liar := range n.phones[:liars] {
		liar.Tamper = func(*replica, wire.Message) []wire.Message { return nil }
		for batch := range 3 {
			phantoms := make([]wire.Entry, wire.MaxEntries)
			for j := range phantoms {
				phantoms[j].Name = wire.Name{Prefix: wire.Tag(i+1) << 56, Length: wire.MinPrefix, Seq: uint32(1 + batch*wire.MaxEntries + j)}
			}
			liar.Inject(hub, &wire.Entries{Entries: phantoms})
		}
	}
	n.Run(roundTrip + syncnet.Step) // The liars' own engines hang up once they are asked for those.
	atMost(t, "the missing operations that it keeps", hub.Metric("missing_operations"), (room+1)*wire.FirstWindow)
	honest := n.phones[liars:]
	atMost(t, "the worst delay", slices.Max(load(n.Net, 10, 2*time.Second, honest, honest)), time.Second)
	if len(hub.Dropped) == 0 || len(hub.Dropped) >= liars || total("reconciliations", honest) != len(honest) {
		t.Errorf("it closed %d links, and its honest peers opened %d lists", len(hub.Dropped), total("reconciliations", honest))
	}
}

// A write that one hub has lost with a packet holds up its descendants there, and so all that hub's phones.
func TestHubsPushToEachOtherThoughEachHearsEveryAuthor(t *testing.T) {
	t.Parallel()
	n := newHubNet(t, simnet.FieldPath, limit.StepLinks+2)
	n.load(50, 3*time.Second)
	atMost(t, "p99 to the hubs", p99(load(n.Net, 50, 12*time.Second, n.phones, n.hubs)), 2*roundTrip)
}

func TestABusyHubTradesFewFramesWithAPhoneOfALargeGroup(t *testing.T) {
	t.Parallel()
	const length = 4 * time.Second
	n, _ := crowdedHub(t)
	hub, writers, readers := n.hubs[0], n.phones[:8], n.phones[8:]
	load(n.Net, 200, time.Second, writers, nil)
	frames, pongs := 0, 0
	for _, reader := range readers {
		frames -= reader.Frames
	}
	hub.Spy = func(from *replica, m wire.Message) {
		if _, is := m.(*wire.Pong); is && slices.Contains(readers, from) {
			pongs++
		}
	}
	load(n.Net, 200, length, writers, nil)
	for _, reader := range readers {
		frames += reader.Frames
	}
	phoneSeconds := float64(len(readers)) * length.Seconds()
	atMost(t, "frames to a phone a second", float64(frames)/phoneSeconds, 13.5)
	atMost(t, "its receipts a second", float64(pongs)/phoneSeconds, 2)
}

// A phone that is not pushed a write pulls it, which takes the full line two more packets.
func TestAHubWhoseLineIsFullGoesOnPushing(t *testing.T) {
	t.Parallel()
	n, _ := crowdedHub(t)
	hub := n.hubs[0]
	load(n.Net, 100, time.Second, n.phones, nil)
	line := hub.Line
	hub.Line.Up /= 20
	load(n.Net, 100, 3*time.Second, n.phones, nil)
	hub.Line = line
	load(n.Net, 100, 3*time.Second, n.phones, nil)
	pulled, admitted := total("pulled", n.phones), total("admitted", n.phones)
	load(n.Net, 100, 2*time.Second, n.phones, nil)
	atMost(t, "the share that is pulled afterwards", float64(total("pulled", n.phones)-pulled)/float64(total("admitted", n.phones)-admitted), 0.05)
}

func TestAHubThatEveryPhoneIsAheadOfTakesShortStepsAndCatchesUp(t *testing.T) {
	t.Parallel()
	n, author := hubOf(t, limit.HubTurns+100)
	hub := n.hubs[0]
	n.Poisson(20, n.Now().Add(4*time.Second), func() { author.Write() })
	n.Run(time.Second)
	most, before := 0, hub.Visits
	hub.Filter = func(_ time.Time, outputs []engine.Output) ([]engine.Output, time.Time) {
		most, before = max(most, hub.Visits-before), hub.Visits
		return outputs, time.Time{}
	}
	ahead := syncnet.Weave([]*syncnet.Author{syncnet.NewAuthor("ahead").In("north")}, 10)
	for _, phone := range n.phones {
		phone.Import(ahead...)
	}
	n.Spread(time.Second, ahead[len(ahead)-1], hub)
	n.Spread(time.Second, n.phones[0].Write(), n.phones...)
	atMost(t, "the links that a step looks at", most, limit.HubTurns+1)
}

func TestAHubRationsLargeStatementsAndTellsEveryPhoneInTheEnd(t *testing.T) {
	t.Parallel()
	const length, doubts = 2 * time.Second, 2000
	n, _ := crowdedHub(t)
	hub := n.hubs[0]
	ids, told := 0, map[*replica]int{}
	for _, phone := range n.phones {
		phone.Spy = func(_ *replica, m wire.Message) {
			if s, is := m.(*wire.Statement); is {
				told[phone] = len(s.Parts[0].Lacks)
				ids += told[phone]
			}
		}
	}
	hub.Statement = coverage.Statement{Parts: []coverage.Part{{Lacks: make([]op.ID, doubts)}}}
	hub.Engine.Restate(1)
	hub.Wake()
	n.phones[0].Engine.AskForStatements()
	n.Run(length)
	atMost(t, "bytes of statements", float64((ids-doubts)*len(op.ID{})), limit.HubStatements.Burst+limit.HubStatements.PerSecond*length.Seconds())
	n.Until(15*time.Second, "every phone is told", func() bool { return len(told) == len(n.phones) })
}

func TestPhonesSoonStopTakingThreeCopiesWhenACalmEnds(t *testing.T) {
	t.Parallel()
	n := newHubNet(t, syncnet.Lossless, 12)
	n.load(200, time.Second)
	atMost(t, "second copies in the first second", float64(total("duplicates", n.phones))/float64(total("admitted", n.phones)), 0.5)
}

func TestAHubThatIsBehindManyPhonesFetchesInOrder(t *testing.T) {
	t.Parallel()
	n, _ := crowdedHub(t)
	hub := n.hubs[0]
	ahead := syncnet.Weave([]*syncnet.Author{syncnet.NewAuthor("ahead").In("north")}, 2000)
	for _, phone := range n.phones {
		phone.Tamper = func(_ *replica, m wire.Message) []wire.Message {
			if _, is := m.(*wire.Push); is { // An import is pushed like an own write.
				return nil
			}
			return []wire.Message{m}
		}
		phone.Import(ahead...)
	}
	n.Until(time.Second, "phones are asked", func() bool { return hub.Metric("pulled") > 0 })
	n.Run(roundTrip / 2)
	atMost(t, "the operations that it asks for at once", hub.Metric("pulled"), 400)
	atMost(t, "the wait for all", n.Spread(5*time.Second, ahead[len(ahead)-1], hub), 2*time.Second)
}

func TestAHubThatIsBehindAnotherWaitsForNoPhone(t *testing.T) {
	t.Parallel()
	n, other := crowdedHub(t)
	hub, slow := n.hubs[0], n.phones[0]
	ahead := syncnet.Weave([]*syncnet.Author{syncnet.NewAuthor("ahead").In("north")}, 2*limit.LiveEntries)
	slow.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if _, is := m.(*wire.Answer); is {
			return nil
		}
		return []wire.Message{m}
	}
	slow.Import(ahead...)
	n.Until(time.Second, "the phone is asked", func() bool { return hub.Metric("pulled") > 0 })
	other.Import(ahead...)
	atMost(t, "the wait for the first", n.Spread(5*time.Second, ahead[0], hub), 450*time.Millisecond)
}
