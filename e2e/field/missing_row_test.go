package field_test

import (
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
)

func TestAFirstCountKeepsAnUnseenNote(t *testing.T) {
	if note := countApart(t).noteIn("reports"); note != "GAS LEAK" {
		t.Errorf("a count has changed the note to %q", note)
	}
}

func TestAStrandedDeliveryCanMoveToAShelterThatLacksItsItem(t *testing.T) {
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
