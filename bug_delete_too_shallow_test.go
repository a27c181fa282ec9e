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

// shallowDeleteStory has a stolen coordinator write to a shelter some times, and replace it. Only a volunteer hears of that, and records
// a delivery there. The thief is revoked. With all of this in hand, the founder deletes the shelter, and enters another under
// its key. The old shelter's supplies went with it, and must not show at the new one.
func shallowDeleteStory(t *testing.T, schema string, thiefsWrites int) {
	const shelter = ` INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', ?, 50, 1, 100)`
	w := shallowDeleteFound(t, schema)
	w.exec(w.hq, `INSERT`+shelter, "Gym")
	thief, vera := w.enrol("coordinator", "north"), w.enrol("volunteer", "north")
	for i := range thiefsWrites {
		w.exec(thief, `UPDATE shelters SET capacity = ?`, i)
	}
	w.exec(thief, `REPLACE`+shelter, "Gym")
	w.carry(thief, vera)
	w.exec(vera, `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'insulin', 40)`)
	w.revoke(thief.Key())
	w.carry(vera, w.hq)
	w.want(w.hq, `[["insulin"]]`, `SELECT item FROM supplies`)

	w.exec(w.hq, `DELETE FROM shelters`)
	w.want(w.hq, `[]`, `SELECT item FROM supplies`)
	w.exec(w.hq, `INSERT`+shelter, "Another gym")
	w.want(w.hq, `[]`, `SELECT name, item FROM shelters, supplies`)
}

func TestBugADeleteEndsEveryReferenceThatItsWriterHasSeen(t *testing.T) {
	knownbug.Expect(t, "delete-too-shallow")
	t.Run("control: without groups", func(t *testing.T) { shallowDeleteStory(t, examples.Flood, 30) })
	t.Run("control: the thief writes little", func(t *testing.T) { shallowDeleteStory(t, examples.FloodGroups, 0) })
	t.Run("with groups", func(t *testing.T) { shallowDeleteStory(t, examples.FloodGroups, 30) })
}

// A shallowDeleteTown is a database whose devices are offline, and trade operations by file.
type shallowDeleteTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func shallowDeleteFound(t *testing.T, schema string) *shallowDeleteTown {
	t.Parallel()
	dir := t.TempDir()
	w := &shallowDeleteTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *shallowDeleteTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *shallowDeleteTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *shallowDeleteTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *shallowDeleteTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *shallowDeleteTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *shallowDeleteTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}
