package tidewatch_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// movedRowStory has a stolen coordinator hide a task by pointing it at a shelter that was honestly deleted long ago.
// A coordinator types the task in again. Revoking the thief must bring back the task's assignments.
func movedRowStory(t *testing.T, catchesUp bool) {
	const task = `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 't', 'Sandbags', 'north', 'gym')`
	w := movedRowFound(t, examples.Flood)
	carla := w.enrol("coordinator", "north")
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 100), ('north', 'old', 'Old', 50, 1, 100)`)
	w.exec(w.hq, `DELETE FROM shelters WHERE id = 'old'`)
	w.exec(w.hq, task)
	w.exec(w.hq, `INSERT INTO assignments (org, task, volunteer) VALUES ('north', 't', 'vera')`)
	thief := w.forger("coordinator", "north")
	if !catchesUp {
		w.carry(w.hq, carla)
	}
	w.send(thief.Next(op.Rows{{Table: 2, Verb: op.Update, Key: []op.Value{op.Text("north"), op.Text("t")},
		Sets: []op.Set{{Column: 5, Value: op.Text("north")}, {Column: 6, Value: op.Text("old")}}}}), w.hq)
	w.carry(w.hq, carla)
	w.exec(carla, task)
	w.carry(carla, w.hq)
	w.revoke(thief.Key())
	w.want(w.hq, `[["t" "vera"]]`, `SELECT task, volunteer FROM assignments`)
}

func TestBugATaskThatAThiefMovedGetsItsAssignmentsBack(t *testing.T) {
	knownbug.Expect(t, "moved-row-blames-parent")
	t.Run("control: the coordinator had the task before the move came", func(t *testing.T) { movedRowStory(t, false) })
	t.Run("both reach the coordinator together", func(t *testing.T) { movedRowStory(t, true) })
}

// A movedRowTown is a database whose devices are offline, and trade operations by file.
type movedRowTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func movedRowFound(t *testing.T, schema string) *movedRowTown {
	t.Parallel()
	dir := t.TempDir()
	w := &movedRowTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *movedRowTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *movedRowTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *movedRowTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *movedRowTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *movedRowTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *movedRowTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}

// forger has the founder enrol a key whose holder signs whatever it likes.
func (w *movedRowTown) forger(role, scope string) *ledgertest.Author {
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
func (w *movedRowTown) send(v op.Verified, to *tidewatch.DB) {
	var file bytes.Buffer
	out := opfile.NewWriter(&file, w.id)
	must(0, out.Write(v.Op()))
	must(0, out.Close())
	if report := must(to.Import(w.t.Context(), &file, 0, nil)); report.Imported != 1 {
		w.t.Fatalf("the operation was not taken: %+v", report)
	}
}
