package tidewatch_test

import (
	"context"
	"runtime"
	"sync"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Each live query keeps its last answer, of up to 64 MB, and 4,096 may be open. Nothing bounds their sum, so a client that may
// only read can have the replica keep 256 GB. These 40 stay far below that. It measures the whole process, so it is not parallel.
func TestBugLiveQueriesHaveNoCommonBoundOnMemory(t *testing.T) {
	knownbug.Expect(t, "live-query-memory")
	const queries, most = 40, 1 << 30
	dir := t.TempDir()
	must(tidewatch.Init(dir, pantry))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	defer db.Close()
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var open sync.WaitGroup
	defer open.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	before := live()
	for i := range queries {
		answered := make(chan struct{})
		open.Go(func() {
			once := sync.OnceFunc(func() { close(answered) })
			defer once()
			q := tidewatch.Query{SQL: `WITH RECURSIVE n(i) AS (SELECT ? UNION ALL SELECT i + 1 FROM n LIMIT 50) SELECT i, zeroblob(1000000) FROM n`, Args: []any{i}}
			for range db.Subscribe(ctx, q) { // To refuse some is right.
				once()
			}
		})
		<-answered
	}
	if kept := live() - before; kept > most {
		t.Errorf("%d idle live queries keep %d MB", queries, kept>>20)
	}
}
