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

// manyCausesStory has a thief delete shelters one by one. The coordinator loads the list of shelters
// again, in one transaction. Revoking the thief must bring back the supplies of them all.
func manyCausesStory(t *testing.T, shelters int) {
	const load = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?)
		INSERT INTO shelters (org, id, name, lat, lon, capacity) SELECT 'north', 's' || i, 'Shelter', 50, 1, 100 FROM n`
	w := manyCausesFound(t, examples.Flood)
	w.exec(w.hq, load, shelters)
	w.exec(w.hq, `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) SELECT org, org, id, 'water', 40 FROM shelters`)
	thief, carla := w.enrol("coordinator", "north"), w.enrol("coordinator", "north")
	for i := range shelters {
		w.exec(thief, `DELETE FROM shelters WHERE id = ?`, fmt.Sprint("s", i+1))
	}
	w.carry(thief, carla)
	w.exec(carla, load, shelters)
	w.carry(carla, w.hq)
	w.revoke(thief.Key())
	w.want(w.hq, fmt.Sprintf("[[%d]]", shelters), `SELECT count(*) FROM supplies`)
}

func TestBugEveryReloadedParentGetsItsChildrenBack(t *testing.T) {
	knownbug.Expect(t, "too-many-causes")
	t.Run("control: 200 shelters", func(t *testing.T) { manyCausesStory(t, 200) })
	t.Run("400 shelters", func(t *testing.T) { manyCausesStory(t, 400) })
}

// A manyCausesTown is a database whose devices are offline, and trade operations by file.
type manyCausesTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func manyCausesFound(t *testing.T, schema string) *manyCausesTown {
	t.Parallel()
	dir := t.TempDir()
	w := &manyCausesTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *manyCausesTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *manyCausesTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *manyCausesTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *manyCausesTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *manyCausesTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *manyCausesTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}
