package field_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestTheAppWorksWithGroupsAndDoesNotGuessAnothersHeadcount(t *testing.T) {
	b := browser.New(t)
	w := foundHamletWith(t, examples.FloodGroups)
	must(w.hq.Exec(t.Context(), `INSERT INTO shelters (org, id, name, lat, lon, capacity, state)
		VALUES ('south', 'hall', 'South Hall', 50.01, 1, 70, 'open'), ('south', 'barn', 'South Barn', 50.02, 1, 70, 'full')`))
	carla, dir := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	phone := w.pickUp(b, carla, dir)
	phone.See("100 places South Hall 0.0 km Room not known South Barn 1.1 km Full")
	phone.Picture("field-groups")
	phone.Press("South Hall")
	phone.See("Only the south group has this shelter's headcount and note")
	phone.Picture("field-groups-other")
	phone.Press("Close")

	phone.Press("Riverside Gym")
	phone.Press("4 arrived")
	phone.See("4 of 100") // Otherwise the note may be what begins the report.
	phone.Press("Edit note")
	phone.Enter("Note", "Use the side door")
	phone.Press("Save note")
	phone.See("4 of 100", "Edit note Use the side door")
	phone.Press("Count one out")
	phone.See("3 of 100")
	phone.Press("Mark as closed")
	phone.See("Reopen this shelter")
	phone.Press("Close")
	phone.Press("Offline · 5 unsent")
	phone.See("Began the headcount Riverside Gym", "Counted 4 in Riverside Gym", "“Use the side door” Riverside Gym", "Counted 1 out", "Marked it closed")
}

// A write that the app made by itself would beat a person's newer note that has yet to arrive.
func TestTheAppTellsOfANoteThatAFirstCountOfRules2HasClearedAndDoesNotEnterItAgain(t *testing.T) {
	b := browser.New(t)
	w := foundHamletWith(t, examples.FloodGroups)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "")
	must(vera.Exec(t.Context(), `INSERT INTO reports (org, shelter, note) VALUES ('north', 'gym', 'GAS LEAK')`))
	time.Sleep(2 * time.Millisecond) // The later insert wins.
	must(w.hq.Exec(t.Context(), `INSERT INTO reports (org, shelter, occupancy) VALUES ('north', 'gym', 4)`))
	old := acceptance.Backdate(t, 2)
	dir := old.Dir(vera.Key())
	vera, w.hq = old.Device(vera), old.Device(w.hq)
	w.id = old.ID(w.id)
	w.carry(w.hq, vera)
	phone := w.hold(b, vera, dir)
	phone.See("96 places", "Your change at Riverside Gym was overwritten", "GAS LEAK")
	phone.Eval(`new Promise((done) => setTimeout(done, 5000))`) // The app checks its notices about twice a second.
	if note := phone.noteIn("reports"); note != "" {
		t.Errorf("the app has entered the note %q by itself", note)
	}
}

func TestTheAppTellsOfAFirstNoteThatAnotherFirstNoteHasReplaced(t *testing.T) {
	b := browser.New(t)
	w := foundHamletWith(t, examples.FloodGroups)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	w.exec(vera, `INSERT INTO reports (org, shelter, note) VALUES ('north', 'gym', 'GAS LEAK')`)
	time.Sleep(2 * time.Millisecond) // The later insert wins.
	w.exec(w.hq, `INSERT INTO reports (org, shelter, occupancy, note) VALUES ('north', 'gym', 4, 'Dry')`)
	w.carry(w.hq, vera)
	w.pickUp(b, vera, dir).See("Dry 96 places", "Your change at Riverside Gym was overwritten", "GAS LEAK")
}
