package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A given peer is redialled after a wait that doubles between these.
const (
	firstRedial = 50 * time.Millisecond
	lastRedial  = 2 * time.Second
	// fullRedial is the wait when it had no room, and discovery has found others.
	fullRedial = 5 * time.Minute
	// lastRecheck is the longest wait before we look again who is at an address whose link leads elsewhere.
	lastRecheck = time.Minute
)

// lookupTime is how long the look-up of a host's name may take. A resolver gives each of up to three name servers 5 seconds.
const lookupTime = 15 * time.Second

// dialTime bounds a dial of the address, up to the end of the handshake.
func (a Addr) dialTime() time.Duration {
	if ipOf(a.multiaddr()).IsValid() {
		return handshakeTime
	}
	return lookupTime + handshakeTime
}

// An origin says how a link came to be. The zero value is an incoming one.
type origin struct {
	insider   bool // the caller showed its pass before it had a link
	vouched   bool // and then credentials, which show it to be a member
	otherHubs int  // what the caller claimed before it had a link
	outbound  bool
	dialled   Addr
	source    string // the address book's bucket, if discovery chose it
}

// A givenPeer is an address from the user. Mesh.mu guards it.
type givenPeer struct {
	key    op.Key // the last that answered there; zero before any has
	full   bool   // it answered that it has no room
	cancel context.CancelFunc
}

// ParsePeer is ParseAddr for an address that is to be dialled.
func ParsePeer(s string) (Addr, error) {
	a, err := ParseAddr(s)
	if err != nil {
		return a, err
	}
	if at := a.multiaddr(); portOf(at) == 0 {
		return a, fmt.Errorf("address %q: port 0 cannot be dialled", s)
	} else if isRelayed(at) && a.Key == (op.Key{}) {
		return a, fmt.Errorf("address %q: a relayed address must name the peer's key", s)
	}
	return a, nil
}

// Add dials an address, now and whenever its link ends, until Drop or Close.
func (m *Mesh) Add(addr string) error {
	a, err := ParsePeer(addr)
	if err != nil {
		return err
	}
	return m.add(a)
}

func (m *Mesh) add(a Addr) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return ErrClosed
	}
	if m.given[a] == nil {
		ctx, cancel := context.WithCancel(m.ctx)
		g := &givenPeer{key: a.Key, cancel: cancel}
		m.given[a] = g
		m.running.Go(func() { m.keepLinked(ctx, a, g) })
	}
	return nil
}

// Remove stops dialling an address. It leaves any link open.
func (m *Mesh) Remove(a Addr) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if g := m.given[a]; g != nil {
		g.cancel()
		delete(m.given, a)
	}
}

// KeyAt is the key that last answered at a given address, or zero.
func (m *Mesh) KeyAt(a Addr) op.Key {
	m.mu.Lock()
	defer m.mu.Unlock()
	if g := m.given[a]; g != nil {
		return g.key
	}
	return op.Key{}
}

func (m *Mesh) isGiven(k op.Key) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, g := range m.given {
		if g.key == k {
			return true
		}
	}
	return false
}

// reached reports whether there is nothing to wait for from g. It needs m.mu.
func (m *Mesh) reached(g *givenPeer) bool {
	return g.key == m.key || g.full || m.linkTo(g.key) != nil
}

func (m *Mesh) keepLinked(ctx context.Context, a Addr, g *givenPeer) {
	if a.Key == m.key {
		return // every replica may be given the same list
	}
	var recheck time.Duration
	for wait, failures := time.Duration(0), 0; sleep(ctx, wait/2+rand.N(wait/2+1)); {
		wait = min(max(2*wait, firstRedial), lastRedial)
		l, err := m.linkToGiven(ctx, a, g)
		if err != nil && !errors.Is(err, errSelf) {
			failures++
			if failures == 4 {
				m.log.Warn("cannot reach a peer; will keep trying", "addr", a.String(), "err", err)
			}
			continue
		}
		failures = 0
		// That a key once answered here does not show that it is here now, unless we
		// still have that very link. A name may move, and anyone on the path can answer once.
		var ended <-chan struct{}
		var doubt <-chan time.Time
		if l != nil {
			ended = l.done
		}
		if l == nil || a.Key == (op.Key{}) && l.dialled != a {
			recheck = min(max(2*recheck, lastRedial), lastRecheck)
			doubt = time.After(recheck)
		}
		select {
		case <-ended:
		case <-doubt:
			continue
		case <-ctx.Done():
			return
		}
		recheck = 0
		if time.Since(l.opened) > lastRedial {
			wait = firstRedial
		}
		if errors.Is(l.Err(), errFull) && m.discovery != nil {
			m.awaitNeed(ctx, g)
		}
	}
}

// linkToGiven returns the link to whoever is at a, or failing that to whoever last was.
func (m *Mesh) linkToGiven(ctx context.Context, a Addr, g *givenPeer) (*Link, error) {
	m.mu.Lock()
	l := m.linkTo(a.Key)
	m.mu.Unlock()
	if l != nil {
		return l, nil
	}
	l, err := m.link(ctx, origin{dialled: a}, func(k op.Key) {
		m.mu.Lock()
		defer m.mu.Unlock()
		g.key = k
	})
	if err == nil || errors.Is(err, errSelf) {
		return l, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if g.key == m.key {
		g.key = a.Key // it leads here no longer, so it is unreached
	}
	if l := m.linkTo(g.key); l != nil {
		return l, nil
	}
	return nil, err
}

// awaitNeed leaves a full peer alone while we have other links that are of use, and they are not an island.
// A thousand replicas may have been given its address.
func (m *Mesh) awaitNeed(ctx context.Context, g *givenPeer) {
	setFull := func(full bool) {
		m.mu.Lock()
		defer m.mu.Unlock()
		g.full = full
	}
	setFull(true)
	defer setFull(false)
	until := time.Now().Add(fullRedial)
	for sleep(ctx, tickTime) {
		if time.Now().After(until) || m.isLeftOut() {
			return
		}
	}
}

// link dials one address and opens a link on it. It tells proved who answered.
func (m *Mesh) link(ctx context.Context, from origin, proved func(op.Key)) (*Link, error) {
	ctx, cancel := context.WithTimeout(ctx, from.dialled.dialTime())
	defer cancel()
	from.outbound = true
	if isRelayed(from.dialled.multiaddr()) && m.discovery != nil {
		return m.linkRelayed(ctx, from)
	}
	release := func() {}
	defer func() { release() }()
	p, err := m.dialLink(ctx, from.dialled, func(k op.Key) error {
		proved(k)
		err := m.claim(k, true)
		if err == nil {
			release = func() { m.unclaim(k) }
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return m.openOrClose(p, from)
}

func (m *Mesh) openOrClose(p *pipe, from origin) (*Link, error) {
	l, err := m.open(p, from)
	if err != nil {
		p.close()
	}
	return l, err
}

// linkRelayed links through a relay, and moves the link if a hole is punched.
func (m *Mesh) linkRelayed(ctx context.Context, from origin) (*Link, error) {
	const punchTime = 30 * time.Second
	id := idOf(from.dialled.Key)
	conn, err := m.host.DialRelayed(ctx, id, from.dialled.multiaddr())
	if err != nil {
		return nil, err
	}
	l, err := m.linkOver(ctx, conn, from)
	if err != nil || !l.Relayed() {
		return l, err
	}
	m.spawn(func() {
		ctx, cancel := context.WithTimeout(m.ctx, punchTime)
		defer cancel()
		direct, err := m.host.AwaitDirect(ctx, id)
		if err == nil {
			_, err = m.linkOver(ctx, direct, from)
		}
		m.log.Debug("hole punch", "peer", l.Peer().Short(), "err", err)
	})
	return l, nil
}

// linkOver opens a link on a connection of the swarm.
func (m *Mesh) linkOver(ctx context.Context, conn network.Conn, from origin) (*Link, error) {
	e, err := endsOf(conn)
	if err != nil {
		return nil, err
	}
	if err := m.claim(e.peer, !isRelayed(e.remote)); err != nil {
		return nil, err
	}
	defer m.unclaim(e.peer)
	s, err := m.proposeOver(ctx, conn)
	if err != nil {
		return nil, err
	}
	return m.openOrClose(streamPipe(s, conn, e), from)
}

func (m *Mesh) proposeOver(ctx context.Context, conn network.Conn) (s network.Stream, err error) {
	defer closeIfAbandoned(ctx, conn, &err)()
	if s, err = conn.NewStream(ctx); err != nil {
		return nil, err
	}
	return s, propose(s, linkProtocol(m.config.DB))
}
