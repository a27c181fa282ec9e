package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/transport"
)

// A followFlooder sends one frame when it is linked, and says when the victim has got through it.
type followFlooder struct {
	frame []byte
	done  func()
}

func (f *followFlooder) Connected(l *transport.Link)  { l.Send(f.frame) }
func (f *followFlooder) Drained(*transport.Link)      {}
func (f *followFlooder) Disconnected(*transport.Link) { f.done() }
func (f *followFlooder) Received(_ *transport.Link, frame []byte) {
	for m := range new(wire.Decoder).Messages(frame) {
		if _, isPong := m.(*wire.Pong); isPong {
			f.done()
		}
	}
}

// A Follow takes two bytes, and one that differs from the last has the sender's access worked out afresh, under
// the step's lock. For a revoked key, that reads its last operation, which it can have made a megabyte.
func TestAFloodOfFollowsReadsLittleOfTheLog(t *testing.T) {
	const follows = 20_000 // 40 KB. One frame may have 27 times as many.
	victim := newDatabase(t)
	thief := victim.enrol()
	large := must(thief.Execute(thief.ctx(), []sandbox.Statement{{SQL: `INSERT INTO notes VALUES ('a', zeroblob(500000)), ('b', zeroblob(500000))`}}, nil, ""))
	victim.wantNotes("ab", *large.Op)
	thief.Close()
	must(victim.Do(victim.ctx(), replica.Action{Revoke: &replica.Revocation{Key: thief.key, KeepNone: true}}))

	var reads atomic.Int64
	victim.fs.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Read && c.Name == logFile {
			reads.Add(1)
		}
		return nil
	})
	frame := slices.Concat(
		wire.Frame(&wire.Hello{Version: wire.Version, Rules: limit.Rules}),
		slices.Repeat(wire.Frame(&wire.Follow{}, &wire.Follow{Scope: wire.Everything}), follows/2),
		wire.Frame(&wire.Ping{}))
	done, status := make(chan struct{}), must(victim.Status())
	mesh := must(transport.Start(transport.Config{Signer: thief.config.Signer, DB: status.DB, Peers: status.Addrs},
		&followFlooder{frame, sync.OnceFunc(func() { close(done) })}))
	defer mesh.Close()

	var longest time.Duration
	for id, isDone, ends := "x", false, time.Now().Add(30*time.Second); !isDone && time.Now().Before(ends); id += "x" {
		start := time.Now()
		victim.tryNote(id)
		longest = max(longest, time.Since(start))
		select {
		case <-done:
			isDone = true
		case <-time.After(100 * time.Millisecond):
		}
	}
	if reads.Load() > follows/20 {
		t.Errorf("%d KB from a revoked key had the log read %d times, a megabyte each for most, and a local write waited %v", len(frame)>>10, reads.Load(), longest)
	}
}
