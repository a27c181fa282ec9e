package console_test

import (
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
)

const addGym = `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 1, 1, 9)`

func beginDeleting(t *testing.T, r *replica) *browser.Tab {
	page := browser.New(t).Open(r.link())
	page.Press("Edit")
	page.Press("Delete")
	return page
}

func TestADeletionAsksAgainIfMoreRowsWouldGo(t *testing.T) {
	r := found(t, examples.Flood)
	r.exec(addGym)
	page := beginDeleting(t, r)
	page.See("No other row goes with it")
	r.exec(`INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 'beds', 'Beds', 'north', 'gym')`)
	page.Press("Delete it on every device")
	page.See("1 row of tasks will be deleted too", "It is not deleted yet")
	page.Press("Delete it on every device")
	page.See("No rows here")
}

func TestADeletionWarnsOfGroupsThatTheDeviceLacks(t *testing.T) {
	hq := found(t, examples.FloodGroups)
	hq.exec(addGym)
	page := beginDeleting(t, hq.enrol("coordinator"))
	page.See("Rows of groups that this device lacks")
	page.SeeNo("No other row")
}

func TestADeletionWarnsOfTriggers(t *testing.T) {
	r := found(t, `CREATE TABLE lists (id TEXT PRIMARY KEY); CREATE TABLE notes (list TEXT);
		CREATE TRIGGER tidy AFTER DELETE ON lists BEGIN DELETE FROM notes WHERE list = old.id; END`)
	r.exec(`INSERT INTO lists VALUES ('a')`)
	page := beginDeleting(t, r)
	page.See("Triggers may change or delete other rows: tidy")
	page.SeeNo("No other row")
}
