package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	manet "github.com/multiformats/go-multiaddr/net"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/sock"
)

// handshakeTime bounds everything from the first packet until a link is open.
const handshakeTime = 10 * time.Second

// listen binds an address, and returns the loops that accept on it.
func (m *Mesh) listen(s string) (loops []func(), err error) {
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
	acceptTunnels := m.listenForWebTransport(family, l.Addr())
	return []func(){func() { m.acceptAll(l) }, acceptTunnels}, nil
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
		ctx, leave := m.enterLobby(socket.RemoteAddr())
		if ctx == nil {
			socket.Close()
			continue
		}
		m.running.Go(func() {
			defer leave()
			m.acceptOrClose(ctx, socket, m.acceptTCP)
		})
	}
}

func (m *Mesh) enterLobby(caller net.Addr) (_ context.Context, leave func()) {
	from, _ := caller.(*net.TCPAddr)
	return m.lobby.enter(m.ctx, from.AddrPort().Addr())
}

func (m *Mesh) acceptOrClose(ctx context.Context, socket *sock.Conn, accept func(context.Context, *sock.Conn) error) {
	if err := accept(ctx, socket); err != nil {
		socket.Close()
		m.log.Debug("connection refused", "addr", socket.RemoteAddr(), "err", err)
	}
}

func (m *Mesh) protocols() []protocol.ID {
	protocols := []protocol.ID{linkProtocol(m.config.DB)}
	if m.config.Enrol != nil {
		protocols = append(protocols, enrolProtocol(m.config.DB))
	}
	if m.config.Inquiry != nil {
		protocols = append(protocols, contactsProtocol(m.config.DB))
	}
	if m.config.Discovery {
		protocols = append(protocols, callbackProtocol(m.config.DB))
	}
	return protocols
}

func (m *Mesh) accept(ctx context.Context, socket *sock.Conn) error {
	c, proto, err := m.handshake(ctx, socket)
	if err != nil {
		return err
	}
	if proto == yamux.ID {
		return m.host.Adopt(c.SecureConn)
	}
	return m.serve(ctx, barePipe(c), proto)
}

func (m *Mesh) handshake(ctx context.Context, socket *sock.Conn) (c *secured, proto protocol.ID, err error) {
	defer closeIfAbandoned(ctx, socket, &err)()
	c, err = m.secureInbound(ctx, socket, func(proposal protocol.ID) {
		if m.knocks.check(m.secret(), proposal) {
			m.lobby.note(ctx, provedInsider)
		}
	})
	if err != nil {
		return nil, "", err
	}
	m.mu.Lock()
	banned := m.banned(c.peer)
	m.mu.Unlock()
	if banned {
		return nil, "", errBanned
	}
	m.noteCaller(ctx, c.peer)
	proto, err = agree(c, append(m.protocols(), yamux.ID)...)
	return c, proto, err
}

// noteCaller tells the lobby if a guest has proved the key of a known member.
func (m *Mesh) noteCaller(ctx context.Context, k op.Key) {
	if m.isMember(k) {
		m.lobby.note(ctx, provedMember)
	}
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
	m.noteCaller(ctx, e.peer)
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

// serve starts a link, answers an enrolment or an inquiry, or takes a hub's call back.
func (m *Mesh) serve(ctx context.Context, p *pipe, proto protocol.ID) error {
	switch proto {
	case enrolProtocol(m.config.DB):
		return m.answerEnrolment(ctx, p)
	case contactsProtocol(m.config.DB):
		return m.answerInquiry(ctx, p)
	case callbackProtocol(m.config.DB):
		m.discovery.do(func() { m.discovery.reach.noteCall(p.peer) })
		p.finish(ctx, nil)
		return nil
	}
	if m.config.AwaitTurn != nil {
		if err := m.config.AwaitTurn(ctx); err != nil {
			return err
		}
	}
	if err := m.awaitTwin(p.peer); err != nil {
		return err
	}
	isMember := m.isMember(p.peer)
	canHear := m.secret() != nil && !isMember
	var from origin
	var err error
	if isMember && m.isCrowdedHub() {
		if from.otherHubs, err = hearClaim(ctx, p); err != nil {
			return err
		}
	}
	if err = errFull; !canHear || !m.isContested() {
		_, err = m.open(p, from)
	}
	if errors.Is(err, errFull) && canHear {
		if from, err = m.hearOut(ctx, p); err == nil {
			_, err = m.open(p, from)
		}
	}
	if errors.Is(err, errFull) {
		if isMember {
			m.noteTurnedAway(p.peer)
		}
		var notes []byte
		for _, note := range m.discovery.referral(p) {
			notes = append(message{body: note, isNote: true}.appendHeader(notes), note...)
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
