package field_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/e2e/internal/browser"
)

// execute writes through a phone's replica, as another app on it would.
func execute(phone *browser.Tab, sql string) {
	phone.Eval(`import("/tidewatch.js").then((client) => client.signIn({ remember: true })).then((db) => db.execute(%s))`, sql)
}

func TestADoubleTapCountsOnceAndEachStepOfATaskCanBeUndone(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	carla, vera := pickUp(b, town+"carla", "light"), pickUp(b, town+"vera", "light")
	vera.Press("Riverside School")
	vera.DoubleTap("Count one in")
	vera.See("134 of 180", "Only a coordinator of the north group can close this shelter")
	vera.Eval(`history.back()`)
	vera.See("Nearest with room")
	vera.Press("Tasks")
	vera.See("Only a coordinator can make or assign a task. Ask Carla Moreno.")
	vera.DoubleTap("Accept: Bring 40")
	vera.See("Urgent Accepted")
	for _, step := range []string{"I can't", "I can after all", "I have arrived", "Not there yet", "I have arrived", "Finished", "Not finished", "Finished"} {
		vera.Press(step + ": Bring 40")
	}

	carla.Front().Press("Tasks")
	carla.See("Vera Lind Done")
	carla.Press("Assign: Bring 40")
	carla.Choose("Who", "Vera Lind")
	carla.Press("Assign")
	carla.See("Vera Lind has marked this “Done”")
	carla.Picture("field-ask-again")
	carla.Press("Ask again")
	carla.Press("Assign")
	carla.See("Vera Lind New")

	carla.DoubleTap("Mark as done")
	carla.See("Done lately Bring 40 camp beds from Highfield Reopen Shelters")
	carla.Press("Reopen: Bring 40")
	carla.SeeNo("Done lately")
}

func TestAReplacementsTicketCanBeShownAgainAndARevokedPhoneUnassigned(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	carla := pickUp(b, town+"carla", "light")
	for _, control := range []string{"People", "Priya Nair", "Stolen, lost or leaving", "It is broken", "Revoke this phone"} {
		carla.Press(control)
	}
	shownLink := func() string {
		carla.Until("shows a link", func() bool {
			return carla.Eval(`document.querySelector("input[readonly]")?.value.includes("#ticket=tw")`) == "true"
		})
		return carla.Eval(`document.querySelector("input[readonly]").value`)
	}
	link := shownLink()
	carla.Press("Close")
	carla.Press("Show")
	if again := shownLink(); again != link {
		t.Errorf("the link was %s, and is now %s", link, again)
	}
	carla.Press("Close")
	carla.DoubleTap("Withdraw")
	carla.See("will stop working")
	carla.Picture("field-withdraw")
	carla.Press("Withdraw it")

	carla.Press("Tasks")
	carla.See("Priya Nair Phone revoked")
	carla.Press("Unassign Priya Nair")
	carla.Press("Unassign")
	carla.SeeNo("Priya Nair")

	for _, control := range []string{"Up to date", "Work offline", "People", "Invite"} {
		carla.Press(control)
	}
	carla.See("You are working offline, so a new phone could not reach yours")
	late := b.NewTab().Open(town)
	late.Enter("Ticket", link[:len(link)-3])
	late.Follow("Join")
	late.See("That is not a whole invitation")
}

func TestANoteIsNotSavedOverOneThatItsWriterHasNotSeen(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	sam, vera := pickUp(b, town+"sam", "light"), pickUp(b, town+"vera", "light")
	vera.Press("Riverside School")
	vera.Press("Edit note")
	vera.Enter("Note", "Step-free, and dry")
	report(sam, "2 arrived", "134", "GAS LEAK")
	vera.Front().See("changed the note to “GAS LEAK”")
	vera.Press("Save note")
	vera.See("Yours is not saved yet", "“GAS LEAK”")
	vera.Picture("field-note")
	vera.Enter("Note", "GAS LEAK. Step-free")
	vera.Press("Save note")
	sam.Front().See("GAS LEAK. Step-free")
}

func TestAWriterIsToldByNameOfEachLostChangeAndDecides(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	carla, vera := pickUp(b, town+"carla", "light"), pickUp(b, town+"vera", "light")
	vera.Press("Up to date")
	vera.Press("Work offline")
	vera.See("Offline")
	execute(vera, "INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'church', 'Soap', 30)")
	execute(carla, "DELETE FROM shelters WHERE id = 'church'")
	vera.Press("Offline")
	vera.Press("Go back online")
	vera.See("Your change at St Anne's Hall was not kept", "Soap: added 30")
	vera.Picture("field-stranded")
	vera.Press("Decide")
	vera.Choose("Another shelter", "Riverside School")
	vera.See("St Anne's Hall · Vera Lind")
	vera.Picture("field-conflicts")
	vera.Press("Move it there")
	vera.See("Nothing needs a decision")
	vera.Press("Close")
	vera.Press("Riverside School")
	vera.See("Soap 30")
	vera.Press("Close")

	vera.Press("Up to date")
	vera.Press("Work offline")
	vera.See("Offline")
	execute(vera, "UPDATE assignments SET status = 'accepted' WHERE task = 'beds' AND volunteer = author()")
	execute(carla, "DELETE FROM tasks WHERE id = 'beds'")
	vera.Press("Offline")
	vera.Press("Go back online")
	vera.See("Your change to “Bring 40 camp beds from Highfield”")
}

func TestTheSheltersRefuseNonsenseAndAllCanBeFound(t *testing.T) {
	tab := browser.New(t).NewTab().Phone("light")
	w := foundHamlet(t)
	must(w.hq.Exec(t.Context(), `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 66)
		INSERT INTO shelters (org, id, name, lat, lon, capacity, closed) SELECT 'north', 'hall' || i, 'Hall ' || i, 52, -2, 10, i = 66 FROM n`))
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	must(0, vera.Close())
	phone := openApp(t, tab, dir)
	tab.Press("Show more")
	tab.See("Hall 66")
	tab.Enter("Find a shelter", "hall 65")
	tab.SeeNo("Hall 66")
	tab.Picture("field-search")
	tab.Press("Hall 65")
	tab.Press("Count one in")
	tab.DoubleTap("Count one out")
	tab.Press("4 arrived")
	tab.See("4 of 10")

	deliver := func(item string) {
		tab.Enter("Item", item)
		tab.Enter("How many", "20")
		tab.Press("Add to stock")
	}
	tab.Press("Add a delivery")
	deliver("   ")
	deliver("Camp beds")
	tab.See("Camp beds 20")
	tab.Press("Add a delivery")
	deliver(" camp  BEDS")
	tab.See("Add a delivery Camp beds 40 Only a coordinator")
	tab.Press("Close")

	// A pause closes the app's port, and the page signs itself in again afterwards.
	must(0, phone.Pause())
	tab.See("Stopped")
	tab.Press("Hall 65")
	tab.Press("Count one in")
	tab.See("database has stopped. Nothing was changed")
	must(0, phone.Resume())
	tab.Press("Close")
	tab.See("Offline")
}

func TestAVolunteerDecidesOnStockThatWasEnteredTwice(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	const enter = "INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'Soap', 30)"
	must(w.hq.Exec(t.Context(), enter))
	time.Sleep(2 * time.Millisecond) // The later entry is the one in doubt.
	must(vera.Exec(t.Context(), enter))
	w.carry(w.hq, vera)
	phone := w.pickUp(b, vera, dir)
	phone.See("Your change at Riverside Gym may be counted twice")
	phone.Press("Decide")
	phone.See("entered 30. The number is now 60.")
	phone.Picture("field-entered-twice")
	phone.Press("It was a count of everything")
	phone.Press("Make it 30")
	phone.See("Nothing needs a decision")
	phone.Press("Close")
	phone.Press("Riverside Gym")
	phone.See("Soap 30")
}
