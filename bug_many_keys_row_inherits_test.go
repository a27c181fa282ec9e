package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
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
