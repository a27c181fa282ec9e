package field_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/mobile"
)

func deliver(t *testing.T, by *tidewatch.DB, group, item string) {
	must(by.Exec(t.Context(), `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES (?, 'north', 'gym', ?, 1)`, group, item))
}

// beginRevoking opens the app of a lead, at the question of what has happened to Vera's phone.
func (w *hamlet) beginRevoking(b *browser.Tab) *browser.Tab {
	lead, dir := w.enrol(w.hq, "lead", "*", "Lena")
	phone := w.pickUp(b, lead, dir)
	phone.Press("People")
	phone.Press("Vera Lind")
	phone.Press("Stolen, lost or leaving")
	return phone
}

// Vera's key is used in two folders, so her delivery in the south neither precedes nor follows the one in the north.
func TestTheAppAsksAboutWorkThatMayBeEarlierThanTheLastHonestChange(t *testing.T) {
	b := browser.New(t)
	w := foundHamletWith(t, examples.FloodGroups)
	vera, dir := w.enrol(w.hq, "coordinator", "north", "Vera Lind")
	must(w.hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "coordinator", Scope: "south", Name: "Vera Lind"}))
	copyDir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(copyDir, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	copied := w.open(copyDir)
	w.carry(w.hq, copied)
	deliver(t, vera, "north", "Water")
	deliver(t, copied, "south", "Soap")
	w.carry(vera, w.hq)
	w.carry(copied, w.hq)

	phone := w.beginRevoking(b)
	phone.Press("It was stolen")
	phone.Press("Water: added 1")
	phone.See("may have come before that")
	phone.Press("Undo the rest")
	phone.See("1 change will be undone")
	phone.Press("Undo the rest")
	phone.Press("Also keep")
	phone.See("Nothing here will be undone")
	phone.Until("the phone can be revoked", func() bool { return phone.Eval(`document.querySelector("button.danger").disabled`) == "false" })
}

// Vera was revoked by someone who had not seen her delivery, and has been given a role again.
func TestTheAppAsksAboutWorkThatIsCancelledAlready(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	carla, _ := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	deliver(t, vera, "north", "Water")
	w.carry(vera, w.hq)
	must(carla.Revoke(t.Context(), tidewatch.Revocation{Key: vera.Key(), KeepAll: true}))
	w.carry(carla, w.hq)
	must(w.hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "north", Name: "Vera Lind"}))

	phone := w.beginRevoking(b)
	phone.Press("They are leaving")
	phone.Press("Leave it undone")
	phone.See("keeps it cancelled")
	phone.Press("Keep it")
	phone.SeeNo("keeps it cancelled")
	phone.See("Nothing here will be undone")
	phone.Press("Revoke this phone")
	phone.See("The old phone is shut out")
}

// Vera's last delivery reaches the lead after it has chosen to keep her cancelled one, and before it confirms.
func TestKeepingCancelledWorkKeepsWhatArrivesBeforeTheConfirmation(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	carla, _ := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	deliver(t, vera, "north", "Water")
	w.carry(vera, w.hq)
	must(carla.Revoke(t.Context(), tidewatch.Revocation{Key: vera.Key(), KeepAll: true}))
	w.carry(carla, w.hq)
	must(w.hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "north", Name: "Vera Lind"}))
	w.carry(w.hq, vera)

	lead, dir := w.enrol(w.hq, "lead", "*", "Lena")
	must(0, lead.Close())
	replica := must(mobile.Open(dir, &mobile.Options{NoDiscovery: true, Stale: true}))
	t.Cleanup(func() { replica.Close() })
	phone := b.NewTab().Phone("light").Open(must(replica.ServeApp("../../examples/field/dist")))
	phone.See("Riverside Gym")
	for _, name := range []string{"People", "Vera Lind", "Stolen, lost or leaving", "They are leaving", "Keep it"} {
		phone.Press(name)
	}
	phone.See("Nothing here will be undone")

	deliver(t, vera, "north", "Soap")
	var file bytes.Buffer
	must(0, vera.Export(t.Context(), &file, tidewatch.Holdings{}))
	must(replica.Call("POST", "/v1/import", file.String()))
	hasSoap := func() bool { return strings.Contains(must(replica.Query(`SELECT item FROM supplies`, "")), "Soap") }
	phone.Until("the last delivery shows", hasSoap)
	phone.Press("Revoke this phone")
	phone.See("has just arrived")
	phone.Press("Revoke this phone")
	phone.See("The old phone is shut out")
	if !hasSoap() {
		t.Error("the last delivery is cancelled")
	}
}

// Vera has never been revoked. A keep-all cut is refused because the lead's phone does not follow one of her groups.
func TestTheAppDoesNotOfferToKeepWorkOfAGroupThatItDoesNotFollow(t *testing.T) {
	phone := narrowedLeadsPhone(t)
	phone.Press("People")
	phone.Press("Vera Lind")
	phone.Press("Stolen, lost or leaving")
	phone.Press("They are leaving")
	phone.Until("the refusal is explained", func() bool { return phone.Shows("does not follow") || phone.Shows("An earlier revocation") })
	if phone.Shows("An earlier revocation") {
		t.Error("the app speaks of an earlier revocation, and offers to keep work that this phone would cancel")
	}
}

const enterTime = `(field => {
	Object.getOwnPropertyDescriptor(HTMLInputElement.prototype, "value").set.call(field, %s);
	field.dispatchEvent(new Event("input", { bubbles: true }));
})(document.querySelector("[type=datetime-local]"))`

// The lead's phone is filled after the theft, so it has received Vera's own delivery as late as the thief's.
func TestTheAppAsksAboutChangesThatArrivedAfterTheTheft(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	deliver(t, vera, "north", "Water")
	theft := time.Now().Add(time.Second).Truncate(time.Second)
	time.Sleep(time.Until(theft) + 2*time.Millisecond)
	deliver(t, vera, "north", "Loot")
	w.carry(vera, w.hq)
	phone := w.beginRevoking(b)
	phone.Press("It was stolen")
	phone.Eval(enterTime, theft.Format("2006-01-02T15:04:05"))
	phone.See("The clocks disagree about 1 change")
	if phone.Eval(`document.querySelector("button.danger").disabled`) != "true" {
		t.Error("the phone can be revoked before the last honest change is chosen")
	}
	phone.Press("Go by when they arrived")
	phone.See("2 changes will be undone")
	phone.Press("Keep up to: Water")
	phone.See("1 change will be undone")
	phone.Press("Revoke this phone")
	phone.See("The old phone is shut out, and 1 change undone")

	phone.Press("Close")
	phone.Press("Vera Lind")
	phone.Press("Change what was undone")
	phone.Press("Loot: added 1")
	phone.Press("Keep just this work")
	phone.See("still shut out, and 1 change is brought back")
	phone.Press("Close")
	phone.Press("Vera Lind")
	phone.Press("It was a mistake")
	phone.Press("Let this phone back in")
	phone.See("Stolen, lost or leaving")
}

func TestTheAppSaysWhatRetiringSomeoneLoses(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	deliver(t, vera, "north", "Water")
	phone := w.beginRevoking(b)
	phone.Press("They are leaving")
	phone.See("None of their work has reached this phone", "have them sync first")

	must(w.hq.Revoke(t.Context(), tidewatch.Revocation{Key: vera.Key(), KeepAll: true}))
	w.carry(w.hq, vera)
	must(0, vera.Close())
	hers := b.NewTab().Phone("light")
	openApp(t, hers, dir)
	hers.Press("Shut out")
	hers.See("will not be sent", "Water: added 1", "Save to a file")
}

func TestTheAppAsksBeforeItUsesAStrangersGrant(t *testing.T) {
	phone := browser.New(t).NewTab().Phone("light")
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	carla, _ := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	must(carla.TopUp(t.Context(), vera.Key()))
	w.carry(carla, vera)
	must(0, vera.Close())
	openApp(t, phone, dir)
	phone.See("Carla Moreno", "only if you expected that")
	phone.Press("Use it")
	phone.SeeNo("only if you expected that")
}

// Vera is retired before her delivery has reached anyone. Her phone saves it to a file, from which the lead keeps it.
func TestTheAppKeepsWorkThatComesByFile(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	deliver(t, vera, "north", "Water")
	must(w.hq.Revoke(t.Context(), tidewatch.Revocation{Key: vera.Key(), KeepAll: true}))
	w.carry(w.hq, vera)
	must(0, vera.Close())
	hers := b.NewTab().Phone("light")
	openApp(t, hers, dir)
	hers.Press("Shut out")
	hers.Eval(`void (URL.createObjectURL = (blob) => (blob.arrayBuffer().then((bytes) => window.saved = String(new Uint8Array(bytes))), "#"), HTMLAnchorElement.prototype.click = () => {})`)
	hers.Press("Save to a file")
	hers.Until("the file is saved", func() bool { return hers.Eval(`Boolean(window.saved)`) == "true" })
	file := strings.Trim(hers.Eval(`window.saved`), `"`)

	lead, leadsDir := w.enrol(w.hq, "lead", "*", "Lena")
	phone := w.pickUp(b, lead, leadsDir)
	for _, name := range []string{"People", "Vera Lind", "Change what was undone"} {
		phone.Press(name)
	}
	phone.See("Add changes from a file")
	phone.Eval(`(field => {
		const chosen = new DataTransfer();
		chosen.items.add(new File([new Uint8Array(%s.split(",").map(Number))], "vera.ops"));
		field.files = chosen.files;
		field.dispatchEvent(new Event("change", { bubbles: true }));
	})(document.querySelector("[type=file]"))`, file)
	phone.Press("Water: added 1")
	phone.Press("Keep just this work")
	phone.See("1 change is brought back")
}

func TestTheAppSendsNoTimeThatHasBeenCleared(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	deliver(t, vera, "north", "Water")
	w.carry(vera, w.hq)
	phone := w.beginRevoking(b)
	phone.Press("It was stolen")
	phone.Press("Water: added 1")
	phone.See("Nothing here will be undone")
	phone.Eval(enterTime, "2020-01-01T00:00")
	phone.See("1 change will be undone")
	phone.Eval(enterTime, "")
	phone.SeeNo("will be undone")
	phone.Press("Water: added 1")
	phone.See("Nothing here will be undone")
}

// The lead's phone has left out the south, where Vera has a grant too.
func TestTheAppSaysThatARevocationIsPartial(t *testing.T) {
	phone := narrowedLeadsPhone(t)
	for _, name := range []string{"People", "Vera Lind", "Stolen, lost or leaving", "It was stolen", "None: undo everything"} {
		phone.Press(name)
	}
	phone.See("in the groups that you follow")
	phone.Press("Revoke it from here all the same")
	phone.See("It may still work in the others")
}

// beginUndoing opens the app of north's coordinator, and chooses to undo all that Vera's stolen phone has done.
func (w *hamlet) beginUndoing(b *browser.Tab, before func(*mobile.Replica)) (*browser.Tab, *mobile.Replica) {
	carla, dir := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	must(0, carla.Close())
	phone := b.NewTab().Phone("light")
	replica := openApp(w.t, phone, dir)
	before(replica)
	for _, name := range []string{"People", "Vera Lind", "Stolen, lost or leaving", "It was stolen", "None: undo everything"} {
		phone.Press(name)
	}
	phone.See("will be undone")
	return phone, replica
}

// North's coordinator cannot end Vera's grant in the south. With groups, her phone does not even hold it.
func TestTheAppDoesNotCallAPhoneShutOutThatHasAnotherRole(t *testing.T) {
	for name, c := range map[string]struct{ schema, warning string }{
		"without groups": {examples.Flood, "still works as volunteer in south."},
		"with groups":    {examples.FloodGroups, "the groups that you follow"},
	} {
		t.Run(name, func(t *testing.T) {
			b := browser.New(t)
			w := foundHamletWith(t, c.schema)
			vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
			sid, _ := w.enrol(w.hq, "coordinator", "south", "Sid")
			must(sid.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "south"}))
			w.carry(sid, w.hq)
			phone, _ := w.beginUndoing(b, func(*mobile.Replica) {})
			phone.See(c.warning)
			phone.Press("Revoke this phone")
			phone.See("The old phone is", c.warning)
			phone.Press("Close")
			phone.Press("Vera Lind")
			phone.See(c.warning)
		})
	}
}

// A phone that works offline has no address to put in a ticket.
func TestTheAppRevokesAStolenPhoneThoughNoTicketCanBeMade(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	deliver(t, vera, "north", "Water")
	w.carry(vera, w.hq)
	phone, replica := w.beginUndoing(b, func(r *mobile.Replica) { must(r.Call("POST", "/v1/network", `{"paused": true}`)) })
	phone.Press("Revoke this phone")
	phone.See("The old phone is shut out, and 1 change undone", "No ticket could be made")
	if strings.Contains(must(replica.Query(`SELECT item FROM supplies`, "")), "Water") {
		t.Error("the thief's delivery stands")
	}
}

func TestTheAppTellsOfAWriteThatIsCancelledASecondTime(t *testing.T) {
	phone := browser.New(t).NewTab().Phone("light")
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	deliver(t, vera, "north", "Water")
	w.carry(vera, w.hq)
	revocation := tidewatch.Revocation{Key: vera.Key(), KeepNone: true}
	must(0, vera.Close())
	replica := openApp(t, phone, dir)
	phone.See("Riverside Gym")
	do := func(action tidewatch.Action) *tidewatch.ID {
		result := must(w.hq.Do(t.Context(), action))
		var file bytes.Buffer
		must(0, w.hq.Export(t.Context(), &file, tidewatch.Holdings{}))
		must(replica.Call("POST", "/v1/import", file.String()))
		return result.Op
	}
	first := do(tidewatch.Action{Revoke: &revocation})
	phone.See("was cancelled", "Shut out")
	phone.Press("Got it")
	phone.SeeNo("was cancelled")
	do(tidewatch.Action{Withdraw: first})
	phone.SeeNo("Shut out")
	do(tidewatch.Action{Revoke: &revocation})
	phone.See("was cancelled")
}

// Vera's role in the south is another coordinator's gift, so it is not renewed.
func TestTheAppSaysWhatATopUpAndAReplacementLeaveOut(t *testing.T) {
	phone := browser.New(t).NewTab().Phone("light")
	w := foundHamlet(t)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	sid, _ := w.enrol(w.hq, "coordinator", "south", "Sid")
	must(sid.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "south"}))
	w.carry(sid, w.hq)
	must(0, w.hq.Close())
	start(t, "tidewatch", "serve", "--dir", w.dir, "--no-discovery", "--app", "../../examples/field/dist")
	phone.Open(start(t, "tidewatch", "app", "--dir", w.dir).URL)
	for _, name := range []string{"People", "Vera Lind", "Top up"} {
		phone.Press(name)
	}
	phone.See("leaves out")
	phone.Press("Stolen, lost or leaving")
	phone.Press("It is broken")
	phone.See("Nothing here will be undone")
	phone.SeeNo("leaves out")
	phone.Press("Revoke this phone")
	phone.See("takes over as Vera", "leaves out")
}

// narrowedLeadsPhone opens the app of a lead who follows only the north. Vera Lind is a volunteer there and in the south.
func narrowedLeadsPhone(t *testing.T) *browser.Tab {
	b := browser.New(t)
	w := foundHamletWith(t, examples.FloodGroups)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	must(w.hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "south", Name: "Vera Lind"}))
	lead, dir := w.enrol(w.hq, "lead", "*", "Lena")
	must(0, lead.Close())
	start(t, "tidewatch", "serve", "--dir", dir, "--no-discovery", "--follow", "north", "--app", "../../examples/field/dist")
	return b.NewTab().Phone("light").Open(start(t, "tidewatch", "app", "--dir", dir).URL)
}
