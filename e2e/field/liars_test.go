package field_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/mobile"
)

// A stolen coordinator of the south gives a volunteer of the north a second grant. The volunteer's app
// must still let her count people in at her own group's shelter, and her delivery must outlast the thief.
func TestTheAppKeepsToItsOwnersGroup(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	thief, _ := w.enrol(w.hq, "coordinator", "south", "Theo")
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	must(thief.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "south", Name: "A"}))
	w.carry(thief, vera)
	phone := w.pickUp(b, vera, dir)
	phone.See("volunteer · north")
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
	phone.Press("Close")
	phone.Choose("Group", "south")
	phone.See("volunteer · south")
}

// A volunteer of the north fetches the database afresh, and a grant that the south's thief made for her arrives before her own.
func TestTheAppPassesOverAPlantedGrantThatArrivesFirst(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	thief, _ := w.enrol(w.hq, "coordinator", "south", "Theo")
	dir := t.TempDir()
	vera := w.open(dir)
	must(w.hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "north", Name: "Vera Lind"}))
	must(thief.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "south", Name: "A"}))
	w.carry(thief, vera)
	w.carry(w.hq, vera)
	phone := w.pickUp(b, vera, dir)
	phone.See("volunteer · ")
	if phone.Shows("volunteer · south") {
		t.Error("her app works for the thief's group, and she was not asked")
	}
}

// Two coordinators have granted her a role, and nothing says which is the thief.
func TestTheAppAsksWhichOfTwoGrantsIsMeant(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	dir := t.TempDir()
	vera := w.open(dir)
	for _, group := range []string{"south", "north"} {
		coordinator, _ := w.enrol(w.hq, "coordinator", group, "Cora of the "+group)
		must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: group, Name: "Vera Lind"}))
		w.carry(coordinator, vera)
	}
	phone := w.pickUp(b, vera, dir)
	phone.See("Choose a group")
	if phone.Shows("volunteer · ") {
		t.Error("her app works for a group, and she was not asked")
	}
	phone.Choose("Group", "north")
	phone.See("volunteer · north")
}

// The thief's shelter comes first by name, which must not decide whom a founder's app works for.
func TestTheAppAsksAFounderWhichGroup(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	thief, _ := w.enrol(w.hq, "coordinator", "south", "Theo")
	must(thief.Exec(t.Context(), `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('south', 'a', 'A', 50, 1, 1)`))
	w.carry(thief, w.hq)
	phone := w.pickUp(b, w.hq, w.dir)
	if phone.Shows("founder · south") {
		t.Error("the founder's app works for the thief's group")
	}
	phone.Choose("Group", "north")
	phone.See("founder · north", "People")
}

func TestTheAppTellsOfACancelledGrant(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	carla, _ := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	vera, dir := w.enrol(carla, "volunteer", "north", "Vera Lind")
	w.carry(carla, w.hq)
	must(w.hq.Revoke(t.Context(), tidewatch.Revocation{Key: carla.Key(), KeepNone: true}))
	w.carry(w.hq, vera)
	phone := w.pickUp(b, vera, dir)
	if phone.Shows("founder") || !phone.Shows("Shut out") {
		t.Errorf("the app of a volunteer who has no right left says %q", phone.Eval(`document.querySelector("header").innerText`))
	}
}

func TestTheAppShowsIntegersOfAnySize(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	thief, _ := w.enrol(w.hq, "coordinator", "south", "Theo")
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	for _, insert := range []string{
		`INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('south', 'vast', 'Vast Hall', 50, 1, 9007199254740993)`,
		`INSERT INTO shelters (org, id, name, lat, lon, capacity, occupancy) VALUES ('south', 'full', 'Full Hall', 50, 1, 1, 9007199254740993)`,
		`INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('south', 'south', 'vast', 'Sand', -9007199254740993)`,
	} {
		must(thief.Exec(t.Context(), insert))
	}
	w.carry(thief, vera)
	phone := w.pickUp(b, vera, dir)
	phone.See("Full Hall")
	phone.Press("Vast Hall")
	phone.See("Sand")
}

// A hamlet is a flood database with one shelter, whose devices are offline and trade operations by file.
type hamlet struct {
	t   *testing.T
	id  tidewatch.ID
	hq  *tidewatch.DB // the founder's
	dir string        // its folder
}

func foundHamlet(t *testing.T) *hamlet { return foundHamletWith(t, examples.Flood) }

func foundHamletWith(t *testing.T, schema string) *hamlet {
	dir := t.TempDir()
	w := &hamlet{t: t, dir: dir, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	must(w.hq.Exec(t.Context(), `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Riverside Gym', 50, 1, 100)`))
	return w
}

func (w *hamlet) open(dir string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, AcceptOldDisk: true, NoDiscovery: true}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has one device let another in, and returns that and its folder.
func (w *hamlet) enrol(by *tidewatch.DB, role, scope, name string) (*tidewatch.DB, string) {
	dir := w.t.TempDir()
	db := w.open(dir)
	must(by.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope, Name: name}))
	w.carry(by, db)
	return db, dir
}

func (w *hamlet) carry(from, to *tidewatch.DB) {
	var file bytes.Buffer
	must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{}))
	must(to.Import(w.t.Context(), &file, 0, nil))
}

// pickUp opens the volunteers' app on a device.
func (w *hamlet) pickUp(b *browser.Tab, db *tidewatch.DB, dir string) *browser.Tab {
	must(0, db.Close())
	phone := must(mobile.Open(dir, &mobile.Options{NoDiscovery: true, Stale: true}))
	w.t.Cleanup(func() { phone.Close() })
	tab := b.NewTab().Phone("light").Open(must(phone.ServeApp("../../examples/field/dist")))
	tab.See("Riverside Gym")
	return tab
}
