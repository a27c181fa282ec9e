package node

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const riuwSchema = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE notes (id TEXT NOT NULL, body BLOB, n COUNTER NOT NULL DEFAULT 0, PRIMARY KEY (id));
CREATE POLICY anything ON notes FOR ALL USING (has_role('clerk', id));`

func riuwFound(t *testing.T) *host {
	t.Parallel()
	fs, signer := disktest.New(), op.GenerateSigner()
	must(replica.Found(fs, signer, op.Genesis{Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: riuwSchema}, time.Now()))
	return startHost(t, fs, Config{Signer: signer})
}

func riuwRun(h *host, requestID, sql string) (replica.Result, error) {
	return h.Execute(h.ctx(), []sandbox.Statement{{SQL: sql}}, nil, requestID)
}

// The log is cut at damage to an earlier operation, so the request's own operation waits in the salvage
// file until a peer is back. The folder's file of request ids is sound, and still has the request.
func TestBugARetryDuringARepairDoesNotWriteTwice(t *testing.T) {
	knownbug.Expect(t, "retry-ignores-unfound-witness")
	for name, damaged := range map[string]bool{"control": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			a := riuwFound(t)
			b := a.enrol()
			b.wantNotes("rot-goes-here", *must(riuwRun(a, "", `INSERT INTO notes (id) VALUES ('rot-goes-here')`)).Op)
			must(riuwRun(b, "", `INSERT INTO notes (id) VALUES ('x')`))
			const add = `INSERT INTO notes (id, n) VALUES ('cots', 5) ON CONFLICT DO UPDATE SET n = n + 5`
			must(0, a.Pause())
			must(riuwRun(b, "request 1", add)) // The client does not get this answer.
			b.Close()
			if damaged {
				b.fs.Flip(logFile, int64(bytes.Index(must(disk.ReadFile(b.fs, logFile)), []byte("rot-goes-here"))), 0)
			}

			b.Node = must(b.Restart())
			must(0, b.WaitReady(b.ctx())) // it gives up on a
			_, err := riuwRun(b, "request 1", add)
			t.Log("the retry gave", err)

			must(0, a.Resume())
			b.eventually("the repair ends", func() bool { return b.synced() && !must(replica.NeedsRepair(b.fs)) })
			rows := must(b.Query(b.ctx(), Query{Statement: sandbox.Statement{SQL: `SELECT n FROM notes WHERE id = 'cots'`}}))
			if n := rows.Rows[0][0].Int(); n != 5 {
				t.Errorf("one request added 5, and the counter is %d", n)
			}
		})
	}
}

// A lookup in a damaged index finds nothing. That must not be taken for "this request has not been answered".
func TestBugARetryIsNotRefusedBecauseAnIndexIsDamaged(t *testing.T) {
	knownbug.Expect(t, "retry-ignores-unfound-witness")
	a := riuwFound(t)
	const insert = `INSERT INTO notes (id) VALUES ('a')`
	first := must(riuwRun(a, "request 1", insert))
	a.Node = must(a.Restart())
	for _, name := range must(a.fs.List()) {
		if strings.HasPrefix(name, "ops.ids.") {
			a.fs.Flip(name, 3, 0)
		}
	}
	again, err := riuwRun(a, "request 1", insert)
	isFirstAnswer := err == nil && *again.Op == *first.Op
	if !isFirstAnswer && !errors.Is(err, ErrStopped) && !errors.Is(err, ErrCatchingUp) {
		t.Errorf("the retry of a write that is saved was told: %v", err)
	}
}
