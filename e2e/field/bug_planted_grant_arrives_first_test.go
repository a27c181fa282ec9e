package field_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A volunteer of the north fetches the database afresh, and a grant that the south's thief made for her arrives before her own.
func TestBugTheAppFollowsAPlantedGrantThatArrivesFirst(t *testing.T) {
	knownbug.Expect(t, "planted-grant-arrives-first")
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
