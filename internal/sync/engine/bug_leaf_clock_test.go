package engine_test

import (
	"bytes"
	"testing"
	"time"
	"unsafe"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// leafClockSetBack is what time.Now would have given if the device's clock had been set back by that many
// seconds: the same monotonic reading, and an earlier wall clock. Package time has no way to make one.
func leafClockSetBack(t *testing.T, now time.Time, seconds int64) time.Time {
	set := now
	*(*uint64)(unsafe.Pointer(&set)) -= uint64(seconds) << 30
	if set.Sub(now) != 0 || now.Unix()-set.Unix() != seconds {
		t.Skip("the layout of time.Time has changed")
	}
	return set
}

// A leaf is the only path between two replicas. Its clock is set back by an hour, as a phone's may be. It must go on relaying.
func TestBugALeafWhoseClockIsSetBackStopsRelaying(t *testing.T) {
	knownbug.Expect(t, "leaf-clock")
	t.Run("control", func(t *testing.T) { leafClockRun(t, 0) })
	t.Run("set back", func(t *testing.T) { leafClockRun(t, 3600) })
}

func leafClockRun(t *testing.T, seconds int64) {
	const writer, leaf, reader = 0, 1, 2
	var histories [3]*syncnet.History
	var engines [3]*engine.Engine
	for i := range engines {
		histories[i] = syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
		engines[i] = engine.New(engine.Config{Key: op.Key{byte(i)}, Seed: [32]byte{byte(i)}}, histories[i])
	}
	engines[leaf].SetLeaf(true)
	now, back := time.Now(), int64(0)
	clock := func(i int) time.Time {
		if i == leaf {
			return leafClockSetBack(t, now, back)
		}
		return now
	}
	for i := range 2 { // The link with the id i+1 joins i and i+1.
		engines[i].Connect(now, engine.LinkID(i+1), engine.Peer{Key: op.Key{byte(i + 1)}})
		engines[i+1].Connect(now, engine.LinkID(i+1), engine.Peer{Key: op.Key{byte(i)}})
	}
	run := func(d time.Duration) {
		for end := now.Add(d); now.Before(end); now = now.Add(syncnet.Step) {
			for i, e := range engines {
				e.Admit(clock(i))
				for _, out := range e.Flush(clock(i), func(engine.LinkID) int { return 0 }) {
					to := 2*int(out.Link) - 1 - i
					engines[to].Receive(clock(to), out.Link, bytes.Clone(out.Frame))
				}
			}
		}
	}

	author := syncnet.NewAuthor("writer")
	for range 10 {
		histories[writer].Add(author.Next())
		run(time.Second)
	}
	back = seconds
	last := author.Next()
	histories[writer].Add(last)
	run(10 * time.Minute)
	if !histories[leaf].Has(last) {
		t.Fatal("the write did not reach the leaf")
	}
	if !histories[reader].Has(last) {
		t.Error("the leaf has held the write for ten minutes, and has not listed it")
	}
}
