package tidewatch_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// lastingClockStory has a stolen volunteer's key add nothing to a shelter's occupancy, and be revoked. When everyone has heard of
// that, the coordinator recounts and leaves a note. After that, by every clock, a volunteer who is offline counts people in
// and leaves a note. The volunteer's writes must win, as they would have without the thief.
func lastingClockStory(t *testing.T, thiefsTime int64) {
	w := lastingClockFound(t, examples.Flood)
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 100)`)
	vera := w.enrol("volunteer", "north")
	thief := w.forger("volunteer", "north")
	thief.Time = thiefsTime - 1
	w.send(thief.Next(ledgertest.Report("north", "gym", 0)), w.hq)
	w.revoke(thief.Key())
	w.carry(w.hq, vera)

	for i := range 3 { // The rest of the network goes on writing.
		w.exec(w.hq, `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', ?, 'Sandbags', 'north', 'gym')`, fmt.Sprint(i))
	}
	w.exec(w.hq, `UPDATE shelters SET occupancy = 40, note = 'Plenty of room'`)
	w.exec(vera, `UPDATE shelters SET occupancy = occupancy + 60, note = 'Full'`)
	w.carry(vera, w.hq)
	w.want(w.hq, `[[100 "Full"]]`, `SELECT occupancy, note FROM shelters`)
}

func TestBugARevokedThiefsClockOrdersNoLaterWrites(t *testing.T) {
	knownbug.Expect(t, "cancelled-clock-lasts")
	t.Run("control: the thief's clock is right", func(t *testing.T) { lastingClockStory(t, time.Now().UnixMilli()) })
	t.Run("the thief's clock is at its greatest", func(t *testing.T) { lastingClockStory(t, math.MaxInt64) })
}

// A lastingClockTown is a database whose devices are offline, and trade operations by file.
type lastingClockTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func lastingClockFound(t *testing.T, schema string) *lastingClockTown {
	t.Parallel()
	dir := t.TempDir()
	w := &lastingClockTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *lastingClockTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *lastingClockTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *lastingClockTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *lastingClockTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *lastingClockTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *lastingClockTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}

// forger has the founder enrol a key whose holder signs whatever it likes.
func (w *lastingClockTown) forger(role, scope string) *ledgertest.Author {
	signer := op.GenerateSigner()
	made := must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: signer.Key(), Role: role, Scope: scope}))
	var file bytes.Buffer
	must(0, w.hq.Export(w.t.Context(), &file, tidewatch.Holdings{}))
	for in := opfile.NewReader(&file); ; {
		o, err := in.Next()
		if err != nil {
			return &ledgertest.Author{Signer: signer, DB: w.id, Uses: []op.GrantRef{{Op: *made.Op}}, Time: time.Now().UnixMilli()}
		}
		ledgertest.Know(o)
	}
}

// send hands a device one operation, which must be valid.
func (w *lastingClockTown) send(v op.Verified, to *tidewatch.DB) {
	var file bytes.Buffer
	out := opfile.NewWriter(&file, w.id)
	must(0, out.Write(v.Op()))
	must(0, out.Close())
	if report := must(to.Import(w.t.Context(), &file, 0, nil)); report.Imported != 1 {
		w.t.Fatalf("the operation was not taken: %+v", report)
	}
}
