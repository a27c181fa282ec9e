package cli

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"
)

// A squatter gives up the port, and keeps the connection that a page has made to it. It could then
// pass the new run's name to that page, and be sent a login code that works.
func TestTheAPIDoesNotStartBesideASquattersConnection(t *testing.T) {
	f := &field{t: t}
	squatter, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	addr := squatter.Addr().String()
	page, err := net.Dial("tcp", addr)
	f.check(err)
	defer page.Close()
	kept, err := squatter.Accept()
	f.check(err)
	defer kept.Close()
	f.check(squatter.Close())

	server := newAPIServer(t.Context(), slog.New(slog.DiscardHandler))
	defer server.Close()
	if err := server.listen(addr); err == nil || !strings.Contains(err.Error(), "still has a connection") {
		t.Fatalf("listening beside the squatter's connection gives %v", err)
	}
	f.check(kept.Close())
	f.check(server.listen(addr))
}

// hideSocketTables makes this a system that has no tables of sockets in /proc.
func hideSocketTables(t *testing.T, linger time.Duration) {
	tables, usual := socketTables, lingerTime
	t.Cleanup(func() { socketTables, lingerTime = tables, usual })
	socketTables, lingerTime = nil, linger
}

func TestWithoutProcTheAPIDoesNotStartBesideASquattersConnection(t *testing.T) {
	hideSocketTables(t, 300*time.Millisecond)
	f := &field{t: t}
	squatter, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	addr, logger := squatter.Addr().String(), slog.New(slog.DiscardHandler)
	page, err := net.Dial("tcp", addr)
	f.check(err)
	defer page.Close()
	kept, err := squatter.Accept()
	f.check(err)
	defer kept.Close()
	f.check(squatter.Close())
	if l, err := listenAlone(t.Context(), addr, logger); err == nil {
		l.Close()
		t.Fatal("the API listens beside the squatter's connection")
	} else if !strings.Contains(err.Error(), "still has a connection") {
		t.Fatal(err)
	}

	// It waits for a connection to go. This one is reset, and so leaves nothing in TIME_WAIT.
	lingerTime = 30 * time.Second
	f.check(kept.(*net.TCPConn).SetLinger(0))
	time.AfterFunc(200*time.Millisecond, func() { kept.Close() })
	l, err := listenAlone(t.Context(), addr, logger)
	f.check(err)
	f.check(l.Close())
}
