package field_test

import (
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/mobile"
)

// openApp starts a device's replica, which takes a new port each time, and opens the app on it.
func openApp(t *testing.T, tab *browser.Tab, dir string) *mobile.Replica {
	phone := must(mobile.Open(dir, &mobile.Options{NoDiscovery: true, Stale: true}))
	t.Cleanup(func() { phone.Close() })
	tab.Open(must(phone.ServeApp("../../examples/field/dist")))
	return phone
}

func TestTheAppRemembersAcrossARestartOnAnotherPort(t *testing.T) {
	tab := browser.New(t).NewTab().Phone("light")
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	must(w.hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "volunteer", Scope: "south"}))
	w.carry(w.hq, vera)
	must(0, vera.Close())
	phone := openApp(t, tab, dir)
	closeApp := func() {
		tab.Open("about:blank")
		must(0, phone.Close())
	}
	// overwrite has Vera write a note, which another beats while her app is closed.
	overwrite := func(mine, theirs string) {
		must(phone.Execute(`UPDATE shelters SET note = ?`, `["`+mine+`"]`))
		tab.See(mine)
		closeApp()
		time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
		must(w.hq.Exec(t.Context(), `UPDATE shelters SET note = ?`, theirs))
		vera := w.open(dir)
		w.carry(w.hq, vera)
		must(0, vera.Close())
		phone = openApp(t, tab, dir)
	}
	tab.See("Riverside Gym")
	tab.Choose("Group", "south")
	overwrite("Roof has collapsed", "All fine")
	tab.See("was overwritten", "Roof has collapsed", "volunteer · south")

	closeApp()
	phone = openApp(t, tab, dir)
	tab.See("was overwritten")
	tab.Press("Got it")
	tab.SeeNo("was overwritten")

	overwrite("No water", "Water is back")
	tab.See("was overwritten", "No water", "Got it") // and not the first again
}

func TestTheAppSaysThatItCannotReadAListAndRecovers(t *testing.T) {
	tab := browser.New(t).NewTab().Phone("light")
	w := foundHamlet(t)
	note := strings.Repeat("\U0001F30A", 2000)
	for i := range 90 { // more than an answer may hold
		must(w.hq.Exec(t.Context(), `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100)
			INSERT INTO shelters (org, id, name, lat, lon, capacity, note) SELECT 'south', ?1 || '-' || i, 'x', 51, 0, 0, ?2 FROM n`, i, note))
	}
	must(0, w.hq.Close())
	phone := openApp(t, tab, w.dir)
	tab.See("cannot be read")
	if tab.Shows("No shelters") {
		t.Error("the app says that there are no shelters")
	}
	for range 18 { // On a busy machine, all 72 MB at once can take longer than a statement may.
		must(phone.Execute(`DELETE FROM shelters WHERE org = 'south' AND id IN (SELECT id FROM shelters WHERE org = 'south' LIMIT 510)`, ""))
	}
	tab.See("Riverside Gym")
	tab.SeeNo("cannot be read")
}

// Any server on the host can set the app's cookies.
func TestTheAppIgnoresAKeptGroupThatIsNotTheDevices(t *testing.T) {
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	cookie := "field.org." + w.id.String()[:12] + "." + vera.Key().String()[:12] + "=elsewhere; path=/"
	must(0, vera.Close())
	tab := browser.New(t).NewTab().Phone("light")
	phone := openApp(t, tab, dir)
	tab.See("volunteer · north")
	tab.Eval(`document.cookie = %s`, cookie)
	tab.Open("about:blank")
	must(0, phone.Close())
	openApp(t, tab, dir)
	tab.See("volunteer · north", "Riverside Gym")
	tab.SeeNo("was revoked")
}

// That is so once the write's group has been dropped.
func TestANoticeThatCannotBeExplainedHidesNoOther(t *testing.T) {
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	var writes []tidewatch.ID
	for _, note := range []string{"No power", "No water", "No cots"} {
		writes = append(writes, *must(vera.Exec(t.Context(), `UPDATE shelters SET note = ?`, note)).Op)
		time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
		must(w.hq.Exec(t.Context(), `UPDATE shelters SET note = ?`, "Fine"))
		w.carry(w.hq, vera)
	}
	tab := w.pickUp(browser.New(t), vera, dir)
	tab.See("No power", "Next (2 more)")
	tab.Eval(`(real => window.fetch = (url, init) => real(String(url).replace(%s, "0".repeat(64)), init))(fetch)`, writes[1].String())
	tab.Press("Next (2 more)")
	tab.See("cannot be read")
	tab.Press("Next (1 more)")
	tab.See("No cots", "Got it")
}

// slowOneQuery makes the page's next live query endless, and notes each time at which that is opened.
const slowOneQuery = `((real, slow) => {
	window.opened = [];
	window.fetch = (url, init) => {
		if (!String(url).includes("/v1/streams/")) return real(url, init);
		const edit = JSON.parse(init.body);
		for (const { query } of edit.open) {
			if (!query || (slow ??= query.sql) !== query.sql) continue;
			query.sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
			delete query.params;
			opened.push(performance.now());
		}
		return real(url, { ...init, body: JSON.stringify(edit) });
	};
})(fetch)`

// A run of 10 s earns a rest of 40 s, so the second should begin 50 s after the first.
func TestUseQueryRestsAQueryThatHasTimedOut(t *testing.T) {
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "coordinator", "north", "Vera Lind")
	tab := w.pickUp(browser.New(t), vera, dir)
	tab.Eval(slowOneQuery)
	tab.Press("People")
	tab.Until("the query is opened again, or has rested", func() bool {
		return tab.Eval(`opened.length > 1 || performance.now() - opened[0] > 25000`) == "true"
	})
	if tab.Eval(`opened[1] - opened[0] < 50000`) == "true" {
		t.Errorf("a query that ran for 10 s was opened again %s ms after its start", tab.Eval(`Math.round(opened[1] - opened[0])`))
	}
}
