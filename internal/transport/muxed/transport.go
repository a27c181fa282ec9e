package muxed

import (
	"context"
	"net"
	"sync"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/core/transport"
	ma "github.com/multiformats/go-multiaddr"
	mafmt "github.com/multiformats/go-multiaddr-fmt"
	manet "github.com/multiformats/go-multiaddr/net"
)

var (
	tcpPattern = mafmt.And(mafmt.IP, mafmt.Base(ma.P_TCP))
	// nowhere is what the swarm believes it listens on. The real sockets are
	// the mesh's, which passes on the connections that ask for a multiplexer.
	nowhere = ma.StringCast("/ip4/127.0.0.1/tcp/0")
)

// Adopt takes over an incoming TCP connection on which Noise has run and yamux
// has been agreed.
func (h *Host) Adopt(c sec.SecureConn) error {
	addressed, err := manet.WrapNetConn(c)
	if err != nil {
		return err
	}
	session, err := h.Muxer.NewConn(c, true, nil)
	if err != nil {
		return err
	}
	select {
	case h.tcp.adopted <- adoptedConn{session, c, addressed, h.tcp}:
		return nil
	case <-h.tcp.closed:
		session.Close()
		return transport.ErrListenerClosed
	}
}

type adoptedConn struct {
	network.MuxedConn
	network.ConnSecurity
	network.ConnMultiaddrs
	transport transport.Transport
}

func (c adoptedConn) Scope() network.ConnScope       { return &network.NullScope{} }
func (c adoptedConn) Transport() transport.Transport { return c.transport }

// tcpTransport gives the swarm the mesh's sockets. It is its own listener.
type tcpTransport struct {
	host    *Host
	adopted chan transport.CapableConn
	closed  chan struct{}
	closing sync.Once
}

func (t *tcpTransport) Dial(ctx context.Context, at ma.Multiaddr, id peer.ID) (transport.CapableConn, error) {
	c, err := t.host.config.Connect(ctx, at)
	if err != nil {
		return nil, err
	}
	// In a hole punch both ends dial, and one must play the listener.
	direction := network.DirOutbound
	if punching, isClient, _ := network.GetSimultaneousConnect(ctx); punching && !isClient {
		direction = network.DirInbound
	}
	return t.host.upgrader.Upgrade(ctx, t, c, direction, id, &network.NullScope{})
}

func (t *tcpTransport) CanDial(at ma.Multiaddr) bool                    { return tcpPattern.Matches(at) }
func (t *tcpTransport) Protocols() []int                                { return []int{ma.P_TCP} }
func (t *tcpTransport) Proxy() bool                                     { return false }
func (t *tcpTransport) Listen(ma.Multiaddr) (transport.Listener, error) { return t, nil }
func (t *tcpTransport) Multiaddr() ma.Multiaddr                         { return nowhere }
func (t *tcpTransport) Addr() net.Addr                                  { return &net.TCPAddr{} }

func (t *tcpTransport) Accept() (transport.CapableConn, error) {
	select {
	case c := <-t.adopted:
		return c, nil
	case <-t.closed:
		return nil, transport.ErrListenerClosed
	}
}

func (t *tcpTransport) Close() error {
	t.closing.Do(func() { close(t.closed) })
	return nil
}
