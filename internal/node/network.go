package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/transport"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// changeNetwork runs f with the mesh, which is nil while paused.
func (n *Node) changeNetwork(f func(*transport.Mesh) error) error {
	return n.do(context.Background(), func(context.Context) error {
		n.networkMu.Lock()
		defer n.networkMu.Unlock()
		return f(n.mesh) // it changes only under both locks
	})
}

// Resume joins the network, unless the node is on it.
func (n *Node) Resume() error {
	return n.changeNetwork(func(m *transport.Mesh) error {
		if m != nil {
			return nil
		}
		c := &n.config
		n.mu.Lock()
		db, known, lost, hubs, absent := n.replica.Ledger.DB(), n.peers.addrs, n.peers.lost, n.peers.hubs, n.peers.absent()
		n.mu.Unlock()
		if db == (op.ID{}) {
			return fmt.Errorf("%w: the folder holds no database; found one, or give the id of one to fetch", replica.ErrNotFound)
		}
		config := transport.Config{
			Signer: c.Signer, DB: db, Logger: n.logger, Group: n.members.group, Secret: n.members.secret, Interest: n.interest, Enrol: n.Inviter.Answer,
			Listen: c.Listen, Peers: c.Peers, Absent: absent, Known: known, Lost: lost, Discovery: c.Discovery, Congestion: c.Congestion, Metered: true,
			Hubs: hubs, Family: n.members.family, Crowding: &n.crowding, Inquiry: n.contacts.answer,
			AwaitTurn: n.inbox.awaitTurn, Credentials: n.voucher.credentialsFor, Vouch: n.voucher.vouch, Carrier: c.Carrier, Values: n.values.receive,
		}
		if c.NoDialling {
			config.Peers, config.Discovery = nil, false
		}
		m, err := transport.Start(config, n.inbox)
		if err != nil && c.AnyPort {
			config.Listen = withFirstPort(c.Listen, "0")
			m, err = transport.Start(config, n.inbox)
		}
		if err != nil {
			return fmt.Errorf("joining the network: %w", err)
		}
		c.Offline = false
		// Peers should find the replica at the same port after a pause or a repair, if that is free.
		if got := firstPort(m.Addrs()); got != "" && firstPort(config.Listen) == "0" {
			c.Listen, c.AnyPort = withFirstPort(c.Listen, got), true
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		n.mesh = m
		return nil
	})
}

// interest tells the mesh, on any goroutine, which peers are of use.
func (n *Node) interest() peering.Interest {
	in := n.following.Load().Interest
	in.Hubs, in.HubLinks = n.members.hubCount(), n.config.HubLinks
	sought := cmp.Or(n.sought.Load(), new(soughtPeers))
	in.Needed = sought.needed
	if in.HasPlacesForHubs() { // Its places may not lead back to all the hubs that it has lately had.
		in.Awaited = sought.expected
		if s := n.groups.silence.published.Load(); s != nil {
			in.NewsAt, in.HasEmptyGroup = s.newsAt, s.hasEmptyGroup
		}
	}
	return in
}

// firstPort is the port of the first address, or "" unless that is HOST:PORT.
func firstPort(addrs []string) string {
	if len(addrs) == 0 {
		return ""
	}
	_, port, _ := net.SplitHostPort(addrs[0])
	return port
}

// withFirstPort changes the port of the first address, if that is HOST:PORT.
func withFirstPort(addrs []string, port string) []string {
	if firstPort(addrs) == "" {
		return addrs
	}
	host, _, _ := net.SplitHostPort(addrs[0])
	return append([]string{net.JoinHostPort(host, port)}, addrs[1:]...)
}

// Pause closes every socket.
func (n *Node) Pause() error {
	return n.changeNetwork(func(*transport.Mesh) error {
		n.config.Offline = true
		return n.leaveNetwork()
	})
}

// SetLeaf says whether the device is to relay as little as it can. That outlasts a Restart.
func (n *Node) SetLeaf(leaf bool) error {
	return n.changeNetwork(func(*transport.Mesh) error {
		n.config.leaf = leaf
		n.values.isThrifty.Store(leaf)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.engine.SetLeaf(leaf)
		return nil
	})
}

func (n *Node) leaveNetwork() error {
	n.mu.Lock()
	m := n.mesh
	n.noteAdded()
	n.noteAnswers()
	n.mesh = nil
	if m != nil {
		n.peers.noteDiscovered(m)
	}
	now := time.Now()
	for id := range n.links {
		n.forget(now, id)
	}
	was := n.readiness.get()
	apart := was
	apart.inTouch = false
	n.changeReadiness(now, was, apart, n.shown.Position())
	n.mu.Unlock()
	if m == nil {
		return nil
	}
	return m.Close() // waits for the links' goroutines, which may wait for a step
}

// AddPeer dials an address until DropPeer. Once a member has answered there, later runs
// dial it too.
func (n *Node) AddPeer(addr string) error {
	parsed, err := transport.ParsePeer(addr)
	if err != nil {
		return fmt.Errorf("%w: %w", replica.ErrBadRequest, err)
	}
	return n.changeNetwork(func(m *transport.Mesh) error {
		if m != nil {
			if err := m.Add(addr); err != nil {
				return fmt.Errorf("%w: %w", replica.ErrBadRequest, err)
			}
		}
		if c := &n.config; !slices.Contains(c.Peers, addr) {
			c.Peers = append(slices.Clip(c.Peers), addr)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		w := &n.peers
		w.added, w.unsaid = append(slices.DeleteFunc(w.added, parsed.SamePlace), parsed), true
		return nil
	})
}

// DropPeer closes the link to a key, and forgets the peer.
func (n *Node) DropPeer(k op.Key) error {
	return n.changeNetwork(func(m *transport.Mesh) error {
		n.mu.Lock()
		defer n.mu.Unlock()
		_, known := n.peers.seen[k]
		delete(n.peers.seen, k)
		known = n.forgetAddresses(k) || known
		n.catchUp.roll.excuse(k)
		n.peers.changed = true
		for id, link := range n.links {
			if link.Peer() == k {
				n.forget(time.Now(), id)
			}
		}
		n.reviewPeers(time.Now())
		n.inbox.Wake()
		err := transport.ErrNoSuchPeer
		if m != nil {
			err = m.Drop(k)
		}
		if !errors.Is(err, transport.ErrNoSuchPeer) {
			return err
		}
		if !known {
			return fmt.Errorf("%w: %s is not a peer", replica.ErrNotFound, k)
		}
		return nil
	})
}

// noteAnswers keeps who has answered at each given address, which a mesh knows only
// while it runs. The caller holds both locks.
func (n *Node) noteAnswers() {
	if n.mesh == nil {
		return
	}
	answered := map[transport.Addr]op.Key{}
	for _, text := range n.config.Peers {
		a, _ := transport.ParsePeer(text) // the mesh has taken it
		answered[a] = cmp.Or(n.mesh.KeyAt(a), n.config.answered[a])
	}
	n.config.answered = answered
}

// forgetAddresses removes every address that leads to a key, and reports whether any had
// been given. The caller holds both locks.
func (n *Node) forgetAddresses(k op.Key) (wasGiven bool) {
	n.noteAnswers()
	w, c := &n.peers, &n.config
	leadsThere := func(a transport.Addr) bool { return a.Key == k || c.answered[a] == k }
	c.Peers = slices.DeleteFunc(slices.Clone(c.Peers), func(text string) bool {
		a, _ := transport.ParsePeer(text)
		if !leadsThere(a) {
			return false
		}
		if n.mesh != nil {
			n.mesh.Remove(a)
		}
		wasGiven = true
		return true
	})
	w.added = slices.DeleteFunc(w.added, leadsThere)
	w.addrs = slices.DeleteFunc(slices.Clone(w.addrs), leadsThere)
	w.lost = slices.DeleteFunc(slices.Clone(w.lost), func(p transport.LostPeer) bool { return p.Key == k })
	w.unsaid = true
	return wasGiven
}
