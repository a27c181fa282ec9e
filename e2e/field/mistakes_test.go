package field_test

import (
	"bytes"
	"testing"

	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
)

// These tests have a volunteer make a slip, or meet something that the app must explain.

func TestAMistypedDeliveryIsCorrectedByARecount(t *testing.T) {
	_, phone := stockedGym(t)
	phone.Press("Add a delivery")
	phone.Enter("Item", "Blankets")
	phone.Enter("How many", "1000")
	phone.Press("Add to stock")
	phone.See("Blankets 1000")
	phone.Picture("field-stock")
	phone.recount("Blankets", "100")
	phone.See("Blankets 100 Camp beds 50")
}

func TestANoteIsContinuedAtItsEndAndKeepsItsLines(t *testing.T) {
	w, phone := stockedGym(t)
	w.exec(w.hq, `UPDATE shelters SET note = 'Use the ramp'`)
	phone.receive(w.hq)
	phone.See("Use the ramp")
	phone.Press("Edit note")
	phone.See("Save note")
	browser.Run(phone.Tab, chromedp.KeyEvent("\rNo gas"))
	phone.Press("Save note")
	phone.See("Edit note", "No gas")
	if shown := phone.Eval(`[...document.querySelectorAll("dialog p")].find((p) => p.textContent.includes("No gas")).innerText`); shown != "Use the ramp\nNo gas" {
		t.Errorf("the note shows as %q", shown)
	}
}

func TestANoteAndADeliveryCanBeCancelled(t *testing.T) {
	_, phone := stockedGym(t)
	phone.pressEach("Add a delivery", "Cancel")
	phone.SeeNo("Add to stock")
	phone.Press("Edit note")
	phone.Enter("Note", "GAS LEAK")
	phone.Picture("field-note-form")
	phone.pressEach("Cancel", "Keep writing", "Cancel", "Discard it")
	phone.See("Edit note Nothing to report", "Camp beds")
}

func TestTheAppAsksOnceBeforePeopleAreCountedIntoAClosedShelter(t *testing.T) {
	w, phone := stockedGym(t)
	w.exec(w.hq, `UPDATE shelters SET closed = 1`)
	phone.receive(w.hq)
	phone.See("Closed")
	phone.pressEach("10 arrived", "Go back", "4 arrived")
	phone.See("This shelter is closed")
	phone.Picture("field-closed")
	phone.pressEach("Count 4 in all the same", "2 arrived")
	phone.See("6 of 100")
}

func TestAnotherGroupsShelterSaysWhyItHasNoButtons(t *testing.T) {
	b, w := browser.New(t), foundHamlet(t)
	sam, dir := w.enrol(w.hq, "volunteer", "south", "Sam Okafor")
	phone := w.hold(b, sam, dir)
	phone.Press("Riverside Gym")
	phone.See("Only the north group's volunteers can count people here")
}

func TestACancelledTaskIsNotTakenForDone(t *testing.T) {
	b, w := browser.New(t), foundHamlet(t)
	w.exec(w.hq, `INSERT INTO tasks (org, id, title, shelter_org, shelter, status) VALUES ('north', 't', 'Fetch sandbags', 'north', 'gym', 'cancelled')`)
	carla, dir := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	phone := w.hold(b, carla, dir)
	phone.Press("Tasks")
	phone.See("Fetch sandbags Cancelled")
	phone.Picture("field-cancelled")
	phone.Press("Details")
	phone.See("This task was cancelled")
}

func TestADeliveryToARemovedShelterIsRefusedInPlainWords(t *testing.T) {
	w, phone := stockedGym(t)
	phone.Press("Add a delivery")
	phone.Enter("Item", "Soap")
	phone.Enter("How many", "5")
	w.exec(w.hq, `DELETE FROM shelters`)
	phone.receive(w.hq)
	phone.See("This shelter has just been removed")
	phone.Press("Add to stock")
	phone.See("What this belongs to has just been removed. Nothing was changed")
	phone.SeeNo("FOREIGN KEY")
}

func TestARevocationsSlipsAndWarningsAreInPlainWords(t *testing.T) {
	b := browser.New(t)
	w := foundHamletWith(t, examples.Flood+`CREATE TABLE scans (id TEXT PRIMARY KEY, scan ERASABLE TEXT);
		CREATE POLICY anyone ON scans USING (has_role('volunteer'));`)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	other, _ := w.enrol(w.hq, "volunteer", "north", "Sam")
	must(vera.Exec(t.Context(), `INSERT INTO scans VALUES ('roof', ?)`, must(other.PutValue(t.Context(), "", []byte("roof"))))) // So no file brings it.
	var file bytes.Buffer
	must(0, vera.Export(t.Context(), &file, must(w.hq.Holdings())))
	must(w.hq.Import(t.Context(), &file, 0, nil))

	phone := w.beginRevoking(b)
	phone.Press("It was stolen")
	phone.See("Or undo all that came after")
	phone.Eval(enterTime, "2999-01-01T00:00")
	phone.See("That time has not come yet. Check the date.")
	phone.SeeNo("bad request")
	phone.Press("None: undo everything")
	phone.See("this phone has yet to get 1 of their photos")
	phone.SeeNo("replica")
}
