package tidewatch_test

import (
	"net"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The app has asked for any port. While it is in the background, another program gets the one that it had.
func TestBugAReplicaThatAskedForAnyPortResumesWhenItsLastIsTaken(t *testing.T) {
	knownbug.Expect(t, "resume-needs-old-port")
	dir := t.TempDir()
	must(tidewatch.Init(dir, examples.Flood))
	db := onLoopback(t, dir, tidewatch.Options{NoDiscovery: true})
	last := must(db.Status()).Addrs[0]
	must(0, db.Pause())
	other := must(net.Listen("tcp", last))
	defer other.Close()
	if err := db.Resume(); err != nil {
		t.Fatalf("the replica stays off the network: %v", err)
	}
}
