package cli

import (
	"log/slog"
	"net"
	"strings"
	"testing"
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
