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

// staleBlameStory has two stolen coordinators each delete a shelter. One of them is revoked, a coordinator
// types the shelter in again, and then the other is revoked. The shelter's supplies must come back.
func staleBlameStory(t *testing.T, revokedFirst int) {
	const shelter = `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 100)`
	w := staleBlameFound(t, examples.Flood)
	w.exec(w.hq, shelter)
	w.exec(w.hq, `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'water', 40)`)
	thieves := []*tidewatch.DB{w.enrol("coordinator", "north"), w.enrol("coordinator", "north")}
	for _, thief := range thieves {
		w.exec(thief, `DELETE FROM shelters`)
		w.carry(thief, w.hq)
	}
	w.revoke(thieves[revokedFirst].Key())
	w.exec(w.hq, shelter)
	w.revoke(thieves[1-revokedFirst].Key())
	w.want(w.hq, `[["water" 40]]`, `SELECT item, quantity FROM supplies`)
}

func TestBugChildrenComeBackWhicheverThiefIsRevokedFirst(t *testing.T) {
	knownbug.Expect(t, "first-blame-is-stale")
	t.Run("control: the later delete is cancelled first", func(t *testing.T) { staleBlameStory(t, 1) })
	t.Run("the earlier delete is cancelled first", func(t *testing.T) { staleBlameStory(t, 0) })
}

// A staleBlameTown is a database whose devices are offline, and trade operations by file.
type staleBlameTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func staleBlameFound(t *testing.T, schema string) *staleBlameTown {
	t.Parallel()
	dir := t.TempDir()
	w := &staleBlameTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *staleBlameTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *staleBlameTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *staleBlameTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *staleBlameTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *staleBlameTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *staleBlameTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}
