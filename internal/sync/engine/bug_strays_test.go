package engine_test

import (
	"runtime"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// Whenever a leftover comes back, each list names again the heads that it has not lately listed, such as those of
// the groups in which nobody is writing. The sender keeps a note of each of those entries for as long as the list lasts.
func TestBugHeadsThatAreListedAgainAreNeverForgotten(t *testing.T) {
	knownbug.Expect(t, "strays")
	const groups, peers, revivals = 600, 8, 600
	puppet := syncnet.NewAuthor("puppet")
	base := []op.Verified{puppet.In("the thief's").Next()}
	for group := range groups {
		base = append(base, syncnet.NewAuthor("lead").In(string(rune('一'+group))).Next())
	}
	net := syncnet.New(t, syncnet.Lossless)
	hub := net.Add(base...)
	for range peers {
		net.Link(hub, net.Add(base...))
	}
	heapAfter := func(times int) int {
		for range times { // A puppet is revoked, and the revocation is withdrawn.
			hub.Cancel(puppet.Key(), true)
			hub.Cancel(puppet.Key(), false)
			hub.Wake()
			net.Run(time.Second)
		}
		net.Run(time.Minute)
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := heapAfter(120) // by when every list's own record of recent entries is full
	grown := heapAfter(revivals) - before
	runtime.KeepAlive(net)
	if grown > 16<<20 {
		t.Errorf("%d revivals, with no new operation, left %d MB more in use on %d links", revivals, grown>>20, peers)
	}
}
