package node

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/liar"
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
	large := must(thief.Execute(thief.ctx(), []sandbox.Statement{{SQL: `INSERT INTO notes VALUES ('a', randomblob(500000)), ('b', randomblob(500000))`}}, nil, ""))
	victim.wantNotes("ab", *large.Op)
	thief.Close()
	must(victim.Do(victim.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: thief.key, KeepNone: true}}))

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

// This is the flood of testing/liar's carry_test.go, sent to a real node over a real link. One key, whose
// allowance is 256 KB, offers the end of a chain that has no beginning. Each operation of that names three more
// branches of the same key, of 100 KB each. The documents allow such a key four allowances on a replica's disk.
func TestOneKeyCannotFillTheDiskWithBranches(t *testing.T) {
	t.Parallel()
	const allowance, branchCount, branchBytes = 256_000, 300, 100_000
	schema := strings.Replace(testSchema, "GRANTED BY founder", "GRANTED BY founder ALLOWANCE 256 KB", 1)
	fs, founder, thief := disktest.New(), op.GenerateSigner(), op.GenerateSigner()
	must(replica.Found(fs, founder, op.Genesis{Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: schema}, time.Now()))
	victim := startHost(t, fs, Config{Signer: founder})
	must(victim.Do(victim.ctx(), replica.Action{Grants: []apitype.Grant{{Key: thief.Key(), Role: "clerk", Scope: "*"}}}))
	pen := must(locked(victim.Node, func() (liar.Pen, error) { return liar.NewPen(thief, victim.replica.Ledger) }))

	store := liar.Store{}
	store.Add(pen.Past...)
	note := op.Rows{{Verb: op.Insert, Key: []op.Value{op.Text("x")}, Sets: []op.Set{{Column: 1, Value: op.Blob(make([]byte, branchBytes))}}}}
	branches := store.Add(liar.Branches(pen, branchCount, note)...)
	pen.Time += branchCount
	end := pen.Next(op.Merge{}) // withheld
	for ; len(branches) > 0; branches = branches[3:] {
		end = store.Add(pen.Next(op.Merge{}, liar.Parents(branches[:3]...)...))[0]
	}
	dealer := liar.NewDealer(store, 0)
	dealer.Deal(end)

	status, before := must(victim.Status()), victim.size(logFile)
	ctx, stop := context.WithTimeout(t.Context(), 15*time.Second)
	defer stop()
	must(0, liar.Run(ctx, transport.Config{Signer: thief, DB: status.DB, Peers: status.Addrs, Listen: []string{"127.0.0.1:0"}}, dealer))
	if grown := victim.size(logFile) - before; grown > 8*allowance {
		t.Errorf("the log has grown by %d bytes, which is %d allowances, and holds %d cancelled operations", grown, grown/allowance, must(victim.Status()).Cancelled)
	}
}

// A member offers operations that are never judged, each with three new branches of a revoked key behind
// it. The replica is started afresh for each.
func TestARestartRemembersWhatALiarHasHadStored(t *testing.T) {
	t.Parallel()
	const rounds, perRound = 8, 3
	victim := newDatabase(t)
	thief, carrier := op.GenerateSigner(), op.GenerateSigner()
	penOf := func(s *op.Signer) liar.Pen {
		must(victim.Do(victim.ctx(), replica.Action{Grants: []apitype.Grant{{Key: s.Key(), Role: "clerk", Scope: "*"}}}))
		return must(locked(victim.Node, func() (liar.Pen, error) { return liar.NewPen(s, victim.replica.Ledger) }))
	}
	thiefsPen, carriersPen := penOf(thief), penOf(carrier)
	must(victim.Do(victim.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: thief.Key(), KeepNone: true}}))
	store := liar.Store{}
	store.Add(slices.Concat(thiefsPen.Past, carriersPen.Past)...)
	branches := store.Add(liar.Branches(thiefsPen, rounds*perRound, op.Merge{})...)
	withheld := liar.Parent{ID: op.ID{31: 1}, Depth: 1} // A walk comes to the least id last.

	for some := range slices.Chunk(branches, perRound) {
		pen, dealer := carriersPen, liar.NewDealer(store, 0)
		dealer.Deal(store.Add(pen.Next(op.Merge{}, append(liar.Parents(some...), withheld)...))...)
		status := must(victim.Status())
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Second)
		must(0, liar.Run(ctx, transport.Config{Signer: carrier, DB: status.DB, Peers: status.Addrs, Listen: []string{"127.0.0.1:0"}}, dealer))
		stop()
		victim.Close()
		victim = startHost(t, victim.fs, victim.config)
	}
	// The first branch is stored before the chain has forked.
	if stored := must(victim.Status()).Cancelled; stored == 0 || stored > 1+limit.Loans {
		t.Errorf("the replica holds %d of the branches", stored)
	}
}
