package tidewatch_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Only a group's history descends from a thief's cancelled writes, until the founder deletes a shelter.
func TestBugADeleteInTheRootBuildsOnCancelledWork(t *testing.T) {
	knownbug.Expect(t, "root-delete-names-cancelled")
	w := newFloodTown(t, examples.FloodGroups)
	w.carry(w.deepReference(), w.hq)
	w.exec(w.hq, closeShelters)

	var file bytes.Buffer
	must(0, w.hq.Export(t.Context(), &file, tidewatch.Holdings{}))
	authors := map[op.ID]op.Key{}
	var deletesParents []op.ID
	in := opfile.NewReader(&file)
	for o, err := in.Next(); err == nil; o, err = in.Next() {
		authors[o.ID], deletesParents = o.Author, o.Parents
	}
	for _, parent := range deletesParents {
		if authors[parent] != w.hq.Key() { // Only the founder and the thief have written in the root.
			t.Errorf("the delete names %s, which is the revoked thief's", parent)
		}
	}
}
