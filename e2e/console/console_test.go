package console_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"

	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/console"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A replica runs in this process, with its API and its links on loopback.
type replica struct {
	*tidewatch.DB
	t           *testing.T
	addr, token string
	foreign     atomic.Int32 // requests that came from evil.test
}

func serve(t *testing.T, dir string, o tidewatch.Options) *replica {
	o.Listen, o.NoDiscovery = []string{"127.0.0.1:0"}, true
	r := &replica{DB: must(tidewatch.Open(dir, o)), t: t, token: rand.Text()}
	handler := api.New(r.DB, api.Config{Token: r.token})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if strings.Contains(req.RequestURI+req.Referer(), r.token) {
			t.Errorf("the token is in the address or the referrer of %s", req.URL.Path)
		}
		handler.ServeHTTP(w, req)
		if strings.Contains(req.Header.Get("Origin"), "evil.test") {
			r.foreign.Add(1)
		}
	}))
	t.Cleanup(func() { must(0, r.Close()); server.Close() })
	r.addr = server.Listener.Addr().String()
	return r
}

func start(t *testing.T, dir string, o tidewatch.Options) *replica {
	r := serve(t, dir, o)
	must(0, r.Ready(t.Context()))
	return r
}

func found(t *testing.T, schema string) *replica {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	return start(t, dir, tidewatch.Options{})
}

func (r *replica) enrol(role string) *replica {
	dir, s := r.t.TempDir(), must(r.Status())
	must(r.Grant(r.t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: role, Scope: "north"}))
	return start(r.t, dir, tidewatch.Options{DB: s.DB, Peers: s.Addrs})
}

func (r *replica) exec(sql string, args ...any) { must(r.Exec(r.t.Context(), sql, args...)) }

const addShelter = `INSERT INTO shelters (org, id, name, lat, lon, capacity, note) VALUES ('north', ?, ?, 53.8, -1.5, 120, ?)`

// link makes a one-time link to the console.
func (r *replica) link() string {
	req := must(http.NewRequest("POST", "http://"+r.addr+"/v1/logins", nil))
	req.Header.Set("Authorization", "Bearer "+r.token)
	resp := must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	var login api.Login
	must(0, json.NewDecoder(resp.Body).Decode(&login))
	return console.URL(r.addr, login.Code)
}

func TestWriteThenRevoke(t *testing.T) {
	page := browser.New(t)
	hq := found(t, examples.Flood)
	hq.exec(addShelter, "gym", "School gym", "Ramp at the back")
	lead := hq.enrol("lead")
	stolen := lead.enrol("coordinator")
	stolen.enrol("volunteer")
	short := stolen.Key().Short()

	page.Open(stolen.link()).Press("SQL")
	page.Enter("Statements", `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'pier', 'The old; pier', 1, 2, 900); -- a ; remark
		WITH x AS (SELECT 'gym') UPDATE shelters SET capacity = 0, note = 'Flooded' WHERE id IN x`)
	watcher := page.NewTab().Open(hq.link())
	watcher.See("School gym")
	page.Front().Press("Run")
	page.See("Saved: 2 rows")
	page.Enter("Statements", `DELETE FROM shelters WHERE id = 'pier'; INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('south', 'x', 'x', 1, 2, 3)`)
	page.Press("Run")
	page.See("manage") // the policy that was tried
	page.Enter("Statements", `SELECT name, capacity FROM shelters`)
	page.Press("Run")
	page.See("The old; pier 900", "2 rows")
	page.Look("sql")

	watcher.Front().See("The old; pier", "Flooded")
	watcher.Look("tables")

	page.Front().Open(lead.link()).Press("Grants")
	page.Press("Grants made by")
	page.Press("Grants made by " + short)
	page.See("volunteer in north")
	page.Look("grants")
	page.Press("Revoke " + short)
	page.See("What happened?")
	if page.Eval(`document.querySelector("dialog .primary").disabled`) != "true" {
		t.Error("a device can be revoked before a cut is chosen")
	}
	page.Press("It is leaving")
	page.See("No operation that is here now would be affected")
	page.Press("It was stolen")
	page.Press("Nothing")
	page.See("2 operations would be cancelled", "volunteer in north would be cancelled", "insert shelters")
	page.Look("revoke")
	if n := must(lead.Status()).Cancelled; n != 0 {
		t.Fatalf("the dry run cancelled %d operations", n)
	}
	page.Press("Revoke")
	page.See("Latest revocations")

	watcher.Front().SeeNo("The old; pier")
	watcher.See("Ramp at the back")
	hq.exec(`UPDATE shelters SET note = 'Ramp mended'`)
	hq.exec(`UPDATE shelters SET note = 'Side door', occupancy = occupancy + 12`)
	watcher.Press("History")
	watcher.See("update cancelled", "update overwritten", "insert partly in effect", "occupancy +12")
	watcher.Look("history")
	watcher.Press("Why is it cancelled?")
	watcher.See("By whose authority", "coordinator in north revoked")
	watcher.Look("operation")
	watcher.Press("Close")
	watcher.See("Row history")
	watcher.Press("Close")
	watcher.Press("Activity")
	watcher.See("revoke grant", "cancelled")
	watcher.Look("activity")
	watcher.Press("Peers")
	watcher.See(lead.Key().Short()+" caught up", must(hq.Status()).StateHash.String())
	hq.exec(`UPDATE shelters SET occupancy = occupancy + 1`)
	watcher.Until("charts its traffic", func() bool {
		return watcher.Eval(`document.querySelector(".chart path").getAttribute("d").includes("L")`) == "true"
	})
	watcher.Look("peers")

	page.Front().Press("Withdraw")
	page.See("2 operations would be back in effect")
	page.Press("Withdraw")
	page.See("withdrawn")
	watcher.Front().Press("Tables")
	watcher.See("The old; pier")
}

func TestBrowsingAndGranting(t *testing.T) {
	page := browser.New(t)
	r := found(t, examples.Flood)
	r.exec(`WITH RECURSIVE n(i) AS (SELECT 100 UNION ALL SELECT i + 1 FROM n WHERE i < 169)
		INSERT INTO shelters (org, id, name, lat, lon, capacity) SELECT 'north', i, 'Hall ' || i, 1, 2, i FROM n`)
	page.Open(r.link()).See("Hall 100", "Rows 1 to 50")
	page.Press("Next")
	page.See("Hall 169", "Rows 51 to 70")
	page.Press("capacity")
	page.See("Rows 1 to 50")
	page.Press("capacity")
	page.See("Hall 169")
	page.SeeNo("Hall 100")
	page.Enter("Search rows", "hALL 10")
	page.See("Hall 100", "Rows 1 to 10")
	page.Press("supplies")
	page.See("No rows here")

	key := op.GenerateSigner().Key()
	page.Press("Grants")
	page.Press("Grant a role")
	page.See("observer")
	page.Enter("The device's key", key.String())
	page.Enter("Scope", "east")
	page.Look("grant")
	page.Press("Grant")
	page.See(key.Short() + " observer in east")
}

func TestEditingRowsAndTheSchema(t *testing.T) {
	page := browser.New(t)
	r := found(t, examples.Flood)
	page.Open(r.link()).Press("Add a row")
	for column, text := range map[string]string{"org": "north", "id": "gym", "name": "School gym", "lat": "52.2", "lon": "-2", "capacity": "many"} {
		page.Enter(column, text)
	}
	page.Press("Save")
	page.See("capacity is INTEGER")
	page.Enter("capacity", "120")
	page.Press("Save")
	page.See("School gym 52.2")

	// What another writer does while the editor is open stays.
	page.Press("Edit")
	r.exec(`UPDATE shelters SET occupancy = occupancy + 30, capacity = 150`)
	page.Enter("occupancy", "4")
	page.Enter("note", "Ramp at the back")
	page.Look("editor")
	page.Press("Save")
	page.See("150 0 34 Ramp at the back")
	r.exec(`INSERT INTO tasks (org, id, title, shelter_org, shelter) SELECT org, 'beds', 'Beds', org, id FROM shelters`)
	r.exec(`INSERT INTO assignments (org, task, volunteer) SELECT org, id, column1 FROM tasks, (VALUES ('a'), ('b'))`)
	page.Press("Edit")
	page.DoubleTap("Delete")
	page.See("1 row of tasks will be deleted too", "2 rows of assignments will be deleted too")
	page.Look("delete")
	page.Press("Delete it on every device")
	page.See("No rows here")

	page.Press("Schema")
	page.See("occupancy counter", "volunteer granted by coordinator", "CREATE POLICY respond")
	page.Look("schema")
	page.Press("Change the schema")
	page.Enter("The new schema", examples.Flood+"CREATE TABLE boats (id TEXT PRIMARY KEY);")
	page.See("The schema would change")
	page.Press("Change it")
	page.See("boats id text key")
}

func TestASchemaChangeUndoesNoneThatCameAfterItsDialogOpened(t *testing.T) {
	const schema = `CREATE ROLE member GRANTED BY founder; CREATE TABLE notes (id TEXT PRIMARY KEY);`
	const index = `CREATE INDEX by_id ON notes (id);`
	page := browser.New(t)
	r := found(t, schema)
	page.Open(r.link()).Press("Schema")
	page.Press("Change the schema")
	page.Enter("The new schema", schema+index)
	page.See("create index by_id")
	r.exec(`CREATE POLICY members ON notes USING (has_role('member'))`)
	page.Press("Change it")
	page.Until("closes the dialog, or says why not", func() bool { return !page.Shows("Change it on every") || page.Shows("has changed since") })
	present := must(r.Schema(t.Context()))
	if !strings.Contains(present, "POLICY") {
		t.Fatal("the policy has been dropped, and the dialog never said that it would be")
	}

	page.Eval(`document.querySelector("dialog").close()`)
	page.See("CREATE POLICY members")
	page.Press("Change the schema")
	page.Enter("The new schema", present+index)
	page.See("create index by_id")
	page.Press("Change it")
	page.See("CREATE INDEX by_id", "CREATE POLICY members")
}

func TestInvitingNamingAndReplacing(t *testing.T) {
	page := browser.New(t)
	r := found(t, examples.Flood)
	page.Open(r.link()).Press("Grants")
	page.Press("Invite")
	page.See("observer")
	page.Enter("Scope", "north")
	page.Enter("Name", "Vrea")
	page.Enter("Devices", "2")
	page.Press("Make a ticket")
	page.See("tidewatch join tw4")
	page.Look("ticket")
	ticket := must(tidewatch.ParseTicket(page.Eval(`document.querySelector("dialog code").textContent.split(" ")[2]`)))
	phone := serve(t, t.TempDir(), tidewatch.Options{DB: ticket.DB})
	must(phone.Join(t.Context(), ticket))
	page.Press("Close")
	page.See("Vrea observer in north", "1 of 2 used")
	page.Press("Void")
	page.Press("Void it")
	page.See("used void")
	page.Press("Rename")
	page.Enter("Name", "Vera Lind")
	page.Press("Save")
	page.See(phone.Key().Short() + " Vera Lind")
	page.Look("names")
	page.Press("Peers")
	page.See("Vera Lind")

	page.Press("Grants")
	page.Press("Revoke " + phone.Key().Short())
	page.Press("It is leaving")
	page.Press("Make a ticket for")
	page.See("would be revoked")
	page.Press("Revoke")
	page.See("tidewatch join tw4")
}

func TestADeviceThatRunsLowIsToppedUp(t *testing.T) {
	page := browser.New(t)
	hq := found(t, `CREATE ROLE member GRANTED BY founder ALLOWANCE 100 KB;
		CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
		CREATE POLICY anyone ON notes USING (has_role('member'));`)
	phone := hq.enrol("member")
	phone.exec(`INSERT INTO notes VALUES (1, ?)`, strings.Repeat("x", 70_000))
	own := page.NewTab().Open(phone.link())
	own.See("This device has 29 KB left")
	page.Front().Open(hq.link()).Press("1 alert about other devices")
	page.See(phone.Key().Short()+" has 29 KB left", "Writing most")
	page.Look("alerts")
	page.Press("Top up")
	page.SeeNo("KB left")
	own.Front().SeeNo("KB left")
}

// The device's second role is another member's gift, so it is not renewed.
func TestATopUpAndAReplacementSayWhatTheyLeaveOut(t *testing.T) {
	page := browser.New(t)
	hq := found(t, `CREATE ROLE lead GRANTED BY founder; CREATE ROLE member GRANTED BY lead ALLOWANCE 100 KB;
		CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
		CREATE POLICY anyone ON notes USING (has_role('member'));`)
	phone, lead := hq.enrol("member"), hq.enrol("lead")
	must(hq.Grant(t.Context(), tidewatch.Grant{Key: lead.Key(), Role: "lead", Scope: "south"}))
	page.Open(hq.link()).Press("Grants")
	page.Until("the lead can grant in the south", func() bool {
		_, err := lead.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "member", Scope: "south"})
		return err == nil
	})
	page.Until("the grant has arrived", func() bool {
		return len(must(hq.Query(t.Context(), `SELECT 1 FROM tidewatch_grants WHERE role = 'member'`)).Rows) == 2
	})
	page.Press("Top up " + phone.Key().Short())
	page.See("leaves out")
	page.Press("Close")
	page.SeeNo("leaves out")
	page.Press("Revoke " + phone.Key().Short())
	page.Press("It is leaving")
	page.Press("Make a ticket for")
	page.See("would be revoked")
	page.Eval(`document.querySelector("dialog button.danger").click()`)
	page.See("tidewatch join", "leaves out")
}

func TestTheFollowedGroupsAreShown(t *testing.T) {
	page := browser.New(t)
	hq := found(t, examples.FloodGroups)
	phone := hq.enrol("volunteer")
	page.Open(phone.link()).See("the rows of north")
	page.Press("See each group")
	page.See("Groups that it follows", "the root", "synced")
	page.SeeNo("may be out of date")
	page.Look("groups")
	must(0, hq.Pause())
	page.See("1 group may be out of date", "not synced")
}

func TestCatchingUp(t *testing.T) {
	page := browser.New(t)
	hq := found(t, examples.Flood)
	hq.exec(addShelter, "gym", "School gym", "")
	dir, s := t.TempDir(), must(hq.Status())
	must(hq.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "observer", Scope: "*"}))
	page.Open(serve(t, dir, tidewatch.Options{DB: s.DB}).link()).See("Not ready")
	page.Press("Peers")
	page.Enter("Add a peer", s.Addrs[0])
	page.Press("Connect")
	page.See("caught up")
	page.Press("Tables")
	page.See("School gym")
	page.SeeNo("Not ready")

	// A real catch-up is over too soon to be sure of seeing, so the status is doctored.
	page.Eval(`((real) => window.fetch = async (url, init) => url.pathname !== "/v1/status" ? real(url, init) :
		Response.json({...await (await real(url, init)).json(), position: 100000, behind: 200000, seconds_left: 8.5, limited_by: "disk", lag_ms: 4000}))(fetch)`)
	page.See("its disk is the limit", "about 4 s late")
	page.See("about 200,000 operations to go, 9 s left")
	page.Look("catching-up")
	page.Eval(`window.fetch = () => Promise.reject()`)
	page.See("does not answer", "School gym")
}

func TestHostileRowsStayInert(t *testing.T) {
	page := browser.New(t)
	r := found(t, `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE things (n INTEGER NOT NULL, name TEXT NOT NULL, weight REAL, data BLOB, PRIMARY KEY (n, name));`)
	const markup = `<img src=x onerror="window.owned=1"><script>window.owned=1</script>`
	r.exec(`INSERT INTO things VALUES (9007199254740993, ?, 2, x'000102')`, markup)
	r.exec(`INSERT INTO things VALUES (9007199254740994, ?, NULL, NULL)`, "safe\u202egpj.exe\x1b[2J\u200b\u200d\n\U000e0041")
	r.exec(`INSERT INTO things VALUES (9007199254740995, ?, NULL, NULL)`, "می\u200cروم ❤\ufe0f "+strings.Repeat("W", 300))
	must(r.Grant(t.Context(), tidewatch.Grant{Key: op.GenerateSigner().Key(), Role: "member", Scope: "<b>\u202e"}))
	inert := func(name string) {
		t.Helper()
		page.Look(name)
		if page.Eval(`window.owned || document.querySelector(":is(main, dialog) :is(img, script, b)") || /[\u202e\x1b\u200b]/.test(document.body.textContent)`) != "false" {
			t.Errorf("a row's content reached %s as it is", name)
		}
	}

	page.Open(r.link()).See("9007199254740993 "+markup+" 2.0 blob, 3 B", `safeU+202Egpj.exeU+001B[2JU+200BU+200D\nU+E0041`, "می\u200cروم ❤\ufe0f")
	inert("hostile-table")
	page.Press("History") // found only if the key keeps all its 64 bits
	page.See("insert in effect", markup)
	inert("hostile-history")
	page.Press("Close")
	page.Press("Activity")
	page.See("<img src=x")
	inert("hostile-activity")
	page.Press("Grants")
	page.See("<b>U+202E")
	inert("hostile-grants")

	// Were the console to slip, the browser would refuse.
	if got := page.NewUnwatchedTab().Open(r.link()).Eval(`Promise.resolve().then(() => document.body.innerHTML = %s).catch((e) => e.name)`, markup); got != "TypeError" {
		t.Errorf("the browser took a string as HTML: %s", got)
	}
}

func TestTheTokenStaysInItsTab(t *testing.T) {
	page := browser.New(t)
	r := found(t, examples.Flood)
	link := r.link()
	page.Open(link).See("No rows here")
	if left := page.Eval(`location.hash + document.cookie + Object.keys(localStorage)`); left != "" {
		t.Errorf("signing in left %q behind", left)
	}
	browser.Run(page, chromedp.Reload())
	page.See("No rows here")

	other := page.NewTab().Open(link)
	other.See("has been used")
	other.Look("sign-in")
	other.Enter("Token", "wrong")
	other.Press("Sign in")
	other.See("That is not")
	other.Enter("Token", r.token)
	other.Press("Sign in")
	other.See("No rows here")
}

func TestForeignPagesAreRefused(t *testing.T) {
	page := browser.New(t)
	r := found(t, examples.Flood)
	evil := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<p>Hello") }))
	defer evil.Close()
	rename := strings.NewReplacer("127.0.0.1", "evil.test").Replace
	// The page is given the token and a code, so that only the origin and the host keep it out.
	const attack = `fetch(%s, {method: "POST", headers: {Authorization: %s}, body: %s}).then((r) => r.status, () => "blocked")`
	write := `{"statements": [{"sql": "` + addShelter + `", "params": ["x", "x", ""]}]}`
	link := r.link()
	_, code, _ := strings.Cut(link, "=")

	page.Open(rename(evil.URL))
	if got := page.Eval(attack, "http://"+r.addr+"/v1/execute", "Bearer "+r.token, write); got != "blocked" {
		t.Errorf("a foreign page's write: %s", got)
	}
	// This kind is sent without asking first. If it were served, it would use the code up.
	page.Eval(`fetch(%s, {method: "POST", mode: "no-cors", body: JSON.stringify({code: %s})})`, "http://"+r.addr+"/login", code)
	page.Until("both requests reach the replica", func() bool { return r.foreign.Load() == 2 })

	page.Open(rename("http://" + r.addr + console.Path)).See("not served under the name")
	if got := page.Eval(attack, "/v1/execute", "Bearer "+r.token, write); got != "403" {
		t.Errorf("a write under a rebound name: %s", got)
	}
	page.Open(link).See("No rows here")
}

// A browser has six connections for all its tabs of one host.
func TestManyTabsStayLive(t *testing.T) {
	page := browser.New(t)
	r := found(t, examples.Flood)
	var tabs []*browser.Tab
	for range 7 {
		tabs = append(tabs, page.NewTab().Open(r.link()))
		tabs[len(tabs)-1].See("No rows here")
	}
	r.exec(addShelter, "gym", "School gym", "")
	for _, tab := range tabs {
		tab.Front().See("School gym")
	}
}

func TestFortyThousandGrants(t *testing.T) {
	page := browser.New(t)
	hq := found(t, examples.Flood)
	lead := hq.enrol("lead")
	grants := make([]tidewatch.Grant, 40_000)
	for i := range grants {
		grants[i] = tidewatch.Grant{Key: op.GenerateSigner().Key(), Role: "volunteer", Scope: "north"}
	}
	for batch := range slices.Chunk(grants, 1000) {
		must(lead.Grant(t.Context(), batch...))
	}

	page.Open(lead.link()).Press("Grants")
	page.See("made 40,000 grants")
	page.Press("Grants made by")
	page.See("39,950 left")
	page.Look("many-grants")
	page.Press("Show more")
	page.See("39,750 left")
	last := grants[len(grants)-1].Key.String()
	page.Enter("Name, key", last[:12])
	page.SeeNo("39,750 left")
	page.Press("Revoke " + last[:12])
	page.Press("It is leaving")
	page.See("volunteer in north would be revoked")
	t.Log("milliseconds for each query:", page.Eval(`performance.getEntriesByType("resource").filter((e) => e.name.endsWith("/query")).map((e) => Math.round(e.duration))`))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAPartialRevocationMustBeChosen(t *testing.T) {
	page := browser.New(t)
	hq := found(t, examples.FloodGroups)
	phone := hq.enrol("coordinator")
	dir, s := t.TempDir(), must(hq.Status())
	must(hq.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "coordinator", Scope: "south"}))
	must(hq.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "lead", Scope: "*"}))
	lead := start(t, dir, tidewatch.Options{DB: s.DB, Peers: s.Addrs, Follow: []string{"north"}})
	page.Open(lead.link()).Press("Grants")
	page.Press("Revoke " + phone.Key().Short())
	page.Press("It was stolen")
	page.Press("Nothing")
	page.See("nothing was revoked")
	page.Press("Go ahead")
	page.See("would be revoked", "revoke it also from a device that follows them")
	page.Press("Revoke")
	page.See("Latest revocations")
}
