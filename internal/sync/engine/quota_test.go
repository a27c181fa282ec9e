package engine_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A push of an empty record takes four bytes on the link, and uses none of the push allowance.
func TestEmptyPushesKeepToTheQuotaOnOrphans(t *testing.T) {
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	stranger := op.Key{1}
	h.Allow(stranger, history.Access{Reason: "a stranger"})
	e, now := engine.New(engine.Config{}, h), time.Unix(1, 0)
	step := func(frame []byte) {
		now = now.Add(20 * time.Millisecond)
		e.Receive(now, 1, frame)
		e.Admit(now)
		e.Flush(now, func(engine.LinkID) int { return 0 })
	}
	e.Connect(now, 1, engine.Peer{Key: stranger})
	step(wire.Frame(&wire.Hello{Version: wire.Version, Rules: limit.Rules}))
	step(wire.Frame(&wire.Checkpoints{}))
	step(wire.Frame(&wire.Start{Scope: wire.Everything}, &wire.Entries{Entries: []wire.Entry{{Name: wire.Name{Length: 3, Seq: 1}}}}))
	if len(e.Peers()) != 1 || !e.Peers()[0].Started {
		t.Fatal("the list did not open")
	}

	push := wire.Frame(&wire.Push{Back: 1, Hops: 1})
	frame := slices.Repeat(push, limit.FrameBytes/len(push))
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := heap()
	e.Receive(now, 1, frame)
	grown := heap() - before
	runtime.KeepAlive(frame)
	if most := 4 * (limit.LinkBytes + limit.HeadBytes) / 192; e.Orphans() > most {
		t.Errorf("one frame from a stranger left %d orphans, in %d MB, though a link may have %d KB", e.Orphans(), grown>>20, (limit.LinkBytes+limit.HeadBytes)>>10)
	}
}

// Whenever a leftover comes back, each list names again the heads that it has not lately listed, such as those of
// the groups in which nobody is writing. The sender must not keep a note of each of those entries for as long as the list lasts.
func TestHeadsThatAreListedAgainAreForgotten(t *testing.T) {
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
