package tidewatch_test

import (
	"net"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A peer that was added by its host's name, and then dropped, must stay forgotten after a pause.
func TestBugADroppedPeerIsNotDialledAfterAPause(t *testing.T) {
	knownbug.Expect(t, "dropped-peer-returns")
	for _, host := range []string{"127.0.0.1", "localhost"} { // The first is the control.
		t.Run(host, func(t *testing.T) {
			dir, phoneDir := t.TempDir(), t.TempDir()
			id := must(tidewatch.Init(dir, examples.Flood))
			hub := onLoopback(t, dir, tidewatch.Options{NoDiscovery: true})
			must(hub.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(phoneDir)), Role: "volunteer", Scope: "north"}))
			_, port, _ := net.SplitHostPort(must(hub.Status()).Addrs[0])
			phone := onLoopback(t, phoneDir, tidewatch.Options{DB: id, NoDiscovery: true})
			must(0, phone.AddPeer(net.JoinHostPort(host, port)))
			must(0, phone.Ready(t.Context()))

			must(0, phone.DropPeer(hub.Key()))
			must(0, phone.Pause())
			must(0, phone.Resume())
			for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
				if len(must(phone.Status()).Peers) > 0 {
					t.Fatal("the peer that was dropped has been dialled again")
				}
			}
		})
	}
}
