package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The restored folder gets the first write back from the hub, but not its request id.
func TestBugARetryAfterARestoreWritesAgain(t *testing.T) {
	knownbug.Expect(t, "restore-forgets-request-ids")
	hub, device, restore := aDeviceWithABackup(t)
	tx := tidewatch.Transaction{RequestID: "once", Statements: []tidewatch.Statement{{SQL: `UPDATE t SET a = coalesce(a, '') || 'x'`}}}
	must(device.Write(t.Context(), tx))
	carry(t, device, hub)
	restored := restore()
	must(restored.Write(t.Context(), tx))
	if got := must(restored.Query(t.Context(), `SELECT a FROM t`)).Rows[0][0].Text(); got != "x" {
		t.Errorf("one x was appended, and the row has %v", got)
	}
}
