package node

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// A replica has two links, on which nothing happens for over ten minutes. One peer then goes away for a moment.
// It has not been away for ten minutes, so a restart must still dial it and wait for it.
func TestAPeerThatHasOnlyJustLeftAQuietReplicaIsRemembered(t *testing.T) {
	a := foundHost(t)
	leaves, _ := a.enrol(), a.enrol()
	must(0, a.AddPeer(leaves.key.String()+"@"+must(leaves.Status()).Addrs[0]))
	steps := func() uint64 { return must(locked(a.Node, func() (uint64, error) { return a.load.steps, nil })) }
	a.eventually("the replica is idle", func() bool {
		before := steps()
		time.Sleep(4 * time.Second)
		return steps() == before
	})

	// An idle replica takes no steps, so this is all that the passing of time would change.
	must(locked(a.Node, func() (any, error) {
		const idle = limit.PeerMemory + time.Minute
		for key, last := range a.peers.seen {
			a.peers.seen[key] = last.Add(-idle)
		}
		a.peers.reviewed = a.peers.reviewed.Add(-idle)
		return nil, nil
	}))
	must(0, leaves.Close())
	a.eventually("the link ends", func() bool { return len(must(a.Status()).Peers) == 1 })
	must(0, a.Close())

	var saved savedPeers
	must(0, json.Unmarshal(must(disk.ReadFile(a.fs, peersFile)), &saved))
	if !slices.Contains(saved.Keys, leaves.key) || len(saved.Added) != 1 {
		t.Errorf("the peer left a moment ago; it is remembered: %t, and the added addresses are %v", slices.Contains(saved.Keys, leaves.key), saved.Added)
	}
}
