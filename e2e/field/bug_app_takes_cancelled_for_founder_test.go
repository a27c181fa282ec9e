package field_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/mobile"
)

// falseFounderStory ends a volunteer's access, and brings her phone the news. Her app must say so.
func falseFounderStory(t *testing.T, throughCoordinator bool) {
	b := browser.New(t)
	w := falseFounderFound(t)
	carla, _ := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	vera, dir := w.enrol(carla, "volunteer", "north", "Vera Lind")
	w.carry(carla, w.hq)
	revoked := vera.Key()
	if throughCoordinator {
		revoked = carla.Key()
	}
	must(w.hq.Revoke(t.Context(), tidewatch.Revocation{Key: revoked, KeepNone: true}))
	w.carry(w.hq, vera)
	phone := w.pickUp(b, vera, dir)
	if phone.Shows("founder") || !phone.Shows("Shut out") {
		t.Errorf("the app of a volunteer who has no right left says %q", phone.Eval(`document.querySelector("header").innerText`))
	}
}

func TestBugTheAppTellsOfACancelledGrant(t *testing.T) {
	knownbug.Expect(t, "app-takes-cancelled-for-founder")
	t.Run("control: the volunteer is revoked", func(t *testing.T) { falseFounderStory(t, false) })
	t.Run("the coordinator who enrolled her is revoked", func(t *testing.T) { falseFounderStory(t, true) })
}

// A falseFounderTown is a flood database with one shelter, whose devices are offline and trade operations by file.
type falseFounderTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func falseFounderFound(t *testing.T) *falseFounderTown {
	dir := t.TempDir()
	w := &falseFounderTown{t: t, id: must(tidewatch.Init(dir, examples.Flood))}
	w.hq = w.open(dir)
	must(w.hq.Exec(t.Context(), `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Riverside Gym', 50, 1, 100)`))
	return w
}

func (w *falseFounderTown) open(dir string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has one device let another in, and returns that and its folder.
func (w *falseFounderTown) enrol(by *tidewatch.DB, role, scope, name string) (*tidewatch.DB, string) {
	dir := w.t.TempDir()
	db := w.open(dir)
	must(by.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope, Name: name}))
	w.carry(by, db)
	return db, dir
}

func (w *falseFounderTown) carry(from, to *tidewatch.DB) {
	var file bytes.Buffer
	must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{}))
	must(to.Import(w.t.Context(), &file, 0, nil))
}

// pickUp opens the volunteers' app on a device.
func (w *falseFounderTown) pickUp(b *browser.Tab, db *tidewatch.DB, dir string) *browser.Tab {
	must(0, db.Close())
	phone := must(mobile.Open(dir, &mobile.Options{NoDiscovery: true, Stale: true}))
	w.t.Cleanup(func() { phone.Close() })
	tab := b.NewTab().Phone("light").Open(must(phone.ServeApp("../../examples/field/dist")))
	tab.See("Riverside Gym")
	return tab
}
