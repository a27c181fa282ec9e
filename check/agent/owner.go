package agent

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// Look asks for the replica's status, even if it does not answer reads. It reports false if the replica is down or slow.
func (a *Agent) Look(ctx context.Context) (replica.Status, bool) {
	s := a.current.Load()
	if s == nil {
		return replica.Status{}, false
	}
	ctx, done := s.within(ctx, time.Second)
	defer done()
	status, err := s.API.Status(ctx)
	return status, err == nil
}

// Endangered lists the heads of the replica's disks that have been lost or damaged.
func (a *Agent) Endangered() (heads []wire.ID) {
	for head := range a.endangered.Range {
		heads = append(heads, head.(wire.ID))
	}
	return heads
}

// GoOn gives the running replica its owner's word that what it waits for is gone for good.
func (a *Agent) GoOn(ctx context.Context, reason string, givesUpWork bool) {
	s := a.current.Load()
	if s == nil {
		return
	}
	ctx, done := s.within(ctx, patience)
	defer done()
	a.Record.Add(record.Event{Kind: record.Word, Epoch: s.epoch, Detail: reason})
	// If a call fails, the replica goes on waiting, and is told again.
	s.API.Fetch(ctx, "POST /v1/accept-old-disk", nil)
	if givesUpWork {
		s.API.Fetch(ctx, "POST /v1/give-up-lost-work", nil)
	}
}
