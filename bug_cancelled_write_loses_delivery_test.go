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

// lostDeliveryDelivery is the statement behind "Add a delivery" in examples/field.
const lostDeliveryDelivery = `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', ?1, ?2)
	ON CONFLICT DO UPDATE SET quantity = quantity + ?2`

// lostDeliveryStory has a stolen volunteer's phone enter an item, and be revoked. When everyone has heard of
// that, two volunteers who are apart each record a delivery of water. Both must count.
func lostDeliveryStory(t *testing.T, thiefsItem string) {
	w := lostDeliveryFound(t, examples.Flood)
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 100)`)
	thief, vera, sam := w.enrol("volunteer", "north"), w.enrol("volunteer", "north"), w.enrol("volunteer", "north")
	w.exec(thief, lostDeliveryDelivery, thiefsItem, 1)
	w.carry(thief, w.hq)
	w.revoke(thief.Key())
	w.carry(w.hq, vera, sam)
	w.want(vera, `[]`, `SELECT * FROM supplies`)

	w.exec(vera, lostDeliveryDelivery, "water", 400)
	w.exec(vera, lostDeliveryDelivery, "water", 100)
	w.exec(sam, lostDeliveryDelivery, "water", 20)
	w.carry(vera, w.hq)
	w.carry(sam, w.hq)
	w.want(w.hq, `[["water" 520]]`, `SELECT item, quantity FROM supplies`)
}

func TestBugACancelledWriteLosesNoLaterDelivery(t *testing.T) {
	knownbug.Expect(t, "cancelled-write-loses-delivery")
	t.Run("control: the thief entered another item", func(t *testing.T) { lostDeliveryStory(t, "soap") })
	t.Run("the thief entered the same item", func(t *testing.T) { lostDeliveryStory(t, "water") })
}

// A lostDeliveryTown is a database whose devices are offline, and trade operations by file.
type lostDeliveryTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func lostDeliveryFound(t *testing.T, schema string) *lostDeliveryTown {
	t.Parallel()
	dir := t.TempDir()
	w := &lostDeliveryTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *lostDeliveryTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *lostDeliveryTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *lostDeliveryTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *lostDeliveryTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *lostDeliveryTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *lostDeliveryTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}
