package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Each read that a start makes fails in turn, once. The start may fail, but must not panic: a repair is a start,
// within the app's process, and comes just when the disk is failing.
func TestBugAFailedReadAtTheStartIsAnErrorAndNoPanic(t *testing.T) {
	knownbug.Expect(t, "start-fails-on-damage")
	a := foundHost(t)
	for i := range 300 {
		if i%50 == 0 {
			must(a.Do(a.ctx(), replica.Action{Grants: []replica.Grant{{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: "*"}}}))
		}
		a.note(fmt.Sprint(i))
	}
	must(0, a.Close())

	startFailing := func(nth int) (reached bool) {
		fs, reads, name := a.fs.Kill(), 0, ""
		fs.SetHook(func(c disktest.Call) error {
			if c.Kind != disktest.Read || reached {
				return nil
			}
			if reads++; reads < nth {
				return nil
			}
			reached, name = true, c.Name
			return disktest.ErrInjected
		})
		defer func() {
			if r := recover(); r != nil {
				t.Errorf("read %d, of %s, failed, and the start panicked: %v", nth, name, r)
			}
		}()
		r, snapshot, err := replica.Open(fs, a.config.Signer, replica.Options{Follower: true})
		if err == nil {
			snapshot.Release()
			r.Close()
		}
		return reached
	}
	for nth := 1; nth < 500 && startFailing(nth); nth++ {
	}
}

// A log that is too large to be checked whole at the start has one decayed bit, in its genesis or in a grant.
// The first start must repair it, as it does a small log.
func TestBugTheFirstStartRepairsALargeLogWithADamagedGrantOrGenesis(t *testing.T) {
	knownbug.Expect(t, "start-fails-on-damage")
	a := foundHost(t)
	const rowBytes = 60_000
	for i := range limit.LogCheckBytes/rowBytes + 50 {
		if i%150 == 0 {
			must(a.Do(a.ctx(), replica.Action{Grants: []replica.Grant{{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: fmt.Sprint("scope", i)}}}))
		}
		must(a.Execute(a.ctx(), []sandbox.Statement{{SQL: fmt.Sprintf(`INSERT INTO notes VALUES (%d, zeroblob(%d))`, i, rowBytes)}}, nil, ""))
	}
	must(0, a.Close())

	log := must(disk.ReadFile(a.fs, logFile))
	for _, text := range []string{"CREATE ROLE", "scope150"} {
		func() {
			defer func() {
				if r := recover(); r != nil {
					t.Errorf("with damage at %q, the start panicked: %v", text, r)
				}
			}()
			fs := a.fs.Kill()
			fs.Flip(logFile, int64(bytes.Index(log, []byte(text))), 2)
			n, err := Start(Config{Folder: fs, Signer: a.config.Signer, Offline: true, Logger: slog.New(slog.DiscardHandler)})
			if err != nil {
				t.Errorf("with damage at %q, the start failed: %v", text, err)
				return
			}
			n.Close()
		}()
	}
}
