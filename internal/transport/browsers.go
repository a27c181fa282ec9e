//go:build !js

package transport

import (
	"context"
	"net"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/transport/sock"
	"tidewatch.example/tidewatch/internal/transport/tunnel"
)

// This file lets browsers in. From the lobby on, their tunnels are treated as TCP connections are.

// listenForWebTransport takes the UDP port that has a TCP listener's number. Most browsers can do without it.
func (m *Mesh) listenForWebTransport(family string, at net.Addr) (loop func()) {
	serve := func(ctx context.Context, s tunnel.Stream) { m.acceptOrClose(ctx, sock.Tunnelled(s), m.accept) }
	l, err := tunnel.ListenWebTransport(strings.Replace(family, "tcp", "udp", 1), at.String(), m.enterLobby, serve)
	if err != nil {
		m.log.Warn("browsers can call only by WebSocket", "err", err)
		return func() {}
	}
	m.tunnels = append(m.tunnels, l)
	return func() { l.AcceptAll(m.ctx) }
}

// acceptTCP is accept for a connection that may have a WebSocket on it.
func (m *Mesh) acceptTCP(ctx context.Context, socket *sock.Conn) error {
	inner, err := unwrap(ctx, socket)
	if err == nil {
		err = m.accept(ctx, inner)
	}
	if err == nil {
		m.sockets.Add(socket)
	}
	return err
}

func unwrap(ctx context.Context, socket *sock.Conn) (_ *sock.Conn, err error) {
	defer closeIfAbandoned(ctx, socket, &err)()
	if first, err := socket.Peek(); err != nil || first != tunnel.WebSocketStart {
		return socket, err
	}
	s, err := tunnel.AcceptWebSocket(socket)
	return sock.Tunnelled(s), err
}

// openSocket looks a host's name up first, so that a slow name server takes none of the time of a dial. It tries the host's addresses side by side.
func (e *endpoint) openSocket(ctx context.Context, family, address string, from *net.TCPAddr) (*sock.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := lookUp(ctx, family, host)
	if err != nil {
		return nil, err
	}
	return first(ctx, ips, func(ctx context.Context, ip net.IPAddr) (*sock.Conn, error) {
		return e.tuning.Dial(ctx, family, net.JoinHostPort(ip.String(), port), from)
	}, func(late *sock.Conn) { late.Close() })
}

// lookUp returns a host's addresses in a family. It keeps the zone of a link-local address, which Resolver.LookupNetIP would drop.
func lookUp(ctx context.Context, family, host string) ([]net.IPAddr, error) {
	ips, err := net.DefaultResolver.LookupIPAddr(ctx, host)
	if err != nil {
		return nil, err
	}
	ips = slices.DeleteFunc(ips, func(ip net.IPAddr) bool {
		isV4 := ip.IP.To4() != nil
		return family == "tcp4" && !isV4 || family == "tcp6" && isV4
	})
	if len(ips) == 0 {
		return nil, &net.AddrError{Err: "no suitable address found", Addr: host}
	}
	return ips, nil
}
