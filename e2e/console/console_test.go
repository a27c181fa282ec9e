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
	page := newBrowser(t)
	hq := found(t, examples.Flood)
	hq.exec(addShelter, "gym", "School gym", "Ramp at the back")
	lead := hq.enrol("lead")
	stolen := lead.enrol("coordinator")
	stolen.enrol("volunteer")
	short := stolen.Key().Short()

	page.open(stolen.link()).press("SQL")
	page.enter("Statements", `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'pier', 'The old; pier', 1, 2, 900); -- a ; remark
		WITH x AS (SELECT 'gym') UPDATE shelters SET capacity = 0, note = 'Flooded' WHERE id IN x`)
	watcher := page.newTab().open(hq.link())
	watcher.see("School gym")
	page.front().press("Run")
	page.see("Saved: 2 rows")
	page.enter("Statements", `DELETE FROM shelters WHERE id = 'pier'; INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('south', 'x', 'x', 1, 2, 3)`)
	page.press("Run")
	page.see("manage") // the policy that was tried
	page.enter("Statements", `SELECT name, capacity FROM shelters`)
	page.press("Run")
	page.see("The old; pier 900", "2 rows")
	page.look("sql")

	watcher.front().see("The old; pier", "Flooded")
	watcher.look("tables")

	page.front().open(lead.link()).press("Grants")
	page.press("Grants made by")
	page.press("Grants made by " + short)
	page.see("volunteer in north")
	page.look("grants")
	page.press("Revoke " + short)
	page.see("No operation that is here now would be affected")
	page.press("Nothing")
	page.see("2 operations would be cancelled", "volunteer in north would be cancelled", "insert shelters")
	page.look("revoke")
	if n := must(lead.Status()).Cancelled; n != 0 {
		t.Fatalf("the dry run cancelled %d operations", n)
	}
	page.press("Revoke")
	page.see("Latest revocations")

	watcher.front().seeNo("The old; pier")
	watcher.see("Ramp at the back")
	hq.exec(`UPDATE shelters SET note = 'Ramp mended'`)
	hq.exec(`UPDATE shelters SET note = 'Side door', occupancy = occupancy + 12`)
	watcher.press("History")
	watcher.see("update cancelled", "update overwritten", "insert partly in effect", "occupancy +12")
	watcher.look("history")
	watcher.press("Why is it cancelled?")
	watcher.see("By whose authority", "coordinator in north revoked")
	watcher.look("operation")
	watcher.press("Close")
	watcher.see("Row history")
	watcher.press("Close")
	watcher.press("Activity")
	watcher.see("revoke grant", "cancelled")
	watcher.look("activity")
	watcher.press("Peers")
	watcher.see(lead.Key().Short()+" caught up", must(hq.Status()).StateHash.String())
	watcher.look("peers")

	page.front().press("Withdraw")
	page.see("2 operations would be back in effect")
	page.press("Withdraw")
	page.see("withdrawn")
	watcher.front().press("Tables")
	watcher.see("The old; pier")
}

func TestBrowsingAndGranting(t *testing.T) {
	page := newBrowser(t)
	r := found(t, examples.Flood)
	r.exec(`WITH RECURSIVE n(i) AS (SELECT 100 UNION ALL SELECT i + 1 FROM n WHERE i < 169)
		INSERT INTO shelters (org, id, name, lat, lon, capacity) SELECT 'north', i, 'Hall ' || i, 1, 2, i FROM n`)
	page.open(r.link()).see("Hall 100", "Rows 1 to 50")
	page.press("Next")
	page.see("Hall 169", "Rows 51 to 70")
	page.press("capacity")
	page.see("Rows 1 to 50")
	page.press("capacity")
	page.see("Hall 169")
	page.seeNo("Hall 100")
	page.enter("Search rows", "hALL 10")
	page.see("Hall 100", "Rows 1 to 10")
	page.press("supplies")
	page.see("No rows here")

	key := op.GenerateSigner().Key()
	page.press("Grants")
	page.press("Grant a role")
	page.see("observer")
	page.enter("The device's key", key.String())
	page.enter("Scope", "east")
	page.look("grant")
	page.press("Grant")
	page.see(key.Short() + " observer in east")
}

func TestCatchingUp(t *testing.T) {
	page := newBrowser(t)
	hq := found(t, examples.Flood)
	hq.exec(addShelter, "gym", "School gym", "")
	dir, s := t.TempDir(), must(hq.Status())
	must(hq.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "observer", Scope: "*"}))
	page.open(serve(t, dir, tidewatch.Options{DB: s.DB}).link()).see("Not ready")
	page.press("Peers")
	page.enter("Add a peer", s.Addrs[0])
	page.press("Connect")
	page.see("caught up")
	page.press("Tables")
	page.see("School gym")
	page.seeNo("Not ready")

	// A real catch-up is over too soon to be sure of seeing, so the status is doctored.
	page.eval(`((real) => window.fetch = async (path, init) => path !== "/v1/status" ? real(path, init) :
		Response.json({...await (await real(path, init)).json(), position: 100000, behind: 200000, seconds_left: 8.5}))(fetch)`)
	page.see("about 200,000 operations to go, 9 s left")
	page.look("catching-up")
	page.eval(`window.fetch = () => Promise.reject()`)
	page.see("does not answer", "School gym")
}

func TestHostileRowsStayInert(t *testing.T) {
	page := newBrowser(t)
	r := found(t, `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE things (n INTEGER NOT NULL, name TEXT NOT NULL, weight REAL, data BLOB, PRIMARY KEY (n, name));`)
	const markup = `<img src=x onerror="window.owned=1"><script>window.owned=1</script>`
	r.exec(`INSERT INTO things VALUES (9007199254740993, ?, 2, x'000102')`, markup)
	r.exec(`INSERT INTO things VALUES (9007199254740994, ?, NULL, NULL)`, "safe\u202egpj.exe\x1b[2J\u200b\u200d\n\U000e0041")
	r.exec(`INSERT INTO things VALUES (9007199254740995, ?, NULL, NULL)`, "می\u200cروم ❤\ufe0f "+strings.Repeat("W", 300))
	must(r.Grant(t.Context(), tidewatch.Grant{Key: op.GenerateSigner().Key(), Role: "member", Scope: "<b>\u202e"}))
	inert := func(name string) {
		t.Helper()
		page.look(name)
		if page.eval(`window.owned || document.querySelector(":is(main, dialog) :is(img, script, b)") || /[\u202e\x1b\u200b]/.test(document.body.textContent)`) != "false" {
			t.Errorf("a row's content reached %s as it is", name)
		}
	}

	page.open(r.link()).see("9007199254740993 "+markup+" 2.0 blob, 3 B", `safeU+202Egpj.exeU+001B[2JU+200BU+200D\nU+E0041`, "می\u200cروم ❤\ufe0f")
	inert("hostile-table")
	page.press("History") // found only if the key keeps all its 64 bits
	page.see("insert in effect", markup)
	inert("hostile-history")
	page.press("Close")
	page.press("Activity")
	page.see("<img src=x")
	inert("hostile-activity")
	page.press("Grants")
	page.see("<b>U+202E")
	inert("hostile-grants")

	// Were the console to slip, the browser would refuse.
	if got := page.newUnwatchedTab().open(r.link()).eval(`Promise.resolve().then(() => document.body.innerHTML = %s).catch((e) => e.name)`, markup); got != "TypeError" {
		t.Errorf("the browser took a string as HTML: %s", got)
	}
}

func TestTheTokenStaysInItsTab(t *testing.T) {
	page := newBrowser(t)
	r := found(t, examples.Flood)
	link := r.link()
	page.open(link).see("No rows here")
	if left := page.eval(`location.hash + document.cookie + Object.keys(localStorage)`); left != "" {
		t.Errorf("signing in left %q behind", left)
	}
	run(page, chromedp.Reload())
	page.see("No rows here")

	other := page.newTab().open(link)
	other.see("has been used")
	other.look("sign-in")
	other.enter("Token", "wrong")
	other.press("Sign in")
	other.see("That is not")
	other.enter("Token", r.token)
	other.press("Sign in")
	other.see("No rows here")
}

func TestForeignPagesAreRefused(t *testing.T) {
	page := newBrowser(t)
	r := found(t, examples.Flood)
	evil := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<p>Hello") }))
	defer evil.Close()
	rename := strings.NewReplacer("127.0.0.1", "evil.test").Replace
	// The page is given the token and a code, so that only the origin and the host keep it out.
	const attack = `fetch(%s, {method: "POST", headers: {Authorization: %s}, body: %s}).then((r) => r.status, () => "blocked")`
	write := `{"statements": [{"sql": "` + addShelter + `", "params": ["x", "x", ""]}]}`
	link := r.link()
	_, code, _ := strings.Cut(link, "=")

	page.open(rename(evil.URL))
	if got := page.eval(attack, "http://"+r.addr+"/v1/execute", "Bearer "+r.token, write); got != "blocked" {
		t.Errorf("a foreign page's write: %s", got)
	}
	// This kind is sent without asking first. If it were served, it would use the code up.
	page.eval(`fetch(%s, {method: "POST", mode: "no-cors", body: JSON.stringify({code: %s})})`, "http://"+r.addr+"/login", code)
	page.until("both requests reach the replica", func() bool { return r.foreign.Load() == 2 })

	page.open(rename("http://" + r.addr + console.Path)).see("not served under the name")
	if got := page.eval(attack, "/v1/execute", "Bearer "+r.token, write); got != "403" {
		t.Errorf("a write under a rebound name: %s", got)
	}
	page.open(link).see("No rows here")
}

// A browser has six connections for all its tabs of one host.
func TestManyTabsStayLive(t *testing.T) {
	page := newBrowser(t)
	r := found(t, examples.Flood)
	var tabs []*tab
	for range 7 {
		tabs = append(tabs, page.newTab().open(r.link()))
		tabs[len(tabs)-1].see("No rows here")
	}
	r.exec(addShelter, "gym", "School gym", "")
	for _, tab := range tabs {
		tab.front().see("School gym")
	}
}

func TestFortyThousandGrants(t *testing.T) {
	page := newBrowser(t)
	hq := found(t, examples.Flood)
	lead := hq.enrol("lead")
	grants := make([]tidewatch.Grant, 40_000)
	for i := range grants {
		grants[i] = tidewatch.Grant{Key: op.GenerateSigner().Key(), Role: "volunteer", Scope: "north"}
	}
	for batch := range slices.Chunk(grants, 1000) {
		must(lead.Grant(t.Context(), batch...))
	}

	page.open(lead.link()).press("Grants")
	page.see("made 40,000 grants")
	page.press("Grants made by")
	page.see("39,950 left")
	page.look("many-grants")
	page.press("Show more")
	page.see("39,750 left")
	last := grants[len(grants)-1].Key.String()
	page.enter("Key, role", last[:12])
	page.seeNo("39,750 left")
	page.press("Revoke " + last[:12])
	page.see("volunteer in north would be revoked")
	t.Log("milliseconds for each query:", page.eval(`performance.getEntriesByType("resource").filter((e) => e.name.endsWith("/query")).map((e) => Math.round(e.duration))`))
}
