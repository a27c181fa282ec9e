package tidewatch_test

import (
	"net"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// oldPortStory pauses a replica that was told to listen on any port, as an app does on going into the
// background. Meanwhile another program may be given the port that it had. It must still rejoin the network.
func oldPortStory(t *testing.T, taken bool) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, examples.Flood))
	db := must(tidewatch.Open(dir, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true}))
	defer db.Close()
	addr := must(db.Status()).Addrs[0]
	must(0, db.Pause())
	if taken {
		defer must(net.Listen("tcp", addr)).Close()
	}
	if err := db.Resume(); err != nil {
		t.Errorf("the replica stays off the network: %v", err)
	}
}

func TestBugAReplicaOnAnyPortResumesOnAnother(t *testing.T) {
	knownbug.Expect(t, "resume-needs-old-port")
	t.Run("control: its old port is free", func(t *testing.T) { oldPortStory(t, false) })
	t.Run("its old port is taken", func(t *testing.T) { oldPortStory(t, true) })
}
