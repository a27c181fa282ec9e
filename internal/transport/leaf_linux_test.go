package transport

import (
	"fmt"
	"testing"
	"time"
)

// member starts a replica of a database with groups, which knows those grants.
func (w *world) member(host string, seed byte, scopes map[byte]string, peers ...string) *child {
	return w.start(host, childConfig{Seed: seed, Scopes: scopes, Discovery: true, Peers: peers, Greeting: 1})
}

// startHubs starts hubs with the seeds from 1 on, each at the address that ends in its seed, and adds their grants to scopes.
func (w *world) startHubs(count byte, scopes map[byte]string) {
	for seed := range count {
		scopes[1+seed] = "*"
	}
	for seed := range count {
		host := fmt.Sprint("hub", 1+seed)
		w.plug(host, fmt.Sprint("198.51.100.", 1+seed))
		w.member(host, 1+seed, scopes, "198.51.100.1:7000")
	}
}

func (c *child) hubLinks(count byte) (seeds []byte) {
	for seed := range count {
		if c.isLinked(1 + seed) {
			seeds = append(seeds, 1+seed)
		}
	}
	return seeds
}

// One phone is behind a carrier's NAT, and one has a public address and a firewall. Their fellow has an open port.
func TestPhonesThatNobodyCanCallKeepThreeHubsAndNoCircuits(t *testing.T) {
	t.Parallel()
	const hubs, translated, walled, open = 4, 11, 12, 13
	scopes := map[byte]string{translated: "north", walled: "north", open: "north"}
	w := newWorld(t)
	w.startHubs(hubs, scopes)
	w.behindNAT("a", "198.51.100.11", "fully-random")
	w.plug("b", "198.51.100.12")
	w.sh("b", "nft 'table ip wall { chain in { type filter hook input priority 0; ct state new drop; }; chain out { type filter hook output priority 0; ct state new ip protocol udp drop; }; }'")
	w.plug("c", "198.51.100.13")
	fellow := w.member("c", open, scopes, "198.51.100.1:7000")
	phones := []*child{w.member("a", translated, scopes, "198.51.100.1:7000"), w.member("b", walled, scopes, "198.51.100.1:7000")}
	for _, phone := range phones {
		eventually(t, "a leaf with three hubs and its fellow", func() bool {
			return phone.timesSaid("leaf=true") > 0 && len(phone.hubLinks(hubs)) >= 3 && phone.isLinked(open)
		})
	}

	// The hub that both were given loses power.
	w.sh("hub1", "ip link set eth0 down")
	for _, phone := range phones {
		eventually(t, "the other three hubs", func() bool { return string(phone.hubLinks(hubs)) == "\x02\x03\x04" })
		if phone.timesSaid("relay") > 0 {
			t.Error("a leaf has had to do with a relay")
		}
	}
	if time.Sleep(2 * callbackTime); fellow.timesSaid("leaf=") > 0 && fellow.timesSaid("leaf=false") == 0 {
		t.Error("a device that can be called is a leaf")
	}
}

// Two phones share a shelter's router. They link there, and keep that link when the internet fails.
func TestLeavesOnOneNetworkLinkToEachOther(t *testing.T) {
	t.Parallel()
	const hubs, first, second = 3, 11, 12
	scopes := map[byte]string{first: "north", second: "north"}
	w := newWorld(t)
	w.startHubs(hubs, scopes)
	w.behindNAT("a", "198.51.100.11", "fully-random")
	w.add("b")
	w.sh("anat", `ip link add lan2 type veth peer name eth0 netns %s; ip addr flush dev lan
		ip link add shelter type bridge mcast_snooping 0; ip link set lan master shelter; ip link set lan2 master shelter up
		ip addr add 192.168.1.1/24 dev shelter; ip link set shelter up`, w.ns("b"))
	w.sh("b", "ip addr add 192.168.1.3/24 dev eth0; ip link set eth0 up; ip route add default via 192.168.1.1")
	w.sh("a", "ip neigh flush all")
	a, b := w.member("a", first, scopes, "198.51.100.1:7000"), w.member("b", second, scopes, "198.51.100.2:7000")
	eventually(t, "two leaves, linked", func() bool {
		return a.timesSaid("leaf=true") > 0 && b.timesSaid("leaf=true") > 0 && len(a.hubLinks(hubs)) == hubs && a.isLinked(second)
	})
	w.sh("anat", "ip link set eth0 down")
	eventually(t, "the loss of the hubs", func() bool { return len(a.hubLinks(hubs)) == 0 })
	if !a.isLinked(second) || a.timesSaid(short(second)+" relayed") > 0 {
		t.Error("the phones have no direct link")
	}
}

// With no hub, phones behind NAT still meet through a fellow that has an open port.
func TestFellowsBehindNATsUseARelayWhereThereIsNoHub(t *testing.T) {
	t.Parallel()
	const open, first, second = 1, 2, 3
	scopes := map[byte]string{open: "north", first: "north", second: "north"}
	w := newWorld(t)
	w.plug("c", "198.51.100.1")
	w.behindNAT("a", "198.51.100.2", "fully-random")
	w.behindNAT("b", "198.51.100.3", "fully-random")
	w.member("c", open, scopes)
	a := w.member("a", first, scopes, "198.51.100.1:7000")
	w.member("b", second, scopes, "198.51.100.1:7000")
	a.await("greeted", short(second), "relayed")
}
