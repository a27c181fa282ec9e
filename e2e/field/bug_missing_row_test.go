package field_test

import (
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAFirstCountClearsAnUnseenNote(t *testing.T) {
	knownbug.Expect(t, "first-count-still-wipes-note")
	if note := countApart(t).noteIn("reports"); note != "GAS LEAK" {
		t.Errorf("a count has changed the note to %q", note)
	}
}

func TestBugAStrandedDeliveryCannotMoveToAShelterThatLacksItsItem(t *testing.T) {
	knownbug.Expect(t, "stranded-delivery-cannot-move")
	b := browser.New(t)
	w := foundHamlet(t)
	vera, dir := w.strand(addSoap)
	phone := w.hold(b, vera, dir)
	phone.Press("Decide")
	phone.Choose("Another shelter", "Riverside Gym")
	phone.Press("Move it there")
	phone.See("Nothing needs a decision")
	phone.pressEach("Close", "Riverside Gym")
	phone.See("Soap 60")
}
