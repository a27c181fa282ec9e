package calls_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func isLeaf(db *tidewatch.DB) bool {
	return slices.ContainsFunc(db.Metrics(), func(m tidewatch.Metric) bool { return m.Name == "sync_leaf" && m.Value == 1 })
}

func TestADeviceSparesItselfWhileAnyConditionHolds(t *testing.T) {
	db, _ := FoundPantry(t)
	must(0, db.SetMetered(true))
	must(0, db.SetBatteryLow(true))
	must(0, db.SetMetered(false))
	if s := must(db.Status()); s.Metered || !s.BatteryLow || !isLeaf(db) {
		t.Errorf("metered %t, battery low %t, leaf %t", s.Metered, s.BatteryLow, isLeaf(db))
	}
	must(0, db.SetBatteryLow(false))
	if isLeaf(db) {
		t.Error("it is still a leaf")
	}
}
