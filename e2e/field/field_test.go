// Package field_test uses the volunteers' app, and other pages, in a real browser.
package field_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/e2e/internal/commands"
)

func TestMain(m *testing.M) { commands.Main(m, "examples/field") }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// start runs a command until the test ends, and returns the first JSON that it prints.
func start(t *testing.T, name string, args ...string) (answer struct{ URL, API string }) {
	cmd := exec.CommandContext(t.Context(), name, append(args, "--json")...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.Stderr = t.Output()
	out := must(cmd.StdoutPipe())
	must(0, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	must(0, json.NewDecoder(out).Decode(&answer))
	return answer
}

func pickUp(b *browser.Tab, url, scheme string) *browser.Tab {
	phone := b.NewTab().Phone(scheme).Open(url)
	phone.See("Up to date", "Riverside School")
	return phone
}

// report counts people in at the school, and leaves a note there.
func report(phone *browser.Tab, arrived, total, note string) {
	phone.Front().Press("Riverside School")
	phone.Press(arrived)
	phone.See(total + " of 180")
	phone.Press("Edit note")
	phone.Enter("Note", note)
	phone.Press("Save note")
	phone.See("Edit note", note)
}

func TestAVolunteerWorksOfflineAndIsToldWhatHappened(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	sam, vera := pickUp(b, town+"sam", "dark"), pickUp(b, town+"vera", "light")
	vera.Until("the town is drawn", func() bool { return vera.Eval(`document.querySelector(".shape.water") !== null`) == "true" })
	vera.Picture("field-map")

	vera.Press("Up to date")
	vera.Press("Work offline")
	vera.See("Offline")
	report(vera, "4 arrived", "136", "Use the side door")
	vera.Press("Take one: Blankets")
	vera.See("Blankets 63")
	vera.Picture("field-shelter")
	vera.Press("Close")
	vera.Press("Tasks")
	vera.Press("Accept: Bring 40 camp beds")
	vera.See("Offline · 4 unsent", "I have arrived")
	vera.Picture("field-tasks")

	report(sam, "10 arrived", "142", "Side door is under water")
	sam.Picture("field-shelter-dark")

	vera.Front().Press("Offline")
	vera.See("4 changes saved only on this phone")
	vera.Picture("field-offline")
	vera.Press("Go back online")
	vera.Press("Shelters")
	vera.See("Up to date", "34 places", "Your change at Riverside School was overwritten", "Use the side door", "Sam Okafor “Side door is under water”")
	vera.Picture("field-overwritten")

	// The notice outlasts a reload, until it has been read.
	vera.Open(town + "vera").See("was overwritten")
	vera.Press("Got it")
	vera.SeeNo("was overwritten")
	sam.Front().See("146 of 180", "Blankets 63")
	sam.Press("Close")
	sam.SeeNo("was overwritten")
}

func TestACoordinatorRevokesAStolenPhoneByName(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	sam, carla := pickUp(b, town+"sam", "light"), pickUp(b, town+"carla", "light")
	sam.Front().Press("Riverside School")
	sam.Press("2 arrived")
	sam.See("134 of 180")
	sam.Press("Close")
	report(sam, "10 arrived", "144", "Closed! Go to the Rowing Club") // by the thief
	sam.Press("Close")

	carla.Front().See("36 places", "Closed!")
	carla.Press("People")
	carla.See("Priya Nair")
	carla.Picture("field-people")
	carla.Enter("Find by name", "okafor")
	carla.SeeNo("Priya Nair")
	carla.Press("Sam Okafor")
	carla.See("named by you")
	carla.Press("Stolen, lost or leaving")
	carla.Press("It was stolen")
	carla.Press("Counted 2 in")
	carla.See("2 changes will be undone")
	carla.Picture("field-stolen")
	carla.Press("Revoke this phone")
	carla.See("The old phone is shut out")
	carla.Picture("field-replace")
	ticket := carla.Eval(`document.querySelector("input[readonly]").value`)
	carla.Press("Close")
	carla.Press("Shelters")
	carla.See("46 places", "Step-free entrance")

	sam.Front().See("This phone's access was revoked", "2 changes from this phone were cancelled")
	sam.Picture("field-revoked")

	replacement := b.NewTab().Phone("light").Open(town)
	replacement.Enter("Ticket", ticket)
	replacement.Follow("Join")
	replacement.See("Sam Okafor", "Up to date")
	replacement.Press("Tasks")
	replacement.Press("Accept: Sandbag")

	carla.Front().Press("Tasks")
	carla.See("Sandbag the boiler room Mill Quarter Library Sam Okafor Accepted")
	carla.Picture("field-board")
	carla.Press("New task")
	carla.Enter("What needs doing", "Check the generator")
	carla.Choose("Who", "Sam Okafor")
	carla.Press("Add task")
	replacement.Front().See("Check the generator")
}

func TestACoordinatorInvitesAndWithdraws(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	carla := pickUp(b, town+"carla", "dark")
	carla.Press("People")
	carla.Press("Invite")
	carla.Enter("Phones", "20")
	carla.Enter("What it is for", "Evening briefing")
	carla.Press("Show the code")
	carla.See("Scan this")
	ticket := carla.Eval(`document.querySelector("input[readonly]").value`)
	carla.Press("Close")

	newcomer := b.NewTab().Phone("light").Open(town)
	newcomer.Enter("Ticket", ticket)
	newcomer.Enter("Name", "Tom Reyes")
	newcomer.Follow("Join")
	newcomer.See("Tom Reyes", "Riverside School")

	carla.Front().See("Tom Reyes", "Evening briefing volunteer · 1 of 20 used")
	carla.Press("Withdraw")
	carla.Press("Withdraw it")
	carla.See("Tom Reyes")
	carla.SeeNo("Evening briefing")
}

func TestACoordinatorTopsUpABusyVolunteer(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	carla, priya := pickUp(b, town+"carla", "light"), pickUp(b, town+"priya", "light")
	for round := range 3 { // of 0.8 MB each, out of 4
		priya.Eval(`import("/tidewatch.js").then((client) => client.signIn({ remember: true })).then((db) => db.execute(%s, [%s]))`, `
			WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 400)
			INSERT INTO supplies (org, shelter_org, shelter, item, note) SELECT 'north', 'north', 'rowing', ? || '-' || i, hex(zeroblob(1000)) FROM n`, strconv.Itoa(round))
	}
	priya.See("Ask Carla Moreno for a top-up")
	carla.Front().Press("People")
	carla.See("Needs a top-up")
	carla.Press("Priya Nair")
	carla.See("1.5 MB left", "Allowance left")
	carla.Picture("field-top-up")
	carla.Press("Top up")
	carla.SeeNo("MB left")
	priya.Front().SeeNo("for a top-up")
}
