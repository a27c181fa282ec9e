package field_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/mobile"
)

// A handset is the open app of one of a hamlet's devices.
type handset struct {
	*browser.Tab
	t       *testing.T
	replica *mobile.Replica
}

// hold is pickUp, for a device that goes on receiving operations.
func (w *hamlet) hold(b *browser.Tab, db *tidewatch.DB, dir string) handset {
	must(0, db.Close())
	tab := b.NewTab().Phone("light")
	phone := handset{tab, w.t, openApp(w.t, tab, dir)}
	phone.See("Nearest with room")
	return phone
}

func (h handset) receive(from *tidewatch.DB) {
	var file bytes.Buffer
	must(0, from.Export(h.t.Context(), &file, tidewatch.Holdings{}))
	must(h.replica.Call("POST", "/v1/import", file.String()))
}

func (h handset) pressEach(names ...string) {
	h.t.Helper()
	for _, name := range names {
		h.Press(name)
	}
}

// noteIn gives the note of a table's only row.
func (h handset) noteIn(table string) string {
	return h.Eval(`import("/tidewatch.js").then((client) => client.signIn({ remember: true }))
		.then((db) => db.query("SELECT note FROM " + %s, [], { stale: true })).then(({ rows }) => rows.map((row) => row.note))`, table)
}

func (w *hamlet) exec(by *tidewatch.DB, sql string) { must(by.Exec(w.t.Context(), sql)) }

// strand has Vera write to a hall, which has soap, while headquarters deletes the hall. Both then have all operations.
func (w *hamlet) strand(write string, preparations ...string) (vera *tidewatch.DB, dir string) {
	vera, dir = w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'hall', 'Old Hall', 50, 1, 40)`)
	w.exec(w.hq, `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'hall', 'Soap', 1)`)
	for _, sql := range preparations {
		w.exec(w.hq, sql)
	}
	w.carry(w.hq, vera)
	w.exec(vera, write)
	w.exec(w.hq, `DELETE FROM shelters WHERE id = 'hall'`)
	w.carry(w.hq, vera)
	w.carry(vera, w.hq)
	return vera, dir
}

const addSoap = `UPDATE supplies SET quantity = quantity + 60 WHERE item = 'Soap'`

func TestEveryQuickTapOnACountIsCounted(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	phone := w.hold(b, w.hq, w.dir)
	phone.Press("Riverside Gym")
	phone.See("Nothing is stocked here")
	phone.Tap("10 arrived", 3, 340*time.Millisecond)
	phone.See("30 of 100")
}

func TestASheetAsksBeforeItDiscardsWhatWasTyped(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	phone := w.hold(b, w.hq, w.dir)
	phone.pressEach("Riverside Gym", "Edit note")
	phone.Enter("Note", "GAS LEAK")
	for _, leave := range []func(){
		func() { phone.Eval(`document.querySelector("dialog").click()`) },
		func() { phone.Eval(`history.back()`) },
		func() { phone.Eval(`history.back()`) },
		func() { browser.Run(phone.Tab, chromedp.KeyEvent("\x1b")) },
		func() { phone.Press("Close") },
	} {
		leave()
		phone.Press("Keep writing")
		phone.See("Save note")
	}
	phone.Press("Save note")
	phone.See("Edit note GAS LEAK")

	phone.Press("Add a delivery")
	phone.Enter("Item", "Soap")
	phone.pressEach("Close", "Discard it")
	phone.See("Nearest with room")
}

func TestADraftOutlastsItsShelter(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	phone := w.hold(b, vera, dir)
	phone.pressEach("Riverside Gym", "Edit note")
	phone.Enter("Note", "GAS LEAK")
	w.exec(w.hq, `DELETE FROM shelters`)
	phone.receive(w.hq)
	phone.See("This shelter has just been removed")
	phone.Press("Save note")
	phone.See("The note is not saved")
	if draft := phone.Eval(`document.querySelector("textarea").value`); draft != "GAS LEAK" {
		t.Errorf("the draft is now %q", draft)
	}
	phone.pressEach("Close", "Discard it")
	phone.See("No shelters have been entered yet")
}

func TestAStrandedChangeMakesItsRowAndKeepsAnUnseenNote(t *testing.T) {
	for table, c := range map[string]struct {
		schema, write, unseen, want string
		preparations                []string
	}{
		"supplies": {examples.Flood, addSoap, `('north', 'north', 'gym', 'Soap', 0, 'GAS LEAK')`, "Soap 60", nil},
		"reports": {
			examples.FloodGroups, `UPDATE reports SET occupancy = occupancy + 6`, `('north', 'gym', 0, 'GAS LEAK')`, "6 of 100",
			[]string{`INSERT INTO reports (org, shelter) VALUES ('north', 'hall')`},
		},
	} {
		t.Run(table, func(t *testing.T) {
			b := browser.New(t)
			w := foundHamletWith(t, c.schema)
			vera, dir := w.strand(c.write, c.preparations...)
			w.exec(w.hq, "INSERT INTO "+table+" VALUES "+c.unseen)
			phone := w.hold(b, vera, dir)
			phone.Press("Decide")
			phone.Choose("Another shelter", "Riverside Gym")
			phone.Press("Move it there")
			phone.See("Nothing needs a decision")
			phone.receive(w.hq)
			phone.pressEach("Close", "Riverside Gym")
			phone.See(c.want)
			phone.pressEach("Close", "Offline")
			phone.See("Moved an earlier change here")
			if note := phone.noteIn(table); note != "GAS LEAK" {
				t.Errorf("the move has changed the note to %q", note)
			}
		})
	}
}

func TestADeliveryToAThiefsItemIsWarnedOfAndCanBePutBack(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	thief, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	deliver(t, thief, "north", "Soap")
	w.carry(thief, w.hq)
	sam, _ := w.enrol(w.hq, "volunteer", "north", "Sam Okafor")
	w.exec(sam, addSoap)
	w.carry(sam, w.hq)
	phone := w.hold(b, w.hq, w.dir)
	phone.pressEach("People", "Vera Lind", "Stolen, lost or leaving", "It was stolen", "None: undo everything")
	phone.See("1 change by Sam Okafor")
	phone.Press("Revoke this phone")
	phone.See("The old phone is shut out")
	phone.pressEach("Close", "Shelters", "Riverside Gym")
	phone.See("Nothing is stocked here")
	phone.Press("Add a delivery")
	phone.Enter("Item", "Soap")
	phone.Enter("How many", "1")
	phone.Press("Add to stock")
	phone.See("Add a delivery", "Soap")
	phone.pressEach("Close", "Offline", "Changes to decide on")
	phone.Choose("Another shelter", "Riverside Gym")
	phone.Press("Move it there")
	phone.See("Nothing needs a decision")
	phone.Press("Close")
	phone.See("You are offline")
	phone.pressEach("Close", "Shelters", "Riverside Gym")
	phone.See("Soap 61")
}

func TestADoneTaskShowsItsAnswersAndPhotos(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	carla, vera := pickUp(b, town+"carla", "light"), pickUp(b, town+"vera", "light")
	vera.Press("Up to date")
	vera.Press("Work offline")
	vera.See("Offline")
	vera.Press("Tasks")
	vera.Until("both tasks take photos", func() bool { return vera.Eval(`document.querySelectorAll("input[type=file]").length`) == "2" })
	takePhoto(vera)
	vera.See("Only on this phone")
	vera.Press("I can't: Bring 40")
	vera.See("Declined")
	carla.Front().Press("Tasks")
	execute(carla, "UPDATE tasks SET status = 'done' WHERE id = 'beds'")
	vera.Front().Press("Offline")
	vera.Press("Go back online")
	for _, phone := range []*browser.Tab{vera, carla} {
		phone.Front().See("Done lately Bring 40 camp beds from Highfield 1 declined")
		phone.Picture("field-done")
		phone.Press("Details: Bring 40")
		phone.See("Vera Lind Declined", "Vera Lind · ")
		phone.Picture("field-done-task")
	}
}
