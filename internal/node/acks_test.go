package node

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

func TestAcknowledgementsOutlastTheLinkAndTheRun(t *testing.T) {
	a := foundHost(t)
	if s := must(a.Status()); s.Synced || s.LastSyncMs != nil || s.Unacknowledged != 1 {
		t.Errorf("a founder with no peer: %+v", s)
	}
	b := a.enrol()
	theirs, saved := b.note("a"), a.note("b")
	a.eventually("a is synced, and b has saved its writes", func() bool {
		s := must(a.Status())
		return s.Synced && s.Unacknowledged == 0
	})
	a.wantNotes("ab", theirs)
	a.eventually("b acknowledges its own write", func() bool { return len(must(a.Explain(a.ctx(), theirs)).AckedBy) == 1 })

	left := time.Now().UnixMilli()
	b.Close()
	a.eventually("a has no peer", func() bool { return len(must(a.Status()).Peers) == 0 })
	gone := time.Now().UnixMilli()
	wantAcks := func(id op.ID, want ...op.Key) {
		t.Helper()
		if got := must(a.Explain(a.ctx(), id)).AckedBy; !slices.Equal(got, want) {
			t.Errorf("acknowledged by %v, want %v", got, want)
		}
	}
	wantAcks(theirs, b.key)
	a.note("c")
	unsent := a.note("d")
	for range 2 {
		wantAcks(saved, b.key)
		wantAcks(unsent)
		s := must(a.Status())
		if s.Synced || s.Unacknowledged != 2 || s.LastSyncMs == nil || *s.LastSyncMs < left || *s.LastSyncMs > gone {
			t.Errorf("after the peer left, between %d and %d: %+v", left, gone, s)
		}
		a.Node = must(a.Restart())
	}

	b.Node = must(b.Restart())
	a.eventually("a is synced again", func() bool {
		s := must(a.Status())
		return s.Synced && s.Unacknowledged == 0
	})
}

func TestAWriteThatWasCancelledBeforeItWasSentIsNotAcknowledged(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	b.wantNotes("a", a.note("a"))
	must(0, b.Pause())
	unsent := b.note("b")

	// A new grant lets b go on syncing, while its write is a leftover.
	must(a.Do(a.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: b.key, KeepNone: true}}))
	must(a.Do(a.ctx(), replica.Action{Grants: []apitype.Grant{{Key: b.key, Role: "clerk", Scope: "*"}}}))
	var file bytes.Buffer
	must(0, a.Export(a.ctx(), &file, apitype.Holdings{}))
	must(b.Import(b.ctx(), &file, 0, nil))
	must(0, b.Resume())
	later := a.note("c")
	b.wantNotes("ac", later)
	b.eventually("a has acknowledged all that b sent", func() bool { return len(must(b.Explain(b.ctx(), later)).AckedBy) == 1 })
	if acked := must(b.Explain(b.ctx(), unsent)).AckedBy; len(acked) > 0 || must(b.Status()).Unacknowledged != 1 {
		t.Errorf("it is acknowledged by %v", acked)
	}
}

func TestAPeerThatLacksAWriteLosesItsAcknowledgementFromThereOn(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	kept, lost, later := a.note("a"), a.note("b"), a.note("c")
	a.eventually("b has saved a's writes", func() bool { return must(a.Status()).Unacknowledged == 0 })
	b.Close()
	a.eventually("a has no peer", func() bool { return len(must(a.Status()).Peers) == 0 })

	a.mu.Lock()
	acks, silent := a.peers.acks, engine.PeerStatus{Key: op.Key{1}, Member: true, Reads: wire.Everything}
	if acks.awaitsAck(nil) || !acks.awaitsAck([]engine.PeerStatus{silent}) {
		t.Error("an old acknowledgement should count only where no linked member reads")
	}
	acks.takeBack(engine.Retraction{Peer: b.key, From: a.history.Find(lost)})
	a.mu.Unlock()
	for id, want := range map[op.ID]int{kept: 1, lost: 0, later: 0} {
		if got := must(a.Explain(a.ctx(), id)).AckedBy; len(got) != want {
			t.Errorf("acknowledged by %v, want %d", got, want)
		}
	}
	if got := must(a.Status()).Unacknowledged; got != 2 {
		t.Errorf("%d writes are unacknowledged", got)
	}
}
