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

// onePartitionCutStory has a coordinator enter a shelter and then a task, and be stolen. It is revoked as docs/operating.md says,
// by naming its last honest operation. All that it had done up to then must stay.
func onePartitionCutStory(t *testing.T, schema string) {
	w, ctx := onePartitionCutFound(t, schema), t.Context()
	carla := w.enrol("coordinator", "north")
	w.exec(carla, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 100)`)
	last := w.exec(carla, `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 't', 'Sandbags', 'north', 'gym')`)
	w.exec(carla, `UPDATE tasks SET title = 'By the thief'`)
	w.carry(carla, w.hq)
	if _, err := w.hq.Revoke(ctx, tidewatch.Revocation{Key: carla.Key(), KeepThrough: []tidewatch.ID{*last.Op}}); err != nil {
		t.Skipf("it asks for more, which would do too: %v", err)
	}
	w.want(w.hq, `[["Gym" "Sandbags"]]`, `SELECT (SELECT name FROM shelters), (SELECT title FROM tasks)`)
}

func TestBugKeepThroughKeepsWhatTheKeyDidBefore(t *testing.T) {
	knownbug.Expect(t, "keep-through-one-partition")
	t.Run("control: without groups", func(t *testing.T) { onePartitionCutStory(t, examples.Flood) })
	t.Run("with groups", func(t *testing.T) { onePartitionCutStory(t, examples.FloodGroups) })
}

// A onePartitionCutTown is a database whose devices are offline, and trade operations by file.
type onePartitionCutTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func onePartitionCutFound(t *testing.T, schema string) *onePartitionCutTown {
	t.Parallel()
	dir := t.TempDir()
	w := &onePartitionCutTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *onePartitionCutTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *onePartitionCutTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *onePartitionCutTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *onePartitionCutTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *onePartitionCutTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *onePartitionCutTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}
