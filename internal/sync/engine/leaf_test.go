package engine_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"
	"unsafe"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestALeafIsAskedLastAndIsStillAPath(t *testing.T) {
	// relayed is how many operations one replica of a mesh sends to others.
	relayed := func(leaf bool) int {
		net := syncnet.New(t, syncnet.Lossless)
		replicas := add(net, 20)
		phone := replicas[0]
		phone.Engine.SetLeaf(leaf)
		mesh(net, replicas, 3)
		load(net, 100, 10*time.Second, replicas[1:], replicas)
		return phone.Metric("served") + phone.Metric("pushed")
	}
	usual := relayed(false)
	atMost(t, fmt.Sprintf("operations that a leaf relays, of the usual %d", usual), relayed(true), usual/4-1)

	net := syncnet.New(t, syncnet.Lossless)
	author, phone, beyond := net.Add(), net.Add(), net.Add()
	phone.Engine.SetLeaf(true)
	line(net, author, phone, beyond)
	net.Spread(time.Second, author.Write(), beyond)
	atMost(t, "a leaf's own write", net.Spread(time.Second, phone.Write(), beyond), roundTrip/2+syncnet.Step)
}

// busyPhone is a phone with 30 peers, who have written 500 times a second for a while, and go on for that long.
func busyPhone(t *testing.T, length time.Duration) (net *syncnet.Net, phone *replica, peers []*replica) {
	net = syncnet.New(t, simnet.FieldPath)
	phone, peers = net.Add(), add(net, 30)
	phone.Line = simnet.PhoneLine
	net.Link(phone, peers...)
	mesh(net, peers, 3)
	const warmUp = 6 * time.Second
	net.Poisson(500, net.Now().Add(warmUp+length), func() { peers[net.Rand.IntN(len(peers))].Write() })
	net.Run(warmUp)
	return net, phone, peers
}

// Thirty lists would fill its uplink, and leave its downlink no room for the operations.
func TestAPhoneWithThirtyPeersKeepsUpAsALeaf(t *testing.T) {
	t.Parallel()
	const length = 4 * time.Second
	net, phone, peers := busyPhone(t, length)
	in, out, pushed := phone.BytesIn, phone.BytesOut, phone.Metric("pushed")
	var took struct{ in, out []time.Duration }
	timeWrites(net, 50, length, peers, []*replica{phone}, &took.in)
	timeWrites(net, 5, length, []*replica{phone}, peers, &took.out)
	net.Run(length)
	atMost(t, "the share of its downlink", float64(phone.BytesIn-in)/length.Seconds()/phone.Line.Down, 0.8)
	atMost(t, "the share of its uplink", float64(phone.BytesOut-out)/length.Seconds()/phone.Line.Up, 0.9)
	atMost(t, "pushes", phone.Metric("pushed")-pushed, 150)
	net.Run(3 * time.Second)
	atMost(t, "p99 to it", p99(took.in), time.Second)
	atMost(t, "p99 from it", p99(took.out), time.Second)
	net.Until(5*time.Second, "every link is read and written again", func() bool {
		return len(phone.Engine.AckedBy(phone.Len())) == len(peers)
	})
}

func TestALeafGoesOnFeedingAPeerThatHasNoOther(t *testing.T) {
	t.Parallel()
	net := syncnet.New(t, simnet.FieldPath)
	leaf, dependent, peers := net.Add(), net.Add(), add(net, 10)
	leaf.Engine.SetLeaf(true)
	net.Link(leaf, append(peers, dependent)...)
	mesh(net, peers, 3)
	atMost(t, "p99", p99(load(net, 300, 10*time.Second, peers, []*replica{dependent})), 1200*time.Millisecond)
}

func TestLeavesCarryAPhoneThatHasNoRelay(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const warmUp, length = 8 * time.Second, 8 * time.Second
	net := syncnet.New(t, simnet.FieldPath)
	phone, leaves, relays := net.Add(), add(net, 8), add(net, 12)
	for _, leaf := range append(leaves, phone) {
		leaf.Line = simnet.PhoneLine
		leaf.Engine.SetLeaf(true)
	}
	for _, leaf := range leaves {
		net.Link(leaf, append(relays, phone)...)
	}
	mesh(net, relays, 3)
	net.Poisson(300, net.Now().Add(warmUp+length), func() { relays[net.Rand.IntN(len(relays))].Write() })
	net.Run(warmUp)
	var took struct{ in, out []time.Duration }
	timeWrites(net, 50, length, relays, []*replica{phone}, &took.in)
	timeWrites(net, 5, length, []*replica{phone}, relays, &took.out)
	net.Run(length + 10*time.Second)
	median := func(delays []time.Duration) time.Duration { return slices.Sorted(slices.Values(delays))[len(delays)/2] }
	atMost(t, "the median to it", median(took.in), 520*time.Millisecond)
	atMost(t, "the median from it", median(took.out), 350*time.Millisecond)
}

func TestOnlyANarrowLineMakesALeaf(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*syncnet.Net, *replica, []*replica){
		"an outage": func(_ *syncnet.Net, r *replica, _ []*replica) {
			for _, l := range r.Links() {
				l.Stall(3 * time.Second)
			}
		},
		"a slow processor": func(net *syncnet.Net, r *replica, _ []*replica) {
			r.Cost = 4 * time.Millisecond
			net.After(3*time.Second, func() { r.Cost = 0 })
		},
	} {
		net := syncnet.New(t, simnet.FieldPath)
		r, peers := net.Add(), add(net, 8)
		net.Link(r, peers...)
		mesh(net, peers, 2)
		net.Poisson(400, net.Now().Add(6*time.Second), func() { peers[net.Rand.IntN(len(peers))].Write() })
		net.Run(time.Second)
		trouble(net, r, peers)
		net.Run(5 * time.Second)
		if r.Metric("leaf") != 0 {
			t.Errorf("%s made it a leaf", name)
		}
	}
}

// Lists of different groups cannot stand in for each other, however little one of them brings.
func TestABusyLeafGoesOnReadingTheOnlyListOfAGroup(t *testing.T) {
	t.Parallel()
	net := syncnet.New(t, simnet.FieldPath)
	hub, members, peers := net.Add(), add(net, 6), add(net, 10)
	hub.Engine.SetLeaf(true)
	for i, member := range members {
		hub.Allow(member.Author.Key(), history.Access{Member: true, Groups: []string{fmt.Sprint(i)}})
		member.Allow(hub.Author.Key(), history.Access{Member: true, Groups: []string{fmt.Sprint(i)}})
	}
	net.Link(hub, append(members, peers...)...)
	mesh(net, peers, 3)
	busy := peers[0].Author.In("busy")
	net.Poisson(300, net.Now().Add(20*time.Second), func() { peers[0].Import(busy.Next(syncnet.Genesis)) })
	net.Run(8 * time.Second)
	for i, member := range members {
		write := member.Author.In(fmt.Sprint(i)).Next(syncnet.Genesis)
		member.Import(write)
		net.Spread(time.Second, write, hub)
	}
}

// The reader's one good source goes, long after its other peers have stopped listing to it.
func TestAReaderWakesTheLeavesThatHaveLetItsListsStandStill(t *testing.T) {
	t.Parallel()
	net := syncnet.New(t, syncnet.Lossless)
	reader, leaves, relays := net.Add(), add(net, 3), add(net, 12)
	for _, leaf := range leaves {
		leaf.Engine.SetLeaf(true)
		net.Link(leaf, append(relays, reader)...)
	}
	net.Link(reader, relays[0])
	net.Link(relays[0], relays...)
	net.Run(time.Second)
	net.After(11*time.Second, func() { net.Part(reader.Host, relays[0].Host) })
	delays := load(net, 250, 14*time.Second, relays, []*replica{reader})
	atMost(t, "the longest delay", slices.Max(delays), 1500*time.Millisecond)
}

func TestALeafSendsItsWriteOnlyAFewTimes(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	leaf, peers := net.Add(), add(net, 20)
	leaf.Engine.SetLeaf(true)
	net.Link(leaf, peers...)
	mesh(net, peers, 4)
	net.Spread(time.Second, leaf.Write(), peers...)
	atMost(t, "copies", leaf.Metric("pushed")+leaf.Metric("served"), len(peers)/2)
}

func TestAStrainedReplicaReadsFewListsButThoseOfItsDependents(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const length = 6 * time.Second
	net := syncnet.New(t, simnet.FieldPath)
	hub, dependents, peers := net.Add(), add(net, 3), add(net, 32)
	linked, writers := peers[:24], peers[24:]
	hub.Engine.SetStrain(engine.Behind)
	net.Link(hub, append(dependents, linked...)...)
	mesh(net, peers, 6)
	net.Poisson(500, net.Now().Add(2*length), func() { writers[net.Rand.IntN(len(writers))].Write() })
	net.Run(length)

	var took struct{ in, out []time.Duration }
	timeWrites(net, 50, length, writers, dependents, &took.in)
	timeWrites(net, 5, length, dependents, peers, &took.out)
	net.Run(length - time.Second)
	atMost(t, "lists that it reads", len(linked)+len(dependents)-hub.Metric("choked_links"), 18)
	net.Run(4 * time.Second)
	atMost(t, "p99 to the dependents", p99(took.in), 1500*time.Millisecond)
	atMost(t, "p99 from them", p99(took.out), time.Second)
}

// strainedOps is how many operations are written while runStrained counts.
const strainedOps = 2500

// mostNeglectfulPushes is more than the one dependent can take, which is a copy of each.
const mostNeglectfulPushes = strainedOps * 3 / 2

func TestAReplicaThatIsShortOfTimeTakesFewCopiesAndGoesOnRelaying(t *testing.T) {
	busy, pushes, duplicates := runStrained(t, engine.Short, false)
	if pushes <= mostNeglectfulPushes {
		t.Errorf("it has pushed only %d records", pushes)
	}
	atMost(t, "second copies", duplicates, strainedOps*7/4)
	atMost(t, "choked lists", busy.Metric("choked_links"), 0)
}

func TestAReplicaThatIsBehindRelaysOnlyToItsDependents(t *testing.T) {
	_, pushes, _ := runStrained(t, engine.Behind, false)
	atMost(t, "pushes", pushes, mostNeglectfulPushes)
}

// The replica is linked to every writer, so it is the peers' nearest way to those, and they ask it for much.
func TestAReplicaThatIsBehindLeavesRelayingToOthersThoughItIsNearest(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const rate, length = 300, 3 * time.Second
	pushes := func(strain engine.Strain) int {
		net := syncnet.New(t, simnet.FieldPath)
		busy, linked, between, writers := net.Add(), add(net, 4), add(net, 4), add(net, 3)
		busy.Engine.SetStrain(strain)
		refuseToFeed(slices.Concat(linked, writers))
		net.Link(busy, slices.Concat(linked, writers)...)
		for _, relay := range between {
			net.Link(relay, slices.Concat(linked, writers)...)
		}
		net.Run(time.Second)
		net.Poisson(rate, net.Now().Add(3*length), func() { writers[net.Rand.IntN(len(writers))].Write() })
		net.Run(2 * length)
		before := busy.Metric("pushed")
		net.Run(length)
		return busy.Metric("pushed") - before
	}
	short := pushes(engine.Short)
	if short < rate*int(length/time.Second) {
		t.Errorf("a replica that keeps up has pushed only %d records", short)
	}
	atMost(t, "pushes", pushes(engine.Behind), short/10)
}

func TestAReplicaThatIsBehindRelaysNoMoreIfItHasAFeeder(t *testing.T) {
	_, pushes, _ := runStrained(t, engine.Behind, true)
	atMost(t, "pushes", pushes, mostNeglectfulPushes)
}

// runStrained has one replica of a busy network say that it is strained. It checks the delay to that replica and to its peers.
func runStrained(t *testing.T, strain engine.Strain, peersMayFeed bool) (busy *replica, pushes, secondCopies int) {
	long.Test(t)
	t.Parallel()
	const length = 5 * time.Second
	const rate = strainedOps / float64(length/time.Second)
	net := syncnet.New(t, simnet.FieldPath)
	busy, dependent, peers := net.Add(), net.Add(), add(net, 24)
	linked, writers := peers[:16], peers[16:]
	busy.Engine.SetStrain(strain)
	if !peersMayFeed {
		refuseToFeed(append([]*replica{dependent}, linked...))
	}
	net.Link(busy, dependent)
	net.Link(busy, linked...)
	mesh(net, peers, 6)
	net.Poisson(rate, net.Now().Add(2*length), func() { writers[net.Rand.IntN(len(writers))].Write() })
	net.Run(length)

	pushed, duplicates := busy.Metric("pushed"), busy.Metric("duplicates")
	var took []time.Duration
	timeWrites(net, 50, length, writers, append([]*replica{busy, dependent}, linked...), &took)
	net.Run(length + 2*time.Second)
	atMost(t, "p99", p99(took), time.Second)
	return busy, busy.Metric("pushed") - pushed, busy.Metric("duplicates") - duplicates
}

// setBack is what time.Now would have given if the device's clock had been set back by that many
// seconds: the same monotonic reading, and an earlier wall clock. Package time has no way to make one.
func setBack(t *testing.T, now time.Time, seconds int64) time.Time {
	set := now
	*(*uint64)(unsafe.Pointer(&set)) -= uint64(seconds) << 30
	if set.Sub(now) != 0 || now.Unix()-set.Unix() != seconds {
		t.Skip("the layout of time.Time has changed")
	}
	return set
}

// A leaf is the only path between two replicas. Its clock is set back by an hour, as a phone's may be. It must go on relaying.
func TestALeafWhoseClockIsSetBackGoesOnRelaying(t *testing.T) {
	t.Run("control", func(t *testing.T) { relayWithClockSetBack(t, 0) })
	t.Run("set back", func(t *testing.T) { relayWithClockSetBack(t, 3600) })
}

func relayWithClockSetBack(t *testing.T, seconds int64) {
	const writer, leaf, reader = 0, 1, 2
	var histories [3]*syncnet.History
	var engines [3]*engine.Engine
	for i := range engines {
		histories[i] = syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
		engines[i] = engine.New(engine.Config{Key: op.Key{byte(i)}, Seed: [32]byte{byte(i)}}, histories[i])
	}
	engines[leaf].SetLeaf(true)
	now, back := time.Now(), int64(0)
	clock := func(i int) time.Time {
		if i == leaf {
			return setBack(t, now, back)
		}
		return now
	}
	for i := range 2 { // The link with the id i+1 joins i and i+1.
		engines[i].Connect(now, engine.LinkID(i+1), engine.Peer{Key: op.Key{byte(i + 1)}})
		engines[i+1].Connect(now, engine.LinkID(i+1), engine.Peer{Key: op.Key{byte(i)}})
	}
	run := func(d time.Duration) {
		for end := now.Add(d); now.Before(end); now = now.Add(syncnet.Step) {
			for i, e := range engines {
				e.Admit(clock(i))
				for _, out := range e.Flush(clock(i), func(engine.LinkID) int { return 0 }) {
					to := 2*int(out.Link) - 1 - i
					engines[to].Receive(clock(to), out.Link, bytes.Clone(out.Frame))
				}
			}
		}
	}

	author := syncnet.NewAuthor("writer")
	for range 10 {
		histories[writer].Add(author.Next())
		run(time.Second)
	}
	back = seconds
	last := author.Next()
	histories[writer].Add(last)
	run(10 * time.Minute)
	if !histories[leaf].Has(last) {
		t.Fatal("the write did not reach the leaf")
	}
	if !histories[reader].Has(last) {
		t.Error("the leaf has held the write for ten minutes, and has not listed it")
	}
}

// leavesAfterOutage returns the seeds on which a device with a broad line is a leaf, two seconds
// after all its links have stalled for a while. It is TestOnlyANarrowLineMakesALeaf on more seeds.
func leavesAfterOutage(t *testing.T, outage time.Duration) (leaves []uint64) {
	for seed := range uint64(24) {
		net := syncnet.New(t, simnet.FieldPath)
		net.Network = simnet.New(seed, simnet.FieldPath)
		r, peers := net.Add(), add(net, 8)
		net.Link(r, peers...)
		mesh(net, peers, 2)
		net.Poisson(400, net.Now().Add(6*time.Second), func() { peers[net.Rand.IntN(len(peers))].Write() })
		net.Run(time.Second)
		if outage > 0 {
			for _, l := range r.Links() {
				l.Stall(outage)
			}
		}
		net.Run(5 * time.Second)
		if r.Metric("leaf") != 0 {
			leaves = append(leaves, seed)
		}
	}
	return leaves
}

func TestABroadLineMakesNoLeaf(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if leaves := leavesAfterOutage(t, 0); len(leaves) > 0 {
		t.Errorf("with no outage, it is a leaf on the seeds %v", leaves)
	}
}

func TestAShortOutageMakesNoLeaf(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if leaves := leavesAfterOutage(t, 3*time.Second); len(leaves) > 0 {
		t.Errorf("an outage of 3 s made it a leaf on the seeds %v of 24", leaves)
	}
}
