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
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A push of an empty record takes four bytes on the link, uses none of the push allowance, and passes
// every test of the link's memory.
func TestBugEmptyPushesPassTheQuotaOnOrphans(t *testing.T) {
	knownbug.Expect(t, "empty-pushes")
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
