package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// leavingTime is how long the last run's process may take to end, and so to close its sockets.
const leavingTime = 2 * time.Second

// portRetry is the time between two looks at a port.
const portRetry = 100 * time.Millisecond

// A socket is an entry of the system's table of TCP sockets.
type socket struct {
	local  netip.AddrPort
	isHeld bool // It is a connection on which some other process may still answer.
}

// listenAlone is net.Listen for the API. Whoever had a fixed port before can keep the connections that
// browsers made to it, and would go on getting their requests, login codes among them. So that is an error.
func listenAlone(ctx context.Context, addr string, logger *slog.Logger) (net.Listener, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil || strings.HasSuffix(addr, ":0") {
		return l, err
	}
	at := l.Addr().(*net.TCPAddr).AddrPort()
	isKept := func(s socket) bool {
		return s.isHeld && s.local.Port() == at.Port() && (at.Addr().IsUnspecified() || s.local.Addr() == at.Addr().Unmap())
	}
	for deadline := time.Now().Add(leavingTime); ; time.Sleep(portRetry) {
		sockets := listSockets()
		switch {
		case len(sockets) == 0: // A table would have this listener, so the system shows none.
			l.Close()
			return listenUnshared(ctx, addr, logger)
		case !slices.ContainsFunc(sockets, isKept):
			return l, nil
		case time.Now().After(deadline):
			l.Close()
			return nil, keptConnectionError(at.String())
		}
	}
}

func keptConnectionError(addr string) error {
	return fmt.Errorf("another process still has a connection on %s, and could pose as this one; end it, or use another port", addr)
}
