package transport

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"tidewatch.example/tidewatch/internal/transport/lan"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// watchLAN announces our addresses by mDNS, again whenever they change, and
// looks for others. Every look makes every replica on the network answer, so
// the wait between looks doubles with each link that we have.
func (d *discovery) watchLAN() {
	m := d.mesh
	for m.keepsToThisMachine() {
		if len(m.listening) > 0 || !sleep(m.ctx, tickTime) {
			return
		}
	}
	service := "_tw-" + m.config.DB.String()[:12] + "._udp"
	var announced []ma.Multiaddr
	var browsed time.Time
	stop := func() {}
	defer func() { stop() }()
	for {
		if addrs := ma.FilterAddrs(m.interfaceAddrs(), notLoopback); !slices.EqualFunc(addrs, announced, ma.Multiaddr.Equal) {
			stop()
			stop, announced, browsed = d.announce(service, addrs), addrs, time.Time{}
		}
		if time.Since(browsed) >= tickTime<<min(len(m.Links()), peering.Own) {
			if err := lan.Browse(m.ctx, service, d.foundLocally); err != nil {
				m.log.Debug("cannot search the local network", "err", err)
			}
			browsed = time.Now()
		}
		if !sleep(m.ctx, tickTime) {
			return
		}
	}
}

// keepsToThisMachine reports whether the replica listens only on loopback, or does not listen and knows only of peers there.
// One that knows of no peer keeps to itself only until it holds the database, since a join is about to give it the inviter.
func (m *Mesh) keepsToThisMachine() bool {
	addrs := m.listening
	if len(addrs) == 0 {
		m.mu.Lock()
		for _, a := range slices.AppendSeq(slices.Clone(m.config.Known), maps.Keys(m.given)) {
			addrs = append(addrs, a.multiaddr())
		}
		m.mu.Unlock()
	}
	return (len(addrs) > 0 || m.secret() == nil) && !slices.ContainsFunc(addrs, notLoopback)
}

func notLoopback(at ma.Multiaddr) bool { return !manet.IsIPLoopback(at) }

func (d *discovery) announce(service string, addrs []ma.Multiaddr) (stop func()) {
	if len(addrs) == 0 {
		return func() {}
	}
	var spelt []string
	for _, at := range addrs[:min(len(addrs), addrsForPeer)] {
		spelt = append(spelt, Addr{d.mesh.key, string(at.Bytes())}.String())
	}
	stop, err := lan.Announce(service, ipOf(addrs[0]), int(portOf(addrs[0])), spelt)
	if err != nil {
		d.mesh.log.Info("replicas on the local network will not find this one", "err", err)
		return func() {}
	}
	return stop
}

func (d *discovery) foundLocally(spelt []string) {
	var addrs []Addr
	for _, s := range spelt[:min(len(spelt), addrsForPeer)] {
		if a, err := ParsePeer(s); err == nil {
			addrs = append(addrs, a)
		}
	}
	if found := byKey(addrs); len(found) > 0 {
		neighbour := netip.AddrFrom4([4]byte{10}) // any private address
		d.do(func() { d.learn(peering.Local, found[0].toldBy(neighbour)) })
	}
}
