package tidewatch_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// These tests hold that a key which is used again after an honest cascade inherits nothing, whatever thieves have done.

// A coordinator's delivery, and her closing of that shelter, are both cancelled by a thief when the founder records another.
func TestBugAThiefsRevocationMakesARetypedRowInherit(t *testing.T) {
	knownbug.Expect(t, "retyped-row-inherits")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	carla := w.enrol("coordinator")
	w.exec(carla, addWater, 400)
	w.exec(carla, closeShelters)
	w.exec(carla, enterGym)
	thief := w.enrol("lead")
	must(thief.Revoke(t.Context(), tidewatch.Revocation{Key: carla.Key(), KeepNone: true}))
	w.carry(thief, w.hq)
	w.carry(carla, w.hq)
	w.exec(w.hq, addWater, 5)
	w.revoke(thief.Key())
	w.want(`[["water" 5]]`, selectSupplies)
}

// An assignment names the generation of one thief, and another thief has deleted it when its task is typed in again.
func TestBugTwoThievesMakeARetypedRowInheritAChild(t *testing.T) {
	knownbug.Expect(t, "retyped-row-inherits")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	first, second := w.enrol("coordinator"), w.enrol("coordinator")
	w.exec(first, strings.Replace(enterTask, "INSERT", "REPLACE", 1))
	w.carry(first, w.hq)
	w.exec(w.hq, assignVera)
	w.revoke(first.Key())
	w.carry(w.hq, second)
	w.exec(second, `DELETE FROM assignments`)
	w.carry(second, w.hq)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.revoke(second.Key())
	w.want(`[]`, selectAssignments)
}

// A thief who is still live has set the old row's foreign key more often than a writer looks back.
func TestBugAThiefsManyMovesMakeARetypedRowInherit(t *testing.T) {
	knownbug.Expect(t, "retyped-row-inherits")
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.exec(w.hq, assignVera)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	thief := w.forger("coordinator", "north")
	w.sendMany(thief, 8, forgedMove("nowhere"))
	w.exec(w.hq, enterTask)
	w.revoke(thief.Key())
	w.want(`[]`, selectAssignments)
}
