package rows_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// recountThenAdd has the founder recount the gym, and a phone that has not seen that add to it later.
// The recount is the deeper, so only their clocks put the addition last.
func (w *floodTown) recountThenAdd(vera *tidewatch.DB) {
	w.t.Helper()
	w.exec(w.hq, enterTask)
	w.exec(w.hq, `UPDATE shelters SET occupancy = recount(40)`)
	w.exec(vera, countIn, 60)
	w.carry(vera, w.hq)
	w.want(`[[100]]`, `SELECT occupancy FROM shelters`)
}

func TestAThiefsClockDoesNotOutlastItThroughAnHonestWrite(t *testing.T) {
	attacks := map[string]func(w *floodTown, thief *ledgertest.Author){
		"one write": func(w *floodTown, thief *ledgertest.Author) {
			thief.Time = math.MaxInt64 - 1
			w.send(thief.Next(ledgertest.Report("north", "gym", 0)))
		},
		"a write for every hour": func(w *floodTown, thief *ledgertest.Author) {
			var ops []op.Verified
			for range 500 {
				thief.Time += time.Hour.Milliseconds()
				ops = append(ops, thief.Next(ledgertest.Report("north", "gym", 0)))
			}
			w.send(ops...)
		},
		"an anchor on an honest write": func(w *floodTown, thief *ledgertest.Author) {
			insert := must(w.hq.History(w.t.Context(), "shelters", "north", "gym"))[0]
			rows := ledgertest.Report("north", "gym", 0)
			rows[0].Anchors = []op.Anchor{{Time: insert.TimeMs, Op: insert.Op, To: math.MaxInt64}}
			w.send(thief.Next(rows))
		},
	}
	for name, attack := range attacks {
		t.Run(name, func(t *testing.T) {
			w := newFloodTown(t, examples.Flood)
			w.exec(w.hq, enterGym)
			vera, sam, thief := w.enrol("volunteer"), w.enrol("volunteer"), w.forger("volunteer", "north")
			attack(w, thief)
			w.carry(w.hq, sam)
			w.exec(sam, countIn, 1)
			w.carry(sam, w.hq)
			w.exec(w.hq, `UPDATE shelters SET occupancy = recount(7)`)
			w.want(`[[7]]`, `SELECT occupancy FROM shelters`)
			w.revoke(thief.Key())
			w.carry(w.hq, vera)
			w.recountThenAdd(vera)
		})
	}
}

// The founder recounts while the thief's write is live, and the phone has been offline since before it.
func TestARevocationPutsHonestWritesBackInTheOrderOfTheirClocks(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	vera, thief := w.enrol("volunteer"), w.forger("volunteer", "north")
	thief.Time = math.MaxInt64 - 1
	w.send(thief.Next(ledgertest.Report("north", "gym", 0)))
	stream := newOpenStream(t, w.hq)
	early := *must(w.hq.Write(t.Context(), TransactionOf(`UPDATE shelters SET occupancy = recount(40); UPDATE shelters SET note = 'Plenty of room'`))).Op
	time.Sleep(2 * time.Millisecond)
	late := *must(vera.Exec(t.Context(), `UPDATE shelters SET occupancy = occupancy + 60, note = 'Full'`)).Op
	w.carry(vera, w.hq)
	w.want(`[[40 "Plenty of room"]]`, `SELECT occupancy, note FROM shelters`)
	if stream.catchUp(); len(stream.heard) > 0 {
		t.Errorf("heard of %v while the founder's write still shows", stream.heard)
	}
	w.revoke(thief.Key())
	w.want(`[[100 "Full"]]`, `SELECT occupancy, note FROM shelters`)
	if stream.catchUp(); !slices.Contains(stream.heard, [2]tidewatch.ID{early, late}) {
		t.Errorf("heard of %v, and not that the founder's write is overwritten", stream.heard)
	}
}

// The founder sees counts from a phone whose clock is fast, and recounts while they are cancelled by mistake.
func TestAWriteBeatsARevivedOneThatItsAuthorHadSeen(t *testing.T) {
	for name, isBuiltOn := range map[string]bool{"in the history": true, "a leftover": false} {
		t.Run(name, func(t *testing.T) {
			w := newFloodTown(t, examples.Flood)
			w.exec(w.hq, enterGym)
			phone := w.forger("volunteer", "north")
			for range 40 {
				phone.Time += time.Hour.Milliseconds()
				w.send(phone.Next(ledgertest.Report("north", "gym", 5)))
			}
			if isBuiltOn {
				w.exec(w.hq, enterTask)
			}
			mistake := w.revoke(phone.Key())
			w.exec(w.hq, `UPDATE shelters SET occupancy = recount(40)`)
			must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: &mistake}))
			w.want(`[[40]]`, `SELECT occupancy FROM shelters`)
		})
	}
}

// A revocation keeps some of a fast phone's many writes, all of which the recount had seen.
func TestAWriteBeatsTheFastWritesThatACutKeeps(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	phone := w.forger("volunteer", "north")
	var ops []op.Verified
	for range 300 {
		phone.Time += time.Hour.Milliseconds()
		ops = append(ops, phone.Next(ledgertest.Report("north", "gym", 1)))
	}
	w.send(ops...)
	w.exec(w.hq, `UPDATE shelters SET occupancy = recount(40)`)
	must(w.hq.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepThrough: []tidewatch.ID{ops[100].Op().ID}}))
	w.want(`[[40]]`, `SELECT occupancy FROM shelters`)
}

// More keys write one row at the greatest time than a change can have anchors on writes.
func TestTheClocksOfManyThievesDoNotOutlastThem(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	vera := w.enrol("volunteer")
	var thieves []tidewatch.Key
	for range limit.Anchors + 1 {
		thief := w.forger("volunteer", "north")
		thief.Time = math.MaxInt64 - 1
		w.send(thief.Next(ledgertest.Report("north", "gym", 0)))
		thieves = append(thieves, thief.Key())
	}
	w.exec(w.hq, countIn, 1)
	for _, thief := range thieves {
		w.revoke(thief)
	}
	w.carry(w.hq, vera)
	w.recountThenAdd(vera)
}

func TestAnAccompliceHangsNoThiefsClockOnAKeptWrite(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	vera, thief := w.enrol("volunteer"), w.forger("volunteer", "north")
	owners := thief.Next(ledgertest.Report("north", "gym", 0))
	thief.Time = math.MaxInt64 - 1
	w.send(owners, thief.Next(ledgertest.Report("north", "gym", 0)))
	w.exec(w.hq, `UPDATE shelters SET note = 'Open'`)
	accomplice, rows := w.forger("volunteer", "north"), ledgertest.Report("north", "gym", 0)
	rows[0].Anchors = []op.Anchor{{Time: owners.Op().Time, Op: owners.Op().ID, To: math.MaxInt64 - 1}}
	w.send(accomplice.Next(rows))
	w.exec(w.hq, countIn, 1)
	w.revoke(accomplice.Key())
	must(w.hq.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepThrough: []tidewatch.ID{owners.Op().ID}}))
	w.carry(w.hq, vera)
	w.recountThenAdd(vera)
}

func TestALargeTransactionFollowsAllTheThievesOfOneRow(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, loadShelters, 7000)
	vera := w.enrol("volunteer")
	thieves := []*ledgertest.Author{w.forger("volunteer", "north"), w.forger("volunteer", "north")}
	for _, thief := range thieves {
		thief.Time = math.MaxInt64 - 1
		w.send(thief.Next(ledgertest.Report("north", "gym", 0)))
	}
	w.exec(w.hq, countIn, 1)
	w.exec(w.hq, `DELETE FROM shelters WHERE id <> 'gym'`)
	for _, thief := range thieves {
		w.revoke(thief.Key())
	}
	w.carry(w.hq, vera)
	w.recountThenAdd(vera)
}
