//go:build linux

// Package browser_test runs replicas in real browsers, from the packed TypeScript package in a project outside the checkout.
package browser_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/internal/testing/long"
)

const client = "../../clients/typescript"

// scratch has the project and the browsers' profiles. A browser may still be writing to its profile when its test ends.
var scratch string

func TestMain(m *testing.M) {
	scratch = must(os.MkdirTemp("", "tidewatch-browser"))
	defer os.RemoveAll(scratch)
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// index leaves the package's exports, and some shorthands, where a test's scripts can use them.
const index = `<!doctype html><link rel="icon" href="data:,"><body><script type="module">
	import { Replica } from "/node_modules/tidewatch/dist/src/replica.js";
	window.start = (options) => void (window.db = new Replica({ engine: "/node_modules/tidewatch/dist/engine", ...options }));
	window.one = async (sql) => (await db.query(sql, [], { arrays: true })).rows[0]?.[0];
	window.codeOf = (call) => call.then(() => "no error", (error) => error.code);
	window.stock = (item, note = "") => db.execute("INSERT INTO supplies VALUES ('north', 'north', 'gym', ?, 1, ?)", [item, note]);
</script>`

// project installs the package, once for all the tests.
var project = sync.OnceValues(func() (string, error) {
	dir := filepath.Join(scratch, "project")
	must(0, os.Mkdir(dir, 0o700))
	must(0, os.WriteFile(filepath.Join(dir, "index.html"), []byte(index), 0o600))
	install := exec.Command("sh", "-ec", `npm pack --pack-destination "$0"; cd "$0"; echo {} >package.json; npm install --offline --no-audit ./*.tgz`, dir)
	install.Dir = client
	if out, err := install.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return dir, nil
})

// newSite serves the project, and returns its origin.
func newSite(t testing.TB) string {
	if _, err := os.Stat(filepath.Join(client, "node_modules")); err != nil {
		t.Skip("this test packs the TypeScript client; first run npm ci in clients/typescript")
	}
	dir, err := project()
	if err != nil {
		t.Fatal(err)
	}
	site := httptest.NewServer(http.FileServer(http.Dir(dir)))
	t.Cleanup(site.Close)
	return site.URL
}

// A laptop is a native replica, and the site that its volunteers use.
type laptop struct {
	*tidewatch.DB
	t    testing.TB
	site string
}

// newLaptop founds a database with groups, for a long, parallel test. The groups north and south each have a shelter.
func newLaptop(t *testing.T) *laptop {
	long.Test(t)
	t.Parallel()
	dir := t.TempDir()
	must(tidewatch.Init(dir, string(must(os.ReadFile("../../examples/flood-groups.sql")))))
	l := openLaptop(t, dir)
	for _, group := range []string{"north", "south"} {
		must(l.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "lead", Scope: group}))
	}
	l.exec("INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 1, 2, 30), ('south', 'hall', 'Hall', 1, 2, 30)")
	return l
}

func openLaptop(t testing.TB, dir string) *laptop {
	site := newSite(t)
	db := must(tidewatch.Open(dir, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDialling: true}))
	t.Cleanup(func() { db.Close() })
	must(0, db.Ready(t.Context()))
	return &laptop{db, t, site}
}

func (l *laptop) exec(sql string, params ...any) { must(l.Exec(l.t.Context(), sql, params...)) }

func (l *laptop) ticket(group string) string {
	return must(l.Invite(l.t.Context(), tidewatch.Invitation{Role: "volunteer", Scope: group})).String()
}

// enrol starts a browser of its own, and has it join as a volunteer of north through one kind of tunnel.
func (l *laptop) enrol(tunnel string) *phone {
	p := l.newPhone(map[string]any{"tunnels": []string{tunnel}})
	p.Eval(`db.join(%s)`, l.ticket("north"))
	l.agreeWith(p)
	return p
}

// agreeWith waits until the phones show the laptop's hashes of the root and of north, and have no unsent writes.
func (l *laptop) agreeWith(phones ...*phone) {
	l.t.Helper()
	phones[0].Until("every replica has the same hashes", func() bool {
		own := string(must(json.Marshal(must(l.Status()).Partitions)))
		return !slices.ContainsFunc(phones, func(p *phone) bool {
			return p.Eval(`db.status().then((s) => s.ready && s.unacknowledged === 0 && s.partitions?.length === 2 &&
				s.partitions.every((p) => JSON.parse(%s).some((q) => q.group === p.group && q.state_hash === p.state_hash)))`, own) != "true"
		})
	})
}

// A phone is a tab with the replica open.
type phone struct {
	*browser.Tab
	t             testing.TB
	site, profile string
	options       map[string]any // of the Replica
}

func (l *laptop) newPhone(options map[string]any) *phone {
	p := &phone{t: l.t, site: l.site, profile: must(os.MkdirTemp(scratch, "profile")), options: options}
	p.switchOn()
	return p
}

func (p *phone) switchOn() {
	p.Tab = browser.Start(p.t, chromedp.UserDataDir(p.profile))
	p.load()
}

func (p *phone) load() { p.Open(p.site).Eval(`start(%s)`, p.options) }

func (p phone) secondTab() *phone {
	p.Tab = p.NewTab()
	p.load()
	return &p
}

// processes lists those of the phone's browser.
func (p *phone) processes() []*systeminfo.ProcessInfo {
	return must(chromedp.CallBrowser(p.Context(), systeminfo.GetProcessInfo, cdp.Empty{})).ProcessInfo
}

// kill ends all of the browser's processes without warning.
func (p *phone) kill() {
	for _, process := range slices.Backward(p.processes()) {
		syscall.Kill(int(process.ID), syscall.SIGKILL)
	}
	<-chromedp.FromContext(p.Context()).Browser.LostConnection
}

func (p *phone) expect(want, script string, args ...any) {
	p.t.Helper()
	if got := p.Eval(script, args...); got != want {
		p.t.Fatalf("%s gave %s, want %s", strings.TrimSpace(script), got, want)
	}
}

func (p *phone) await(want, script string, args ...any) {
	p.t.Helper()
	p.Until(script+" gives "+want, func() bool { return p.Eval(script, slices.Clone(args)...) == want })
}
