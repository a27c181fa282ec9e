package tidewatch_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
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
			wantRows(t, `[["water" 6]]`, must(vera.Query(t.Context(), selectSupplies)))
		})
	}
}

func TestBugAnInsertUnderAParentThatAThiefEndedCountsBeforeTheRevocation(t *testing.T) {
	knownbug.Expect(t, "stale-insert-adds-up")
	for name, reopen := range map[string][]string{
		"a delete":  {closeShelters, enterGym},
		"a REPLACE": {strings.Replace(enterGym, "INSERT", "REPLACE", 1)},
	} {
		t.Run(name, func(t *testing.T) {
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
			w.want(`[["water" 5]]`, selectSupplies)
			revocation := w.revoke(thief.Key())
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
	const addPallet = `INSERT INTO pallets VALUES (1, 'north', 'north', 'gym', 'water', ?)`
	w := newFloodTown(t, examples.Flood+`
		CREATE TABLE pallets (id INTEGER PRIMARY KEY, org TEXT, shelter_org TEXT, shelter TEXT, item TEXT, crates COUNTER NOT NULL DEFAULT 0,
			FOREIGN KEY (org, shelter_org, shelter, item) REFERENCES supplies ON DELETE CASCADE);
		CREATE TABLE labels (pallet INTEGER NOT NULL PRIMARY KEY REFERENCES pallets ON DELETE CASCADE);
		CREATE POLICY stack ON pallets USING (has_role('volunteer'));
		CREATE POLICY stick ON labels USING (has_role('volunteer'));`)
	const selectPallets = `SELECT crates, (SELECT count(*) FROM labels) FROM pallets`
	w.exec(w.hq, enterGym)
	vera, thief := w.enrol("volunteer"), w.enrol("coordinator")
	w.exec(thief, closeShelters)
	w.exec(thief, enterGym)
	w.carry(thief, w.hq)
	w.exec(w.hq, addWater, 5)
	w.exec(vera, addWater, 400)
	w.exec(vera, addPallet, 40)
	w.exec(vera, `INSERT INTO labels VALUES (1)`)
	w.carry(vera, w.hq)
	w.want(`[]`, selectPallets)
	w.exec(w.hq, addPallet, 2)
	w.want(`[[2 0]]`, selectPallets)
	w.revoke(thief.Key())
	w.want(`[[42 1]]`, selectPallets)
}
