package rows_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
)

// These tests hold that revoking a thief who deleted a parent, and used its key again, restores what was entered under the old one.
// What shows before the revocation is the subject of stale_inserts_test.go.

var waysToReopenTheGym = map[string][]string{
	"a delete":  {closeShelters, enterGym},
	"a REPLACE": {strings.Replace(enterGym, "INSERT", "REPLACE", 1)},
}

// stockAGymThatAThiefReopened has a volunteer enter 400 bottles at the old gym, and the founder 5 at the thief's.
func stockAGymThatAThiefReopened(t *testing.T, reopen []string) (*floodTown, tidewatch.Key) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	vera, thief := w.enrol("volunteer"), w.enrol("coordinator")
	w.exec(vera, addWater, 400)
	for _, sql := range reopen {
		w.exec(thief, sql)
	}
	w.carry(thief, w.hq)
	w.exec(w.hq, addWater, 5)
	w.carry(vera, w.hq)
	return w, thief.Key()
}

func TestRevokingAThiefWhoReopenedAParentRestoresTheCountsUnderIt(t *testing.T) {
	for name, reopen := range waysToReopenTheGym {
		t.Run(name, func(t *testing.T) {
			w, thief := stockAGymThatAThiefReopened(t, reopen)
			before := fmt.Sprint(must(w.hq.Query(t.Context(), selectSupplies)).Rows)
			revocation := w.revoke(thief)
			w.want(`[["water" 405]]`, selectSupplies)
			must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
			w.want(before, selectSupplies)
		})
	}
}

const (
	addPallet     = `INSERT INTO pallets VALUES (1, 'north', 'north', 'gym', 'water', ?)`
	selectPallets = `SELECT crates, (SELECT count(*) FROM labels) FROM pallets`
)

// stackAPalletInAGymThatAThiefReopened has the founder enter water at the thief's gym. A volunteer enters water
// at the old one, with a labelled pallet of 40 crates, and the founder hears of that after the steps in meanwhile.
func stackAPalletInAGymThatAThiefReopened(t *testing.T, meanwhile ...func(*floodTown)) (*floodTown, tidewatch.Key) {
	w := newFloodTown(t, examples.Flood+`
		CREATE TABLE pallets (id INTEGER PRIMARY KEY, org TEXT, shelter_org TEXT, shelter TEXT, item TEXT, crates COUNTER NOT NULL DEFAULT 0,
			FOREIGN KEY (org, shelter_org, shelter, item) REFERENCES supplies ON DELETE CASCADE);
		CREATE TABLE labels (pallet INTEGER NOT NULL PRIMARY KEY REFERENCES pallets ON DELETE CASCADE);
		CREATE POLICY stack ON pallets USING (has_role('volunteer'));
		CREATE POLICY stick ON labels USING (has_role('volunteer'));`)
	w.exec(w.hq, enterGym)
	vera, thief := w.enrol("volunteer"), w.enrol("coordinator")
	w.exec(thief, closeShelters)
	w.exec(thief, enterGym)
	w.carry(thief, w.hq)
	w.exec(w.hq, addWater, 5)
	w.exec(vera, addWater, 400)
	w.exec(vera, addPallet, 40)
	w.exec(vera, `INSERT INTO labels VALUES (1)`)
	for _, step := range meanwhile {
		step(w)
	}
	w.carry(vera, w.hq)
	return w, thief.Key()
}

func TestRevokingAThiefWhoReopenedAParentRestoresTheChildrenUnderIt(t *testing.T) {
	t.Run("the founder adds crates before hearing of the pallet", func(t *testing.T) {
		w, thief := stackAPalletInAGymThatAThiefReopened(t, func(w *floodTown) { w.exec(w.hq, addPallet, 2) })
		w.revoke(thief)
		w.want(`[[42 1]]`, selectPallets)
	})
	t.Run("the founder adds crates after hearing of it", func(t *testing.T) {
		w, thief := stackAPalletInAGymThatAThiefReopened(t)
		// An upsert adds them whether or not the old pallet shows.
		w.exec(w.hq, addPallet+` ON CONFLICT DO UPDATE SET crates = crates + excluded.crates`, 2)
		w.revoke(thief)
		w.want(`[[42 1]]`, selectPallets)
	})
}
