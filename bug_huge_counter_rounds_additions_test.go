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

// roundedAdditionStory has a stolen coordinator inflate a shelter's occupancy. A volunteer counts four people in, three times, from
// a client that sends its numbers as REAL. Once the thief is revoked, each addition that was answered must count as four.
func roundedAdditionStory(t *testing.T, inflation int64) {
	w := roundedAdditionFound(t, examples.Flood)
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity, occupancy) VALUES ('north', 'gym', 'Gym', 50, 1, 300, 200)`)
	thief, vera := w.enrol("coordinator", "north"), w.enrol("volunteer", "north")
	w.exec(thief, `UPDATE shelters SET occupancy = occupancy + ?`, inflation)
	w.carry(thief, vera)
	want := 200
	for range 3 {
		if _, err := vera.Exec(t.Context(), `UPDATE shelters SET occupancy = occupancy + ?`, 4.0); err == nil { // A refusal would do too.
			want += 4
		}
	}
	w.carry(vera, w.hq)
	w.revoke(thief.Key())
	w.want(w.hq, fmt.Sprintf("[[%d]]", want), `SELECT occupancy FROM shelters`)
}

func TestBugAnAdditionIsWhatItSaysWhateverTheCounterHolds(t *testing.T) {
	knownbug.Expect(t, "huge-counter-rounds-additions")
	t.Run("control: the thief adds 5,000", func(t *testing.T) { roundedAdditionStory(t, 5000) })
	t.Run("the thief adds 2^61", func(t *testing.T) { roundedAdditionStory(t, 1<<61) })
}

// A roundedAdditionTown is a database whose devices are offline, and trade operations by file.
type roundedAdditionTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func roundedAdditionFound(t *testing.T, schema string) *roundedAdditionTown {
	t.Parallel()
	dir := t.TempDir()
	w := &roundedAdditionTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *roundedAdditionTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *roundedAdditionTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *roundedAdditionTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *roundedAdditionTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *roundedAdditionTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *roundedAdditionTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}
