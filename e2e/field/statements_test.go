package field_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
)

func TestADismissalIsNotListedAsTheChangeThatItLetsGo(t *testing.T) {
	const dismissal = "Let an earlier change go, and left things as they are (Soap: added 60)"
	b := browser.New(t)
	w := foundHamlet(t)
	vera, dir := w.strand(addSoap)
	phone := w.hold(b, vera, dir)
	phone.pressEach("Decide", "Let it go", "Leave it")
	phone.See("Nothing needs a decision")
	phone.pressEach("Close", "Offline")
	phone.See(dismissal)

	phone.Open("about:blank")
	must(0, phone.replica.Close())
	w.carry(w.open(dir), w.hq)
	leads := w.beginRevoking(b)
	leads.Press("It was stolen")
	leads.See(dismissal)
}

func TestARevocationCountsWhatArrivedAfterItsPreview(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	thief, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	deliver(t, thief, "north", "Loot")
	w.carry(thief, w.hq)
	phone := w.hold(b, w.hq, w.dir)
	phone.pressEach("People", "Vera Lind", "Stolen, lost or leaving", "It was stolen", "None: undo everything")
	phone.See("1 change will be undone")
	deliver(t, thief, "north", "More loot")
	phone.receive(thief)
	phone.Press("Revoke this phone")
	phone.See("shut out, and 2 changes undone")
}

func TestARecountAsksAgainIfItsNumberHasChanged(t *testing.T) {
	const enter = "INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'Soap', 10)"
	b := browser.New(t)
	w := foundHamlet(t)
	carla, dir := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	w.exec(w.hq, enter)
	w.exec(carla, enter)
	w.carry(w.hq, carla)
	w.carry(carla, w.hq)
	phone := w.hold(b, carla, dir)
	phone.pressEach("Offline", "Changes to decide on", "It was a count of everything")
	phone.See("Make it 10")
	w.exec(w.hq, addSoap)
	w.exec(w.hq, `UPDATE shelters SET note = 'Soap has come'`)
	phone.receive(w.hq)
	phone.Until("the delivery is in the tables", func() bool { return phone.Eval(`document.body.innerText.includes("Soap has come")`) == "true" })
	phone.Press("Make it 10")
	phone.See("The number has just changed")
	phone.Press("Make it 70")
	phone.See("Nothing needs a decision")
}

func TestANoticeOfAnOverwriteLastsWhileTheWinnerCounts(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	thief, _ := w.enrol(w.hq, "volunteer", "north", "Theo")
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	w.exec(vera, `UPDATE shelters SET note = 'GAS LEAK'`)
	phone := w.hold(b, vera, dir)
	w.exec(thief, `UPDATE shelters SET note = 'All is well'`)
	w.carry(thief, w.hq)
	phone.receive(w.hq)
	phone.See("was overwritten")

	revocation := must(w.hq.Do(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief.Key(), KeepNone: true}}))
	phone.receive(w.hq)
	phone.See("km · GAS LEAK")
	phone.SeeNo("was overwritten")

	must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: revocation.Op}))
	phone.receive(w.hq)
	phone.See("was overwritten")
}

func TestANoticeOfAConflictLastsWhileTheConflictIsListed(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	vera, dir := w.strand(addSoap)
	carla, _ := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	phone := w.hold(b, vera, dir)
	phone.See("was not kept")

	conflict := must(carla.Query(t.Context(), `SELECT id FROM tidewatch_conflicts`)).Rows[0][0].Text()
	must(carla.Settle(t.Context(), tidewatch.Settlement{Conflict: conflict, Decision: tidewatch.Dismiss}))
	phone.receive(carla)
	phone.SeeNo("was not kept")

	must(w.hq.Revoke(t.Context(), tidewatch.Revocation{Key: carla.Key(), KeepNone: true}))
	phone.receive(w.hq)
	phone.See("was not kept")
}

func TestAShelterHasNoMoreRoomThanItsCapacity(t *testing.T) {
	const countOut = `UPDATE shelters SET occupancy = occupancy - 2`
	b := browser.New(t)
	w := foundHamlet(t)
	w.exec(w.hq, `UPDATE shelters SET occupancy = occupancy + 2`)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	w.exec(w.hq, countOut)
	w.exec(vera, countOut)
	w.carry(w.hq, vera)
	phone := w.hold(b, vera, dir)
	phone.See("100 places")
	phone.Press("Riverside Gym")
	phone.See("-2 more out than in")
}

// countApart has Vera count and write a note, and Sam count later without having heard of that. It returns her phone, which has it all.
func countApart(t *testing.T) handset {
	b := browser.New(t)
	w := foundHamletWith(t, examples.FloodGroups)
	vera, verasDir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	sam, samsDir := w.enrol(w.hq, "volunteer", "north", "Sam Okafor")
	hers := w.hold(b, vera, verasDir)
	hers.pressEach("Riverside Gym", "4 arrived")
	hers.See("4 of 100")
	for _, note := range []string{"A smell", "GAS LEAK"} {
		hers.Press("Edit note")
		hers.Enter("Note", note)
		hers.Press("Save note")
		hers.See("Edit note " + note)
	}
	hers.Press("Close")

	his := w.hold(b, sam, samsDir)
	his.pressEach("Riverside Gym", "10 arrived")
	his.See("10 of 100")
	his.Open("about:blank")
	must(0, his.replica.Close())

	hers.receive(w.open(samsDir))
	hers.Front().See("86 places")
	return hers
}

func TestTwoFirstCountsAddUpWithoutAConflict(t *testing.T) {
	hers := countApart(t)
	conflicts := hers.Eval(`import("/tidewatch.js").then((client) => client.signIn({ remember: true }))
		.then((db) => db.conflicts({ stale: true })).then((all) => all.map((conflict) => conflict.kind))`)
	if conflicts != "" {
		t.Errorf("two counts of arrivals are listed as conflicts: %s", conflicts)
	}
	hers.See("GAS LEAK 86 places")
	hers.SeeNo("was overwritten")
}

func TestTheAppWarnsThatARevokedPhoneMayHoldMoreWork(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	carla, vera := pickUp(b, town+"carla", "light"), pickUp(b, town+"vera", "light")
	vera.Press("Up to date")
	vera.Press("Work offline")
	vera.See("Offline")
	execute(vera, "UPDATE shelters SET occupancy = occupancy + 4 WHERE id = 'school'")
	for _, name := range []string{"People", "Vera Lind", "Stolen, lost or leaving", "They are leaving", "Revoke this phone"} {
		carla.Front().Press(name)
	}
	carla.See("The old phone is shut out")
	vera.Front().Press("Offline")
	vera.Press("Go back online")
	vera.See("This phone's access was revoked")
	for _, name := range []string{"Close", "Vera Lind", "Change what was undone", "None: undo everything"} {
		carla.Front().Press(name)
	}
	carla.See("The phone stays shut out", "may hold more work")
	if carla.Shows("all its work is here") || carla.Shows("sync first") {
		t.Error("the app says that a revoked phone has sent its work, or can send it")
	}
}
