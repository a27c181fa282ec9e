package field_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Vera has never been revoked. The default cut is refused because the lead's phone does not follow one of her groups.
func TestBugTheAppOffersToKeepWorkOfAGroupThatItDoesNotFollow(t *testing.T) {
	knownbug.Expect(t, "app-misreads-unfollowed-refusal")
	b := browser.New(t)
	w := foundHamletWith(t, examples.FloodGroups)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	must(w.hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "south", Name: "Vera Lind"}))
	lead, dir := w.enrol(w.hq, "lead", "*", "Lena")
	must(0, lead.Close())
	start(t, "tidewatch", "serve", "--dir", dir, "--no-discovery", "--follow", "north", "--app", "../../examples/field/dist")
	phone := b.NewTab().Phone("light").Open(start(t, "tidewatch", "app", "--dir", dir).URL)
	phone.Press("People")
	phone.Press("Vera Lind")
	phone.Press("Stolen, lost or leaving")
	phone.Press("They are leaving")
	phone.Until("the refusal is explained", func() bool { return phone.Shows("does not follow") || phone.Shows("An earlier revocation") })
	if phone.Shows("An earlier revocation") {
		t.Error("the app speaks of an earlier revocation, and offers to keep work that this phone would cancel")
	}
}
