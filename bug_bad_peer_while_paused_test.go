package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// An address that cannot be dialled is refused while the replica is on the network. While it is
// paused, the same address must not keep it from resuming, or from starting again.
func TestBugAnAddressAddedWhilePausedCannotKeepAReplicaFromStarting(t *testing.T) {
	knownbug.Expect(t, "bad-peer-while-paused")
	dir, phoneDir := t.TempDir(), t.TempDir()
	id := must(tidewatch.Init(dir, examples.Flood))
	hub := onLoopback(t, dir, tidewatch.Options{NoDiscovery: true})
	must(hub.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(phoneDir)), Role: "volunteer", Scope: "north"}))
	phone := onLoopback(t, phoneDir, tidewatch.Options{DB: id, NoDiscovery: true, Peers: must(hub.Status()).Addrs})
	must(0, phone.Ready(t.Context()))

	bad := hub.Key().String() + "@127.0.0.1:0"
	if phone.AddPeer(bad) == nil {
		t.Fatal("the control: port 0 was taken while on the network")
	}
	must(0, phone.Pause())
	t.Logf("adding it while paused: %v", phone.AddPeer(bad))
	if err := phone.Resume(); err != nil {
		t.Errorf("the replica cannot resume: %v", err)
	}
	must(0, phone.Close())
	again, err := tidewatch.Open(phoneDir, tidewatch.Options{NoDiscovery: true})
	if err != nil {
		t.Fatalf("the replica cannot start any more: %v", err)
	}
	again.Close()
}
