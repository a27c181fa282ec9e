package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// More revoked keys have entered the old stock than one alternative of a cause can mention.
func TestBugManyRevokedKeysMakeARetypedRowInherit(t *testing.T) {
	knownbug.Expect(t, "many-keys-row-inherits")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 400)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.plantWaterAndRevoke(limit.CauseTerms)
	w.exec(w.hq, addWater, 5)
	w.want(`[["water" 5]]`, selectSupplies)
}

// More revoked keys have moved the old task than one alternative of a cause can mention.
func TestBugManyRevokedKeysMakeARetypedTaskInherit(t *testing.T) {
	knownbug.Expect(t, "many-keys-row-inherits")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.exec(w.hq, assignVera)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	const reopened = 6 // the depth of the gym's second insert
	planted := forgedMove("gym")
	planted[0].References = []op.Seen{op.MakeSeen(op.Dot{Tag: op.Anyone, Depth: reopened})}
	for range limit.CauseTerms {
		thief := w.forger("coordinator", "north")
		w.send(thief.Next(planted))
		w.revoke(thief.Key())
	}
	w.exec(w.hq, enterTask)
	w.want(`[]`, selectAssignments)
}
