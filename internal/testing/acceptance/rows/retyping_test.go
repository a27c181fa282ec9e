package rows_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// These tests hold that a key which is used again inherits nothing, and that concurrent inserts of it
// lose nothing, whatever thieves have done.

// Two devices enter again a row that an honest cascade removed. Only one has heard of a thief's live write to that row.
func TestConcurrentInsertsAfterACascadeAddUpWhoeverHoldsAThiefsLiveWrite(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	vera, thief := w.hiddenStockThatAThiefReplaced()
	w.exec(vera, addWater, 500)
	w.exec(w.hq, addWater, 20)
	w.carry(vera, w.hq)
	w.revoke(thief)
	w.want(`[["water" 520]]`, selectSupplies)
}

// There is no thief here, but one of the two devices has never had the old row.
func TestAnInsertAfterACascadeAddsToThatOfADeviceWhichLacksTheOldRow(t *testing.T) {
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

// Five stolen keys plant an item at a shelter that has closed since.
func TestConcurrentInsertsAddUpHoweverManyKeysPlantedTheRow(t *testing.T) {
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

// One key plants a task that has 256 assignments.
func TestConcurrentInsertsKeepTheirChildrenHoweverManyAThiefPlanted(t *testing.T) {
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

// A coordinator's delivery, and her closing of that shelter, are both cancelled by a thief when the founder records another.
func TestARetypedRowInheritsNoCountsThatAThiefHadCancelled(t *testing.T) {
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

// An assignment is made to a task that one thief has replaced, and another thief has deleted it when its task is typed in again.
func TestARetypedRowInheritsNoChildThatTwoThievesHadHidden(t *testing.T) {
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

// A thief who is still live has set the old row's foreign key many times.
func TestARetypedRowInheritsNoChildHoweverOftenAThiefMovedIt(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.exec(w.hq, assignVera)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	thief := w.forger("coordinator", "north")
	w.sendMany(thief, 300, forgedMove("nowhere"))
	w.exec(w.hq, enterTask)
	w.revoke(thief.Key())
	w.want(`[]`, selectAssignments)
}

// A shelter goes with the revocation of whoever entered it, and somebody uses its key for another.
func TestAKeyWhoseOnlyInsertWasCancelledInheritsNothing(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	thief := w.enrol("coordinator")
	w.exec(thief, enterGym)
	w.carry(thief, w.hq)
	w.exec(w.hq, countIn, 190)
	w.exec(w.hq, addWater, 40)
	revocation := w.revoke(thief.Key())
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Another gym', 51, 2, 30)`)
	w.want(`[]`, selectSupplies)
	w.exec(w.hq, addWater, 5)
	w.want(`[[0 5]]`, `SELECT occupancy, quantity FROM shelters, supplies`)
	must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
	w.want(`[[190 45]]`, `SELECT occupancy, quantity FROM shelters, supplies`)
}

// The child names a thief's insert, which is deeper than a delete whose writer holds neither.
func TestADeleteEndsAChildThatItsWriterHasNotSeen(t *testing.T) {
	w := newFloodTown(t, examples.FloodGroups)
	vera := w.deepReference()
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.carry(vera, w.hq)
	w.want(`[]`, selectSupplies)
}

// Only a group's history descends from a thief's cancelled writes when the founder deletes a shelter.
func TestADeleteInTheRootBuildsOnNoCancelledWork(t *testing.T) {
	w := newFloodTown(t, examples.FloodGroups)
	w.carry(w.deepReference(), w.hq)
	w.exec(w.hq, closeShelters)

	var file bytes.Buffer
	must(0, w.hq.Export(t.Context(), &file, tidewatch.Holdings{}))
	authors := map[op.ID]op.Key{}
	var deletesParents []op.ID
	in := opfile.NewReader(&file)
	for o, err := in.Next(); err == nil; o, err = in.Next() {
		authors[o.ID], deletesParents = o.Author, o.Parents
	}
	for _, parent := range deletesParents {
		if authors[parent] != w.hq.Key() { // Only the founder and the thief have written in the root.
			t.Errorf("the delete names %s, which is the revoked thief's", parent)
		}
	}
}

// Stocked shelters have been deleted one by one, and are loaded again. So are their supplies, in one transaction.
func TestOneTransactionMayHaveManyCauses(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.emptiedOneByOne(900)
	w.exec(w.hq, loadShelters, 900)
	if _, err := w.hq.Exec(t.Context(), loadSupplies, 1); err != nil {
		t.Fatal(err)
	}
	w.want(`[[900 900]]`, `SELECT count(*), sum(quantity) FROM supplies`)
}

// A thief enters the stock, which the founder replaces before the thief deletes it.
func TestACountThatReplacedAThiefsComesBackWithARetypedRow(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	thief := w.enrol("coordinator")
	w.exec(thief, addWater, 1)
	w.carry(thief, w.hq)
	must(w.hq.Write(t.Context(), TransactionOf(`REPLACE INTO supplies VALUES ('north', 'north', 'gym', 'water', 1, ''); UPDATE supplies SET quantity = recount(40)`)))
	w.carry(w.hq, thief)
	w.exec(thief, `DELETE FROM supplies`)
	w.carry(thief, w.hq)
	w.exec(w.hq, addWater, 5)
	w.revoke(thief.Key())
	w.want(`[["water" 45]]`, selectSupplies)
}

// A thief cancels a volunteer's delivery for a while, and revoked keys have entered the same stock.
func TestNoNumberOfThievesMakesARetypedRowEndADelivery(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 7)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	vera, thief := w.enrol("volunteer"), w.enrol("lead")
	w.exec(vera, addWater, 500)
	w.plantWaterAndRevoke(20)
	must(thief.Revoke(t.Context(), tidewatch.Revocation{Key: vera.Key(), KeepNone: true}))
	w.carry(thief, w.hq)
	w.carry(vera, w.hq)
	w.exec(w.hq, addWater, 20)
	w.want(`[["water" 20]]`, selectSupplies)
	w.revoke(thief.Key())
	w.want(`[["water" 520]]`, selectSupplies)
}

// plantWaterAndRevoke has many keys each enter the stock of the gym that is open now, and then revokes them.
func (w *floodTown) plantWaterAndRevoke(keys int) {
	const reopened = 5 // the depth of the gym's second insert
	planted := forgedSupplies("north", "water")
	planted[0].References = []op.Seen{op.MakeSeen(op.Dot{Tag: op.Anyone, Depth: reopened})}
	for range keys {
		thief := w.forger("volunteer", "north")
		w.send(thief.Next(planted))
		w.revoke(thief.Key())
	}
}

// A cause may mention an operation that comes later, as a leftover does once a revocation is withdrawn.
func TestAWriterHearsThatACauseHoldsOnceItsOperationHasCome(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 7)
	retyper, other := w.forger("volunteer", "north"), w.forger("volunteer", "north")
	w.exec(w.hq, `UPDATE supplies SET quantity = quantity + 500`)
	w.upgradeFromRules1(retyper, other)
	mistaken := w.enrol("volunteer")
	awaited, again := other.Next(op.Merge{}), forgedSupplies("north", "water")
	again[0].Entry, again[0].Ends, again[0].Cause = op.Again, everything, op.Cause{{{Op: awaited.Op().ID}}}
	retyper.Time += 60_000
	w.send(retyper.Next(again))
	revocation := w.revoke(mistaken.Key())
	w.want(`[["water" 507]]`, selectSupplies)
	position := must(w.hq.Status()).Position
	must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
	withdrawn := must(w.hq.Status()).Position
	w.send(awaited)
	w.want(`[["water" 0]]`, selectSupplies)
	for _, after := range []int64{position, withdrawn} {
		if told := overwrites(t, w.hq, after); len(told) != 1 {
			t.Errorf("after %d the founder is told of %d deliveries, and has lost 1 that the retyper had not seen", after, len(told))
		}
	}
}

// Each of two thieves' deletes of the shelter would hide the task, under the reference that one of them gave it.
func TestTwoThievesDeletesCrowdNoHonestCascadeOutOfACause(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.exec(w.hq, assignVera)
	w.exec(w.hq, closeShelters)
	thieves := []*tidewatch.DB{w.enrol("coordinator"), w.enrol("coordinator")}
	for _, thief := range thieves {
		w.carry(w.hq, thief)
		w.exec(thief, enterGym)
		w.exec(thief, enterTask)
		for range 9 {
			w.exec(thief, closeShelters)
			w.exec(thief, enterGym)
		}
		w.exec(thief, closeShelters)
		w.carry(thief, w.hq)
	}
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	for _, thief := range thieves {
		w.revoke(thief.Key())
	}
	w.want(`[]`, selectAssignments)
}

// A thief pads its cause with honest operations, in the hope that an honest cause which takes it over leaves the thief's own out.
func TestAThiefsPaddedCauseEndsNoCountsForGood(t *testing.T) {
	const addHours = `INSERT INTO shifts VALUES ('north', 't', ?1) ON CONFLICT DO UPDATE SET hours = hours + ?1`
	w := newFloodTown(t, examples.Flood+`
		CREATE TABLE shifts (org TEXT NOT NULL, task TEXT NOT NULL, hours COUNTER NOT NULL DEFAULT 0,
			PRIMARY KEY (org, task), FOREIGN KEY (org, task) REFERENCES tasks (org, id) ON DELETE CASCADE);`)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.exec(w.hq, addHours, 400)
	var padding []op.Term
	for range 20 {
		padding = append(padding, op.Term{Op: *must(w.hq.Exec(t.Context(), countIn, 1)).Op})
	}
	thief := w.forger("coordinator", "north")
	old := w.upgradeFromRules1(thief)
	for i := range padding {
		padding[i].Op = old.ID(padding[i].Op)
	}
	thief.Time += 500
	again := ledgertest.Shelter("north", "gym")
	again[0].Entry, again[0].Ends, again[0].Cause = op.Again, everything, op.Cause{padding}
	w.send(thief.Next(again))
	w.exec(w.hq, enterTask)
	w.exec(w.hq, addHours, 5)
	w.want(`[[5]]`, `SELECT hours FROM shifts`)
	w.revoke(thief.Key())
	w.want(`[[405]]`, `SELECT hours FROM shifts`)
}

// Two honest writes are concurrent, and the earlier one removes a row only because it follows a thief's clock.
func TestARowThatOnlyAThiefsClockRemovedComesBackWhenRetyped(t *testing.T) {
	t.Run("a delete", func(t *testing.T) {
		w := newFloodTown(t, examples.Flood)
		w.exec(w.hq, enterGym)
		carla, thief := w.enrol("coordinator"), w.forger("volunteer", "north")
		thief.Time += time.Hour.Milliseconds()
		w.send(thief.Next(ledgertest.Report("north", "gym", 0)))
		w.exec(w.hq, closeShelters)
		w.exec(carla, closeShelters)
		w.exec(carla, enterGym)
		w.exec(carla, addWater, 400)
		w.carry(carla, w.hq)
		w.exec(w.hq, enterGym)
		w.exec(w.hq, addWater, 5)
		w.want(`[["water" 5]]`, selectSupplies)
		w.revoke(thief.Key())
		w.want(`[["water" 405]]`, selectSupplies)
	})
	t.Run("a move", func(t *testing.T) {
		w := newFloodTown(t, examples.Flood)
		for _, shelter := range []string{"gym", "hall", "school"} {
			w.exec(w.hq, strings.Replace(enterGym, "gym", shelter, 1))
		}
		w.exec(w.hq, enterTask)
		w.exec(w.hq, assignVera)
		carla, thief := w.enrol("coordinator"), w.forger("coordinator", "north")
		thief.Time += time.Hour.Milliseconds()
		retitle := forgedMove("")
		retitle[0].Sets = []op.Set{{Column: 2, Value: op.Text("Sand")}}
		w.send(thief.Next(retitle))
		w.exec(w.hq, `UPDATE tasks SET shelter = 'hall'`)
		w.exec(carla, `UPDATE tasks SET shelter = 'school'`)
		w.carry(carla, w.hq)
		w.exec(w.hq, `DELETE FROM shelters WHERE id = 'hall'`)
		w.exec(w.hq, enterTask)
		w.want(`[]`, selectAssignments)
		w.revoke(thief.Key())
		w.want(`[["t" "vera"]]`, selectAssignments)
	})
}

// The delete follows a thief's clock, and would have ended the shelter without that.
func TestARetypedRowInheritsNothingThoughItsCascadeFollowedAThiefsClock(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	thief := w.forger("coordinator", "north")
	thief.Time += time.Hour.Milliseconds()
	w.send(thief.Next(ledgertest.Shelter("north", "gym")))
	w.exec(w.hq, addWater, 400)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 5)
	w.revoke(thief.Key())
	w.want(`[["water" 5]]`, selectSupplies)
}

// The founder's delete follows a thief's clock, and so beats an insert that follows an honest clock which is a minute fast.
func TestARowThatOnlyAThiefsClockRemovedComesBackThoughAnotherClockIsFast(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	fast, thief := w.forger("volunteer", "north"), w.forger("volunteer", "north")
	carla := w.enrol("coordinator")
	w.exec(carla, closeShelters)
	fast.Time += time.Minute.Milliseconds()
	thief.Time += time.Hour.Milliseconds()
	carlas := floodTown{t: t, id: w.id, hq: carla}
	carlas.send(fast.Next(ledgertest.Report("north", "gym", 0)))
	w.exec(carla, enterGym)
	w.exec(carla, addWater, 400)
	w.send(thief.Next(ledgertest.Report("north", "gym", 0)))
	w.exec(w.hq, closeShelters)
	w.carry(carla, w.hq)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 5)
	w.want(`[["water" 5]]`, selectSupplies)
	w.revoke(thief.Key())
	w.want(`[["water" 405]]`, selectSupplies)
}

// retypedUnderADeepTree enters a step again that had 400 hours, once a coordinator has deleted its 10,002nd ancestor.
func retypedUnderADeepTree(t *testing.T) (w *floodTown, coordinator tidewatch.Key) {
	w = newFloodTown(t, examples.Flood+`
		CREATE TABLE steps (id INTEGER PRIMARY KEY, up INTEGER REFERENCES steps ON DELETE CASCADE, hours COUNTER NOT NULL DEFAULT 0);
		CREATE POLICY plan ON steps USING (has_role('coordinator'));`)
	const chain = `WITH RECURSIVE n(i) AS (SELECT ?1 UNION ALL SELECT i + 1 FROM n WHERE i < ?2) INSERT INTO steps SELECT i, i - 1, 0 FROM n`
	w.exec(w.hq, `INSERT INTO steps VALUES (0, NULL, 0)`)
	w.exec(w.hq, chain, 1, 6000)
	w.exec(w.hq, chain, 6001, 10_001)
	w.exec(w.hq, `INSERT INTO steps VALUES (-1, 10001, 400)`)
	deleter := w.forger("coordinator", "north")
	deleter.Time += 500
	w.send(deleter.Next(op.Rows{{Table: 4, Verb: op.Delete, Key: []op.Value{op.Int(0)}}}))
	w.want(`[[0]]`, `SELECT count(*) FROM steps`)
	w.exec(w.hq, `INSERT INTO steps VALUES (-1, NULL, 5)`)
	return w, deleter.Key()
}

const selectRetypedStep = `SELECT hours FROM steps WHERE id = -1`

func TestNoDepthOfATreeMakesARetypedRowInherit(t *testing.T) {
	w, _ := retypedUnderADeepTree(t)
	w.want(`[[5]]`, selectRetypedStep)
}

// The steps form a ring, and only the one that is furthest from the retyped row points at the shelter.
func TestARowUnderAVeryLongCycleInheritsNothing(t *testing.T) {
	w := newFloodTown(t, examples.Flood+`
		CREATE TABLE steps (id INTEGER PRIMARY KEY, up INTEGER REFERENCES steps ON DELETE CASCADE, org TEXT, shelter TEXT,
			hours COUNTER NOT NULL DEFAULT 0, FOREIGN KEY (org, shelter) REFERENCES shelters ON DELETE CASCADE);`)
	const chain = `WITH RECURSIVE n(i) AS (SELECT ?1 UNION ALL SELECT i + 1 FROM n WHERE i < ?2) INSERT INTO steps (id, up) SELECT i, i - 1 FROM n`
	w.exec(w.hq, enterGym)
	w.exec(w.hq, `INSERT INTO steps VALUES (0, NULL, 'north', 'gym', 0)`)
	w.exec(w.hq, chain, 1, 6000)
	w.exec(w.hq, chain, 6001, 12_000)
	w.exec(w.hq, `UPDATE steps SET up = 12000 WHERE id = 0`)
	w.exec(w.hq, `INSERT INTO steps (id, up, hours) VALUES (-1, 12000, 400), (-2, 1, 400)`)
	thief := w.forger("coordinator", "north")
	thief.Time += 500
	w.send(thief.Next(op.Rows{{Verb: op.Delete, Key: []op.Value{op.Text("north"), op.Text("gym")}}}))
	w.exec(w.hq, `INSERT INTO steps (id, hours) VALUES (-1, 5), (-2, 5)`)
	w.want(`[[5] [5]]`, `SELECT hours FROM steps WHERE id < 0`)
	w.revoke(thief.Key())
	w.want(`[[405] [405]]`, `SELECT hours FROM steps WHERE id < 0`)
}

func TestNoDepthOfATreeMakesAThiefsCascadeFinal(t *testing.T) {
	w, thief := retypedUnderADeepTree(t)
	w.revoke(thief)
	w.want(`[[405]]`, selectRetypedStep)
}

const folders = `CREATE TABLE folders (id TEXT PRIMARY KEY, up TEXT REFERENCES folders ON DELETE CASCADE, n COUNTER NOT NULL DEFAULT 0);
	CREATE TABLE files (id TEXT PRIMARY KEY, folder TEXT REFERENCES folders ON DELETE CASCADE);`

// Each of a and b has been the other's parent, though they never formed a cycle.
func TestARowUnderAReorderedTreeInheritsNothing(t *testing.T) {
	Play(t, Found(t, folders), `
		INSERT INTO folders (id, up) VALUES ('b', NULL), ('a', 'b')
		UPDATE folders SET up = NULL WHERE id = 'a'
		UPDATE folders SET up = 'a' WHERE id = 'b'
		INSERT INTO folders VALUES ('x', 'a', 40)
		INSERT INTO files VALUES ('secret', 'x')
		UPDATE folders SET up = 'b' WHERE id = 'x'
		DELETE FROM folders WHERE id = 'a'
		INSERT INTO folders VALUES ('x', NULL, 1)
		SELECT n, (SELECT count(*) FROM files) FROM folders => [[1 0]]`)
}

func TestARowUnderAReorderedTreeComesBackFromAThiefsCascade(t *testing.T) {
	w := newFloodTown(t, examples.Flood+folders+`CREATE POLICY p ON folders USING (has_role('coordinator'));`)
	Play(t, w.hq, `
		INSERT INTO folders (id) VALUES ('trash'), ('home'), ('a'), ('b')
		UPDATE folders SET up = 'b' WHERE id = 'a'
		UPDATE folders SET up = 'trash' WHERE id = 'a'
		UPDATE folders SET up = 'a' WHERE id = 'b'
		UPDATE folders SET up = 'home' WHERE id = 'b'
		INSERT INTO folders VALUES ('x', 'a', 40)
		INSERT INTO files VALUES ('thesis', 'x')
		UPDATE folders SET up = 'b' WHERE id = 'x'
		DELETE FROM folders WHERE id = 'trash'`)
	thief := w.enrol("coordinator")
	w.exec(thief, `DELETE FROM folders WHERE id = 'home'`)
	w.carry(thief, w.hq)
	w.exec(w.hq, `INSERT INTO folders VALUES ('x', NULL, 0)`)
	w.revoke(thief.Key())
	w.want(`[[40 "thesis"]]`, `SELECT n, files.id FROM folders JOIN files ON folder = folders.id`)
}

func TestReloadingATreeCostsNoMoreEachTime(t *testing.T) {
	w := newFloodTown(t, examples.Flood+folders+`CREATE POLICY p ON folders USING (has_role('coordinator'));`)
	cora := w.enrol("coordinator")
	spent := func() int64 {
		return must(cora.Query(t.Context(), `SELECT spent FROM tidewatch_grants WHERE key = author()`)).Rows[0][0].Int()
	}
	reload := func() (cost int64) {
		const count = `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 20) `
		before := spent()
		w.exec(cora, `DELETE FROM folders WHERE id = 'top'`)
		w.exec(cora, `INSERT INTO folders (id) VALUES ('top')`)
		w.exec(cora, count+`INSERT INTO folders SELECT 'a' || i, 'top', 1 FROM s`)
		w.exec(cora, count+`INSERT INTO folders SELECT 'b' || i, 'a' || i, 1 FROM s`)
		return spent() - before
	}
	reload()
	second := reload()
	for range 10 {
		if cost := reload(); cost > second+second/10 {
			t.Fatalf("the first reload cost %d bytes, and a later one %d", second, cost)
		}
	}
	w.carry(cora, w.hq)
	w.want(`[[40]]`, `SELECT sum(n) FROM folders`)
}

func TestARetypedRowInheritsNothingThoughAThiefHadRevivedItsParent(t *testing.T) {
	w := newFloodTown(t, examples.Flood+folders+`CREATE POLICY p ON folders USING (has_role('coordinator'));`)
	w.exec(w.hq, `INSERT INTO folders VALUES ('top', NULL, 0), ('a', 'top', 0), ('x', 'a', 40)`)
	w.exec(w.hq, `DELETE FROM folders WHERE id = 'top'`)
	thief := w.enrol("coordinator")
	w.exec(thief, `INSERT INTO folders (id) VALUES ('a')`)
	w.carry(thief, w.hq)
	w.exec(w.hq, `INSERT INTO folders VALUES ('x', NULL, 1)`)
	w.revoke(thief.Key())
	w.want(`[["x" 1]]`, `SELECT id, n FROM folders`)
}

// The transaction that enters x again also takes its old parent from under a folder, and deletes that.
func TestARowComesBackFromAThiefThoughItsParentWasMovedAsItWasRetyped(t *testing.T) {
	w := newFloodTown(t, examples.Flood+folders+`CREATE POLICY p ON folders USING (has_role('coordinator'));`)
	w.exec(w.hq, `INSERT INTO folders VALUES ('top', NULL, 0), ('a', 'top', 0), ('x', 'a', 40)`)
	thief := w.enrol("coordinator")
	w.exec(thief, `REPLACE INTO folders VALUES ('a', 'top', 0)`)
	w.carry(thief, w.hq)
	Play(t, w.hq, `
		BEGIN
		UPDATE folders SET up = NULL WHERE id = 'a'
		DELETE FROM folders WHERE id = 'top'
		INSERT INTO folders VALUES ('x', NULL, 1)
		COMMIT`)
	w.revoke(thief.Key())
	w.want(`[[41]]`, `SELECT n FROM folders WHERE id = 'x'`)
}

// reviveACascadeOverAnAddition returns a device whose addition has stopped counting, and the position just before it stopped.
func reviveACascadeOverAnAddition(t *testing.T) (*tidewatch.DB, int64) {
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
	WantRows(t, `[["water" 527]]`, must(vera.Query(t.Context(), selectSupplies)))
	position := must(vera.Status()).Position
	must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
	w.carry(w.hq, vera)
	WantRows(t, `[["water" 20]]`, must(vera.Query(t.Context(), selectSupplies)))
	return vera, position
}
