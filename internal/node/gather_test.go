package node

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/transport"
)

// A member offers an operation with some branches of a revoked key behind it, and never sends the last ancestor.
// The save waits for more, as it should on a slow disk, and yet it ends.
func TestASaveOnASlowDiskGathersAncestorsOnlyForAWhile(t *testing.T) {
	t.Parallel()
	const diskTakes = time.Second
	victim := newDatabase(t)
	thief, carrier := op.GenerateSigner(), op.GenerateSigner()
	var pens []liar.Pen
	for _, s := range []*op.Signer{thief, carrier} {
		must(victim.Do(victim.ctx(), replica.Action{Grants: []apitype.Grant{{Key: s.Key(), Role: "clerk", Scope: "*"}}}))
		pens = append(pens, must(locked(victim.Node, func() (liar.Pen, error) { return liar.NewPen(s, victim.replica.Ledger) })))
	}
	must(victim.Do(victim.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: thief.Key(), KeepNone: true}}))
	store := liar.Store{}
	store.Add(slices.Concat(pens[0].Past, pens[1].Past)...)
	parents := liar.Parents(store.Add(liar.Branches(pens[0], 3, op.Merge{})...)...)
	withheld := liar.Parent{ID: op.ID{31: 1}, Depth: 1} // A walk comes to the least id last.
	dealer := liar.NewDealer(store, 0)
	dealer.Deal(store.Add(pens[1].Next(op.Merge{}, append(parents, withheld)...))...)

	victim.mu.Lock()
	victim.saves.DiskTook = 10 * diskTakes // The quick saves that come first lower it.
	victim.mu.Unlock()
	status, began := must(victim.Status()), time.Now()
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	var offering sync.WaitGroup
	defer offering.Wait()
	defer stop()
	offering.Go(func() {
		liar.Run(ctx, transport.Config{Signer: carrier, DB: status.DB, Peers: status.Addrs, Listen: []string{"127.0.0.1:0"}}, dealer)
	})
	for int(must(victim.Status()).Cancelled) < len(parents) {
		if !sleep(ctx, 10*time.Millisecond) {
			t.Fatal("the branches were never saved")
		}
	}
	if took := time.Since(began); took < 2*diskTakes {
		t.Errorf("the branches were saved after %v, though more ancestors had been asked for", took)
	}
}
