package field_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
)

// These tests change the rows under a volunteer who is in the middle of something.

// A finger taps one place on the screen. Its taps claim to be 400 ms apart, however slow the machine is.
type finger struct {
	phone handset
	x, y  float64
	at    time.Time
}

func (h handset) fingerOn(name string) *finger {
	h.Focus(name)
	h.Until("the sheet has risen", func() bool { return h.Eval(`document.getAnimations().length`) == "0" })
	var box struct{ X, Y, Width, Height float64 }
	must(0, json.Unmarshal([]byte(h.Eval(`JSON.stringify(document.activeElement.getBoundingClientRect())`)), &box))
	return &finger{h, box.X + box.Width/2, box.Y + box.Height/2, time.Now()}
}

func (f *finger) tap(times int) {
	for range times {
		f.at = f.at.Add(400 * time.Millisecond)
		for _, kind := range []input.DispatchMouseEventType{"mousePressed", "mouseReleased"} {
			must(chromedp.Call(f.phone.Context(), input.DispatchMouseEvent, input.DispatchMouseEventParams{
				Type: kind, X: f.x, Y: f.y, Button: "left", ClickCount: 1, Timestamp: input.TimeSinceEpoch(float64(f.at.UnixMilli()) / 1000),
			}))
		}
	}
}

// stopTimers keeps the page's hold on a list from running out, until the returned function is called.
func (h handset) stopTimers() (resume func()) {
	h.Eval(`((real) => window.setTimeout = (f, ms, ...rest) => ms === 1500 ? void (window.endHold = f) : real(f, ms, ...rest))(setTimeout)`)
	return func() { h.Eval(`window.endHold?.()`) }
}

func stockedGym(t *testing.T) (*hamlet, handset) {
	b, w := browser.New(t), foundHamlet(t)
	w.exec(w.hq, `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'Camp beds', 50), ('north', 'north', 'gym', 'First-aid kits', 30)`)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	phone := w.hold(b, vera, dir)
	phone.Press("Riverside Gym")
	return w, phone
}

func TestAListStaysStillWhileItIsTapped(t *testing.T) {
	w, phone := stockedGym(t)
	resume, finger := phone.stopTimers(), phone.fingerOn("Take one: First-aid")
	finger.tap(4)
	w.exec(w.hq, `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'Blankets', 20)`)
	w.exec(w.hq, `UPDATE supplies SET quantity = quantity + 1 WHERE item = 'Camp beds'`)
	phone.receive(w.hq)
	phone.See("Camp beds 51")
	if phone.Shows("Blankets") {
		t.Error("the new item has moved the list")
	}
	finger.tap(6)
	resume()
	phone.See("Blankets 20 Camp beds 51 First-aid kits 20")
}

func TestTapsFollowACountThatALongerNoteHasPushedAway(t *testing.T) {
	w, phone := stockedGym(t)
	finger := phone.fingerOn("Take one: First-aid")
	finger.tap(4)
	w.exec(w.hq, `UPDATE shelters SET note = 'The side door is under water, so use the ramp by the car park. The kitchen has no gas, and the showers on the first floor are out of order until Friday'`)
	phone.receive(w.hq)
	phone.See("out of order until Friday")
	finger.tap(6)
	phone.See("Camp beds 50 First-aid kits 20")
}

func TestAMoveAsksBeforeItReplacesANote(t *testing.T) {
	for choice, want := range map[string]string{"Keep both": "Use the ramp GAS LEAK", "Replace its note": "GAS LEAK"} {
		t.Run(choice, func(t *testing.T) {
			b, w := browser.New(t), foundHamlet(t)
			vera, dir := w.strand(`UPDATE shelters SET note = 'GAS LEAK' WHERE id = 'hall'`, `UPDATE shelters SET note = 'Use the ramp' WHERE id = 'gym'`)
			phone := w.hold(b, vera, dir)
			phone.Press("Decide")
			phone.Choose("Another shelter", "Riverside Gym")
			phone.Press("Move it there")
			phone.See("There now “Use the ramp” To be moved “GAS LEAK”")
			phone.Picture("field-note-clash")
			phone.Press(choice)
			phone.See("Nothing needs a decision")
			if note := phone.noteIn("shelters"); note != want {
				t.Errorf("the note is %q", note)
			}
		})
	}
}

func TestACountThatHasBeenMovedIsNotCalledOverwritten(t *testing.T) {
	for _, mover := range []string{"its writer", "a coordinator"} {
		t.Run(mover, func(t *testing.T) {
			b, w := browser.New(t), foundHamlet(t)
			vera, dir := w.strand(`UPDATE shelters SET occupancy = occupancy + 4 WHERE id = 'hall'`)
			phone := w.hold(b, vera, dir)
			phone.See("Your change at Old Hall was not kept", "Got it")
			if mover == "its writer" {
				phone.Press("Decide")
				phone.Choose("Another shelter", "Riverside Gym")
				phone.Press("Move it there")
				phone.See("Nothing needs a decision")
				phone.Press("Close")
			} else {
				id := must(w.hq.Query(t.Context(), `SELECT id FROM tidewatch_conflicts`)).Rows[0][0].Text()
				must(w.hq.Settle(t.Context(), tidewatch.Settlement{Conflict: id, Decision: tidewatch.Apply, Row: []any{"north", "gym"}}))
				phone.receive(w.hq)
			}
			phone.See("96 places")
			phone.SeeNo("Your change at Old Hall")
		})
	}
}

func (h handset) recount(what, total string) {
	h.Press("Recount: " + what)
	h.Enter("How many are there now", total)
	h.Press("Save the count")
	h.SeeNo("Save the count")
}

func TestACountBelowZeroSwallowsNothingThatArrives(t *testing.T) {
	for name, c := range map[string]struct{ schema, belowZero string }{
		"without groups": {examples.Flood, `UPDATE shelters SET occupancy = occupancy - 2`},
		"with groups":    {examples.FloodGroups, `INSERT INTO reports (org, shelter, occupancy) VALUES ('north', 'gym', -2)`},
	} {
		t.Run(name, func(t *testing.T) {
			b, w := browser.New(t), foundHamletWith(t, c.schema)
			vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
			w.exec(w.hq, c.belowZero)
			w.exec(w.hq, `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'Soap', -3)`)
			w.carry(w.hq, vera)
			phone := w.hold(b, vera, dir)
			phone.Press("Riverside Gym")
			phone.See("-2 more out than in", "The headcount needs a recount", "-3", "Soap needs a recount")
			phone.pressEach("10 arrived", "10 arrived", "Return one: Soap")
			phone.See("18 of 100", "The headcount needs a recount: it fell to -2, so it may be 2 too low", "Soap Low -2")
			phone.Picture("field-below-zero")
			phone.recount("The headcount", "20")
			phone.recount("Soap", "1")
			phone.See("20 of 100", "Soap Low 1")
			phone.SeeNo("needs a recount")
		})
	}
}

func TestTwoFirstDeliveriesOfAnItemAddUpWithNoQuestion(t *testing.T) {
	b, w := browser.New(t), foundHamlet(t)
	var phones []handset
	for name, amount := range map[string]string{"Vera Lind": "30", "Sam Okafor": "5"} {
		db, dir := w.enrol(w.hq, "volunteer", "north", name)
		phone := w.hold(b, db, dir)
		phone.pressEach("Riverside Gym", "Add a delivery")
		phone.Enter("Item", "Soap")
		phone.Enter("How many", amount)
		phone.Press("Add to stock")
		phone.See("Add a delivery", "Soap")
		phones = append(phones, phone)
	}
	must(phones[1].replica.CallBytes("POST", "/v1/import", must(phones[0].replica.CallBytes("POST", "/v1/export", nil))))
	phones[1].See("Soap 35")
	phones[1].pressEach("Close", "Offline", "Changes to decide on")
	phones[1].See("Nothing needs a decision")
}

func TestANewTaskIsNotSavedAtAnotherShelterOrForNobody(t *testing.T) {
	b, w := browser.New(t), foundHamlet(t)
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'hall', 'Town Hall', 50, 1, 40), ('north', 'zoo', 'Zoo', 50, 1, 40)`)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	carla, dir := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	phone := w.hold(b, carla, dir)
	phone.pressEach("Tasks", "New task")
	phone.Enter("What needs doing", "Check the generator")
	phone.Choose("Where", "Town Hall")
	phone.Choose("Who", "Vera Lind")
	w.exec(w.hq, `DELETE FROM shelters WHERE id = 'hall'`)
	must(w.hq.Revoke(t.Context(), tidewatch.Revocation{Key: vera.Key(), KeepNone: true}))
	phone.receive(w.hq)
	phone.See("Town Hall has just been removed", "Vera Lind is no longer a volunteer here")
	phone.Picture("field-choice-gone")
	phone.Press("Add task")
	phone.Choose("Where", "Zoo")
	phone.Press("Add task")
	phone.Choose("Who", "Nobody yet")
	phone.Press("Add task")
	phone.See("Open tasks New task Check the generator Zoo Assign")
}

func TestAVolunteerWhoHasMovedToAnotherGroupIsNotShutOut(t *testing.T) {
	b, w := browser.New(t), foundHamletWith(t, examples.FloodGroups)
	carla, _ := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	vera, dir := w.enrol(carla, "volunteer", "north", "Vera Lind")
	deliver(t, vera, "north", "Soap")
	w.carry(vera, carla)
	w.carry(carla, w.hq)
	must(w.hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "south"}))
	w.carry(w.hq, vera)
	phone := w.hold(b, vera, dir)
	phone.Choose("Group", "south")
	phone.Choose("Group", "north")
	must(carla.Revoke(t.Context(), tidewatch.Revocation{Key: vera.Key(), KeepAll: true}))
	phone.receive(carla)
	phone.See("volunteer · south")
	phone.SeeNo("access was revoked")
}
