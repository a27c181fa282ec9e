package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// These tests ask that an insert goes with the parent in its primary key, even if a new row has taken that key.

// A volunteer who is offline enters stock at a shelter. It is closed and opened again, and the founder
// enters the same item there before hearing from her.
func TestBugAnUnseenInsertUnderAnOldParentIsAddedToTheNewRow(t *testing.T) {
	knownbug.Expect(t, "stale-insert-adds-up")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	vera := w.enrol("volunteer")
	w.exec(vera, addWater, 400)
	w.exec(w.hq, addWater, 7)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 5)
	w.carry(vera, w.hq)
	w.want(`[["water" 5]]`, selectSupplies)
}

// The founder has never held the old row, so nothing that it signs mentions that.
func TestBugAnInsertUnderAnOldParentIsAddedWhicheverIsLater(t *testing.T) {
	knownbug.Expect(t, "stale-insert-adds-up")
	for name, schema := range map[string]string{"flood": examples.Flood, "groups": examples.FloodGroups} {
		t.Run(name, func(t *testing.T) {
			w := newFloodTown(t, schema)
			w.exec(w.hq, enterGym)
			vera, sam := w.enrol("volunteer"), w.enrol("volunteer")
			w.exec(vera, addWater, 400)
			w.exec(vera, addWater, 30)
			w.exec(w.hq, closeShelters)
			w.exec(w.hq, enterGym)
			w.exec(w.hq, addWater, 5)
			w.exec(sam, addWater, 2000)
			w.carry(sam, w.hq)
			w.carry(vera, w.hq)
			w.want(`[["water" 5]]`, selectSupplies)
			w.carry(w.hq, vera)
			w.exec(vera, addWater, 1)
			WantRows(t, `[["water" 6]]`, must(vera.Query(t.Context(), selectSupplies)))
		})
	}
}

func TestBugAnInsertUnderAParentThatAThiefEndedCountsBeforeTheRevocation(t *testing.T) {
	knownbug.Expect(t, "stale-insert-adds-up")
	for name, reopen := range waysToReopenTheGym {
		t.Run(name, func(t *testing.T) {
			w, thief := stockAGymThatAThiefReopened(t, reopen)
			w.want(`[["water" 5]]`, selectSupplies)
			revocation := w.revoke(thief)
			w.want(`[["water" 405]]`, selectSupplies)
			must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
			w.want(`[["water" 5]]`, selectSupplies)
		})
	}
}

// The new row has been deleted again when the old one's insert arrives, which is later by the clock.
func TestBugADeletedRowHoldsUpAnInsertUnderAnOldParent(t *testing.T) {
	knownbug.Expect(t, "stale-insert-adds-up")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	vera := w.enrol("volunteer")
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 5)
	w.exec(w.hq, `DELETE FROM supplies`)
	w.exec(vera, addWater, 400)
	w.carry(vera, w.hq)
	w.want(`[]`, selectSupplies)
	w.want(`[["supplies"]]`, `SELECT table_name FROM tidewatch_hidden`)
}

// A pallet points at its stock by a column, so only the cause of its next insert can end its count.
func TestBugTheChildrenOfAnInsertUnderAnOldParentShow(t *testing.T) {
	knownbug.Expect(t, "stale-insert-adds-up")
	w, thief := stackAPalletInAGymThatAThiefReopened(t)
	w.want(`[]`, selectPallets)
	if t.Failed() {
		return // The old pallet shows, so its key is not free.
	}
	w.exec(w.hq, addPallet, 2)
	w.want(`[[2 0]]`, selectPallets)
	w.revoke(thief)
	w.want(`[[42 1]]`, selectPallets)
}
