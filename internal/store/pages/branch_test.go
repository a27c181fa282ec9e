package pages

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestAnAdoptedBranchUndoesTheWriter(t *testing.T) {
	fs := disktest.New()
	s := open(t, fs)
	origin := commit(t, s, "%s", fill(2000))
	branch, err := s.Branch(origin)
	must(t, err)
	origin.Release()
	// Both change the schema once, so their cookies agree.
	must(t, branch.Exec(`CREATE TABLE chosen (x); UPDATE t SET v = 1 WHERE k < 100`))
	want, err := text(branch.Conn, digest)
	must(t, err)
	undone := commit(t, s, `CREATE TABLE undone (x); UPDATE t SET v = 2; INSERT INTO t SELECT k+2000, v, pad FROM t`)
	must(t, s.Checkpoint(undone))
	reader := connect(t, s)
	before := ask(t, reader, undone, digest)

	s.Adopt(branch)
	adopted := commit(t, s, `INSERT INTO chosen VALUES (7)`)
	for sql, want := range map[string]string{digest: want, `SELECT x FROM chosen`: "7", `PRAGMA integrity_check`: "ok"} {
		if got := ask(t, reader, adopted, sql); got != want {
			t.Errorf("%s gives %q, want %q", sql, got, want)
		}
	}
	if got := ask(t, reader, undone, digest); got != before {
		t.Errorf("the writer's last snapshot changed from %q to %q", before, got)
	}
	undone.Release()
	must(t, s.Checkpoint(adopted))
	again := open(t, fs.Crash(rand.New(rand.NewPCG(1, 2))))
	if got := ask(t, connect(t, again), again.Publish(), digest); got != want {
		t.Errorf("after a crash it has %q, want %q", got, want)
	}
}

func TestABranchLeavesLittleForAnyOneSync(t *testing.T) {
	fs := disktest.New()
	s := open(t, fs)
	origin := commit(t, s, "%s", fill(1))
	defer origin.Release()
	branch, err := s.Branch(origin)
	must(t, err)
	defer branch.Close()
	var unsynced, most atomic.Int64
	fs.SetHook(func(c disktest.Call) error {
		switch c.Kind {
		case disktest.Write:
			unsynced.Add(Size)
		case disktest.Sync:
			most.Store(max(most.Load(), unsynced.Swap(0)))
		}
		return nil
	})
	must(t, branch.Exec(`CREATE TABLE large AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 640) SELECT randomblob(100000) FROM n`))
	must(t, s.WriteOut(branch))
	if most.Load() > 2*limit.BranchSyncBytes {
		t.Errorf("one sync had %d MB to write", most.Load()>>20)
	}
}

func TestNoCheckpointPassesWithPagesThatAFailedSyncHasLost(t *testing.T) {
	fs := disktest.New()
	s := open(t, fs)
	origin := commit(t, s, "%s", fill(1))
	defer origin.Release()
	must(t, s.Checkpoint(origin))
	branch, err := s.Branch(origin)
	must(t, err)
	must(t, branch.Exec(`UPDATE t SET v = 7, pad = randomblob(length(pad))`))
	fs.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Sync {
			return errors.New("the disk has failed")
		}
		return nil
	})
	if s.WriteOut(branch) == nil {
		t.Fatal("the sync has not failed")
	}
	fs.SetHook(nil)
	must(t, s.slots.file.Uncache())
	s.Adopt(branch)
	adopted := s.Publish()
	defer adopted.Release()
	if err := s.Checkpoint(adopted); !errors.Is(err, ErrDamaged) {
		t.Errorf("the checkpoint gives %v", err)
	}
}
