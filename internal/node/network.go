package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/transport"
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
		db, known := n.replica.Ledger.DB(), n.peers.addrs
		n.mu.Unlock()
		if db == (op.ID{}) {
			return fmt.Errorf("%w: the folder holds no database; found one, or give the id of one to fetch", replica.ErrNotFound)
		}
		m, err := transport.Start(transport.Config{
			Signer: c.Signer, DB: db, Logger: n.logger, Group: n.members.group, Interest: n.interest, Enrol: n.enrol,
			Listen: c.Listen, Peers: c.Peers, Known: known, Discovery: c.Discovery, Congestion: c.Congestion, Metered: true,
		}, n.inbox)
		if err != nil {
			return fmt.Errorf("joining the network: %w", err)
		}
		c.Offline, c.Listen = false, samePort(c.Listen, m.Addrs())
		n.mu.Lock()
		defer n.mu.Unlock()
		n.mesh = m
		return nil
	})
}

// samePort replaces a first listening port of 0 by the one that it got, so that
// peers find the replica again after a pause or a repair.
func samePort(listen, got []string) []string {
	if len(listen) == 0 || len(got) == 0 {
		return listen
	}
	host, port, _ := net.SplitHostPort(listen[0])
	if _, given, err := net.SplitHostPort(got[0]); err == nil && port == "0" {
		return append([]string{net.JoinHostPort(host, given)}, listen[1:]...)
	}
	return listen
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
	n.mesh = nil
	if m != nil {
		n.peers.addrs = m.Known()
	}
	now := time.Now()
	for id := range n.links {
		n.forget(now, id)
	}
	was := n.readiness.get()
	apart := was
	apart.inTouch = false
	n.changeReadiness(now, was, apart, n.shown.position())
	n.mu.Unlock()
	if m == nil {
		return nil
	}
	return m.Close() // waits for the links' goroutines, which may wait for a step
}

// AddPeer dials an address until DropPeer. Once a member has answered there, later runs
// dial it too.
func (n *Node) AddPeer(addr string) error {
	parsed, err := transport.ParseAddr(addr)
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
		n.noteAdded()
		n.peers.added = slices.DeleteFunc(n.peers.added, func(a transport.Addr) bool { return a.Key == k })
		n.peers.unsaid = true
		var at string
		for id, link := range n.links {
			if link.Peer() == k {
				at = link.Addr()
				n.forget(time.Now(), id)
			}
		}
		n.reviewPeers(time.Now())
		n.inbox.wake()
		n.config.Peers = slices.DeleteFunc(slices.Clone(n.config.Peers), func(given string) bool {
			addr, _ := transport.ParseAddr(given)
			return addr.Key == k || given == at
		})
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
