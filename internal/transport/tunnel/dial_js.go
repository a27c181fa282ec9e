package tunnel

import (
	"context"
	"net"
	"net/netip"
	"time"

	"tidewatch.example/tidewatch/internal/browser/jsval"
)

// Dial has the Worker's script open a tunnel to HOST:PORT.
func Dial(ctx context.Context, address string) (Stream, error) {
	hashes, err := CertificateHashes(time.Now())
	if err != nil {
		return nil, err
	}
	s := new(scripted)
	s.Source = jsval.Host().Call("dial", address, []any{jsval.Bytes(hashes[0][:]), jsval.Bytes(hashes[1][:])})
	// A page is not told what a name resolves to. No peer is passed an unspecified address.
	if s.remote, err = netip.ParseAddrPort(address); err != nil {
		s.remote = unknown
	}
	defer context.AfterFunc(ctx, func() { s.Close() })()
	if _, err := jsval.Await(s.Source.Get("opened")); err != nil {
		return nil, err
	}
	return s, nil
}

var unknown = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)

// scripted is a Tunnel of the Worker's script. It has no deadlines: the link's heartbeat ends a silent one.
type scripted struct {
	jsval.Reader
	remote netip.AddrPort
}

func (s *scripted) Write(b []byte) (int, error) {
	if _, err := jsval.AwaitCall(s.Source, "write", jsval.Bytes(b)); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (s *scripted) CloseWrite() error {
	_, err := jsval.AwaitCall(s.Source, "closeWrite")
	return err
}

func (s *scripted) Close() error {
	s.Source.Call("close")
	return nil
}

func (*scripted) LocalAddr() net.Addr              { return net.TCPAddrFromAddrPort(unknown) }
func (s *scripted) RemoteAddr() net.Addr           { return net.TCPAddrFromAddrPort(s.remote) }
func (*scripted) SetDeadline(time.Time) error      { return nil }
func (*scripted) SetReadDeadline(time.Time) error  { return nil }
func (*scripted) SetWriteDeadline(time.Time) error { return nil }
