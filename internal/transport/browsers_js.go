package transport

import (
	"context"
	"errors"
	"net"

	"tidewatch.example/tidewatch/internal/transport/sock"
	"tidewatch.example/tidewatch/internal/transport/tunnel"
)

// A browser cannot listen, and calls through a tunnel where others would by TCP.

func (*Mesh) listenForWebTransport(string, net.Addr) (loop func()) { return func() {} }

func (*Mesh) acceptTCP(context.Context, *sock.Conn) error { return errors.ErrUnsupported }

func (*endpoint) openSocket(ctx context.Context, _, address string, _ *net.TCPAddr) (*sock.Conn, error) {
	s, err := tunnel.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return sock.Tunnelled(s), nil
}
