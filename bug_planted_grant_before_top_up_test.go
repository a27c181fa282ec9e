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

// earlyPlantStory has a stolen coordinator give an honest volunteer a second grant, and do nothing else. The volunteer is
// topped up in good time, and goes on working. Revoking the thief must cancel none of that work.
func earlyPlantStory(t *testing.T, plants bool) {
	w, ctx := earlyPlantFound(t, examples.Flood), t.Context()
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 100)`)
	vera, thief := w.enrol("volunteer", "north"), w.enrol("coordinator", "north")
	if plants {
		must(thief.Grant(ctx, tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "north"}))
		w.carry(thief, w.hq)
	}
	must(w.hq.TopUp(ctx, vera.Key()))
	w.carry(w.hq, vera)
	for round := range 7 { // of 0.8 MB each, where one grant has 4 MB
		w.exec(vera, `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 400)
			INSERT INTO supplies (org, shelter_org, shelter, item, note) SELECT 'north', 'north', 'gym', ? || '-' || i, hex(zeroblob(1000)) FROM n`, round)
	}
	w.carry(vera, w.hq)
	w.revoke(thief.Key())
	w.want(w.hq, `[[2800]]`, `SELECT count(*) FROM supplies`)
}

func TestBugASecondGrantFromAThiefCancelsNoWork(t *testing.T) {
	knownbug.Expect(t, "planted-grant-before-top-up")
	t.Run("control: the thief grants nothing", func(t *testing.T) { earlyPlantStory(t, false) })
	t.Run("the thief adds a grant", func(t *testing.T) { earlyPlantStory(t, true) })
}

// A earlyPlantTown is a database whose devices are offline, and trade operations by file.
type earlyPlantTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func earlyPlantFound(t *testing.T, schema string) *earlyPlantTown {
	t.Parallel()
	dir := t.TempDir()
	w := &earlyPlantTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *earlyPlantTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *earlyPlantTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *earlyPlantTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *earlyPlantTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *earlyPlantTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *earlyPlantTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}
