package rows_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests hold that an insert goes with the parent in its primary key, even if a new row has taken that key.

// A volunteer who is offline enters stock at a shelter. It is closed and opened again, and the founder
// enters the same item there before hearing from her.
func TestAnUnseenInsertUnderAnOldParentIsNotAddedToTheNewRow(t *testing.T) {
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
func TestAnInsertUnderAnOldParentIsLeftOutWhicheverIsLater(t *testing.T) {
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

func TestAnInsertUnderAParentThatAThiefEndedCountsOnlyAfterTheRevocation(t *testing.T) {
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
func TestADeletedRowHoldsUpNoInsertUnderAnOldParent(t *testing.T) {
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

// A pallet points at its stock by a column.
func TestTheChildrenOfAnInsertUnderAnOldParentAreHidden(t *testing.T) {
	w, thief := stackAPalletInAGymThatAThiefReopened(t)
	w.want(`[]`, selectPallets)
	w.exec(w.hq, addPallet, 2)
	w.want(`[[2 0]]`, selectPallets)
	w.revoke(thief)
	w.want(`[[42 1]]`, selectPallets)
}

// A coordinator who is offline enters a task at a shelter. That is closed and opened again, and the founder
// enters a task with the same id there before hearing from her.
func TestAnUnseenTaskAtAnOldShelterGivesTheNewOneNoAssignments(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	carla := w.enrol("coordinator")
	w.exec(carla, enterTask)
	w.exec(carla, assignVera)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.carry(carla, w.hq)
	w.want(`[]`, selectAssignments)
}

// More revoked keys have entered the old stock than one alternative of a cause can mention.
func TestNoNumberOfRevokedKeysMakesARetypedRowInherit(t *testing.T) {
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
func TestNoNumberOfRevokedKeysMakesARetypedTaskInherit(t *testing.T) {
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

// More thieves delete the gym than a cause has alternatives. Nobody has heard of another's delete, and the honest one comes first.
func TestNoNumberOfThievesDeletesMakesARetypedRowInherit(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.exec(w.hq, assignVera)
	var closers []*tidewatch.DB
	for range 2 + limit.CauseAlternatives {
		closers = append(closers, w.enrol("coordinator"))
	}
	for _, closer := range closers {
		w.exec(closer, closeShelters)
		w.carry(closer, w.hq)
	}
	w.exec(w.hq, strings.ReplaceAll(enterGym, "gym", "hall"))
	w.exec(w.hq, strings.ReplaceAll(enterTask, "gym", "hall"))
	for _, thief := range closers[1:] {
		w.revoke(thief.Key())
	}
	w.want(`[[1 0]]`, `SELECT count(*), (SELECT count(*) FROM assignments) FROM tasks`)
}
