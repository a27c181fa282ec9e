package rows_test

import (
	"math"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// More keys write one row at the greatest time than an honest change can have anchors.
func TestBugTheClocksOfManyThievesOutlastThem(t *testing.T) {
	knownbug.Expect(t, "many-keys-clock-lasts")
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

func TestBugAnAccompliceHangsAThiefsClockOnAKeptWrite(t *testing.T) {
	knownbug.Expect(t, "many-keys-clock-lasts")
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
