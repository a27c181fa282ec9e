package field_test

import (
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
)

func TestTwoPhonesAddOnlyWhatArrivedToACountBelowZero(t *testing.T) {
	b, w := browser.New(t), foundHamlet(t)
	w.exec(w.hq, `UPDATE shelters SET occupancy = occupancy - 2`)
	var phones []handset
	for _, name := range []string{"Vera Lind", "Sam Okafor"} {
		db, dir := w.enrol(w.hq, "volunteer", "north", name)
		phone := w.hold(b, db, dir)
		phone.pressEach("Riverside Gym", "10 arrived")
		phone.See("8 of 100")
		phones = append(phones, phone)
	}
	vera, sam := phones[0], phones[1]
	must(sam.replica.CallBytes("POST", "/v1/import", must(vera.replica.CallBytes("POST", "/v1/export", nil))))
	sam.See("18 of 100", "it may be 2 too low")
	sam.recount("The headcount", "20")
	sam.See("20 of 100")
	sam.SeeNo("needs a recount")
	vera.See("8 of 100", "it may be 2 too low")
	must(vera.replica.CallBytes("POST", "/v1/import", must(sam.replica.CallBytes("POST", "/v1/export", nil))))
	vera.See("20 of 100")
	vera.SeeNo("needs a recount")
}

func TestAPhoneThatNeverShowedACountBelowZeroAsksForARecount(t *testing.T) {
	b, w := browser.New(t), foundHamlet(t)
	w.exec(w.hq, `UPDATE shelters SET occupancy = occupancy - 2`)
	w.exec(w.hq, `UPDATE shelters SET occupancy = occupancy + 10`)
	db, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	phone := w.hold(b, db, dir)
	phone.pressEach("Riverside Gym")
	phone.See("8 of 100", "it may be 2 too low")
}
