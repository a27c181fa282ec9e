package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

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
