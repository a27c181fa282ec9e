package node

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

const stolen = limit.StormOps + 1

// robbed is a founder and a clerk, which both hold a thief's many writes.
func robbed(t *testing.T) (founder, clerk *host, thief op.Key) {
	founder = foundHost(t)
	clerk = founder.enrol()
	h := founder.enrol()
	const writers = 64
	var wg sync.WaitGroup
	for w := range writers {
		wg.Go(func() {
			for i := w; i < stolen-1; i += writers {
				h.note(fmt.Sprint("stolen", i))
			}
		})
	}
	wg.Wait()
	last := h.note("stolen")
	must(founder.notes(last))
	must(clerk.notes(last))
	h.Close()
	return founder, clerk, h.Key()
}

// keepWriting writes until stop is called. After each write it reads, and must see
// that write, and all of the theft or else the revocation.
func (h *host) keepWriting(name string) (stop func()) {
	var wg sync.WaitGroup
	done := make(chan struct{})
	write := func(i int) {
		id := fmt.Sprint(name, i)
		h.note(id)
		row := must(h.Query(h.ctx(), Query{Statement: sandbox.Statement{Params: []op.Value{op.Text(id)}, SQL: `SELECT
			(SELECT count(*) FROM notes WHERE id = ?), (SELECT count(*) FROM notes WHERE id GLOB 'stolen*'),
			(SELECT count(*) FROM tidewatch_revocations WHERE status = 'live')`}})).Rows[0]
		if row[0].Int() != 1 || row[1].Int() != stolen*(1-row[2].Int()) {
			h.t.Errorf("a read saw %v of its own write, %v of the thief's and %v revocations", row[0], row[1], row[2])
		}
	}
	write(0)
	wg.Go(func() {
		for i := 1; !h.t.Failed(); i++ {
			select {
			case <-done:
				return
			default:
				write(i)
			}
		}
	})
	return func() { close(done); wg.Wait() }
}

func (h *host) wantRehearsed(want uint64, barrier op.ID) {
	h.t.Helper()
	must(h.notes(barrier))
	if got := h.projector.rehearsed.Load(); got != want {
		h.t.Errorf("%d flips were rehearsed, want %d", got, want)
	}
}

func TestALargeFlipIsRehearsedHoweverItArrives(t *testing.T) {
	founder, clerk, thief := robbed(t)
	stopFounder, stopClerk := founder.keepWriting("f"), clerk.keepWriting("c")
	revocation := *must(founder.Do(founder.ctx(), replica.Action{Revoke: &replica.Revocation{Key: thief, KeepNone: true}})).Op
	founder.wantRehearsed(1, revocation)
	clerk.wantRehearsed(1, revocation)

	must(0, clerk.Pause())
	withdrawal := *must(founder.Do(founder.ctx(), replica.Action{Withdraw: &revocation})).Op
	after := founder.note("after")
	stopFounder()
	var file bytes.Buffer
	must(0, founder.Export(founder.ctx(), &file, must(clerk.Holdings())))
	if report := must(clerk.Import(clerk.ctx(), &file, 0, nil)); report.Refused > 0 || report.Imported < 2 {
		t.Errorf("the import gave %+v", report)
	}
	founder.wantRehearsed(2, withdrawal)
	clerk.wantRehearsed(2, after)
	stopClerk()
	for _, h := range []*host{founder, clerk} {
		if report := must(h.Verify(h.ctx(), nil)); !report.OK {
			t.Error(report.Problems)
		}
	}
}

func TestWritesGoOnWhileABarrierIsPostponed(t *testing.T) {
	founder := foundHost(t)
	clerk, thief := founder.enrol(), founder.enrol()
	clerk.wantNotes("t", thief.note("t"))
	rehearsal := make(hold)
	setRunning := func(h hold) {
		clerk.storms.mu.Lock()
		defer clerk.storms.mu.Unlock()
		clerk.storms.running = h
	}
	setRunning(rehearsal)
	revocation := *must(founder.Do(founder.ctx(), replica.Action{Revoke: &replica.Revocation{Key: thief.Key(), KeepNone: true}})).Op
	clerk.eventually("the revocation waits in the pool", func() bool {
		return must(locked(clerk.Node, func() (int, error) { return clerk.engine.Orphans(), nil })) > 0
	})
	own := clerk.note("c")
	clerk.wantNotes("ct")
	setRunning(nil)
	close(rehearsal)
	clerk.wantNotes("c", revocation)
	founder.wantNotes("c", own)
}
