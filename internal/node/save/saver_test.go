package save

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/node/pace"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A host is a Saver on a new database, with no steps.
type host struct {
	*Saver
	t *testing.T
}

func (host) Wake()          {}
func (host) Hasten()        {}
func (host) WakeAfterSave() {}
func (host) WakeForWrite()  {}

func found(t *testing.T) host {
	folder, signer := disktest.New(), ledgertest.Signer("founder", 0)
	genesis := op.Genesis{Schema: `CREATE TABLE notes (id TEXT NOT NULL, body TEXT, PRIMARY KEY (id));`, Threshold: 1, Founders: []op.Key{signer.Key()}}
	_, err := replica.Found(folder, signer, genesis, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	r, snapshot, err := replica.Open(folder, signer, replica.Options{})
	if err != nil {
		t.Fatal(err)
	}
	h := history.New(r.Ledger, signer.Key(), folder)
	s := New(Config{
		Life: t.Context(), Logger: slog.New(slog.DiscardHandler), Enter: t.Context().Err, Leave: func() {}, Fail: func(err error) { t.Error(err) },
		Folder: folder, Replica: r, History: h, Engine: engine.New(engine.Config{Key: signer.Key()}, h), Shown: NewShown(snapshot),
		StepLock: new(sync.Mutex), Steps: host{}, Pacer: new(pace.Pacer),
		Claim:        func(replica.Saved) *replica.Speculation { return nil },
		BeforeStage:  func() {},
		BeforeCommit: func() error { return nil },
		AfterCommit:  func(ledger.Batch) {},
		NoteBacklog:  func(time.Time, int) {},
	})
	s.Queue.LeastTime = time.Minute
	t.Cleanup(func() {
		s.Projector.Close(false)
		if err := errors.Join(h.Close(), r.Close()); err != nil {
			t.Error(err)
		}
	})
	return host{s, t}
}

func (h host) write(sql string) error {
	_, err := h.Queue.Write(h.Life, []sandbox.Statement{{SQL: sql}}, "")
	return err
}

func (h host) note(id string) {
	if err := h.write(fmt.Sprintf(`INSERT INTO notes VALUES ('%s', NULL)`, id)); err != nil {
		h.t.Fatal(err)
	}
}

func TestOnlyATrickleDelaysACheckpoint(t *testing.T) {
	h := found(t)
	h.note("a")
	if !h.Projector.putOff() {
		t.Error("one write called for a checkpoint")
	}
	if h.Projector.putOff() {
		t.Error("the checkpoint was put off after the writes had stopped")
	}
	h.note("b")
	h.Lock()
	h.Projector.muchChanged = true
	h.Unlock()
	if h.Projector.putOff() {
		t.Error("the checkpoint was put off with much to replay")
	}
}

func TestTheRowThatAWriteWasRefusedForShowsAtOnce(t *testing.T) {
	h := found(t)
	for round := range 30 {
		insert := fmt.Sprintf(`INSERT INTO notes VALUES ('%d', NULL)`, round)
		shownAtAnswer := make(chan replica.Pos)
		h.Lock()
		h.Projector.generation++ // This leaves the next save to be shown in the background, as a large one is.
		for i := range 2 {
			go func() {
				h.write(insert)
				shownAtAnswer <- h.Shown.Position()
			}()
			for h.Queue.Len() <= i {
				time.Sleep(time.Millisecond)
			}
		}
		h.Unlock()
		if first, second := <-shownAtAnswer, <-shownAtAnswer; first != second {
			t.Fatalf("of two inserts of one key, one was answered at position %d, and the other at %d", first, second)
		}
	}
}
