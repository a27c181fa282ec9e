package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Five stolen keys plant an item at a shelter that has closed since. A writer takes so many authors for honest ones.
func TestBugFiveStolenKeysMakeConcurrentInsertsEndOneAnother(t *testing.T) {
	knownbug.Expect(t, "thiefs-company-fakes-cause")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	var thieves []*tidewatch.DB
	for range 5 {
		thieves = append(thieves, w.enrol("volunteer"))
	}
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	vera := w.enrol("volunteer")
	for _, thief := range thieves {
		w.exec(thief, addWater, 1)
		w.carry(thief, w.hq)
	}
	w.exec(vera, addWater, 500)
	w.exec(w.hq, addWater, 20)
	w.carry(vera, w.hq)
	for _, thief := range thieves {
		w.revoke(thief.Key())
	}
	w.want(`[["water" 520]]`, selectSupplies)
}

// One key does the same with a planted task that has 256 assignments.
func TestBugManyPlantedChildrenMakeConcurrentInsertsEndOneAnother(t *testing.T) {
	knownbug.Expect(t, "thiefs-company-fakes-cause")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	thief := w.enrol("coordinator")
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	carla := w.enrol("coordinator")
	w.exec(thief, enterTask)
	w.exec(thief, `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 256)
		INSERT INTO assignments (org, task, volunteer) SELECT 'north', 't', 'v' || i FROM n`)
	w.exec(carla, enterTask)
	w.exec(carla, assignVera)
	w.carry(thief, w.hq)
	w.exec(w.hq, enterTask)
	w.carry(carla, w.hq)
	w.revoke(thief.Key())
	w.want(`[["t" "vera"]]`, selectAssignments)
}
