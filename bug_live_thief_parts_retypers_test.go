package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Two devices enter again a row that an honest cascade removed. Only one has heard of a thief's live
// write to that row, so they take different generations, and the later insert ends the earlier.
func TestBugALiveThiefMakesConcurrentInsertsEndOneAnother(t *testing.T) {
	knownbug.Expect(t, "live-thief-parts-retypers")
	w := newFloodTown(t, examples.Flood)
	vera, thief := w.hiddenStockWithAThiefsGeneration()
	w.exec(vera, addWater, 500)
	w.exec(w.hq, addWater, 20)
	w.carry(vera, w.hq)
	w.revoke(thief)
	w.want(`[["water" 520]]`, selectSupplies)
}

// The same needs no thief, if one of the two devices has never had the old row.
func TestBugAnInsertAfterACascadeEndsThatOfADeviceWhichLacksTheOldRow(t *testing.T) {
	knownbug.Expect(t, "live-thief-parts-retypers")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	sam, vera := w.enrol("volunteer"), w.enrol("volunteer")
	w.exec(sam, addWater, 0)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.carry(w.hq, vera)
	w.carry(sam, w.hq)
	w.exec(vera, addWater, 500)
	w.exec(w.hq, addWater, 20)
	w.carry(vera, w.hq)
	w.want(`[["water" 520]]`, selectSupplies)
}
