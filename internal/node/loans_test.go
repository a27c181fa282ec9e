package node

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/save"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/transport"
)

// A member fills its quota. In the next run it is refused at once, so the replica has no operation to save.
func TestAnIdleReplicaSavesItsWaitForARaise(t *testing.T) {
	t.Parallel()
	const perRound = 3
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
	branches := store.Add(liar.Branches(thiefsPen, 10*perRound, op.Merge{})...)
	withheld := liar.Parent{ID: op.ID{31: 1}, Depth: 1} // A walk comes to the least id last.

	// offerUntil offers an operation with the next few branches behind it.
	offerUntil := func(what string, isDone func() bool) {
		pen, dealer := carriersPen, liar.NewDealer(store, 0)
		dealer.Deal(store.Add(pen.Next(op.Merge{}, append(liar.Parents(branches[:perRound]...), withheld)...))...)
		branches = branches[perRound:]
		status := must(victim.Status())
		ctx, stop := context.WithTimeout(t.Context(), 40*time.Second)
		var offering sync.WaitGroup
		offering.Go(func() {
			liar.Run(ctx, transport.Config{Signer: carrier, DB: status.DB, Peers: status.Addrs, Listen: []string{"127.0.0.1:0"}}, dealer)
		})
		defer offering.Wait()
		defer stop()
		for !isDone() {
			if ctx.Err() != nil {
				t.Fatalf("the replica has not %s", what)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	stored := func() int { return int(must(victim.Status()).Cancelled) }
	const most = 1 + limit.Loans // The first branch is stored before the chain has forked.
	for stored() < most {
		due := min(stored()+perRound, most)
		offerUntil("stored the branches", func() bool { return stored() >= due })
		victim.Close()
		victim = startHost(t, victim.fs, victim.config)
	}
	size := func() int { return len(must(disk.ReadFile(victim.folder, save.LoansFile))) }
	compacted := size()
	offerUntil("saved its wait", func() bool { return size() > compacted })
	if stored() != most {
		t.Errorf("the replica holds %d of the branches", stored())
	}
}
