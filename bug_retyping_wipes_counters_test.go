package tidewatch_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// wipedCountersStory has a thief delete a shelter. The coordinator types it in again, and says nothing of its occupancy.
// Volunteers count people in and record a delivery, with the statements of examples/field. Once the thief
// is revoked, the counters must be what they would have been without the delete.
func wipedCountersStory(t *testing.T, deletes bool) {
	const (
		shelter = `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 200) ON CONFLICT DO NOTHING`
		countIn = `UPDATE shelters SET occupancy = occupancy + ?`
		deliver = `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'water', ?1)
			ON CONFLICT DO UPDATE SET quantity = quantity + ?1`
	)
	w := wipedCountersFound(t, examples.Flood)
	w.exec(w.hq, shelter)
	w.exec(w.hq, countIn, 190)
	w.exec(w.hq, deliver, 400)
	thief, carla := w.enrol("coordinator", "north"), w.enrol("coordinator", "north")
	if deletes {
		w.exec(thief, `DELETE FROM shelters`)
	}
	w.carry(thief, carla)
	w.exec(carla, shelter)
	w.exec(carla, countIn, 2)
	w.exec(carla, deliver, 5)
	w.carry(carla, w.hq)
	w.revoke(thief.Key())
	w.want(w.hq, `[[192 405]]`, `SELECT occupancy, quantity FROM shelters, supplies`)
}

func TestBugCountersComeBackWithARetypedRow(t *testing.T) {
	knownbug.Expect(t, "retyping-wipes-counters")
	t.Run("control: the thief does nothing", func(t *testing.T) { wipedCountersStory(t, false) })
	t.Run("the thief deletes the shelter", func(t *testing.T) { wipedCountersStory(t, true) })
}

// A wipedCountersTown is a database whose devices are offline, and trade operations by file.
type wipedCountersTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func wipedCountersFound(t *testing.T, schema string) *wipedCountersTown {
	t.Parallel()
	dir := t.TempDir()
	w := &wipedCountersTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *wipedCountersTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *wipedCountersTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *wipedCountersTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *wipedCountersTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *wipedCountersTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *wipedCountersTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}
