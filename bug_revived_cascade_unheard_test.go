package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A retyped row leaves an addition out only once the delete in its cause is revived.
func TestBugAWriterDoesNotHearThatARevivedCascadeHasLeftItsAdditionOut(t *testing.T) {
	knownbug.Expect(t, "revived-cascade-unheard")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 7)
	vera, carla := w.enrol("volunteer"), w.enrol("coordinator")
	w.exec(vera, addWater, 500)
	w.exec(carla, closeShelters)
	w.carry(carla, w.hq)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 20)
	revocation := w.revoke(carla.Key())
	w.carry(w.hq, vera)
	wantRows(t, `[["water" 527]]`, must(vera.Query(t.Context(), selectSupplies)))
	position := must(vera.Status()).Position
	must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
	w.carry(w.hq, vera)
	wantRows(t, `[["water" 20]]`, must(vera.Query(t.Context(), selectSupplies)))
	if told := overwrites(t, vera, position); len(told) != 1 {
		t.Errorf("she is told of %d deliveries, and has lost 1", len(told))
	}
}
