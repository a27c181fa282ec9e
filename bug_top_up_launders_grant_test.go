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

// launderedGrantStory has a stolen lead make a volunteer, its accomplice, a coordinator. The group's other lead renews
// the volunteer, and the thief is revoked. The accomplice must then be a volunteer again, and no more.
func launderedGrantStory(t *testing.T, renew func(w *launderedGrantTown, lead, volunteer *tidewatch.DB) (holder *tidewatch.DB)) {
	w, ctx := launderedGrantFound(t, examples.Flood), t.Context()
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 100)`)
	volunteer, thief, lead := w.enrol("volunteer", "north"), w.enrol("lead", "north"), w.enrol("lead", "north")
	must(thief.Grant(ctx, tidewatch.Grant{Key: volunteer.Key(), Role: "coordinator", Scope: "north"}))
	w.carry(thief, lead)
	holder := renew(w, lead, volunteer)
	w.carry(lead, w.hq)
	w.revoke(thief.Key())
	w.carry(w.hq, holder)
	w.want(w.hq, `[]`, `SELECT role FROM tidewatch_grants WHERE key = ? AND status = 'live' AND role <> 'volunteer'`, holder.Key())
	if _, err := holder.Exec(ctx, `DELETE FROM shelters`); err == nil {
		t.Errorf("after the thief's revocation, the volunteer has deleted every shelter")
	}
}

func TestBugARenewalMakesNoThiefsGrantLast(t *testing.T) {
	knownbug.Expect(t, "top-up-launders-grant")
	t.Run("control: the volunteer's role is granted again", func(t *testing.T) {
		launderedGrantStory(t, func(w *launderedGrantTown, lead, volunteer *tidewatch.DB) *tidewatch.DB {
			must(lead.Grant(t.Context(), tidewatch.Grant{Key: volunteer.Key(), Role: "volunteer", Scope: "north"}))
			return volunteer
		})
	})
	t.Run("a top-up", func(t *testing.T) {
		launderedGrantStory(t, func(w *launderedGrantTown, lead, volunteer *tidewatch.DB) *tidewatch.DB {
			lead.TopUp(t.Context(), volunteer.Key()) // A refusal would do too.
			return volunteer
		})
	})
	t.Run("a replacement", func(t *testing.T) {
		launderedGrantStory(t, func(w *launderedGrantTown, lead, volunteer *tidewatch.DB) *tidewatch.DB {
			must(0, lead.Resume())
			_, ticket, err := lead.Replace(t.Context(), tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: volunteer.Key()}})
			if err != nil { // A refusal would do too.
				return volunteer
			}
			successor := w.open(t.TempDir())
			must(successor.Join(t.Context(), ticket))
			return successor
		})
	})
}

// A launderedGrantTown is a database whose devices are offline, and trade operations by file.
type launderedGrantTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func launderedGrantFound(t *testing.T, schema string) *launderedGrantTown {
	t.Parallel()
	dir := t.TempDir()
	w := &launderedGrantTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *launderedGrantTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow, Listen: []string{"127.0.0.1:0"}}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *launderedGrantTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *launderedGrantTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *launderedGrantTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *launderedGrantTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *launderedGrantTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}
