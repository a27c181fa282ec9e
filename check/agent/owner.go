package agent

import (
	"context"
	"net/http"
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

// NoteBackup takes in that the folder is being copied. If the replicas have yet to get over a loss, the copy may miss what was lost then.
func (a *Agent) NoteBackup(all []*Agent) {
	a.backupMayMiss = nil
	for _, other := range all {
		a.backupMayMiss = append(a.backupMayMiss, other.Endangered()...)
	}
}

// ForgetEndangered notes that no replica misses anything of those disks any more.
func (a *Agent) ForgetEndangered(heads []wire.ID) {
	for _, head := range heads {
		a.endangered.Delete(head)
	}
}

// IsSuspect reports whether the log has damage that the replica may have yet to find.
func (a *Agent) IsSuspect() bool { return a.suspect.Load() }

// Lacks reports whether the replica itself says that it does not have an operation. No answer is not that.
func (a *Agent) Lacks(ctx context.Context, op wire.ID) bool {
	s := a.current.Load()
	if s == nil {
		return false
	}
	ctx, done := s.within(ctx, patience)
	defer done()
	_, err := s.lookUp(ctx, op)
	return replica.StatusOf(err) == http.StatusNotFound || replica.StatusOf(err) == http.StatusServiceUnavailable
}

// lookUp asks for an operation, even of a replica that is catching up.
func (s *session) lookUp(ctx context.Context, op wire.ID) (replica.Op, error) {
	call := "GET /v1/ops/" + op.String()
	answer, err := replica.Call[replica.Op](ctx, s.API, call, nil)
	if replica.StatusOf(err) != http.StatusServiceUnavailable {
		return answer, err
	}
	stale, staleErr := replica.Call[replica.Op](ctx, s.API, call+"?stale=true", nil)
	if replica.StatusOf(staleErr) == http.StatusBadRequest { // An earlier build has no such form, and refuses only what it lacks.
		return answer, err
	}
	return stale, staleErr
}

// GoOn gives the running replica its owner's word that what it waits for is gone for good.
func (a *Agent) GoOn(ctx context.Context, reason string, acceptsDisk, givesUpWork bool) {
	s := a.current.Load()
	if s == nil {
		return
	}
	ctx, done := s.within(ctx, patience)
	defer done()
	a.Record.Add(record.Event{Kind: record.Word, Epoch: s.epoch, Detail: reason})
	// If a call fails, the replica goes on waiting, and is told again.
	if acceptsDisk {
		s.API.Fetch(ctx, "POST /v1/accept-old-disk", nil)
	}
	if !givesUpWork {
		return
	}
	if _, err := s.API.Fetch(ctx, "POST /v1/give-up-lost-work", nil); err == nil {
		a.Record.Add(record.Event{Kind: record.Word, Epoch: s.epoch, Name: record.GivenUp})
	}
}
