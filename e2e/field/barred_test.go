package field_test

import (
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
)

func TestADeliveryThatAPolicyChangeCancelledCanBeMadeOnceItIsAllowedAgain(t *testing.T) {
	b := browser.New(t)
	w := foundHamlet(t)
	w.exec(w.hq, `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'Soap', 1)`)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	w.carry(w.hq, vera)
	w.exec(vera, addSoap)
	w.exec(w.hq, `DROP POLICY stock ON supplies`)
	w.exec(w.hq, `CREATE POLICY restock ON supplies FOR UPDATE USING (has_role('volunteer', org))`)
	w.carry(w.hq, vera)
	phone := w.hold(b, vera, dir)
	phone.pressEach("Offline", "Changes to decide on")
	phone.Press("Do it after all")
	phone.See("Nothing needs a decision")
	phone.pressEach("Close", "Close", "Riverside Gym")
	phone.See("Soap 61")
}
