//go:build unix

package released_test

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	stored "tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/released"
)

// changedByTheRaise names the one history whose answers the raise is meant to change, by dropping a UNIQUE of rules 1.
const changedByTheRaise = "TestARaiseIsRefusedWhileItWouldShowARowThatAUniqueHides"

// Each log is replayed twice. Without a raise it must have the release's hashes and answers. With the
// standard raise just after its genesis, it must still give those answers. In the end the two replicas must agree.
func TestWhatAReleaseSignedKeepsItsMeaning(t *testing.T) {
	t.Parallel()
	file := must(os.Open("testdata/caf34bae-histories.json.gz"))
	defer file.Close()
	var histories []released.History
	must(0, json.NewDecoder(must(gzip.NewReader(file))).Decode(&histories))
	for i := 0; i < len(histories); i += long.Count(1, 10) {
		h := histories[i]
		t.Run(h.Test, func(t *testing.T) {
			t.Parallel()
			for _, log := range h.Logs {
				replayBothWays(t, h, log)
			}
		})
	}
}

func replayBothWays(t *testing.T, h released.History, log released.Log) {
	old, raised := newReplayer(), newReplayer()
	defer old.close()
	defer raised.close()
	for _, m := range log.Moments {
		for _, place := range log.Ops[old.Log.Len():m.Length] {
			v := must(op.Verify(must(op.Parse(h.Ops[place]))))
			must(old.Ledger.Submit(v))
			must(raised.Ledger.Submit(v))
			must(0, raised.Ledger.Desk().StageRaise())
		}
		old.show()
		raised.show()
		if old.shown.Hash() != m.Hash {
			t.Errorf("after %d operations the state hash has changed", m.Length)
		}
		for _, read := range m.Reads {
			if got := read.Ask(old.shown); got != read.Answer {
				t.Errorf("after %d operations, %s gives %s, and gave %s", m.Length, read.SQL, got, read.Answer)
			}
			if got := read.Ask(raised.shown); got != read.Answer && h.Test != changedByTheRaise {
				t.Errorf("after %d operations and the raise, %s gives %s, and gave %s", m.Length, read.SQL, got, read.Answer)
			}
		}
	}
	must(0, old.Ledger.Desk().StageRaise())
	if old.show(); old.shown.Hash() != raised.shown.Hash() {
		t.Error("the state hash depends on when the raise has come")
	}
}

// A replayer is a replica that no node drives, and so is raised only when the test says so.
type replayer struct {
	*stored.Replica
	shown *stored.Snapshot
}

func newReplayer() *replayer {
	r, shown, err := stored.Open(disktest.New(), op.GenerateSigner(), stored.Options{})
	return &replayer{must(r, err), shown}
}

func (r *replayer) show() {
	r.shown.Release()
	unflushed := must(r.Show(must(r.Commit(time.UnixMilli(1)))))
	defer unflushed.Release()
	r.shown = must(r.Flush(unflushed))
}

func (r *replayer) close() {
	r.shown.Release()
	must(0, r.Close())
}
