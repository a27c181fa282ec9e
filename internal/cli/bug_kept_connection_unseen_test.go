package cli

import (
	"net"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// This is a system that has no tables of sockets in /proc, and that lets a listener bind beside a connection.
func TestBugWithoutProcTheAPIStartsBesideASquattersConnection(t *testing.T) {
	knownbug.Expect(t, "kept-connection-unseen")
	defer func(tables []string) { socketTables = tables }(socketTables)
	socketTables = nil
	f := &field{t: t}
	squatter, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	page, err := net.Dial("tcp", squatter.Addr().String())
	f.check(err)
	defer page.Close()
	kept, err := squatter.Accept()
	f.check(err)
	defer kept.Close()
	f.check(squatter.Close())
	if l, err := listenAlone(squatter.Addr().String()); err == nil {
		l.Close()
		t.Error("the API listens beside the squatter's connection")
	}
}
