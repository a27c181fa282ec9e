package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	manet "github.com/multiformats/go-multiaddr/net"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/transport/peering"
	"tidewatch.example/tidewatch/internal/transport/sock"
)

// handshakeTime bounds everything from the first packet until a link is open.
const handshakeTime = 10 * time.Second

// listen binds an address, and returns the loop that accepts on it.
func (m *Mesh) listen(s string) (loop func(), err error) {
	a, err := ParseAddr(s)
	if err != nil {
		return nil, err
	}
	at := a.multiaddr()
	if !tcpPattern.Matches(at) {
		return nil, errors.New("only TCP can be listened on")
	}
	family, address, err := manet.DialArgs(at)
	if err != nil {
		return nil, err
	}
	l, err := m.tuning.Listen(family, address)
	if err != nil {
		return nil, err
	}
	m.listeners = append(m.listeners, l)
	if m.config.Discovery {
		if err := l.Share(); err != nil {
			m.log.Warn("hole punching will not work", "err", err)
		}
	}
	if at, err = manet.FromNetAddr(l.Addr()); err != nil {
		return nil, err
	}
	m.listening = append(m.listening, at)
	return func() { m.acceptAll(l) }, nil
}

func (m *Mesh) acceptAll(l *sock.Listener) {
	for {
		socket, err := l.Next()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, most likely
			m.log.Warn("cannot accept a connection", "err", err)
			sleep(m.ctx, time.Second)
			continue
		}
		from, _ := socket.RemoteAddr().(*net.TCPAddr)
		ctx, leave := m.lobby.enter(m.ctx, from.AddrPort().Addr())
		if ctx == nil {
			socket.Close()
			continue
		}
		m.running.Go(func() {
			defer leave()
			if err := m.accept(ctx, socket); err != nil {
				socket.Close()
				m.log.Debug("connection refused", "addr", from, "err", err)
			}
		})
	}
}

func (m *Mesh) protocols() []protocol.ID {
	if m.config.Enrol == nil {
		return []protocol.ID{linkProtocol(m.config.DB)}
	}
	return []protocol.ID{linkProtocol(m.config.DB), enrolProtocol(m.config.DB)}
}

func (m *Mesh) accept(ctx context.Context, socket *sock.Conn) error {
	c, proto, err := m.handshake(ctx, socket)
	switch {
	case err != nil:
		return err
	case proto == yamux.ID:
		return m.host.Adopt(c.SecureConn)
	}
	return m.serve(ctx, barePipe(c), proto)
}

func (m *Mesh) handshake(ctx context.Context, socket *sock.Conn) (c *secured, proto protocol.ID, err error) {
	defer closeIfAbandoned(ctx, socket, &err)()
	if c, err = m.secureInbound(ctx, socket); err != nil {
		return nil, "", err
	}
	m.mu.Lock()
	banned := m.banned(c.peer)
	m.mu.Unlock()
	if banned {
		return nil, "", errBanned
	}
	proto, err = agree(c, append(m.protocols(), yamux.ID)...)
	return c, proto, err
}

// acceptStream serves a stream of a multiplexed connection.
func (m *Mesh) acceptStream(s network.Stream) {
	e, err := endsOf(s.Conn())
	if err != nil {
		s.Conn().Close()
		return
	}
	p := streamPipe(s, s.Conn(), e)
	ctx, leave := m.lobby.enter(m.ctx, ipOf(e.remote))
	if ctx == nil {
		p.close()
		return
	}
	started := m.spawn(func() {
		defer leave()
		if err := m.serve(ctx, p, s.Protocol()); err != nil {
			p.close()
			m.log.Debug("stream refused", "addr", e.remote, "err", err)
		}
	})
	if !started {
		leave()
	}
}

// serve starts a link, or answers an enrolment.
func (m *Mesh) serve(ctx context.Context, p *pipe, proto protocol.ID) error {
	if proto == enrolProtocol(m.config.DB) {
		return m.answerEnrolment(ctx, p)
	}
	if m.config.AwaitTurn != nil {
		if err := m.config.AwaitTurn(ctx); err != nil {
			return err
		}
	}
	_, err := m.open(p, origin{})
	if errors.Is(err, errFull) && m.showsPass(ctx, p) {
		_, err = m.open(p, origin{insider: true})
	}
	if errors.Is(err, errFull) {
		var notes []byte
		for _, note := range m.discovery.referral(p) {
			notes = append(message{note, true}.appendHeader(notes), note...)
		}
		p.finish(ctx, notes)
	}
	return err
}

// unreadBytes is more than an honest caller sends before it has heard from us.
const unreadBytes = 64 << 10

// finish sends last words, waits briefly for the peer to have read them, and closes.
func (p *pipe) finish(ctx context.Context, last []byte) {
	defer p.close()
	defer context.AfterFunc(ctx, p.close)()
	if p.writeAll(last) == nil && p.closeWrite() == nil {
		_, _ = io.CopyN(io.Discard, p, unreadBytes)
	}
}

// A lobby bounds the incoming connections that are not yet links. It has no
// limit for one address, since many honest peers may share it. But when it is
// full, the address that holds the most places gives one up, or else one that has
// had more turns than the newcomer's.
type lobby struct {
	mu     sync.Mutex
	guests []*guest // oldest first
	visits peering.Visits
}

type guest struct {
	from    netip.Prefix
	arrived time.Time
	evict   context.CancelFunc
}

// guestGrace is how long a handshake is safe from newcomers of an address that
// holds as many places. Without it a crowd would keep evicting itself.
const guestGrace = 2 * time.Second

// enter returns a context for the handshake, or nil if there is no room.
func (l *lobby) enter(ctx context.Context, ip netip.Addr) (_ context.Context, leave func()) {
	from := peering.NetworkOf(ip)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.guests) >= limit.Handshakes && !l.evictFor(from) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	g := &guest{from, time.Now(), cancel}
	l.guests = append(l.guests, g)
	l.visits.Add(from)
	return ctx, func() {
		cancel()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.guests = slices.DeleteFunc(l.guests, func(other *guest) bool { return other == g })
	}
}

func (l *lobby) evictFor(newcomer netip.Prefix) bool {
	places, most := map[netip.Prefix]int{}, 0
	for _, g := range l.guests {
		places[g.from]++
		most = max(most, places[g.from])
	}
	i := slices.IndexFunc(l.guests, func(g *guest) bool { return places[g.from] == most })
	if most < places[newcomer]+2 && time.Since(l.guests[i].arrived) < guestGrace {
		i = slices.IndexFunc(l.guests, func(g *guest) bool { return l.visits.Count(g.from) >= l.visits.Count(newcomer)+2 })
	}
	if i < 0 {
		return false
	}
	l.guests[i].evict()
	l.guests = slices.Delete(l.guests, i, i+1)
	return true
}
