package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A join is cut after the inviter has answered, and before anything has arrived. The replica is then
// started with discovery off, which "dials what was added through the API or by a ticket".
func TestBugACutJoinGoesOnWithoutDiscovery(t *testing.T) {
	knownbug.Expect(t, "cut-join-without-discovery")
	for name, off := range map[string]bool{"control": false, "no discovery": true} {
		t.Run(name, func(t *testing.T) {
			_, ticket := newInviter(t, t.TempDir())
			dir := t.TempDir()
			db := onLoopback(t, dir, tidewatch.Options{DB: ticket.DB, Offline: true})
			enrolment := must(db.Join(t.Context(), ticket))
			must(0, db.Close())
			db = onLoopback(t, dir, tidewatch.Options{NoDiscovery: off})
			if _, err := db.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: []tidewatch.ID{enrolment.Op}}); err != nil {
				t.Errorf("the inviter is serving, and is never dialled: %v", err)
			}
		})
	}
}
