package transport

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// A county is a database with groups, of which every device knows every grant.
type county struct {
	t      *testing.T
	scopes sync.Map
}

func (c *county) enrol(scope string) *op.Signer {
	s := op.GenerateSigner()
	c.scopes.Store(s.Key(), scope)
	return s
}

func (c *county) start(config Config, in peering.Interest) *replica {
	in.Partitioned, config.Discovery = true, true
	config.Interest = func() peering.Interest { return in }
	config.Group = func(k op.Key) (string, bool) {
		scope, isMember := c.scopes.Load(k)
		name, _ := scope.(string)
		return name, isMember
	}
	return start(c.t, config)
}

func (c *county) hub(room int, peers ...string) *replica {
	return c.start(Config{Signer: c.enrol(schema.EveryScope), Peers: peers}, peering.Interest{All: true, HubLinks: room})
}

// phone starts a device that does not listen.
func (c *county) phone(config Config) *replica {
	if config.Listen = []string{}; config.Signer == nil {
		config.Signer = c.enrol("north")
	}
	return c.start(config, peering.Interest{Groups: []string{"north"}})
}

// The liar's discovery is off, so it introduces nobody. The phone has met one honest member, in an earlier run.
func TestALyingFirstHubCutsNobodyOff(t *testing.T) {
	c := &county{t: t}
	first := c.hub(0)
	second := c.hub(0, first.Addrs()...)
	lead := c.start(Config{Signer: c.enrol("north"), Peers: first.Addrs()}, peering.Interest{Groups: []string{"north"}})
	eventually(t, "both cards at the lead", func() bool { return len(lead.Hubs()) == 2 })
	joining := c.phone(Config{Peers: lead.Addrs()})
	eventually(t, "both cards at the phone", func() bool { return len(joining.Hubs()) == 2 })
	joining.Close()
	lead.Close()

	liar := start(t, Config{Signer: c.enrol(schema.EveryScope)})
	phone := c.phone(Config{Signer: joining.config.Signer, Peers: liar.Addrs(), Hubs: joining.Hubs()})
	phone.await(first.key)
	phone.await(second.key)
}

func TestAFullHubTakesAPhoneWithNoHubBeforeAnothersSecondLink(t *testing.T) {
	c := &county{t: t}
	small, other := c.hub(1), c.hub(0)
	rich := c.phone(Config{Peers: slices.Concat(small.Addrs(), other.Addrs())})
	eventually(t, "the claim of another hub", func() bool {
		l := small.current(rich.key)
		small.mu.Lock()
		defer small.mu.Unlock()
		return l != nil && l.slot.OtherHubs == 1
	})
	other.Ban(small.key, time.Hour)
	poor := c.enrol("north")
	other.Ban(poor.Key(), time.Hour)
	c.phone(Config{Signer: poor, Peers: small.Addrs()})
	kept := small.await(poor.Key())

	// A phone that has a hub is turned away by its first words.
	late := c.phone(Config{Peers: other.Addrs()})
	eventually(t, "the first hub's Hello", func() bool { return len(late.acceptedPeers()) > 0 })
	small.mu.Lock()
	kept.slot.OtherHubs = 1 // as well off as the caller
	small.mu.Unlock()
	before := late.connections()
	if err := late.Add(small.Addrs()[0]); err != nil {
		t.Fatal(err)
	}
	eventually(t, "an answer", func() bool { return late.connections() > before && late.current(small.key) == nil || kept.Err() != nil })
	if kept.Err() != nil {
		t.Error("a phone with a hub has displaced another that is no better off")
	}
}

func TestADirectoryTakesOnlyWhatHubsHaveSigned(t *testing.T) {
	c := &county{t: t}
	d := c.phone(Config{}).discovery.hubs
	hub, volunteer := c.enrol(schema.EveryScope), c.enrol("north")
	cardAt := func(s *op.Signer, db op.ID, serial uint64, at string) []byte {
		return signCard(s, db, serial, contact{mustParse(t, s.Key().String()+"@"+at)}).encoded
	}
	// Were these taken, they would be dialled. So all are on loopback, and the last has a teller that may not name it.
	good := cardAt(hub, testDB, 2, "127.0.0.1:1")
	altered := cardAt(hub, testDB, 3, "127.0.0.1:2")
	altered[len(op.Key{})]++
	for _, told := range []struct {
		card   []byte
		teller string
	}{
		{good, "127.0.0.1"},
		{cardAt(hub, testDB, 1, "127.0.0.1:2"), "127.0.0.1"},
		{altered, "127.0.0.1"},
		{cardAt(hub, op.ID{2}, 3, "127.0.0.1:2"), "127.0.0.1"},
		{cardAt(volunteer, testDB, 3, "127.0.0.1:2"), "127.0.0.1"},
		{cardAt(hub, testDB, 3, "127.0.0.1:2"), "198.51.100.1"},
	} {
		if err := d.told(codec.AppendBytes(nil, told.card), netip.MustParseAddr(told.teller)); err != nil {
			t.Fatal(err)
		}
		if held := d.all(); len(held) != 1 || !slices.Equal(held[0].encoded, good) {
			t.Fatalf("after %+v, the directory has %v", told, held)
		}
	}
	loopback := netip.MustParseAddr("127.0.0.1")
	if d.answer(nil, loopback) == nil || d.answer(d.appendHeld(nil), loopback) != nil {
		t.Error("a card must go to an asker that lacks it, and to no other")
	}
	c.scopes.Delete(hub.Key())
	if held, _ := d.takeChange(); len(held) > 0 {
		t.Error("a revoked hub's card is kept")
	}
}

func TestAThiefsCardsDoNotDisplaceOthers(t *testing.T) {
	c := &county{t: t}
	honest := c.enrol(schema.EveryScope)
	phone := c.phone(Config{Family: func(k op.Key) peering.Family {
		if k == honest.Key() {
			return 1
		}
		return 2
	}})
	phone.Close() // so that nothing is dialled
	d := phone.discovery.hubs
	at := contact{mustParse(t, "127.0.0.1:1")}
	d.add(signCard(honest, testDB, 1, at))
	for range 2 * limit.HubCards {
		d.add(signCard(c.enrol(schema.EveryScope), testDB, 1, at))
	}
	if len(d.all()) != limit.HubCards || d.cardOf(honest.Key()).serial == 0 {
		t.Errorf("the directory has %d cards, and the honest hub's is %v", len(d.all()), d.cardOf(honest.Key()))
	}
	if !bytes.Contains(d.answer(nil, netip.MustParseAddr("127.0.0.1")), d.cardOf(honest.Key()).encoded) {
		t.Error("an answer leaves the honest hub out")
	}
}

// The hub's callers reach it through a forwarded port, of which its interfaces say nothing.
func TestAHubSignsTheAddressAtWhichItIsCalled(t *testing.T) {
	c := &county{t: t}
	hub := c.hub(0)
	forwarded, leadsTo, _ := movingAddress(t)
	leadsTo.Store(&hub.Addrs()[0])
	c.phone(Config{Peers: []string{forwarded}})
	eventually(t, "a card with the forwarded port", func() bool {
		return slices.ContainsFunc(hub.discovery.hubs.cardOf(hub.key).addrs, mustParse(t, forwarded).SamePlace)
	})
}

// The inviter has no room, and the one peer that the newcomer has found does not know its grant yet.
func TestADeviceWhoseLinksAreUselessCallsAFullPeerAgain(t *testing.T) {
	t.Parallel()
	c := &county{t: t}
	inviter, refusing := c.hub(1), start(t, Config{})
	holder := c.phone(Config{Peers: inviter.Addrs()})
	inviter.await(holder.key)
	newcomer := start(t, Config{Signer: c.enrol("north"), Discovery: true, Peers: refusing.Addrs()})
	exchange(refusing, newcomer)
	newcomer.await(refusing.key).SetUseless(true)
	newcomer.discovery.do(func() { // so that only the given address leads there
		newcomer.discovery.book.Ended(time.Now(), peering.Peer{Key: inviter.key}, peering.Unwanted)
	})
	if err := newcomer.Add(inviter.Addrs()[0]); err != nil {
		t.Fatal(err)
	}
	eventually(t, "being turned away", func() bool { return len(newcomer.config.Crowding.Full(time.Now())) > 0 })
	holder.Close()
	inviter.await(newcomer.key)
}

// The phone's three places are taken by the hubs that it was given, which have discovery off. It then gets the restored hub's card.
func TestARestoredHubSummonsAPhoneThatItCannotCall(t *testing.T) {
	c := &county{t: t}
	var given []string
	for range peering.HubPlaces {
		given = append(given, start(t, Config{Signer: c.enrol(schema.EveryScope)}).Addrs()...)
	}
	phone := c.phone(Config{Peers: given})
	eventually(t, "three links", func() bool { return len(phone.Links()) == peering.HubPlaces })
	restored := c.start(Config{Signer: c.enrol(schema.EveryScope)}, peering.Interest{All: true, Needed: []op.Key{phone.key}})
	if err := phone.discovery.hubs.told(codec.AppendBytes(nil, restored.Hubs()[0]), netip.MustParseAddr("127.0.0.1")); err != nil {
		t.Fatal(err)
	}
	restored.await(phone.key)
}
