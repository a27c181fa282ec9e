package ledger_test

import (
	"runtime"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// withManyGrants is a replica at which a lead has made that many operations full of grants.
func withManyGrants(t *testing.T, operations int) (*group, *ledgertest.Replica) {
	g := newGroup()
	for range operations {
		g.add(g.lead.Next(slices.Repeat(grant("lead", "observer", "a"), limit.Grants)))
	}
	return g, g.replica(t)
}

// A start should not read every live grant. The work is counted in bytes read from the log.
func TestBugAStartReadsNoMoreForMoreGrants(t *testing.T) {
	knownbug.Expect(t, "many-grants")
	bytesRead := func(operations int) int64 {
		_, r := withManyGrants(t, operations)
		r.Restart()
		_, fs := coldLedger(t, r)
		m := &meter{FS: fs.Crash(nil)}
		log := must(oplog.Open(m, oplog.Options{Inline: true, RecentBytes: 1}))
		defer log.Close()
		m.bytes = 0
		must(ledger.Open(log, op.ID{}))
		return m.bytes
	}
	if few, many := bytesRead(2), bytesRead(20); many > 3*few {
		t.Errorf("a start reads %d bytes with 8,192 grants, and %d with ten times as many", few, many)
	}
}

// No write is saved during the step that saves a revocation, so that step should not unmake every grant.
// The work is counted in allocated bytes.
func TestBugSavingARevocationTakesNoMoreForMoreGrants(t *testing.T) {
	knownbug.Expect(t, "many-grants")
	allocated := func(operations int) uint64 {
		g, r := withManyGrants(t, operations)
		revocation := g.founder.Revoke(g.lead)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		r.Add(revocation)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := allocated(2), allocated(20); many > 3*few {
		t.Errorf("saving it allocates %d bytes with 8,192 grants, and %d with ten times as many", few, many)
	}
}
