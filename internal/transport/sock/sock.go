// Package sock makes the TCP sockets that links run on: tuned for lossy paths,
// quick to notice a dead one, and writable without blocking or changing
// goroutines. What a platform cannot do is left out, and costs only speed.
package sock

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/libp2p/go-reuseport"
)

const (
	// deadAfter is how long sent data may go unacknowledged.
	deadAfter = 10 * time.Second
	// slowAfter takes its place for a peer that has no room for more, or whose data has come within heardWithin.
	slowAfter   = time.Minute
	heardWithin = 5 * time.Second
	// unsentBytes is how much the kernel may hold that it has not yet sent.
	// The rest waits in the link, where the caller can see it.
	unsentBytes = 32 << 10
	// connectTimeout is short so that a fresh attempt soon replaces one whose
	// SYNs have backed off.
	connectTimeout = 4 * time.Second
)

// A Tuning says how sockets are set up. The zero value leaves congestion
// control to the system.
type Tuning struct{ congestion string }

// NewTuning accepts "bbr" or "cubic", which the system must have, or "auto"
// (or ""), which is BBR where there is BBR.
func NewTuning(congestion string) (Tuning, error) {
	switch congestion {
	case "", "auto":
		if probeCongestion("bbr") != nil {
			return Tuning{}, nil
		}
		return Tuning{"bbr"}, nil
	case "bbr", "cubic":
		if err := probeCongestion(congestion); err != nil {
			return Tuning{}, fmt.Errorf("congestion control %q is not available here, use \"auto\": %w", congestion, err)
		}
		return Tuning{congestion}, nil
	}
	return Tuning{}, fmt.Errorf("unknown congestion control %q: use auto, bbr or cubic", congestion)
}

func (t Tuning) control(_, _ string, raw syscall.RawConn) error {
	return raw.Control(t.tune)
}

// A Listener accepts tuned connections.
type Listener struct {
	*net.TCPListener
	tuning Tuning
}

// Listen fails if the address is in use, whoever uses it.
func (t Tuning) Listen(network, address string) (*Listener, error) {
	// Links have their own heartbeat. A TCP keepalive under a user timeout
	// ends the connection at the first probe that is lost.
	config := net.ListenConfig{Control: t.control, KeepAlive: -1}
	config.SetMultipathTCP(false)
	l, err := config.Listen(context.Background(), network, address)
	if err != nil {
		return nil, err
	}
	return &Listener{l.(*net.TCPListener), t}, nil
}

// Share lets Dial use the listener's port, as hole punching must. Doing so
// only after the bind keeps a second server from taking the same port.
func (l *Listener) Share() error {
	raw, err := l.SyscallConn()
	if err != nil {
		return err
	}
	return reuseport.Control("", "", raw)
}

// Next waits for a connection.
func (l *Listener) Next() (*Conn, error) {
	c, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	conn, err := newConn(c)
	if err != nil {
		return nil, err
	}
	// Not every system passes the listener's options on.
	_ = l.tuning.control("", "", conn.raw)
	return conn, nil
}

// Dial connects from the given local address, if there is one and it can be
// used. A local port must be that of a shared Listener.
func (t Tuning) Dial(ctx context.Context, network, address string, from *net.TCPAddr) (*Conn, error) {
	d := net.Dialer{Control: t.control, KeepAlive: -1, Timeout: connectTimeout}
	if from != nil {
		d.LocalAddr = from
		d.Control = func(_, _ string, raw syscall.RawConn) error {
			if from.Port != 0 {
				_ = reuseport.Control("", "", raw) // else the bind fails, and we go on without it
			}
			return errors.Join(raw.Control(t.tune), raw.Control(deferPort))
		}
	}
	c, err := d.DialContext(ctx, network, address)
	if err == nil {
		return newConn(c.(*net.TCPConn))
	}
	if from != nil && unusableSource(err) {
		return t.Dial(ctx, network, address, nil)
	}
	return nil, err
}

// unusableSource reports whether a dial failed for its local address: one that
// the device has lost, of the wrong family, or with no route to the target.
func unusableSource(err error) bool {
	var family *net.AddrError
	return errors.As(err, &family) || slices.ContainsFunc(sourceErrors, func(source error) bool { return errors.Is(err, source) })
}
