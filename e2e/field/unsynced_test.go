package field_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestTheAppOffersNoRoomInAGroupThatItHasNotFetched(t *testing.T) {
	w := foundHamletWith(t, examples.FloodGroups)
	w.exec(w.hq, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('south', 'hall', 'South Hall', 50, 1, 80)`)
	w.enrol(w.hq, "volunteer", "south", "Sam")
	lena, dir := w.enrol(w.hq, "lead", "*", "Lena")
	carla, carlasDir := w.enrol(w.hq, "coordinator", "north", "Carla Moreno")
	w.exec(w.hq, `INSERT INTO reports VALUES ('south', 'hall', 80, 'Full')`)
	must(0, carla.Close())
	carla = acceptance.OpenOffline(t, carlasDir)
	must(0, carla.Resume())

	phone := w.hold(browser.New(t), lena, dir)
	must(0, phone.replica.AddPeer(must(carla.Status()).Addrs[0]))
	phone.See("Partly up to date", "South Hall 0.0 km Room not known")
	phone.Press("South Hall")
	phone.See("This phone may not have the south group's headcount and note yet")
	phone.pressEach("Close", "Partly up to date")
	phone.See("may be out of date or missing: south")
}

func TestAPhotoCanBeAddedWithGroups(t *testing.T) {
	w := foundHamletWith(t, examples.FloodGroups+strings.Replace(examples.Photos, "\n);", "\n) PARTITION BY (org);", 1))
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	phone := w.pickUp(browser.New(t), vera, dir)
	phone.Press("Riverside Gym")
	takePhoto(phone)
	phone.See("Only on this phone")
}

func TestTheAppKnowsAFounderWhoWasAddedLater(t *testing.T) {
	w, dir := foundHamletWith(t, examples.Flood), t.TempDir()
	heir := w.open(dir)
	must(w.hq.Do(t.Context(), tidewatch.Action{Founders: &tidewatch.Succession{Add: []tidewatch.Key{heir.Key()}}}))
	w.carry(w.hq, heir)
	phone := w.pickUp(browser.New(t), heir, dir)
	phone.See("Offline")
	phone.SeeNo("Shut out")
}
