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

// plantedOrgStory has a stolen coordinator of the south give a volunteer of the north a second grant. The volunteer's
// app must still let her count people in at her own group's shelter, and her delivery must outlast the thief.
func plantedOrgStory(t *testing.T, plants bool) {
	b := browser.New(t)
	w := plantedOrgFound(t)
	thief, _ := w.enrol(w.hq, "coordinator", "south", "Theo")
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	if plants {
		must(thief.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "south", Name: "A"}))
		w.carry(thief, vera)
	}
	phone := w.pickUp(b, vera, dir)
	phone.Press("Riverside Gym")
	phone.See("of 100 people")
	if !phone.Shows("4 arrived") {
		t.Errorf("the volunteer cannot count people in at her own shelter; the app says %q", phone.Eval(`document.querySelector("dialog header").innerText`))
	}
	phone.Press("Add a delivery")
	phone.Enter("Item", "Insulin")
	phone.Enter("How many", "40")
	phone.Press("Add to stock")
	phone.See("Insulin 40")
	org := phone.Eval(`import("/tidewatch.js").then((client) => client.signIn({ remember: true }))
		.then((db) => db.query("SELECT org FROM supplies", [], { stale: true })).then(({ rows }) => rows[0].org)`)
	if org != "north" {
		t.Errorf("her delivery was saved as the %s group's, under the thief's grant, so revoking the thief cancels it", org)
	}
}

func TestBugTheAppKeepsToItsOwnersGroup(t *testing.T) {
	knownbug.Expect(t, "app-follows-planted-grant")
	t.Run("control: the thief grants nothing", func(t *testing.T) { plantedOrgStory(t, false) })
	t.Run("the thief adds a grant in its own group", func(t *testing.T) { plantedOrgStory(t, true) })
}

// A plantedOrgTown is a flood database with one shelter, whose devices are offline and trade operations by file.
type plantedOrgTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func plantedOrgFound(t *testing.T) *plantedOrgTown {
	dir := t.TempDir()
	w := &plantedOrgTown{t: t, id: must(tidewatch.Init(dir, examples.Flood))}
	w.hq = w.open(dir)
	must(w.hq.Exec(t.Context(), `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Riverside Gym', 50, 1, 100)`))
	return w
}

func (w *plantedOrgTown) open(dir string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has one device let another in, and returns that and its folder.
func (w *plantedOrgTown) enrol(by *tidewatch.DB, role, scope, name string) (*tidewatch.DB, string) {
	dir := w.t.TempDir()
	db := w.open(dir)
	must(by.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope, Name: name}))
	w.carry(by, db)
	return db, dir
}

func (w *plantedOrgTown) carry(from, to *tidewatch.DB) {
	var file bytes.Buffer
	must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{}))
	must(to.Import(w.t.Context(), &file, 0, nil))
}

// pickUp opens the volunteers' app on a device.
func (w *plantedOrgTown) pickUp(b *browser.Tab, db *tidewatch.DB, dir string) *browser.Tab {
	must(0, db.Close())
	phone := must(mobile.Open(dir, &mobile.Options{NoDiscovery: true, Stale: true}))
	w.t.Cleanup(func() { phone.Close() })
	tab := b.NewTab().Phone("light").Open(must(phone.ServeApp("../../examples/field/dist")))
	tab.See("Riverside Gym")
	return tab
}
