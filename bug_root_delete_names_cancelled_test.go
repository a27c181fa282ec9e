package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Only a group's history descends from a thief's cancelled writes, until the founder deletes a shelter.
func TestBugADeleteInTheRootBuildsOnCancelledWork(t *testing.T) {
	knownbug.Expect(t, "root-delete-names-cancelled")
	w := newFloodTown(t, examples.FloodGroups)
	w.carry(w.deepReference(), w.hq)
	south := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true}))
	defer south.Close()
	must(w.hq.Grant(t.Context(), tidewatch.Grant{Key: south.Key(), Role: "coordinator", Scope: "south"}))
	w.carry(w.hq, south)
	before := must(south.Status()).Cancelled
	w.exec(w.hq, closeShelters)
	w.carry(w.hq, south)
	if after := must(south.Status()).Cancelled; after != before {
		t.Errorf("a device of another group held %d cancelled operations before the delete, and holds %d now", before, after)
	}
}
