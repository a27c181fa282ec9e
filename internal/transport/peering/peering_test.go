package peering

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// In these tests a key spells out its group, and is its own address.
func keyIn(group, n int) (k op.Key) {
	binary.BigEndian.PutUint32(k[:], uint32(group))
	binary.BigEndian.PutUint32(k[4:], uint32(n))
	return k
}

func groupNumber(k op.Key) int { return int(binary.BigEndian.Uint32(k[:])) }

const strangers = 1 << 20

func groupOf(k op.Key) (string, bool) {
	return strconv.Itoa(groupNumber(k)), groupNumber(k) != strangers
}

func peer(k op.Key, since time.Time) Peer {
	p := Peer{Key: k, Since: since}
	p.Group, p.Member = groupOf(k)
	return p
}

// A sim is one replica in a world that the test describes.
type sim struct {
	book  *Book[op.Key]
	rand  *rand.Rand
	now   time.Time
	links []Peer

	tells     func(teller op.Key) []op.Key // the answer to a request for peers
	reachable func(op.Key) bool
}

func newSim(seed uint64) *sim {
	r := rand.New(rand.NewPCG(seed, 1))
	return &sim{
		book: NewBook[op.Key](op.Key{0xff}, groupOf, r), rand: r, now: time.Unix(1e9, 0),
		tells: func(op.Key) []op.Key { return nil }, reachable: func(op.Key) bool { return true },
	}
}

func (s *sim) learn(teller op.Key, keys ...op.Key) {
	source, _ := groupOf(teller)
	for _, k := range keys {
		s.book.Learn(Candidate[op.Key]{k, []op.Key{k}, source})
	}
}

func (s *sim) end(match func(Peer) bool, why Ending) {
	s.links = slices.DeleteFunc(s.links, func(p Peer) bool {
		if match(p) {
			s.learn(p.Key, p.Key)
			s.book.Ended(s.now, p, why)
			if why == Lost && p.Outbound {
				s.book.Miss(s.now, LostPeer[op.Key]{p.Key, []op.Key{p.Key}, s.now})
			}
		}
		return match(p)
	})
}

// step does what the mesh does in five seconds.
func (s *sim) step() {
	s.now = s.now.Add(5 * time.Second)
	s.end(func(p Peer) bool { return !s.reachable(p.Key) }, Lost)
	for again := true; again; {
		plan := s.book.Plan(s.now, Interest{}, s.links)
		s.end(func(p Peer) bool { return slices.Contains(plan.Drop, p.Key) }, Full)
		for _, c := range plan.Dial {
			s.book.Dialled(s.now, c, s.reachable(c.Key))
			if s.reachable(c.Key) {
				p := peer(c.Key, s.now)
				p.Outbound, p.Source = true, c.Source
				s.links = append(s.links, p)
				s.learn(c.Key, s.tells(c.Key)...)
			}
		}
		if again = len(plan.Dial) > 0; !again && plan.Wanting && len(s.links) > 0 {
			teller := s.links[s.rand.IntN(len(s.links))].Key
			s.learn(teller, s.tells(teller)...)
		}
	}
}

func (s *sim) run(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.step()
	}
}

func (s *sim) call(k op.Key) bool {
	ok, evict := Interest{}.Admit(s.now, s.links, peer(k, s.now))
	if evict >= 0 {
		s.links = slices.Delete(s.links, evict, evict+1)
	}
	if ok {
		s.links = append(s.links, peer(k, s.now))
	}
	return ok
}

func (s *sim) keys(n int, group func() int) (keys []op.Key) {
	for range n {
		keys = append(keys, keyIn(group(), s.rand.IntN(1<<30)))
	}
	return keys
}

// Liars hold the grants of some of 600 groups, and mint keys without end. Their
// puppets take every incoming slot that they can, name only each other, never
// fail by chance, and stage failures so as to be redialled. Honest peers fail
// now and then, and half of those that they name are puppets. The replica
// starts out knowing one honest peer and a full book of puppets.
func TestPuppetsCannotSurroundAReplica(t *testing.T) {
	long.Test(t)
	for _, c := range []struct{ stolen, fewestHonest int }{{1, 6}, {3, 4}, {30, 1}} {
		fewest, sum, samples, slowest := Own, 0, 0, 0
		for seed := range uint64(10) {
			s := newSim(seed)
			puppet := func(k op.Key) bool { return groupNumber(k) < c.stolen }
			stolen := func() int { return s.rand.IntN(c.stolen) }
			honest := func() int { return c.stolen + s.rand.IntN(600-c.stolen) }
			s.tells = func(teller op.Key) []op.Key {
				if puppet(teller) {
					return s.keys(16, stolen)
				}
				return append(s.keys(8, honest), s.keys(8, stolen)...)
			}
			for g := range c.stolen {
				s.learn(keyIn(g, 0), s.keys(bucketSize, stolen)...)
			}
			s.learn(keyIn(599, 0), keyIn(599, 0))
			met := 0 // the step of the first honest link
			for step := range 720 {
				for _, k := range s.keys(4, stolen) {
					if s.call(k) {
						s.learn(k, s.tells(k)...)
					}
				}
				s.end(func(p Peer) bool { return int(p.Key[7]) == step%256 || puppet(p.Key) && int(p.Key[7]%16) == step%16 }, Lost)
				s.step()
				if len(s.links) > Own+Spare+Inbound {
					t.Fatalf("%d links", len(s.links))
				}
				n := count(s.links, func(p Peer) bool { return !puppet(p.Key) })
				if n == 0 && met == step {
					met++
				}
				if step >= 60 {
					fewest, sum, samples = min(fewest, n), sum+n, samples+1
				}
			}
			slowest = max(slowest, met)
		}
		t.Logf("%d stolen groups: an honest link within %d s, and after the first five minutes at least %d, %.1f on average",
			c.stolen, 5*slowest, fewest, float64(sum)/float64(samples))
		if fewest < c.fewestHonest {
			t.Errorf("want at least %d", c.fewestHonest)
		}
	}
}

func TestHealedPartitionIsFound(t *testing.T) {
	for seed := range uint64(20) {
		s := newSim(seed)
		s.tells = func(op.Key) []op.Key { return s.keys(16, func() int { return s.rand.IntN(600) }) }
		s.learn(keyIn(0, 0), s.tells(op.Key{})...)
		s.run(time.Minute)
		side := groupNumber(s.links[0].Key) % 2
		far := func(p Peer) bool { return groupNumber(p.Key)%2 == side }

		s.reachable = func(k op.Key) bool { return !far(Peer{Key: k}) }
		s.tells = func(op.Key) []op.Key { return s.keys(16, func() int { return 2*s.rand.IntN(300) + 1 - side }) }
		s.run(20 * time.Minute)
		if len(s.links) < Least {
			t.Fatalf("seed %d: only %d links during the partition", seed, len(s.links))
		}
		s.reachable = func(op.Key) bool { return true }
		s.run(25 * time.Second)
		if count(s.links, far) == 0 {
			t.Errorf("seed %d: no link across", seed)
		}
	}
}

// For three days the replica hears only of its own side, where every four hours a peer leaves for good.
func TestPartitionThatHealsAfterDaysIsFound(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(2) {
		s := newSim(seed)
		s.tells = func(op.Key) []op.Key { return s.keys(16, func() int { return s.rand.IntN(600) }) }
		s.learn(keyIn(0, 0), s.tells(op.Key{})...)
		s.run(time.Minute)
		side := groupNumber(s.links[0].Key) % 2
		far := func(p Peer) bool { return groupNumber(p.Key)%2 == side }

		gone, healed := map[op.Key]bool{}, false
		s.reachable = func(k op.Key) bool { return !gone[k] && (healed || !far(Peer{Key: k})) }
		s.tells = func(op.Key) []op.Key { return s.keys(16, func() int { return 2*s.rand.IntN(300) + 1 - side }) }
		for range 18 {
			s.run(4 * time.Hour)
			gone[s.links[0].Key] = true
		}
		healed = true
		for began := s.now; count(s.links, far) == 0; s.step() {
			if s.now.Sub(began) > 10*time.Minute {
				t.Fatalf("seed %d: no link across after ten minutes", seed)
			}
		}
	}
}

func TestLaterLossesDoNotFlushEarlierOnes(t *testing.T) {
	s := newSim(1)
	miss := func(k op.Key) { s.book.Miss(s.now, LostPeer[op.Key]{k, []op.Key{k}, s.now}) }
	early := keyIn(1, 0)
	miss(early)
	for n := range 3 * 24 * 60 {
		s.now = s.now.Add(time.Minute)
		miss(keyIn(2+n%30, n))
	}
	if lost := s.book.Missing(); len(lost) != missingPeers || lost[0].Key != early {
		t.Errorf("%d peers are missed, the first since %s", len(lost), lost[0].Since)
	}
}

func TestUselessLinkGoesOnlyOnceReplaced(t *testing.T) {
	s := newSim(1)
	for g := range Least {
		s.learn(keyIn(0, 0), keyIn(g, 0))
	}
	s.step()
	s.links[0].Useless = true
	useless := func(p Peer) bool { return p.Useless }
	if s.run(time.Minute); count(s.links, useless) == 0 {
		t.Fatal("it was dropped with nothing to replace it")
	}
	s.learn(keyIn(0, 0), keyIn(Least, 0))
	if s.run(time.Minute); count(s.links, useless) > 0 || len(s.links) != Least {
		t.Fatalf("%d links, %d useless", len(s.links), count(s.links, useless))
	}
}

func TestOneGroupFillsTheSlotsAndStaysPut(t *testing.T) {
	s := newSim(1)
	s.learn(keyIn(0, 0), s.keys(30, func() int { return 0 })...)
	s.step()
	before := slices.Clone(s.links)
	if s.run(5 * time.Minute); len(before) != Least || !slices.Equal(s.links, before) {
		t.Fatalf("%d links became %d others", len(before), len(s.links))
	}
}

func TestFewStrangersAreDialled(t *testing.T) {
	s := newSim(1)
	s.learn(keyIn(0, 0), s.keys(30, func() int { return strangers })...)
	if s.run(time.Minute); len(s.links) != ownStrangers {
		t.Fatalf("%d links", len(s.links))
	}
}

func TestIncomingSlots(t *testing.T) {
	s := newSim(1)
	for n := range inboundStrangers {
		s.call(keyIn(strangers, n))
	}
	if s.call(keyIn(strangers, 100)) {
		t.Error("a stranger took the slot of one that had only just come")
	}
	s.now = s.now.Add(time.Minute)
	if !s.call(keyIn(strangers, 100)) {
		t.Error("old strangers keep out a new one, which may hold a grant")
	}
	for n := range Inbound {
		if !s.call(keyIn(1, n)) {
			t.Fatal("strangers keep out a member")
		}
	}
	if s.call(keyIn(1, 100)) || !s.call(keyIn(2, 0)) || len(s.links) != Inbound+inboundStrangers {
		t.Error("only another group should get in where one holds every slot")
	}
	if !s.call(keyIn(strangers, 101)) || count(s.links, good) != Inbound {
		t.Error("a stranger must have its turn however many members there are, and take no member's slot")
	}
}

// Strangers from some networks hold all the strangers' slots. They renew each just before its grace
// ends, under a fresh key and from the next network, and call between times to push others out.
func TestStrangersSlotsAreSharedByNetwork(t *testing.T) {
	for _, networks := range []int{1, 6, 200} {
		var visits Visits
		var links []Peer
		now, networkOf := time.Unix(1e9, 0), map[op.Key]netip.Prefix{}
		call := func(network int) (op.Key, bool) {
			p := peer(keyIn(strangers, len(networkOf)), now)
			networkOf[p.Key] = NetworkOf(netip.AddrFrom4([4]byte{192, 0, 2, byte(network)}))
			p.Visits = visits.Count(networkOf[p.Key])
			for i := range links {
				links[i].Visits = visits.Count(networkOf[links[i].Key])
			}
			ok, evict := Interest{}.Admit(now, links, p)
			if evict >= 0 {
				links, p.Contested = slices.Delete(links, evict, evict+1), true
			}
			if ok {
				links = append(links, p)
				visits.Add(networkOf[p.Key])
			}
			return p.Key, ok
		}
		for turn := range 2 * rememberedVisits {
			if turn%inboundStrangers == 0 {
				now = now.Add(strangerGrace - time.Millisecond)
			}
			if len(links) == inboundStrangers {
				links = links[1:]
			}
			call(turn % networks)
		}
		member, ok := call(255)
		if !ok {
			t.Fatalf("strangers from %d networks keep out a caller from another", networks)
		}
		now = now.Add(strangerGrace - time.Millisecond)
		for turn := range 1000 {
			call(turn % networks)
		}
		if !slices.ContainsFunc(links, func(p Peer) bool { return p.Key == member }) {
			t.Errorf("strangers from %d networks push out a caller before it has had its time", networks)
		}
	}
}

// A replica that does not hold the database yet knows no members. On its local network it first finds some
// keys with no grant, which take its calls and bring nothing. Then it finds an honest peer, which it must dial.
func TestStrangersThatWereDialledMakeRoomForAnotherCandidate(t *testing.T) {
	for _, useless := range []bool{true, false} {
		s := newSim(1)
		s.learn(keyIn(strangers, 0), s.keys(ownStrangers, func() int { return strangers })...)
		s.step()
		for i := range s.links {
			s.links[i].Useless = useless
		}
		honest := keyIn(strangers, 0)
		s.learn(honest, honest)
		s.run(settleTime + 10*time.Second)
		if !slices.ContainsFunc(s.links, func(p Peer) bool { return p.Key == honest }) {
			t.Errorf("the honest peer is not dialled; the strangers are known to be useless: %t", useless)
		}
	}
}

func TestAReplicaThatIsShortOfPeersDialsOneThatWasUseless(t *testing.T) {
	s := newSim(1)
	for g := range Least + 1 {
		s.learn(keyIn(0, 0), keyIn(g, 0))
	}
	s.step()
	slow := s.links[0].Key
	isSlow := func(p Peer) bool { return p.Key == slow }
	s.end(isSlow, Useless)
	if s.run(2 * time.Minute); count(s.links, isSlow) > 0 {
		t.Fatal("it has gone back to the peer, though it has others")
	}
	s.reachable = func(k op.Key) bool { return k == slow }
	s.end(func(Peer) bool { return true }, Lost)
	if s.run(20 * time.Second); count(s.links, isSlow) == 0 {
		t.Error("it has no link, and has not dialled the one peer that is left")
	}
}
