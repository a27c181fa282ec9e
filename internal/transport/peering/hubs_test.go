package peering

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A leaf is one phone that nobody can call, in a world that the test describes.
type leaf struct {
	book     *Book[op.Key]
	interest Interest
	now      time.Time
	links    []Peer
	dials    int
	isDown   func(op.Key) bool
}

// hubIn makes a hub's key, which spells out its family.
func hubIn(family, n int) op.Key {
	k := keyIn(hubs, n)
	k[31] = byte(family)
	return k
}

func newLeaf(secret string, signed ...op.Key) *leaf {
	l := &leaf{
		book:     NewBook[op.Key](op.Key{0xff}, func(k op.Key) (string, bool) { return scopeOf(k), true }, rand.New(rand.NewPCG(1, 1))),
		interest: Interest{Partitioned: true, Groups: []string{"1"}, Reach: Uncallable},
		now:      time.Unix(1e9, 0), isDown: func(op.Key) bool { return false },
	}
	l.book.SetRanking(Ranking[op.Key]{secret, func(k op.Key) Family { return Family(k[31]) }, func(op.Key) netip.Prefix { return netip.Prefix{} }})
	l.hear(signed...)
	return l
}

func (l *leaf) hear(signed ...op.Key) {
	var cards []Candidate[op.Key]
	for _, k := range signed {
		cards = append(cards, Candidate[op.Key]{Key: k, Addrs: []op.Key{k}})
	}
	l.book.SetSigned(cards)
}

// run plans once a second.
func (l *leaf) run(length time.Duration) {
	for range length / time.Second {
		l.now = l.now.Add(time.Second)
		plan := l.book.Plan(l.now, l.interest, l.links)
		l.links = slices.DeleteFunc(l.links, func(p Peer) bool {
			switch {
			case l.isDown(p.Key):
				l.book.Ended(l.now, p, Lost)
			case slices.Contains(plan.Drop, p.Key) && p.Useless:
				l.book.Ended(l.now, p, Useless)
			case slices.Contains(plan.Drop, p.Key):
				l.book.Ended(l.now, p, Outranked)
			default:
				return false
			}
			return true
		})
		for _, c := range plan.Dial {
			l.dials++
			if l.book.Dialled(l.now, c, !l.isDown(c.Key)); !l.isDown(c.Key) {
				l.links = append(l.links, Peer{Key: c.Key, Group: scopeOf(c.Key), Member: true, Outbound: true, Source: c.Source, Since: l.now})
			}
		}
	}
}

func (l *leaf) peers() (keys []op.Key) {
	for _, p := range l.links {
		keys = append(keys, p.Key)
	}
	slices.SortFunc(keys, op.Key.Compare)
	return keys
}

func independentHubs(n int) (keys []op.Key) {
	for i := range n {
		keys = append(keys, hubIn(i, i))
	}
	return keys
}

func TestLeavesSpreadEvenlyOverTheHubsAndComeBackToThem(t *testing.T) {
	const phones, hubCount = 2000, 20
	load := map[op.Key]int{}
	for phone := range phones {
		l, again := newLeaf(string(rune(phone)), independentHubs(hubCount)...), newLeaf(string(rune(phone)), independentHubs(hubCount)...)
		l.run(time.Second)
		again.run(time.Second)
		if len(l.links) != HubPlaces || !slices.Equal(l.peers(), again.peers()) {
			t.Fatalf("a leaf has the hubs %v, and after a restart %v", l.peers(), again.peers())
		}
		for _, k := range l.peers() {
			load[k]++
		}
	}
	const mean = phones * HubPlaces / hubCount
	for _, k := range independentHubs(hubCount) {
		if load[k] < mean*3/4 || load[k] > mean*5/4 {
			t.Errorf("a hub has %d links, and the mean is %d", load[k], mean)
		}
	}
}

func TestAHubIsNoBusierForHavingAFamilyToItself(t *testing.T) {
	const phones, hubCount, families = 3000, 60, 32
	var all []op.Key
	for i := range hubCount {
		all = append(all, hubIn(i%families, i))
	}
	load := map[op.Key]int{}
	for phone := range phones {
		l := newLeaf(string(rune(phone)), all...)
		l.run(time.Second)
		for _, k := range l.peers() {
			load[k]++
		}
	}
	const mean = phones * HubPlaces / hubCount
	for _, k := range all {
		if load[k] < mean*2/3 || load[k] > mean*4/3 {
			t.Errorf("a hub has %d links, and the mean is %d", load[k], mean)
		}
	}
}

func TestALeafChangesOneHubAtATimeAndNeverHasFewer(t *testing.T) {
	l := newLeaf("secret", independentHubs(60)...)
	const turns = 8
	for range turns * rotateTime / time.Second {
		if l.run(time.Second); len(l.links) < HubPlaces || len(l.links) > HubPlaces+spareHubs {
			t.Fatalf("it has %d links", len(l.links))
		}
	}
	if changes := l.dials - HubPlaces; changes < turns-2 || changes > turns+2 {
		t.Errorf("it has changed a hub %d times in %d turns", changes, turns)
	}
}

func TestALeafReplacesAHubThatDiesOrIsUseless(t *testing.T) {
	l := newLeaf("secret", independentHubs(5)...)
	l.run(time.Minute)
	dead, useless := l.links[0].Key, l.links[1].Key
	l.isDown = func(k op.Key) bool { return k == dead }
	l.links[1].Useless = true
	if l.run(20 * time.Second); count(l.links, good) != HubPlaces {
		t.Fatalf("it has %d good links", count(l.links, good))
	}
	if l.run(time.Minute); len(l.links) != HubPlaces || slices.Contains(l.peers(), useless) {
		t.Errorf("it has %d links, and the useless hub among them: %t", len(l.links), slices.Contains(l.peers(), useless))
	}
}

// The thief has minted 200 hubs, which are all that the phone knows of at first.
func TestAStolenStewardCannotFillALeafsPlaces(t *testing.T) {
	const thief = 99
	var puppets []op.Key
	for i := range 200 {
		puppets = append(puppets, hubIn(thief, 100+i))
	}
	isHonest := func(p Peer) bool { return p.Key[31] != thief }
	for name, c := range map[string]struct {
		honest          []op.Key
		arePuppetsDown  bool
		wantHonestLinks int
	}{
		"among three other families":   {independentHubs(3), false, 2},
		"beside one other family":      {[]op.Key{hubIn(1, 1), hubIn(1, 2)}, false, 1},
		"with hubs that do not answer": {independentHubs(3), true, 3},
	} {
		for phone := range 10 {
			l := newLeaf(string(rune(phone)), puppets...)
			l.isDown = func(k op.Key) bool { return c.arePuppetsDown && k[31] == thief }
			l.run(time.Minute)
			l.hear(slices.Concat(puppets, c.honest)...)
			if l.run(2 * time.Minute); count(l.links, isHonest) < c.wantHonestLinks || len(l.links) > HubPlaces+1 {
				t.Errorf("%s: %d of %d links are honest", name, count(l.links, isHonest), len(l.links))
			}
		}
	}
}

func TestALeafKeepsItsNeighboursAndTwoDistantFellowsAndNoOutsiders(t *testing.T) {
	l := newLeaf("secret", independentHubs(5)...)
	for i := range 10 {
		for source, k := range map[string]op.Key{Local: keyIn(1, i), "near": keyIn(1, 100+i), "far": keyIn(2, i)} {
			l.book.Learn(Candidate[op.Key]{k, []op.Key{k}, source})
		}
	}
	l.run(5 * time.Minute)
	bySource := map[string]int{}
	for _, p := range l.links {
		bySource[p.Source]++
	}
	if bySource[Signed] != HubPlaces || bySource[Local] != ownFellows || bySource["near"] != leafFellows || bySource["far"] != 0 {
		t.Errorf("its links are from %v", bySource)
	}
}

func TestARestoredLeafDialsThePeersThatItMustHearFrom(t *testing.T) {
	all := independentHubs(20)
	l := newLeaf("secret", all...)
	l.interest.Needed = all[:6]
	l.run(2 * time.Minute)
	for _, k := range all[:6] {
		if !slices.Contains(l.peers(), k) {
			t.Errorf("it has no link to the needed hub %d", k[31])
		}
	}
	l.interest.Needed = nil
	if l.run(2 * time.Minute); len(l.links) != HubPlaces {
		t.Errorf("afterwards it keeps %d links", len(l.links))
	}
}

func TestOneHubCannotDecideWhetherADeviceCanBeCalled(t *testing.T) {
	for _, isCallable := range []bool{true, false} {
		var c Callbacks
		c.Note(hubIn(1, 1), isCallable)
		c.Note(hubIn(2, 2), isCallable)
		for range 10 {
			c.Note(hubIn(3, 3), !isCallable)
		}
		if got := c.Reach() == Callable; got != isCallable {
			t.Errorf("two hubs' calls show %t, and the device believes a third", isCallable)
		}
	}
}

func TestAFullHubGoesByWhoHasFewestHubs(t *testing.T) {
	const room = 12
	in, now := Interest{Partitioned: true, All: true, HubLinks: room}, time.Unix(1e9, 0)
	var links []Peer
	call := func(group, otherHubs int) bool {
		now = now.Add(time.Second)
		p := peer(keyIn(group, int(now.Unix())), now)
		p.OtherHubs = otherHubs
		ok, evict := in.Admit(now, links, p)
		if evict >= 0 {
			if links[evict].OtherHubs < otherHubs {
				t.Fatal("a device has lost its slot to one with more hubs")
			}
			links, p.Contested = slices.Delete(links, evict, evict+1), true
		}
		if ok {
			links = append(links, p)
		}
		return ok
	}
	for i := range room {
		call(1+i%3, 2)
	}
	if call(1, 2) || !call(1, 1) || !call(1, 0) {
		t.Error("a full hub must take exactly those callers that have fewer hubs than some holder")
	}
	// A thief's puppets all claim to have no hub.
	for range 100 {
		call(9, 0)
	}
	if puppets := count(links, func(p Peer) bool { return p.Group == "9" }); puppets > room/4 {
		t.Errorf("one of four groups has taken %d of %d slots", puppets, room)
	}
}

func TestANewMemberNeverDisplacesAnotherThatIsStillFetching(t *testing.T) {
	now := time.Unix(1e9, 0)
	links := []Peer{peer(keyIn(1, 1), now)}
	newcomer := peer(keyIn(1, 2), now)
	newcomer.Expected = true
	if ok, _ := (Room{Members: 1}).Admit(now, links, newcomer); !ok {
		t.Error("a new member cannot displace an old one")
	}
	links[0].Expected = true
	if ok, _ := (Room{Members: 1}).Admit(now, links, newcomer); ok {
		t.Error("a new member displaces the last one")
	}
}

// Every phone is behind NAT, and was given one hub, which may lie. It has the cards that an honest member had when it joined.
func TestLyingHubsCutOffFewLeaves(t *testing.T) {
	t.Parallel()
	const liars = 0.3
	n := newNetwork(*devices, liars)
	allHubs := slices.DeleteFunc(slices.Clone(n.devices), func(d *device) bool { return !d.interest.All })
	phones := slices.DeleteFunc(slices.Clone(n.devices), func(d *device) bool { return d.interest.All })
	n.devices = allHubs
	honestHubs := slices.DeleteFunc(slices.Clone(allHubs), func(d *device) bool { return d.liar })
	for _, d := range phones {
		d.interest.Reach = Uncallable
	}
	for _, h := range allHubs {
		h.learn("given", honestHubs[0].key)
	}
	n.run(20 * time.Second)
	for _, d := range phones {
		n.ask(d, honestHubs[n.rand.IntN(len(honestHubs))])
		d.learn("given", allHubs[n.rand.IntN(len(allHubs))].key)
	}
	n.devices = slices.Concat(allHubs, phones)
	n.run(time.Minute)
	cutOff := 0
	for _, d := range phones {
		cutOff += oneIf(count(d.links, func(p Peer) bool { return !n.byKey[p.Key].liar }) == 0)
		if own := count(d.links, func(p Peer) bool { return p.IsGoodHub() }); own < HubPlaces || own > HubPlaces+spareHubs {
			t.Fatalf("a leaf has %d hubs", own)
		}
	}
	share := 1 - float64(len(honestHubs))/float64(len(allHubs))
	t.Logf("%.0f%% of the hubs lie, and %d of %d leaves have no honest hub", 100*share, cutOff, len(phones))
	if float64(cutOff) > share*share*share*float64(len(phones)) {
		t.Error("liars are chosen more often than by chance")
	}
}

// Otherwise each call to a full hub would end the circuits on which the device relies meanwhile.
func TestACallThatAHubMayYetTurnAwayMakesNoLeaf(t *testing.T) {
	in := newLeaf("secret").interest
	link := Peer{Key: hubIn(1, 1), Group: scopeOf(hubIn(1, 1)), Member: true, Outbound: true}
	call := link
	call.Pending = true
	if in.IsLeaf([]Peer{call}) || !in.IsLeaf([]Peer{link}) {
		t.Error("only a hub that has accepted its link must make a device a leaf")
	}
}

func TestHubsThatAreAwaitedTakeNoneOfALeafsPlaces(t *testing.T) {
	all := independentHubs(20)
	alone, l := newLeaf("secret", all...), newLeaf("secret", all...)
	alone.run(time.Minute)
	others := slices.DeleteFunc(slices.Clone(all), func(k op.Key) bool { return slices.Contains(alone.peers(), k) })
	l.interest.Awaited = others[:HubPlaces+spareHubs]
	l.hear(l.interest.Awaited...)
	l.run(10 * time.Second)
	l.hear(all...)
	l.run(50 * time.Second)
	want := slices.SortedFunc(slices.Values(slices.Concat(alone.peers(), l.interest.Awaited)), op.Key.Compare)
	if !slices.Equal(l.peers(), want) || !l.interest.IsLeaf(l.links) {
		t.Errorf("it has %d links, of %d", len(l.links), len(want))
	}
}

func TestALeafThatIsShortOfHubsDialsOneThatWasUselessButNotOneThatWasDropped(t *testing.T) {
	for _, why := range []Ending{Useless, Unwanted} {
		l := newLeaf("secret", independentHubs(HubPlaces+1)...)
		l.run(time.Minute)
		slow := l.links[0]
		l.links = l.links[1:]
		l.book.Ended(l.now, slow, why)
		if l.run(2 * time.Minute); slices.Contains(l.peers(), slow.Key) {
			t.Fatal("it has gone back to the hub, though it has others")
		}
		l.isDown = func(k op.Key) bool { return k != slow.Key }
		if l.run(10 * time.Second); slices.Contains(l.peers(), slow.Key) != (why == Useless) {
			t.Errorf("after the ending %d, it has the links %v", why, l.peers())
		}
	}
}
