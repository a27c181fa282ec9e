package transport

import (
	"context"
	"crypto/rand"
	"net"
	"sync"

	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/transport"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	ma "github.com/multiformats/go-multiaddr"

	"tidewatch.example/tidewatch/internal/core/op"
)

// lazyQUIC is a QUIC transport that costs nothing until an address calls for it.
type lazyQUIC struct {
	once      sync.Once
	sockets   *quicreuse.ConnManager
	transport transport.Transport
	err       error
}

func (e *endpoint) quicTransport() (transport.Transport, error) {
	q := &e.quic
	q.once.Do(func() {
		var resetKey, tokenKey [32]byte
		rand.Read(resetKey[:])
		rand.Read(tokenKey[:])
		source := quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return e, nil })
		if q.sockets, q.err = quicreuse.NewConnManager(resetKey, tokenKey, source); q.err == nil {
			q.transport, q.err = libp2pquic.NewTransport(e.private, q.sockets, nil, nil, nil)
		}
	})
	return q.transport, q.err
}

// PreferredSourceIPForDestination makes QUIC dial from the address that it listens on.
func (e *endpoint) PreferredSourceIPForDestination(to *net.UDPAddr) (net.IP, error) {
	return e.sourceFor(to.AddrPort().Addr().Unmap(), quicPattern).Addr().AsSlice(), nil
}

func (e *endpoint) dialQUIC(ctx context.Context, at ma.Multiaddr, proto protocol.ID, check func(op.Key) error) (*pipe, error) {
	t, err := e.quicTransport()
	if err != nil {
		return nil, err
	}
	conn, err := t.Dial(ctx, at, "") // any key: check decides
	if err != nil {
		return nil, err
	}
	key, err := keyOfPublic(conn.RemotePublicKey())
	if err == nil {
		err = check(key)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return openStream(ctx, conn, ends{key, conn.LocalMultiaddr(), at}, proto)
}

func (e *endpoint) close() {
	e.quic.once.Do(func() { e.quic.err = ErrClosed })
	if e.quic.sockets != nil {
		e.quic.sockets.Close()
	}
}

func (m *Mesh) listenQUIC(at ma.Multiaddr) (loop func(), err error) {
	t, err := m.quicTransport()
	if err != nil {
		return nil, err
	}
	l, err := t.Listen(at)
	if err != nil {
		return nil, err
	}
	m.listeners = append(m.listeners, l)
	m.listening = append(m.listening, l.Multiaddr())
	return func() {
		for {
			conn, err := l.Accept()
			if err != nil || m.host.AdoptMuxed(conn) != nil {
				return
			}
		}
	}, nil
}
