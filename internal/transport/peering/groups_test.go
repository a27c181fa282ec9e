package peering

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var devices = flag.Int("devices", 1200, "how many devices the tests of groups have")

// hubs is the group number in a hub's key.
const hubs = strangers + 1

func scopeOf(k op.Key) string {
	if groupNumber(k) == hubs {
		return schema.EveryScope
	}
	return strconv.Itoa(groupNumber(k))
}

// A device is one of many in a network. A liar takes part as any other does, but
// introduces only liars, and is not counted as carrying anything.
type device struct {
	key      op.Key
	interest Interest
	book     *Book[op.Key]
	links    []Peer
	liar     bool
	cards    []Candidate[op.Key] // the hubs' signed addresses that it has
	askWait  time.Duration
	askedAt  time.Time
}

// A network does for all its devices what the mesh does for one.
type network struct {
	rand    *rand.Rand
	now     time.Time
	devices []*device
	byKey   map[op.Key]*device
	dials   int
}

// newNetwork makes one device in a hundred a hub, and spreads the rest by Zipf's
// law over groups of 66 on average. Each knows one address, an honest device's.
func newNetwork(size int, liars float64) *network { return newSeededNetwork(1, size, liars) }

func newSeededNetwork(seed uint64, size int, liars float64) *network {
	n := &network{rand: rand.New(rand.NewPCG(seed, 2)), now: time.Unix(1e9, 0), byKey: map[op.Key]*device{}}
	zipf := rand.NewZipf(n.rand, 1.1, 1, uint64(size*600/40_000-1))
	member := func(k op.Key) (string, bool) { return scopeOf(k), true }
	var honest []op.Key
	for i := range size {
		d := &device{key: keyIn(int(zipf.Uint64()), i), askWait: time.Second / 2}
		d.interest = Interest{Partitioned: true, Groups: []string{scopeOf(d.key)}, Hubs: size / 100}
		if i%100 == 50 {
			d.key, d.interest = keyIn(hubs, i), Interest{Partitioned: true, All: true}
		}
		d.book = NewBook[op.Key](d.key, member, n.rand)
		if d.interest.All {
			d.takeCard(d.key)
		}
		if i > 0 {
			d.liar = n.rand.Float64() < liars
			d.learn("given", honest[n.rand.IntN(len(honest))])
		}
		if !d.liar {
			honest = append(honest, d.key)
		}
		n.devices = append(n.devices, d)
		n.byKey[d.key] = d
	}
	return n
}

func (d *device) learn(source string, k op.Key) {
	d.book.Learn(Candidate[op.Key]{k, []op.Key{k}, source})
}

func (d *device) takeCard(hub op.Key) {
	if !slices.ContainsFunc(d.cards, func(c Candidate[op.Key]) bool { return c.Key == hub }) {
		d.cards = append(d.cards, Candidate[op.Key]{Key: hub, Addrs: []op.Key{hub}})
		d.book.SetSigned(d.cards)
	}
}

func (n *network) peer(d *device) Peer {
	return Peer{Key: d.key, Group: scopeOf(d.key), Member: true, Since: n.now}
}

func (n *network) ask(asker, teller *device) {
	for _, c := range teller.cards {
		if !teller.liar || n.byKey[c.Key].liar {
			asker.takeCard(c.Key)
		}
	}
	peers := slices.DeleteFunc(slices.Clone(teller.links), func(p Peer) bool {
		return p.Key == asker.key || teller.liar && !n.byKey[p.Key].liar || n.byKey[p.Key].interest.Reach == Uncallable
	})
	n.rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	for _, p := range teller.interest.Introduce(n.peer(asker), peers)[:min(len(peers), 16)] {
		asker.learn(scopeOf(teller.key), p.Key)
	}
}

func (n *network) dismiss(a, b *device) {
	for _, ends := range [][2]*device{{a, b}, {b, a}} {
		d, other := ends[0], ends[1]
		i := slices.IndexFunc(d.links, func(p Peer) bool { return p.Key == other.key })
		d.learn(scopeOf(other.key), other.key)
		d.book.Ended(n.now, d.links[i], Full)
		d.links = slices.Delete(d.links, i, i+1)
	}
}

func (n *network) dial(from *device, c Candidate[op.Key]) {
	n.dials++
	to := n.byKey[c.Key]
	if to.interest.Reach == Uncallable {
		from.book.Dialled(n.now, c, false)
		return
	}
	made := n.peer(to)
	made.Outbound, made.Source = true, c.Source
	from.book.Dialled(n.now, c, true)
	n.ask(from, to)
	ok, evict := to.interest.Admit(n.now, to.links, n.peer(from))
	if !ok {
		from.book.Ended(n.now, made, Full)
		return
	}
	if evict >= 0 {
		n.dismiss(to, n.byKey[to.links[evict].Key])
	}
	from.links = append(from.links, made)
	to.links = append(to.links, n.peer(from))
	if to.interest.All {
		n.ask(to, from)
	}
}

// run lets each device plan once a second.
func (n *network) run(length time.Duration) {
	for range length / time.Second {
		n.now = n.now.Add(time.Second)
		for _, d := range n.devices {
			plan := d.book.Plan(n.now, d.interest, d.links)
			for _, k := range plan.Drop {
				n.dismiss(d, n.byKey[k])
			}
			for _, c := range plan.Dial {
				n.dial(d, c)
			}
			if plan.Searching {
				d.askWait = min(d.askWait, SearchTime)
			}
			if (plan.Wanting || plan.Searching) && len(d.links) > 0 && n.now.Sub(d.askedAt) >= d.askWait {
				n.ask(d, n.byKey[d.links[n.rand.IntN(len(d.links))].Key])
				d.askedAt, d.askWait = n.now, min(2*d.askWait, 2*time.Minute)
			}
		}
	}
}

// reach returns the honest followers of a group that an honest path of them joins to from.
func (n *network) reach(from *device, group int) map[op.Key]bool {
	reached := map[op.Key]bool{from.key: true}
	for queue := []*device{from}; len(queue) > 0; queue = queue[1:] {
		for _, p := range queue[0].links {
			follows := groupNumber(p.Key) == group || groupNumber(p.Key) == hubs
			if d := n.byKey[p.Key]; follows && !d.liar && !reached[p.Key] {
				reached[p.Key] = true
				queue = append(queue, d)
			}
		}
	}
	return reached
}

// A census counts the honest members of groups, by the group's size as a power of 4.
type census [8]struct{ members, cutOff, withoutFellows int }

func (n *network) census() (c census) {
	groups := map[int][]*device{}
	for _, d := range n.devices {
		if !d.liar {
			groups[groupNumber(d.key)] = append(groups[groupNumber(d.key)], d)
		}
	}
	for group, members := range groups {
		reached := n.reach(groups[hubs][0], group)
		row := &c[int(math.Log2(float64(len(members))))/2]
		for _, d := range members {
			row.members++
			if !reached[d.key] {
				row.cutOff++
			}
			if count(d.links, d.interest.is(fellow)) == 0 {
				row.withoutFellows++
			}
		}
	}
	return c
}

func TestEveryDeviceFindsItsGroupFromOneAddress(t *testing.T) {
	t.Parallel()
	n := newNetwork(*devices, 0)
	for seconds := 10; seconds <= 60; seconds += 10 {
		n.run(10 * time.Second)
		t.Logf("after %d s and %d dials: %v", seconds, n.dials, n.census())
	}
	for size, row := range n.census() {
		if row.cutOff > 0 || row.withoutFellows*20 > row.members {
			t.Errorf("in groups of 4^%d: %+v", size, row)
		}
	}
	for _, d := range n.devices {
		outside := len(d.links) - count(d.links, d.interest.is(fellow))
		if !d.interest.All && (len(d.links) < Own || len(d.links) > 30 || outside < ownOutsiders) {
			t.Fatalf("a device has %d links, %d of them outside its group", len(d.links), outside)
		}
	}
}

func TestLiarsCutOffFewDevices(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, liars := range []float64{0.05, 0.3} {
		n := newNetwork(*devices, liars)
		n.run(time.Minute)
		t.Logf("%.0f%% liars: %v", 100*liars, n.census())
		for size, row := range n.census() {
			if float64(row.cutOff) > liars*liars*float64(row.members) {
				t.Errorf("%.0f%% liars, in groups of 4^%d: %+v", 100*liars, size, row)
			}
		}
	}
}

// This is the bound of TestLiarsCutOffFewDevices, on the sum of several networks, so that no one seed decides.
func TestLiarsCutOffFewDevicesOfSmallGroups(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const liars, seeds = 0.3, 10
	var all census
	for seed := range uint64(seeds) {
		n := newSeededNetwork(1+seed, *devices, liars)
		n.run(time.Minute)
		for size, row := range n.census() {
			all[size].members += row.members
			all[size].cutOff += row.cutOff
		}
	}
	t.Log(all)
	for size, row := range all {
		if float64(row.cutOff) > liars*liars*float64(row.members) {
			t.Errorf("in groups of 4^%d, %d of %d are cut off", size, row.cutOff, row.members)
		}
	}
}
