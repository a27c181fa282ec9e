package field_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugTwoPhonesMakeUpOneCountBelowZeroOnce(t *testing.T) {
	knownbug.Expect(t, "below-zero-made-up-twice")
	b, w := browser.New(t), foundHamlet(t)
	w.exec(w.hq, `UPDATE shelters SET occupancy = occupancy - 2`)
	var phones []handset
	for _, name := range []string{"Vera Lind", "Sam Okafor"} {
		db, dir := w.enrol(w.hq, "volunteer", "north", name)
		phone := w.hold(b, db, dir)
		phone.pressEach("Riverside Gym", "10 arrived")
		phone.See("10 of 100")
		phones = append(phones, phone)
	}
	must(phones[1].replica.CallBytes("POST", "/v1/import", must(phones[0].replica.CallBytes("POST", "/v1/export", nil))))
	answer := must(phones[1].replica.CallBytes("POST", "/v1/query", []byte(`{"sql": "SELECT occupancy FROM shelters", "stale": true}`)))
	if !strings.Contains(string(answer), "[[20]]") {
		t.Errorf("twenty people have arrived at an empty shelter, and the answer is %s", answer)
	}
}
