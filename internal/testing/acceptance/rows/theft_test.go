package rows_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// These tests hold that, after a revocation, rows are as if the thief's writes had never been
// made. In each, an honest device writes while it holds something of the thief's.

// These are statements of the volunteers' app, or like them.
const (
	enterGym   = `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 100)`
	enterTask  = `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 't', 'Sandbags', 'north', 'gym')`
	assignVera = `INSERT INTO assignments (org, task, volunteer) VALUES ('north', 't', 'vera')`
	countIn    = `UPDATE shelters SET occupancy = occupancy + ?`
	addWater   = `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'water', ?1)
		ON CONFLICT DO UPDATE SET quantity = quantity + ?1`
	closeShelters = `DELETE FROM shelters`

	selectSupplies    = `SELECT item, quantity FROM supplies`
	selectAssignments = `SELECT task, volunteer FROM assignments`
)

// A floodTown is a database whose devices are offline, and trade operations by file.
type floodTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func newFloodTown(t *testing.T, schema string) *floodTown {
	t.Parallel()
	hq := Found(t, schema)
	return &floodTown{t: t, id: must(hq.Status()).DB, hq: hq}
}

// enrol lets a device of the north in, and gives it all that the founder has.
func (w *floodTown) enrol(role string) *tidewatch.DB {
	db := must(tidewatch.Open(w.t.TempDir(), tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true}))
	w.t.Cleanup(func() { db.Close() })
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: "north"}))
	w.carry(w.hq, db)
	return db
}

// forger enrols a key whose holder signs whatever it likes.
func (w *floodTown) forger(role, scope string) *ledgertest.Author {
	signer := op.GenerateSigner()
	made := must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: signer.Key(), Role: role, Scope: scope}))
	var file bytes.Buffer
	must(0, w.hq.Export(w.t.Context(), &file, tidewatch.Holdings{}))
	in := opfile.NewReader(&file)
	for o, err := in.Next(); err == nil; o, err = in.Next() {
		ledgertest.Know(o)
	}
	return &ledgertest.Author{Signer: signer, DB: w.id, Uses: []op.GrantRef{{Op: *made.Op}}, Time: time.Now().UnixMilli()}
}

// carry gives other devices all that one has and that they may read.
func (w *floodTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key()), Credentials: must(db.Holdings()).Credentials}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

// send hands the founder some operations, which must be valid.
func (w *floodTown) send(ops ...op.Verified) {
	var file bytes.Buffer
	out := opfile.NewWriter(&file, w.id)
	for _, v := range ops {
		must(0, out.Write(v.Op()))
	}
	must(0, out.Close())
	if report := must(w.hq.Import(w.t.Context(), &file, 0, nil)); int(report.Imported) != len(ops) {
		w.t.Fatalf("an operation was not taken: %+v", report)
	}
}

// sendMany has a thief sign the same changes many times, and hands those to the founder.
func (w *floodTown) sendMany(thief *ledgertest.Author, times int, rows op.Rows) {
	ops := make([]op.Verified, times)
	for i := range ops {
		ops[i] = thief.Next(rows)
	}
	w.send(ops...)
}

func (w *floodTown) exec(db *tidewatch.DB, sql string, args ...any) {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	must(db.Exec(w.t.Context(), sql, args...))
}

func (w *floodTown) revoke(thief tidewatch.Key) op.ID {
	return *must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true, CancelBystanders: true})).Op
}

// want checks what the founder sees.
func (w *floodTown) want(want, sql string) {
	w.t.Helper()
	if got := fmt.Sprint(must(w.hq.Query(w.t.Context(), sql)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}

// deliverApart has two volunteers who cannot reach each other deliver 520 bottles in all.
func (w *floodTown) deliverApart(vera, sam *tidewatch.DB) {
	w.carry(w.hq, vera, sam)
	w.exec(vera, addWater, 400)
	w.exec(vera, addWater, 100)
	w.exec(sam, addWater, 20)
	w.carry(vera, w.hq)
	w.carry(sam, w.hq)
}

// everything covers the first writes to every row, and is not too deep for a forger to name.
var everything = op.MakeSeen(op.Dot{Tag: op.Anyone, Depth: 3})

// forgedSupplies is a group's stock at the gym, naming no insert of that.
func forgedSupplies(org, item string) op.Rows {
	key := []op.Value{op.Text(org), op.Text("north"), op.Text("gym"), op.Text(item)}
	return op.Rows{{Table: 1, Verb: op.Insert, Key: key, Sets: []op.Set{{Column: 4, Add: true, Value: op.Int(0)}, {Column: 5, Value: op.Text("")}}}}
}

// forgedMove points the task at a shelter, naming no insert of that.
func forgedMove(shelter string) op.Rows {
	key := []op.Value{op.Text("north"), op.Text("t")}
	return op.Rows{{Table: 2, Verb: op.Update, Key: key, Sets: []op.Set{{Column: 5, Value: op.Text("north")}, {Column: 6, Value: op.Text(shelter)}}}}
}

func TestConcurrentDeliveriesAddUpWhateverAThiefEntered(t *testing.T) {
	t.Run("an item", func(t *testing.T) {
		w := newFloodTown(t, examples.Flood)
		w.exec(w.hq, enterGym)
		thief, vera, sam := w.enrol("volunteer"), w.enrol("volunteer"), w.enrol("volunteer")
		w.exec(thief, addWater, 1)
		w.carry(thief, w.hq)
		w.revoke(thief.Key())
		w.want(`[]`, selectSupplies)
		w.deliverApart(vera, sam)
		w.want(`[["water" 520]]`, selectSupplies)
	})
	t.Run("an item at a shelter that has closed since", func(t *testing.T) {
		w := newFloodTown(t, examples.Flood)
		w.exec(w.hq, enterGym)
		w.exec(w.hq, closeShelters)
		w.exec(w.hq, enterGym)
		thief := w.forger("volunteer", "north")
		w.send(thief.Next(forgedSupplies("north", "water")))
		w.deliverApart(w.enrol("volunteer"), w.enrol("volunteer"))
		w.revoke(thief.Key())
		w.want(`[["water" 520]]`, selectSupplies)
	})
}

// A writer reads only so many of a row's writes when it works a cause out. A thief must not be able to use that number up.
func TestAThiefsManyWritesToARowChangeNoCause(t *testing.T) {
	const many = 300
	reopened := func(t *testing.T, stocked bool) *floodTown {
		w := newFloodTown(t, examples.Flood)
		w.exec(w.hq, enterGym)
		if stocked {
			w.exec(w.hq, addWater, 7)
		}
		w.exec(w.hq, closeShelters)
		w.exec(w.hq, enterGym)
		return w
	}
	for _, revokedFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("it plants an item, revoked first: ", revokedFirst), func(t *testing.T) {
			w := reopened(t, false)
			vera, thief := w.enrol("volunteer"), w.forger("volunteer", "north")
			planted := forgedSupplies("north", "water")
			w.send(thief.Next(planted))
			w.sendMany(thief, many, op.Rows{{Table: 1, Verb: op.Update, Key: planted[0].Key, Sets: planted[0].Sets}})
			if revokedFirst {
				w.revoke(thief.Key())
			}
			w.exec(vera, addWater, 500)
			w.exec(w.hq, addWater, 20)
			w.carry(vera, w.hq)
			if !revokedFirst {
				w.revoke(thief.Key())
			}
			w.want(`[["water" 520]]`, selectSupplies)
		})
	}
	t.Run("it replaces the old stock", func(t *testing.T) {
		w := reopened(t, true)
		vera, thief := w.enrol("volunteer"), w.forger("volunteer", "north")
		again := forgedSupplies("north", "water")
		again[0].Entry, again[0].Ends = op.Replace, everything
		w.sendMany(thief, many, again)
		w.revoke(thief.Key())
		w.exec(vera, addWater, 500)
		w.exec(w.hq, addWater, 20)
		w.carry(vera, w.hq)
		w.want(`[["water" 520]]`, selectSupplies)
	})
}

func TestAWriterHearsThatARetypedRowHasLeftItsAdditionOut(t *testing.T) {
	for name, test := range map[string]struct {
		knows, isLater bool // whether Vera knows that the shelter was closed, and writes after the founder
		total          int
	}{
		"she adds to the old stock first":     {total: 20},
		"she adds to the old stock later":     {isLater: true, total: 520},
		"she enters the stock again as well":  {knows: true, total: 520},
		"she does so after the founder's one": {knows: true, isLater: true, total: 520},
	} {
		t.Run(name, func(t *testing.T) {
			if !test.knows {
				test.total = 20 // She adds to the old life, whenever she does.
			}
			w := newFloodTown(t, examples.Flood)
			w.exec(w.hq, enterGym)
			w.exec(w.hq, addWater, 7)
			vera := w.enrol("volunteer")
			w.exec(w.hq, closeShelters)
			w.exec(w.hq, enterGym)
			if test.knows {
				w.carry(w.hq, vera)
			}
			if test.isLater {
				w.exec(w.hq, addWater, 20)
			}
			w.exec(vera, addWater, 400)
			w.exec(vera, addWater, 100)
			if !test.isLater {
				w.exec(w.hq, addWater, 20)
			}
			w.carry(w.hq, vera)
			WantRows(t, fmt.Sprintf(`[["water" %d]]`, test.total), must(vera.Query(t.Context(), selectSupplies)))
			lost := 0
			if test.total == 20 {
				lost = 2
			}
			if told := overwrites(t, vera, 0); len(told) != lost {
				t.Errorf("she is told of %d deliveries, and has lost %d", len(told), lost)
			}
		})
	}
}

func TestConcurrentInsertsAfterADeleteAddUp(t *testing.T) {
	for _, removal := range []string{`DELETE FROM supplies`, closeShelters} {
		t.Run(removal, func(t *testing.T) {
			w := newFloodTown(t, examples.Flood)
			w.exec(w.hq, enterGym)
			w.exec(w.hq, addWater, 7)
			w.exec(w.hq, removal)
			w.exec(w.hq, enterGym+` ON CONFLICT DO NOTHING`)
			w.deliverApart(w.enrol("volunteer"), w.enrol("volunteer"))
			w.want(`[["water" 520]]`, selectSupplies)
		})
	}
}

func TestConcurrentInsertsAfterACascadeAddUpWhoeverHoldsACancelledWrite(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	vera, thief := w.hiddenStockThatAThiefReplaced()
	w.revoke(thief)
	w.exec(vera, addWater, 500)
	w.exec(w.hq, addWater, 20)
	w.carry(vera, w.hq)
	w.want(`[["water" 520]]`, selectSupplies)
}

// hiddenStockThatAThiefReplaced closes a stocked shelter and opens it again. A thief then replaces
// the old stock, which the founder hears of, and the volunteer does not.
func (w *floodTown) hiddenStockThatAThiefReplaced() (vera *tidewatch.DB, thief tidewatch.Key) {
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 7)
	w.exec(w.hq, closeShelters)
	w.exec(w.hq, enterGym)
	vera = w.enrol("volunteer")
	forger, again := w.forger("volunteer", "north"), forgedSupplies("north", "water")
	again[0].Entry, again[0].Ends = op.Replace, everything
	w.send(forger.Next(again))
	return vera, forger.Key()
}

func TestCountersComeBackWithARetypedRow(t *testing.T) {
	const counts = `SELECT occupancy, quantity FROM shelters, supplies`
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, countIn, 190)
	w.exec(w.hq, addWater, 400)
	thief, carla := w.enrol("coordinator"), w.enrol("coordinator")
	w.exec(thief, closeShelters)
	w.carry(thief, carla)
	w.exec(carla, enterGym)
	w.exec(carla, countIn, 2)
	w.exec(carla, addWater, 5)
	w.carry(carla, w.hq)
	w.want(`[[2 5]]`, counts)
	revocation := w.revoke(thief.Key())
	w.want(`[[192 405]]`, counts)
	must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
	w.want(`[[2 5]]`, counts)
}

func TestAKeyThatAThiefMentionedFirstHidesNoRows(t *testing.T) {
	for name, plant := range map[string]struct {
		scope string
		rows  op.Rows
	}{
		"a volunteer of another group points at it": {"south", forgedSupplies("south", "soap")},
		"a volunteer of the same group updates it":  {"north", ledgertest.Report("north", "gym", 0)},
	} {
		for _, revokedFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", revoked first: ", revokedFirst), func(t *testing.T) {
				w := newFloodTown(t, examples.Flood)
				away, thief := w.enrol("coordinator"), w.forger("volunteer", plant.scope)
				w.send(thief.Next(plant.rows))
				if revokedFirst {
					w.revoke(thief.Key())
				}
				w.exec(away, enterGym)
				w.exec(away, addWater, 40)
				w.exec(away, enterTask)
				w.exec(away, assignVera)
				w.exec(w.hq, enterGym)
				w.want(`[]`, selectSupplies)
				w.carry(away, w.hq)
				if !revokedFirst {
					w.revoke(thief.Key())
				}
				w.want(`[["water" 40]]`, selectSupplies)
				w.want(`[["t" "vera"]]`, selectAssignments)
			})
		}
	}
}

func TestChildrenComeBackHoweverTheRetyperHeardOfTheDelete(t *testing.T) {
	// Each story leaves the shelter stocked, and returns the coordinator who will type it in again.
	for name, story := range map[string]func(w *floodTown) *tidewatch.DB{
		"she was away since the shelter last closed": func(w *floodTown) *tidewatch.DB {
			w.exec(w.hq, enterGym)
			w.exec(w.hq, closeShelters)
			carol := w.enrol("coordinator")
			w.exec(w.hq, enterGym)
			w.exec(w.hq, addWater, 40)
			return carol
		},
		"she was away while an earlier thief was revoked": func(w *floodTown) *tidewatch.DB {
			w.exec(w.hq, enterGym)
			w.exec(w.hq, addWater, 40)
			carol, earlier := w.enrol("coordinator"), w.enrol("coordinator")
			w.exec(earlier, closeShelters)
			w.carry(earlier, w.hq)
			w.revoke(earlier.Key())
			return carol
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newFloodTown(t, examples.Flood)
			carol := story(w)
			thief := w.enrol("coordinator")
			w.exec(thief, closeShelters)
			w.carry(thief, w.hq)
			w.carry(w.hq, carol)
			w.exec(carol, enterGym)
			w.carry(carol, w.hq)
			w.revoke(thief.Key())
			w.want(`[["water" 40]]`, selectSupplies)
		})
	}
}

func TestAForgedCauseHidesNothingAfterTheRevocation(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.exec(w.hq, assignVera)
	thief := w.forger("coordinator", "north")
	w.upgradeFromRules1(thief)
	again := ledgertest.Shelter("north", "gym")
	again[0].Entry, again[0].Ends, again[0].Cause = op.Again, everything, op.Cause{{{Op: thief.Uses[0].Op}}}
	w.send(thief.Next(again))
	w.exec(w.hq, enterTask)
	w.want(`[]`, selectAssignments)
	w.revoke(thief.Key())
	w.want(`[["t" "vera"]]`, selectAssignments)
}

const (
	loadShelters = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?)
		INSERT INTO shelters (org, id, name, lat, lon, capacity) SELECT 'north', 's' || i, 'Shelter', 50, 1, 100 FROM n`
	loadSupplies = `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) SELECT org, org, id, 'water', ? FROM shelters`
)

// emptiedOneByOne has a thief delete stocked shelters, each in an operation of its own.
func (w *floodTown) emptiedOneByOne(shelters int) (thief tidewatch.Key) {
	w.exec(w.hq, loadShelters, shelters)
	w.exec(w.hq, loadSupplies, 40)
	forger := w.forger("coordinator", "north")
	var file bytes.Buffer
	out := opfile.NewWriter(&file, w.id)
	for i := range shelters {
		key := []op.Value{op.Text("north"), op.Text(fmt.Sprint("s", i+1))}
		must(0, out.Write(forger.Next(op.Rows{{Verb: op.Delete, Key: key}}).Op()))
	}
	must(0, out.Close())
	must(w.hq.Import(w.t.Context(), &file, 0, nil))
	w.want(`[]`, `SELECT id FROM shelters`)
	return forger.Key()
}

func TestEveryReloadedRowGetsItsOwnBack(t *testing.T) {
	const totals = `SELECT count(*), sum(quantity) FROM supplies`
	t.Run("shelters", func(t *testing.T) {
		w := newFloodTown(t, examples.Flood)
		thief := w.emptiedOneByOne(1100)
		w.exec(w.hq, loadShelters, 1100)
		w.revoke(thief)
		w.want(`[[1100 44000]]`, totals)
	})
	t.Run("their supplies too", func(t *testing.T) {
		w := newFloodTown(t, examples.Flood)
		thief := w.emptiedOneByOne(800)
		w.exec(w.hq, loadShelters, 800)
		w.exec(w.hq, loadSupplies, 1)
		w.want(`[[800 800]]`, totals)
		w.revoke(thief)
		w.want(`[[800 32800]]`, totals)
	})
	t.Run("more supplies than an operation has parents", func(t *testing.T) {
		w := newFloodTown(t, examples.Flood)
		thief := w.emptiedOneByOne(1100)
		w.exec(w.hq, loadShelters, 1100)
		w.exec(w.hq, loadSupplies, 1)
		w.revoke(thief)
		w.want(`[[1100 45100]]`, totals)
	})
}

func TestChildrenComeBackWhicheverThiefIsRevokedFirst(t *testing.T) {
	for first := range 2 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			w := newFloodTown(t, examples.Flood)
			w.exec(w.hq, enterGym)
			w.exec(w.hq, addWater, 40)
			w.exec(w.hq, enterTask)
			w.exec(w.hq, assignVera)
			thieves := []*tidewatch.DB{w.enrol("coordinator"), w.enrol("coordinator")}
			for _, thief := range thieves {
				w.exec(thief, closeShelters)
				w.carry(thief, w.hq)
			}
			w.revoke(thieves[first].Key())
			w.exec(w.hq, enterGym)
			w.exec(w.hq, enterTask)
			w.revoke(thieves[1-first].Key())
			w.want(`[["water" 40]]`, selectSupplies)
			w.want(`[["t" "vera"]]`, selectAssignments)
		})
	}
}

func TestATaskThatAThiefMovedGetsItsAssignmentsBack(t *testing.T) {
	for _, shelter := range []string{"old", "nowhere"} {
		t.Run(shelter, func(t *testing.T) {
			w := newFloodTown(t, examples.Flood)
			carla := w.enrol("coordinator")
			w.exec(w.hq, enterGym+`, ('north', 'old', 'Old', 50, 1, 100)`)
			w.exec(w.hq, `DELETE FROM shelters WHERE id = 'old'`)
			w.exec(w.hq, enterTask)
			w.exec(w.hq, assignVera)
			thief := w.forger("coordinator", "north")
			w.send(thief.Next(forgedMove(shelter)))
			w.carry(w.hq, carla) // She takes the task and the move in one step.
			w.exec(carla, enterTask)
			w.carry(carla, w.hq)
			w.want(`[]`, selectAssignments)
			w.revoke(thief.Key())
			w.want(`[["t" "vera"]]`, selectAssignments)
		})
	}
}

// A revocation must not bring back too much, either.
func TestAnHonestCascadeOutlastsAThiefsMeddling(t *testing.T) {
	for name, meddling := range map[string][]string{
		"it deletes the shelter too":             {closeShelters},
		"it enters the rows again, then deletes": {enterTask, addWater, closeShelters},
		"it enters the rows again":               {enterTask, addWater},
	} {
		t.Run(name, func(t *testing.T) {
			w := newFloodTown(t, examples.Flood)
			w.exec(w.hq, enterGym)
			w.exec(w.hq, addWater, 400)
			w.exec(w.hq, enterTask)
			w.exec(w.hq, assignVera)
			w.exec(w.hq, closeShelters)
			w.exec(w.hq, enterGym)
			thief := w.enrol("coordinator")
			for _, sql := range meddling {
				if sql == addWater {
					w.exec(thief, sql, 9)
				} else {
					w.exec(thief, sql)
				}
			}
			w.carry(thief, w.hq)
			deleted := meddling[len(meddling)-1] == closeShelters
			if deleted {
				w.exec(w.hq, enterGym)
			} else {
				w.revoke(thief.Key())
			}
			w.exec(w.hq, enterTask)
			w.exec(w.hq, addWater, 5)
			if deleted {
				w.revoke(thief.Key())
			}
			w.want(`[["water" 5]]`, selectSupplies)
			w.want(`[]`, selectAssignments)
		})
	}
}

// A thief can also remove rows by revoking whoever entered them.
func TestRowsThatAThiefsRevocationRemovedComeBackWhole(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 1000)
	w.exec(w.hq, enterTask)
	w.exec(w.hq, closeShelters)
	carla := w.enrol("coordinator")
	w.exec(carla, enterGym)
	w.exec(carla, addWater, 400)
	w.exec(carla, enterTask)
	w.carry(carla, w.hq)
	w.exec(w.hq, assignVera)
	w.exec(w.hq, countIn, 190)
	thief := w.enrol("lead")
	must(thief.Revoke(t.Context(), tidewatch.Revocation{Key: carla.Key(), KeepNone: true}))
	w.carry(thief, w.hq)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, enterTask)
	w.exec(w.hq, addWater, 5)
	w.revoke(thief.Key())
	w.want(`[[190 405]]`, `SELECT occupancy, quantity FROM shelters, supplies`)
	w.want(`[["t" "vera"]]`, selectAssignments)
}

func TestARevokedThiefsClockOrdersNoLaterWrites(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	vera, thief := w.enrol("volunteer"), w.forger("volunteer", "north")
	thief.Time = math.MaxInt64 - 1
	w.send(thief.Next(ledgertest.Report("north", "gym", 0)))
	w.revoke(thief.Key())
	w.carry(w.hq, vera)

	for i := range 3 { // The rest of the network goes on writing.
		w.exec(w.hq, `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', ?, 'Sandbags', 'north', 'gym')`, fmt.Sprint(i))
	}
	must(w.hq.Write(t.Context(), TransactionOf(`UPDATE shelters SET occupancy = recount(40); UPDATE shelters SET note = 'Plenty of room'`)))
	w.exec(vera, `UPDATE shelters SET occupancy = occupancy + 60, note = 'Full'`)
	w.carry(vera, w.hq)
	w.want(`[[100 "Full"]]`, `SELECT occupancy, note FROM shelters`)
}

func TestAnAdditionIsWhatItSaysWhateverTheCounterHolds(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, countIn, 200.0)
	thief := w.enrol("coordinator")
	w.exec(thief, countIn, 1<<61)
	w.carry(thief, w.hq)
	WantCode(t, tidewatch.ErrConstraint, second(w.hq.Exec(t.Context(), countIn, 4.0)))
	WantCode(t, tidewatch.ErrConstraint, second(w.hq.Exec(t.Context(), countIn, "4.0")))
	WantCode(t, tidewatch.ErrConstraint, second(w.hq.Exec(t.Context(), `UPDATE shelters SET (note, occupancy) = ('', occupancy + 4.0)`)))
	w.exec(w.hq, countIn, 4)
	w.revoke(thief.Key())
	w.want(`[[204]]`, `SELECT occupancy FROM shelters`)
}

// deepReference has a volunteer record a delivery at a shelter that a thief has replaced, after many
// other writes. The founder revokes the thief without having seen those.
func (w *floodTown) deepReference() (vera *tidewatch.DB) {
	w.exec(w.hq, enterGym)
	thief, vera := w.enrol("coordinator"), w.enrol("volunteer")
	w.carry(w.hq, thief) // A device makes a file only for a key whose grant it holds.
	for i := range 30 {
		w.exec(thief, `UPDATE shelters SET capacity = ?`, i)
	}
	w.exec(thief, strings.Replace(enterGym, "INSERT", "REPLACE", 1))
	w.carry(thief, vera)
	w.exec(vera, addWater, 40)
	w.revoke(thief.Key())
	return vera
}

func TestADeleteEndsEveryReferenceThatItsWriterHasSeen(t *testing.T) {
	for name, schema := range map[string]string{"without groups": examples.Flood, "with groups": examples.FloodGroups} {
		t.Run(name, func(t *testing.T) {
			w := newFloodTown(t, schema)
			vera := w.deepReference()
			w.carry(vera, w.hq)
			w.want(`[["water" 40]]`, selectSupplies)
			w.exec(w.hq, closeShelters)
			w.want(`[]`, selectSupplies)
			w.exec(w.hq, enterGym)
			w.want(`[]`, selectSupplies)
			w.exec(w.hq, addWater, 5)
			w.want(`[["water" 5]]`, selectSupplies)
			w.carry(w.hq, vera)
			WantRows(t, `[["water" 5]]`, must(vera.Query(t.Context(), selectSupplies)))
		})
	}
}

func TestRowsInACycleThatAThiefHidComeBackWithTheirCounts(t *testing.T) {
	long.Test(t)
	const ring = `WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 1999)
		INSERT INTO beads SELECT i, (i + 1) % 2000, (i + 1999) % 2000, iif(i = 700, 1, NULL), ? FROM n`
	w := newFloodTown(t, `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE hooks (id INTEGER PRIMARY KEY);
		CREATE TABLE beads (id INTEGER PRIMARY KEY, next INTEGER REFERENCES beads, previous INTEGER REFERENCES beads,
			hook INTEGER REFERENCES hooks ON DELETE CASCADE, n COUNTER);
		CREATE POLICY manage ON hooks USING (has_role('coordinator'))`)
	w.exec(w.hq, `INSERT INTO hooks VALUES (1)`)
	w.exec(w.hq, ring, 40)
	thief := w.forger("coordinator", "*")
	w.send(thief.Next(op.Rows{{Verb: op.Delete, Key: []op.Value{op.Int(1)}}}))
	w.exec(w.hq, `INSERT INTO hooks VALUES (1)`)
	w.exec(w.hq, ring, 2)
	w.want(`[[2000 2 2]]`, `SELECT count(*), min(n), max(n) FROM beads`)
	w.revoke(thief.Key())
	w.want(`[[2000 42 42]]`, `SELECT count(*), min(n), max(n) FROM beads`)
}

// An insert in the north has a cause that names a write in the root, or one in the south, which is never live for it.
func TestACauseThatNamesAnotherGroupSplitsNoReplicas(t *testing.T) {
	c := NewOldCounty(t)
	w := &floodTown{t: t, id: c.Id, hq: c.Hub}
	laptop, dir := c.Enrol("lead", "*")
	phone, _ := c.Enrol("volunteer", "north")
	southern := *must(AddTask(t, c.Hub, "south", "evacuate")).Op
	inRoot := *must(c.Hub.Exec(t.Context(), `UPDATE shelters SET capacity = 90`)).Op
	liar := &ledgertest.Author{Signer: op.GenerateSigner(), DB: c.Id, Partition: "north", Time: time.Now().UnixMilli() + 60_000}
	liar.Uses = []op.GrantRef{{Op: *c.Grant(liar.Key(), "volunteer", "north").Op}}
	for item, term := range map[string]op.Term{"cots": {Op: southern}, "rice": {Op: southern, Cancelled: true}, "soap": {Op: inRoot}} {
		first, again := forgedSupplies("north", item), forgedSupplies("north", item)
		first[0].Table, first[0].Sets[0].Value = 2, op.Int(7)
		stocked := liar.Next(first)
		again[0].Table, again[0].Entry = 2, op.Again
		again[0].Ends, again[0].Cause = op.MakeSeen(op.Dot{Tag: stocked.Op().ID.Word()}), op.Cause{{term}}
		w.send(stocked, liar.Next(again))
	}
	last := must(AddTask(t, c.Hub, "north", "last"))
	agrees := func(db *tidewatch.DB, partitions int) {
		t.Helper()
		Await(t, db, last)
		Eventually(t, "its partitions have the hub's hashes", func() bool {
			own, hubs := must(db.Status()).Partitions, must(c.Hub.Status()).Partitions
			differs := func(p tidewatch.Partition) bool {
				return !slices.ContainsFunc(hubs, func(q tidewatch.Partition) bool { return q.StateHash == p.StateHash })
			}
			return len(own) == partitions && !slices.ContainsFunc(own, differs)
		})
		const query = `SELECT item, quantity FROM supplies WHERE item IN ('cots', 'rice', 'soap') ORDER BY item`
		WantRows(t, `[["cots" 7] ["rice" 0] ["soap" 0]]`, must(db.Query(t.Context(), query)))
	}
	agrees(phone, 2)
	agrees(laptop, 3)

	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	agrees(laptop, 2)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	agrees(laptop, 2)

	must(0, laptop.Close())
	agrees(c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}), 3)
}
